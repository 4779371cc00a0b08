#include "tree/etcd.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <thread>

#include "base/invariant.h"
#include "tree/checksum.h"
#include "tree/daemon.h"
#include "tree/etcd_quota.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

namespace pb = etcdserverpb;
using std::chrono::seconds;

constexpr seconds kTimeout{2};
constexpr seconds kReadTimeout{10};     // A range may be large.
constexpr seconds kUpkeepTimeout{600};  // It may rewrite the whole file.
// A member with a slow disk may answer within the timeout for ever, while the others are quick.
constexpr std::chrono::milliseconds kSlowWrite{200};
constexpr int kSlowWritesInARow = 3;
// The next member may be one that has just failed, which is worse than slow.
constexpr seconds kStayAfterFailure{30};
constexpr seconds kShunLeaderFor{600};

// By default etcd takes 128 operations in a transaction, but counts those of nested transactions
// separately. So 64 of 64 each fit, with no special configuration.
constexpr int kOperationsPerNest = 64;

void RequireLeader(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

const pb::Member* Find(const pb::MemberListResponse& list, const std::string& peer_url) {
  for (const pb::Member& member : list.members()) {
    if (std::ranges::count(member.peer_urls(), peer_url) > 0) return &member;
  }
  return nullptr;
}

std::string AddressIn(const std::string& url) { return url.substr(url.rfind('/') + 1); }

// A voter that means to rejoin first adds a learner with this URL, at which nothing ever runs. etcd
// takes one learner at a time, so that is a lock which no timeout breaks, and a full etcd grants.
std::string ClaimOf(const std::string& peer_url) { return "unixs://" + AddressIn(peer_url); }

pb::MemberRequest Naming(const pb::Member& member) {
  pb::MemberRequest request;
  request.set_id(member.id());
  return request;
}

}  // namespace

KeyRange KeyRange::Under(std::string_view prefix) {
  return {std::string(prefix), keys::EndOf(prefix)};
}

// Protobuf writes a string that is not UTF-8, but will not read it.
void Writes::Put(std::string key, const google::protobuf::Message& record) {
  std::string value = record.SerializeAsString();
  if (!std::unique_ptr<google::protobuf::Message>(record.New())->ParseFromString(value)) {
    readable = absl::InvalidArgumentError(
        fmt::format("A record of type {} has text that is not UTF-8.", record.GetTypeName()));
  }
  puts[std::move(key)] = std::move(value);
}

void Writes::Merge(Writes other) {
  readable.Update(other.readable);
  expected.merge(other.expected);
  other.puts.merge(puts);  // Where both have a key, the later value wins.
  puts.swap(other.puts);
  std::move(other.deletes.begin(), other.deletes.end(), std::back_inserter(deletes));
}

size_t Writes::bytes() const {
  size_t total = 0;
  for (const auto& [key, value] : puts) total += key.size() + value.size();
  for (const KeyRange& range : deletes) total += range.begin.size() + range.end.size();
  return total;
}

pb::TxnRequest Writes::ToRequest() const {
  pb::TxnRequest request;
  pb::TxnRequest* nest = nullptr;
  const auto add = [&] {
    if (operations() <= kOperationsPerNest) return request.add_success();
    if (nest == nullptr || nest->success_size() == kOperationsPerNest) {
      nest = request.add_success()->mutable_txn();
    }
    return nest->add_success();
  };
  for (const auto& [key, revision] : expected) {
    pb::Compare& compare = *request.add_compare();
    compare.set_target(pb::Compare::MOD);
    compare.set_key(key);
    compare.set_mod_revision(revision);
  }
  for (const auto& [key, value] : puts) {
    pb::PutRequest& put = *add()->mutable_put();
    put.set_key(key);
    put.set_value(WithChecksum(key, value));
  }
  for (const KeyRange& range : deletes) {
    pb::DeleteRangeRequest& removal = *add()->mutable_delete_range();
    removal.set_key(range.begin);
    removal.set_range_end(range.end);
  }
  return request;
}

Etcd::Etcd(const std::vector<std::string>& addresses, const Credentials& credentials)
    : addresses_(addresses), credentials_(credentials) {
  INVARIANT(!addresses.empty());
  index_ = absl::Uniform(absl::BitGen(), size_t{0}, addresses.size());
  for (size_t i = 0; i < addresses.size(); ++i) members_.push_back(Connect(i));
}

std::shared_ptr<const Etcd::Member> Etcd::Connect(size_t index) const {
  const auto channel = credentials_.Connect(addresses_[index]);
  return std::make_shared<Member>(addresses_[index], channel, pb::KV::NewStub(channel),
                                  pb::Lease::NewStub(channel));
}

// A connection that was silent is replaced: after a partition, TCP may leave it so for minutes.
void Etcd::MoveOnFrom(const Member& failed, bool silent) {
  Lock lock(mutex_);
  if (members_[index_].get() != &failed) return;
  if (silent || failed.channel->GetState(false) != GRPC_CHANNEL_READY) {
    members_[index_] = Connect(index_);
    stay_until_ = std::chrono::steady_clock::now() + kStayAfterFailure;
  }
  index_ = (index_ + 1) % addresses_.size();
  if (watch_ != nullptr) watch_->TryCancel();
}

void Etcd::Shun(const std::string& address) {
  Lock lock(mutex_);
  shunned_until_[address] = std::chrono::steady_clock::now() + kShunLeaderFor;
}

// The leader must say so itself, which also shows that it can be reached, and opens the connection.
void Etcd::PreferLeader() {
  std::vector<std::shared_ptr<const Member>> members;
  size_t current = 0;
  {
    Lock lock(mutex_);
    members = members_;
    current = index_;
  }
  for (size_t tried = 0; tried < members.size(); ++tried) {
    const size_t index = (current + tried) % members.size();
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kSlowWrite);
    pb::StatusResponse status;
    if (!pb::Maintenance::NewStub(members[index]->channel)->Status(&context, {}, &status).ok() ||
        status.leader() != status.header().member_id()) {
      continue;
    }
    Lock lock(mutex_);
    const auto not_before = std::max(stay_until_, shunned_until_[addresses_[index]]);
    if (index == index_ || std::chrono::steady_clock::now() < not_before) return;
    index_ = index;
    if (watch_ != nullptr) watch_->TryCancel();
    return;
  }
}

int64_t Etcd::latest_revision() const {
  Lock lock(mutex_);
  return latest_revision_;
}

void Etcd::NoteRevision(int64_t revision) {
  Lock lock(mutex_);
  latest_revision_ = std::max(latest_revision_, revision);
}

uint64_t Etcd::connection() const {
  Lock lock(mutex_);
  return connection_;
}

// gRPC replaces a broken connection unasked, perhaps with no call failing.
void Etcd::NoteConnection(grpc::ClientContext& answered) {
  std::shared_ptr<grpc_auth_context> handshake(grpc_call_auth_context(answered.c_call()),
                                               grpc_auth_context_release);
  Lock lock(mutex_);
  if (handshake == handshake_) return;
  handshake_.swap(handshake);
  ++connection_;
}

void Etcd::NoteWrite(const Member& member, std::chrono::steady_clock::duration took) {
  {
    Lock lock(mutex_);
    slow_writes_ = took > kSlowWrite ? slow_writes_ + 1 : 0;
    if (slow_writes_ < kSlowWritesInARow || addresses_.size() == 1) return;
    slow_writes_ = 0;
    if (std::chrono::steady_clock::now() < stay_until_) return;
  }
  Shun(member.address);
  MoveOnFrom(member, /*silent=*/false);
}

template <typename Reply, typename Send>
absl::StatusOr<Reply> Etcd::Call(seconds timeout, Send send) {
  std::shared_ptr<const Member> held;
  {
    Lock lock(mutex_);
    held = members_[index_];
  }
  const Member& member = *held;
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  RequireLeader(context);
  Reply reply;
  const grpc::Status status = send(member, &context, &reply);
  if (status.ok()) {
    NoteConnection(context);
    return reply;
  }
  if (status.error_message().ends_with("database space exceeded")) {
    return absl::UnavailableError("etcd has reached its quota, and hosts are trying to make room");
  }
  MoveOnFrom(member, status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED);
  return absl::UnavailableError(
      fmt::format("etcd at {} failed ({})", member.address, status.error_message()));
}

absl::StatusOr<Etcd::Snapshot> Etcd::Read(std::span<const KeyRange> ranges) {
  INVARIANT(ranges.size() <= kMaxRanges);
  pb::TxnRequest request;
  for (const KeyRange& range : ranges) {
    pb::RangeRequest& read = *request.add_success()->mutable_range();
    read.set_key(range.begin);
    read.set_range_end(range.end);
    read.set_keys_only(range.keys_only);
  }
  const bool small = ranges.size() <= 2 && std::ranges::all_of(ranges, [](const KeyRange& range) {
                       return range.end.empty();
                     });
  std::set<std::string> damaged_members;
  for (size_t tries = 1;; ++tries) {
    absl::StatusOr<Snapshot> snapshot = ReadOnce(request, small, damaged_members);
    if (!absl::IsDataLoss(snapshot.status())) return snapshot;
    if (damaged_members.size() == std::set(addresses_.begin(), addresses_.end()).size()) {
      return snapshot;
    }
    if (tries == addresses_.size()) return absl::UnavailableError(snapshot.status().message());
  }
}

absl::StatusOr<Etcd::Snapshot> Etcd::ReadOnce(const pb::TxnRequest& request, bool small,
                                              std::set<std::string>& damaged_members) {
  absl::Status damage;
  std::string address;
  const auto send = [&](const Member& member, auto context, auto reply) {
    address = member.address;
    grpc::Status status = member.store->Txn(context, request, reply);
    for (pb::ResponseOp& response : *reply->mutable_responses()) {
      for (KeyValue& record : *response.mutable_range()->mutable_kvs()) {
        if (RemoveChecksum(record.key(), *record.mutable_value())) continue;
        damage.Update(absl::DataLossError(fmt::format(
            "The record {} is damaged in etcd at {}. Save a copy of etcd before you change it: "
            "restoring a backup loses every later write.",
            absl::CHexEscape(record.key()), member.address)));
      }
    }
    if (damage.ok()) return status;
    damaged_members.insert(member.address);
    Shun(member.address);
    return grpc::Status(grpc::StatusCode::DATA_LOSS, "");  // Later calls go to the next member.
  };
  auto reply = Call<pb::TxnResponse>(small ? kTimeout : kReadTimeout, send);
  RETURN_IF_ERROR(damage);
  RETURN_IF_ERROR(reply.status());
  NoteRevision(reply->header().revision());
  Snapshot snapshot{.revision = reply->header().revision(),
                    .term = reply->header().raft_term(),
                    .address = address};
  for (pb::ResponseOp& response : *reply->mutable_responses()) {
    auto& records = *response.mutable_range()->mutable_kvs();
    std::move(records.begin(), records.end(), std::back_inserter(snapshot.records));
  }
  return snapshot;
}

absl::StatusOr<Etcd::Snapshot> Etcd::ReadAndCompare(const KeyRange& range) {
  ASSIGN_OR_RETURN(Snapshot snapshot, Read(range));
  pb::TxnRequest request;
  pb::RangeRequest& read = *request.add_success()->mutable_range();
  read.set_key(range.begin);
  read.set_range_end(range.end);
  read.set_revision(snapshot.revision);
  const auto are_alike = [](const KeyValue& first, KeyValue second) {
    return !RemoveChecksum(second.key(), *second.mutable_value()) || AreAlike(first, second);
  };
  const auto members = [&] {
    Lock lock(mutex_);
    return members_;
  }();
  absl::Status verdict;  // If nobody else answers, there is nothing to compare.
  for (const auto& other : members) {
    if (other->address == snapshot.address) continue;
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kTimeout);
    RequireLeader(context);
    pb::TxnResponse reply;
    if (!other->store->Txn(&context, request, &reply).ok()) continue;
    if (std::ranges::equal(snapshot.records, reply.responses(0).range().kvs(), are_alike)) {
      return snapshot;
    }
    verdict = absl::UnavailableError(fmt::format(
        "etcd's members at {} and {} have different records", snapshot.address, other->address));
  }
  if (verdict.ok()) return snapshot;
  Shun(snapshot.address);
  MoveOnFrom(**std::ranges::find(members, snapshot.address, &Member::address), /*silent=*/false);
  return verdict;
}

absl::StatusOr<Etcd::Page> Etcd::ReadPage(const KeyRange& range, int64_t revision) {
  constexpr int64_t kRecordsInAPage = 1000;
  pb::TxnRequest request;
  pb::RangeRequest& read = *request.add_success()->mutable_range();
  read.set_key(range.begin);
  read.set_range_end(range.end);
  read.set_limit(kRecordsInAPage);
  read.set_revision(revision);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->Txn(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto reply, Call<pb::TxnResponse>(kReadTimeout, send));
  const pb::RangeResponse& found = reply.responses(0).range();
  return Page{{reply.header().revision(), {found.kvs().begin(), found.kvs().end()}},
              found.more(),
              reply.header().member_id()};
}

absl::StatusOr<pb::TxnResponse> Etcd::Transact(const pb::TxnRequest& request) {
  return Call<pb::TxnResponse>(kTimeout, [&](const Member& member, auto context, auto reply) {
    const auto began = std::chrono::steady_clock::now();
    grpc::Status status = member.store->Txn(context, request, reply);
    if (!status.ok()) return status;
    NoteRevision(reply->header().revision());
    NoteWrite(member, std::chrono::steady_clock::now() - began);
    return status;
  });
}

absl::Status Etcd::Compact(int64_t revision, bool wait) {
  pb::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(wait);
  const auto send = [&](const Member& member, auto context, auto reply) {
    const grpc::Status status = member.store->Compact(context, request, reply);
    const bool done_already = status.error_code() == grpc::StatusCode::OUT_OF_RANGE;
    return done_already ? grpc::Status::OK : status;
  };
  return Call<pb::CompactionResponse>(wait ? kUpkeepTimeout : kTimeout, send).status();
}

absl::StatusOr<int64_t> Etcd::Delete(const KeyRange& range) {
  pb::DeleteRangeRequest request;
  request.set_key(range.begin);
  request.set_range_end(range.end);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->DeleteRange(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto reply, Call<pb::DeleteRangeResponse>(kReadTimeout, send));
  return reply.header().revision();
}

absl::StatusOr<uint64_t> Etcd::Quota() {
  std::string address;
  {
    Lock lock(mutex_);
    address = addresses_[index_];
  }
  return ReadEtcdQuota(address, credentials_);
}

absl::Status Etcd::Defragment() {
  const auto send = [](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->Defragment(context, {}, reply);
  };
  return Call<pb::DefragmentResponse>(kUpkeepTimeout, send).status();
}

absl::Status Etcd::DisarmSpaceAlarms() {
  pb::AlarmRequest request;
  const auto send = [&](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->Alarm(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto raised, Call<pb::AlarmResponse>(kReadTimeout, send));
  for (const pb::AlarmResponse::Raised& alarm : raised.alarms()) {
    if (alarm.alarm() != pb::NOSPACE) continue;
    request.set_action(pb::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(pb::NOSPACE);
    RETURN_IF_ERROR(Call<pb::AlarmResponse>(kReadTimeout, send).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<int64_t> Etcd::GrantLease(seconds duration) {
  pb::LeaseGrantRequest request;
  request.set_ttl_seconds(duration.count());
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.leases->LeaseGrant(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto lease, Call<pb::LeaseState>(kTimeout, send));
  return lease.id();
}

absl::StatusOr<bool> Etcd::RenewLease(int64_t lease) {
  pb::LeaseRequest request;
  request.set_id(lease);
  const auto send = [&](const Member& member, auto context, auto reply) {
    const auto stream = member.leases->LeaseKeepAlive(context);
    stream->WriteLast(request, {});
    stream->Read(reply);
    return stream->Finish();
  };
  ASSIGN_OR_RETURN(const auto state, Call<pb::LeaseState>(kTimeout, send));
  return state.ttl_seconds() > 0;
}

absl::Status Etcd::RevokeLease(int64_t lease) {
  pb::LeaseRequest request;
  request.set_id(lease);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.leases->LeaseRevoke(context, request, reply);
  };
  return Call<pb::LeaseRevokeResponse>(kTimeout, send).status();
}

bool Etcd::Watch(const KeyRange& range, int64_t from_revision, const std::stop_token& stop,
                 absl::FunctionRef<void(const pb::WatchResponse&)> take) {
  grpc::ClientContext context;
  RequireLeader(context);
  std::shared_ptr<const Member> member;
  {
    Lock lock(mutex_);
    member = members_[index_];
    watch_ = &context;
  }
  const std::stop_callback on_stop(stop, [&] { context.TryCancel(); });
  pb::WatchRequest request;
  request.mutable_create()->set_key(range.begin);
  request.mutable_create()->set_range_end(range.end);
  request.mutable_create()->set_start_revision(from_revision);
  // The thread wakes every second, so that a watchdog can tell a quiet watch from a stuck one.
  grpc::CompletionQueue queue;
  const auto complete = [&queue] {
    void* tag = nullptr;
    bool ok = false;
    const auto soon = [] {
      return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_seconds(1, GPR_TIMESPAN));
    };
    while (queue.AsyncNext(&tag, &ok, soon()) == grpc::CompletionQueue::TIMEOUT) continue;
    return ok;
  };
  const auto stream = pb::Watch::NewStub(member->channel)->AsyncWatch(&context, &queue, this);
  bool is_open = complete();
  if (is_open) {
    stream->Write(request, this);
    is_open = complete();
  }
  pb::WatchResponse news;
  const auto is_whole = [](pb::WatchResponse::Event& event) {
    return RemoveChecksum(event.kv().key(), *event.mutable_kv()->mutable_value());
  };
  bool is_damaged = false;
  while (is_open && !is_damaged) {
    stream->Read(&news, this);
    if (!complete() || news.canceled()) break;
    NoteConnection(context);
    is_damaged = !std::ranges::all_of(*news.mutable_events(), is_whole);
    if (!is_damaged) take(news);
  }
  context.TryCancel();
  grpc::Status ignored;
  stream->Finish(&ignored, this);
  complete();
  queue.Shutdown();
  complete();
  Lock lock(mutex_);
  watch_ = nullptr;
  return !news.canceled() && !is_damaged;
}

void Etcd::EndWatch() {
  Lock lock(mutex_);
  if (watch_ != nullptr) watch_->TryCancel();
}

absl::StatusOr<pb::StatusResponse> Etcd::Status() {
  return Call<pb::StatusResponse>(kTimeout, [](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->Status(context, {}, reply);
  });
}

bool Etcd::HasQuorum() {
  return std::ranges::any_of(addresses_,
                             [&](auto&) { return Read(KeyRange{keys::kChanged}).ok(); });
}

bool Etcd::AwaitQuorum(std::chrono::milliseconds limit, absl::FunctionRef<bool()> hopeful) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (hopeful()) {
    if (HasQuorum()) return true;
    if (std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return false;
}

template <typename Request, typename Reply>
absl::StatusOr<Reply> Etcd::CallCluster(
    grpc::Status (pb::Cluster::Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
    const Request& request) {
  return Call<Reply>(kTimeout, [&](const Member& member, auto context, auto reply) {
    return (*pb::Cluster::NewStub(member.channel).*method)(context, request, reply);
  });
}

// A member lists from its own memory, which the read has brought up to date.
absl::StatusOr<pb::MemberListResponse> Etcd::Members() {
  if (!HasQuorum()) return absl::UnavailableError("etcd has no quorum");
  return CallCluster(&pb::Cluster::Stub::MemberList, {});
}

absl::StatusOr<std::map<uint64_t, std::string>> Etcd::ListVoters() {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  std::map<uint64_t, std::string> voters;
  for (const pb::Member& member : list.members()) {
    if (!member.is_learner()) voters[member.id()] = PortsAbove(AddressIn(member.peer_urls(0)), -1);
  }
  return voters;
}

absl::StatusOr<bool> Etcd::StepToReadmit(const std::string& peer_url, size_t count,
                                         absl::FunctionRef<bool(const std::string&)> is_abandoned) {
  const auto remove = [&](const pb::Member& member) -> absl::StatusOr<bool> {
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(member)).status());
    return false;
  };
  const auto add_learner = [&](const std::string& url) -> absl::StatusOr<bool> {
    pb::MemberAddRequest request;
    request.add_peer_urls(url);
    request.set_is_learner(true);
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberAdd, request).status());
    return url == peer_url;
  };
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  const pb::Member* old = Find(list, peer_url);
  const pb::Member* claim = Find(list, ClaimOf(peer_url));
  const bool votes = old != nullptr && !old->is_learner();
  const size_t voters = std::ranges::count(list.members(), false, &pb::Member::is_learner);

  // Five voters and four both need three disks for a write. Three need only two.
  if (votes && voters % 2 == 0 && voters < count) {
    if (claim != nullptr) return remove(*claim);
    return absl::FailedPreconditionError(fmt::format(
        "Only {} of etcd's {} members vote. This one keeps its vote, unused, until another has "
        "joined, or fewer disks would confirm each write. If a machine is gone for good, start "
        "`coppice etcd` on an empty folder at its address.",
        voters, count));
  }
  if (claim != nullptr) return remove(votes ? *old : *claim);
  const auto learner = std::ranges::find_if(list.members(), &pb::Member::is_learner);
  if (learner != list.members().end()) {
    const std::string& url = learner->peer_urls(0);
    // Whoever made a claim may be only paused, and about to give up its vote.
    const bool must_stay = votes && url == ClaimOf(url);
    if (url == peer_url || (!must_stay && is_abandoned(AddressIn(url)))) return remove(*learner);
    return absl::FailedPreconditionError(
        fmt::format("etcd's members rejoin one at a time, and this one waits for {}.",
                    PortsAbove(AddressIn(url), -1)));
  }
  if (!votes) return add_learner(peer_url);
  // Among fewer than five there is no quorum while two are stopped, so two cannot come here at
  // once.
  return voters < 5 ? remove(*old) : add_learner(ClaimOf(peer_url));
}

absl::StatusOr<std::vector<std::string>> Etcd::Readmit(
    const std::string& peer_url, size_t count,
    absl::FunctionRef<bool(const std::string&)> is_abandoned) {
  // Each change lasts, so a later call goes on from where this one gives up.
  const auto deadline = std::chrono::steady_clock::now() + seconds(20);
  while (true) {
    const absl::StatusOr<bool> is_done = StepToReadmit(peer_url, count, is_abandoned);
    if (is_done.value_or(false)) break;
    if (is_done.ok()) continue;
    if (!absl::IsUnavailable(is_done.status()) || std::chrono::steady_clock::now() >= deadline) {
      return is_done.status();
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }

  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  std::vector<std::string> urls;
  for (const pb::Member& member : list.members()) urls.push_back(member.peer_urls(0));
  return urls;
}

absl::Status Etcd::MoveOnlyMember(const std::string& peer_url) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  if (list.members_size() != 1 || Find(list, peer_url) != nullptr) return absl::OkStatus();
  pb::MemberRequest request = Naming(list.members(0));
  request.add_peer_urls(peer_url);
  return CallCluster(&pb::Cluster::Stub::MemberUpdate, request).status();
}

absl::Status Etcd::RemoveOtherVoters(std::span<const std::string> peer_urls) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  for (const pb::Member& member : list.members()) {
    if (member.is_learner() || std::ranges::count(peer_urls, member.peer_urls(0)) > 0) continue;
    RETURN_IF_ERROR(CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(member)).status());
  }
  return absl::OkStatus();
}

absl::Status Etcd::Promote(const std::string& peer_url, absl::FunctionRef<bool()> has_caught_up) {
  ASSIGN_OR_RETURN(const pb::MemberListResponse list, Members());
  const pb::Member* member = Find(list, peer_url);
  if (member == nullptr) return absl::NotFoundError(peer_url + " is not a member of etcd");
  // It set out to rejoin, and then etcd lost its quorum, so it resumed from its disk after all.
  if (const pb::Member* claim = Find(list, ClaimOf(peer_url))) {
    return CallCluster(&pb::Cluster::Stub::MemberRemove, Naming(*claim)).status();
  }
  if (!member->is_learner()) return absl::OkStatus();
  // etcd itself asks only for nine tenths of the entries.
  if (!has_caught_up()) return absl::UnavailableError(peer_url + " has not caught up");
  return CallCluster(&pb::Cluster::Stub::MemberPromote, Naming(*member)).status();
}

absl::StatusOr<bool> Etcd::GiveUpLead() {
  ASSIGN_OR_RETURN(const pb::StatusResponse status, Status());
  if (status.leader() != status.header().member_id()) return false;
  ASSIGN_OR_RETURN(const pb::MemberListResponse list,
                   CallCluster(&pb::Cluster::Stub::MemberList, {}));
  std::vector<pb::MemberRequest> successors;
  for (const pb::Member& member : list.members()) {
    if (member.id() != status.leader() && !member.is_learner())
      successors.push_back(Naming(member));
  }
  if (successors.empty()) return false;
  const auto& chosen = successors[absl::Uniform(absl::BitGen(), size_t{0}, successors.size())];
  const auto send = [&](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->MoveLeader(context, chosen, reply);
  };
  // It may well go through after the call has timed out.
  Call<pb::MoveLeaderResponse>(kReadTimeout, send).IgnoreError();
  return true;
}

bool AreAlike(const KeyValue& a, const KeyValue& b) {
  return a.key() == b.key() && a.mod_revision() == b.mod_revision() && a.value() == b.value() &&
         a.lease() == b.lease();
}

bool HasSpaceAlarm(const pb::StatusResponse& status) {
  return std::ranges::any_of(status.errors(), [](const std::string& error) {
    return error.find("NOSPACE") != std::string::npos;
  });
}

}  // namespace coppice::tree
