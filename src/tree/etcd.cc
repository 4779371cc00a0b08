#include "tree/etcd.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <thread>

#include "base/invariant.h"
#include "tree/checksum.h"
#include "tree/etcd_call.h"
#include "tree/etcd_quota.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

namespace pb = etcdserverpb;
using std::chrono::seconds;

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
  auto reply = Call<pb::TxnResponse>(small ? kEtcdTimeout : kEtcdReadTimeout, send);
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
    context.set_deadline(std::chrono::system_clock::now() + kEtcdTimeout);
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
  ASSIGN_OR_RETURN(const auto reply, Call<pb::TxnResponse>(kEtcdReadTimeout, send));
  const pb::RangeResponse& found = reply.responses(0).range();
  return Page{{reply.header().revision(), {found.kvs().begin(), found.kvs().end()}},
              found.more(),
              reply.header().member_id()};
}

absl::StatusOr<pb::TxnResponse> Etcd::Transact(const pb::TxnRequest& request) {
  return Call<pb::TxnResponse>(kEtcdTimeout, [&](const Member& member, auto context, auto reply) {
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
  return Call<pb::CompactionResponse>(wait ? kUpkeepTimeout : kEtcdTimeout, send).status();
}

absl::StatusOr<int64_t> Etcd::Delete(const KeyRange& range) {
  pb::DeleteRangeRequest request;
  request.set_key(range.begin);
  request.set_range_end(range.end);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->DeleteRange(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto reply, Call<pb::DeleteRangeResponse>(kEtcdReadTimeout, send));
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
  ASSIGN_OR_RETURN(const auto raised, Call<pb::AlarmResponse>(kEtcdReadTimeout, send));
  for (const pb::AlarmResponse::Raised& alarm : raised.alarms()) {
    if (alarm.alarm() != pb::NOSPACE) continue;
    request.set_action(pb::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(pb::NOSPACE);
    RETURN_IF_ERROR(Call<pb::AlarmResponse>(kEtcdReadTimeout, send).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<int64_t> Etcd::GrantLease(seconds duration) {
  pb::LeaseGrantRequest request;
  request.set_ttl_seconds(duration.count());
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.leases->LeaseGrant(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto lease, Call<pb::LeaseState>(kEtcdTimeout, send));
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
  ASSIGN_OR_RETURN(const auto state, Call<pb::LeaseState>(kEtcdTimeout, send));
  return state.ttl_seconds() > 0;
}

absl::Status Etcd::RevokeLease(int64_t lease) {
  pb::LeaseRequest request;
  request.set_id(lease);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.leases->LeaseRevoke(context, request, reply);
  };
  return Call<pb::LeaseRevokeResponse>(kEtcdTimeout, send).status();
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
  return Call<pb::StatusResponse>(kEtcdTimeout, [](const Member& member, auto context, auto reply) {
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
