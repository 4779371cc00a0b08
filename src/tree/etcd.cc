#include "tree/etcd.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <thread>

#include "base/invariant.h"
#include "tree/checksum.h"
#include "tree/etcd_call.h"
#include "tree/etcd_poll.h"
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

// After a partition, TCP may leave a connection silent for minutes.
bool IsBroken(grpc::Channel& channel, bool was_silent) {
  return was_silent || channel.GetState(false) != GRPC_CHANNEL_READY;
}

bool Covers(const KeyRange& range, const std::string& key) {
  return range.end.empty() ? key == range.begin : range.begin <= key && key < range.end;
}

void ListSureWrites(const pb::TxnRequest& request, std::vector<const pb::RequestOp*>& writes) {
  for (const pb::RequestOp& operation : request.success()) {
    if (operation.has_put() || operation.has_delete_range()) writes.push_back(&operation);
    if (operation.has_txn() && operation.txn().compare().empty()) {
      ListSureWrites(operation.txn(), writes);
    }
  }
}

// A transaction happens whole, so one of its writes shows that it has. This is the one that another
// transaction is least likely to have made too. Null if it is sure to make none.
const pb::RequestOp* FindTellingWrite(const pb::TxnRequest& request) {
  std::vector<const pb::RequestOp*> writes;
  ListSureWrites(request, writes);
  const auto rank = [&](const pb::RequestOp* write) {
    const bool moves_fence = std::ranges::any_of(request.compare(), [&](const pb::Compare& it) {
      return it.target() == pb::Compare::VALUE && it.key() == write->put().key();
    });
    return std::tuple(moves_fence, !write->put().value().empty(), write->has_delete_range());
  };
  return writes.empty() ? nullptr : std::ranges::max(writes, {}, rank);
}

// A read, and the answer of any member on which a transaction came out as it did on the first.
struct CrossCheck {
  pb::TxnRequest question;
  pb::TxnResponse answer;
};

CrossCheck CheckOfSuccess(const pb::RequestOp& write, int64_t revision) {
  CrossCheck check;
  pb::RangeRequest& read = *check.question.add_success()->mutable_range();
  read.set_key(write.has_put() ? write.put().key() : write.delete_range().key());
  read.set_range_end(write.delete_range().range_end());
  read.set_revision(revision);
  read.set_serializable(true);  // The member has probably applied it by the time that this arrives.
  check.answer.set_succeeded(true);
  pb::RangeResponse& found = *check.answer.add_responses()->mutable_range();
  if (!write.has_put()) return check;
  KeyValue& record = *found.add_kvs();
  record.set_key(write.put().key());
  record.set_value(write.put().value());
  record.set_lease(write.put().lease());
  record.set_mod_revision(revision);
  return check;
}

CrossCheck CheckOfFailure(const pb::TxnRequest& request, const pb::TxnResponse& reply) {
  CrossCheck check{.answer = reply};
  *check.question.mutable_compare() = request.compare();
  *check.question.mutable_failure() = request.failure();
  return check;
}

absl::Status CheckRecordsAreWhole(const pb::TxnResponse& reply, const std::string& address) {
  for (const pb::ResponseOp& response : reply.responses()) {
    const auto damaged = std::ranges::find_if_not(response.range().kvs(), IsWhole);
    if (damaged == response.range().kvs().end()) continue;
    return absl::DataLossError(fmt::format(
        "The record {} is damaged in etcd at {}. Save a copy of etcd before you change it: "
        "restoring a backup loses every later write.",
        absl::CHexEscape(damaged->key()), address));
  }
  return absl::OkStatus();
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
  expected_under.merge(other.expected_under);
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

bool Writes::PutsUnder(std::string_view prefix) const {
  const auto next = puts.lower_bound(std::string(prefix));
  return next != puts.end() && next->first.starts_with(prefix);
}

bool Writes::Deletes(const std::string& key) const {
  return std::ranges::any_of(deletes, [&](const KeyRange& range) { return Covers(range, key); });
}

bool Writes::DeletesPutOf(const Writes& other) const {
  return std::ranges::any_of(deletes, [&](const KeyRange& range) {
    const auto next = other.puts.lower_bound(range.begin);
    return next != other.puts.end() && Covers(range, next->first);
  });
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
  for (const auto& [prefix, revision] : expected_under) {
    pb::Compare& compare = *request.add_compare();
    compare.set_result(pb::Compare::LESS);
    compare.set_target(pb::Compare::MOD);
    compare.set_key(prefix);
    compare.set_range_end(keys::EndOf(prefix));
    compare.set_mod_revision(revision + 1);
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
    : addresses_(addresses),
      distinct_addresses_(std::set(addresses.begin(), addresses.end()).size()),
      credentials_(credentials) {
  INVARIANT(!addresses.empty());
  absl::BitGen random;
  index_ = absl::Uniform(random, size_t{0}, addresses.size());
  for (const std::string& address : addresses) {
    members_.push_back(Connect(address));
    if (std::ranges::count(promptest_first_, address) == 0) promptest_first_.push_back(address);
  }
  std::shuffle(promptest_first_.begin(), promptest_first_.end(), random);
}

std::shared_ptr<const Etcd::Member> Etcd::Connect(const std::string& address) const {
  const auto channel = credentials_.Connect(address);
  return std::make_shared<Member>(address, channel, pb::KV::NewStub(channel),
                                  pb::Lease::NewStub(channel));
}

std::shared_ptr<const Etcd::Member> Etcd::current() const {
  Lock lock(mutex_);
  return members_[index_];
}

std::shared_ptr<const Etcd::Member> Etcd::ReconnectIfBroken(const Member& failed, bool silent) {
  Lock lock(mutex_);
  const auto found = std::ranges::find(members_, &failed, &std::shared_ptr<const Member>::get);
  if (found == members_.end())
    return *std::ranges::find(members_, failed.address, &Member::address);
  // A call on the current member must still find its connection there, to move on from it.
  if (*found != members_[index_] && IsBroken(*failed.channel, silent)) {
    *found = Connect(failed.address);
  }
  return *found;
}

void Etcd::MoveOnFrom(const Member& failed, bool silent) {
  Lock lock(mutex_);
  if (members_[index_].get() != &failed) return;
  if (IsBroken(*failed.channel, silent)) {
    members_[index_] = Connect(addresses_[index_]);
    stay_until_ = std::chrono::steady_clock::now() + kStayAfterFailure;
  }
  index_ = (index_ + 1) % addresses_.size();
  if (watch_ != nullptr) watch_->TryCancel();
}

void Etcd::Leave(const Member& member) {
  {
    Lock lock(mutex_);
    shunned_until_[member.address] = std::chrono::steady_clock::now() + kShunLeaderFor;
  }
  MoveOnFrom(member, /*silent=*/false);
}

std::vector<std::shared_ptr<const Etcd::Member>> Etcd::ListPromptestFirst() const {
  Lock lock(mutex_);
  std::vector members = {members_[index_]};
  for (const std::string& address : promptest_first_) {
    if (address == addresses_[index_]) continue;
    members.push_back(*std::ranges::find(members_, address, &Member::address));
  }
  return members;
}

void Etcd::NotePrompt(const Member& member) {
  Lock lock(mutex_);
  const auto found = std::ranges::find(promptest_first_, member.address);
  std::rotate(promptest_first_.begin(), found, found + 1);
}

size_t Etcd::majority() const {
  Lock lock(mutex_);
  return std::chrono::steady_clock::now() < recount_holds_until_ ? recounted_majority_
                                                                 : distinct_addresses_ / 2 + 1;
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
  Leave(member);
}

absl::StatusOr<Etcd::Snapshot> Etcd::Read(std::span<const KeyRange> ranges) {
  INVARIANT(ranges.size() <= kMaxRanges);
  pb::TxnRequest request;
  for (const KeyRange& range : ranges) {
    pb::RangeRequest& read = *request.add_success()->mutable_range();
    read.set_key(range.begin);
    read.set_range_end(range.end);
    read.set_keys_only(range.keys_only);
    read.set_limit(range.limit);
    read.set_revision(range.revision);
  }
  const bool small = ranges.size() <= 2 && std::ranges::all_of(ranges, [](const KeyRange& range) {
                       return range.end.empty();
                     });
  std::set<std::string> damaged_members;
  absl::StatusOr<pb::TxnResponse> reply;
  for (size_t tries = 1;; ++tries) {
    reply = ReadOnce(request, small ? kEtcdTimeout : kEtcdReadTimeout, damaged_members);
    if (!absl::IsDataLoss(reply.status()) || damaged_members.size() == distinct_addresses_) break;
    if (tries == addresses_.size()) return absl::UnavailableError(reply.status().message());
  }
  RETURN_IF_ERROR(reply.status());
  NoteRevision(reply->header().revision());
  Snapshot snapshot{.revision = reply->header().revision(), .term = reply->header().raft_term()};
  for (pb::ResponseOp& response : *reply->mutable_responses()) {
    for (KeyValue& record : *response.mutable_range()->mutable_kvs()) {
      if (!RemoveChecksum(record.key(), *record.mutable_value())) {
        return absl::UnavailableError("most of etcd's members have a damaged record");
      }
      snapshot.records.push_back(std::move(record));
    }
  }
  return snapshot;
}

absl::StatusOr<pb::TxnResponse> Etcd::ReadOnce(const pb::TxnRequest& request, seconds timeout,
                                               std::set<std::string>& damaged_members) {
  const std::shared_ptr<const Member> first = current();
  Poll poll(*this, request, timeout, first);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->Txn(context, request, reply);
  };
  ASSIGN_OR_RETURN(pb::TxnResponse reply, Call<pb::TxnResponse>(*first, timeout, send));
  if (absl::Status damage = CheckRecordsAreWhole(reply, first->address); !damage.ok()) {
    damaged_members.insert(first->address);
    Leave(*first);
    return damage;
  }
  poll.AddFirstAnswer(std::move(reply));
  absl::StatusOr<pb::TxnResponse> agreed = poll.AwaitMajority(/*may_differ_in_time=*/true);
  if (!absl::IsAborted(agreed.status())) return agreed;

  // A member that has missed a write agrees with the rest as of its own revision. So the latest
  // revision counts, unless most members never reach it.
  for (const int64_t revision : poll.revisions()) {
    pb::TxnRequest pinned = request;
    for (pb::RequestOp& read : *pinned.mutable_success()) {
      if (read.range().revision() == 0) read.mutable_range()->set_revision(revision);
    }
    agreed = Poll(*this, std::move(pinned), timeout).AwaitMajority();
    // etcd gives its latest revision, and a watch from there would miss the changes in between.
    if (agreed.ok()) agreed->mutable_header()->set_revision(revision);
    if (!absl::IsOutOfRange(agreed.status())) return agreed;
  }
  return absl::UnavailableError(agreed.status().message());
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
  const std::shared_ptr<const Member> first = current();
  const auto began = std::chrono::steady_clock::now();
  absl::Status refusal;
  const auto send = [&](const Member& member, auto context, auto reply) {
    grpc::Status status = member.store->Txn(context, request, reply);
    if (status.error_code() != grpc::StatusCode::INVALID_ARGUMENT) return status;
    refusal = absl::InvalidArgumentError(status.error_message());
    return grpc::Status::OK;  // The member is sound, so later calls stay with it.
  };
  ASSIGN_OR_RETURN(pb::TxnResponse reply, Call<pb::TxnResponse>(*first, kEtcdTimeout, send));
  RETURN_IF_ERROR(refusal);
  NoteWrite(*first, std::chrono::steady_clock::now() - began);
  if (const pb::RequestOp* write = majority() > 1 ? FindTellingWrite(request) : nullptr) {
    CrossCheck check = reply.succeeded() ? CheckOfSuccess(*write, reply.header().revision())
                                         : CheckOfFailure(request, reply);
    Poll poll(*this, std::move(check.question), kEtcdTimeout, first);
    poll.AddFirstAnswer(std::move(check.answer));
    if (const absl::Status agreed = poll.AwaitMajority().status(); !agreed.ok()) {
      return absl::UnavailableError(agreed.message());
    }
    if (!poll.has_first_won()) {
      return absl::UnavailableError(fmt::format(
          "a transaction came out otherwise in etcd at {} than on most members", first->address));
    }
  }
  NoteRevision(reply.header().revision());
  return reply;
}

// The comparison never holds. etcd logs the transaction all the same, or refuses it when it is
// full.
bool Etcd::TakesWrites() {
  const Writes never{.expected = {{keys::kChanged, -1}}, .puts = {{keys::kChanged, ""}}};
  return Transact(never.ToRequest()).ok();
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

absl::StatusOr<bool> Etcd::WasRenewedWithin(int64_t lease, std::chrono::seconds span) {
  pb::LeaseRequest request;
  request.set_id(lease);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.leases->LeaseTimeToLive(context, request, reply);
  };
  ASSIGN_OR_RETURN(const auto time, Call<pb::LeaseTimeResponse>(kEtcdTimeout, send));
  return time.left_seconds() > 0 && time.granted_seconds() - time.left_seconds() <= span.count();
}

absl::StatusOr<pb::StatusResponse> Etcd::Status() {
  return Call<pb::StatusResponse>(kEtcdTimeout, [](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->Status(context, {}, reply);
  });
}

std::optional<pb::StatusResponse> Etcd::AwaitRevisionAt(const std::string& address, int64_t goal,
                                                        std::chrono::milliseconds limit) {
  const gpr_timespec deadline = MonotonicDeadline(limit);
  const auto members = ListPromptestFirst();
  std::shared_ptr<const Member> member = *std::ranges::find(members, address, &Member::address);
  if (member->channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
    member = ReconnectIfBroken(*member, /*silent=*/false);
  }
  for (std::optional<pb::StatusResponse> latest;;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    grpc::ClientContext context;
    context.set_deadline(deadline);
    pb::StatusResponse status;
    if (!pb::Maintenance::NewStub(member->channel)->Status(&context, {}, &status).ok())
      return latest;
    if (status.header().revision() >= goal) return status;
    latest = std::move(status);
  }
}

bool Etcd::HasQuorum() {
  pb::TxnRequest request;
  request.add_success()->mutable_range()->set_key(keys::kChanged);
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->Txn(context, request, reply);
  };
  return std::ranges::any_of(addresses_,
                             [&](auto&) { return Call<pb::TxnResponse>(kEtcdTimeout, send).ok(); });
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

bool IsWhole(const KeyValue& stored) {
  std::string value = stored.value();
  return RemoveChecksum(stored.key(), value);
}

bool HasSpaceAlarm(const pb::StatusResponse& status) {
  return std::ranges::any_of(status.errors(), [](const std::string& error) {
    return error.find("NOSPACE") != std::string::npos;
  });
}

}  // namespace coppice::tree
