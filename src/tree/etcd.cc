#include "tree/etcd.h"

#include "base/invariant.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

namespace pb = etcdserverpb;
using std::chrono::seconds;

constexpr seconds kTimeout{2};
constexpr seconds kReadTimeout{10};  // A read may be large.

// By default etcd takes 128 operations in a transaction, but counts those of nested transactions
// separately. So 64 of 64 each fit, with no special configuration.
constexpr int kOperationsPerNest = 64;

void RequireLeader(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

}  // namespace

KeyRange KeyRange::Under(std::string_view prefix) {
  return {std::string(prefix), keys::EndOf(prefix)};
}

void Writes::Merge(Writes other) {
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
    put.set_value(value);
  }
  for (const KeyRange& range : deletes) {
    pb::DeleteRangeRequest& removal = *add()->mutable_delete_range();
    removal.set_key(range.begin);
    removal.set_range_end(range.end);
  }
  return request;
}

Etcd::Etcd(const std::vector<std::string>& addresses, const Credentials& credentials) {
  INVARIANT(!addresses.empty());
  for (const std::string& address : addresses) {
    const auto channel = credentials.Connect(address);
    members_.push_back({address, channel, pb::KV::NewStub(channel), pb::Lease::NewStub(channel)});
  }
}

template <typename Reply, typename Send>
absl::StatusOr<Reply> Etcd::Call(seconds timeout, Send send) {
  size_t index = current_;
  const Member& member = members_[index];
  // A channel that has failed reconnects promptly only while someone waits on it.
  if (member.channel->GetState(true) != GRPC_CHANNEL_READY) {
    member.channel->WaitForConnected(std::chrono::system_clock::now() +
                                     std::chrono::milliseconds(200));
  }
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  RequireLeader(context);
  Reply reply;
  const grpc::Status status = send(member, &context, &reply);
  if (status.ok()) return reply;
  current_.compare_exchange_strong(index, (index + 1) % members_.size());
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
  const auto send = [&](const Member& member, auto context, auto reply) {
    return member.store->Txn(context, request, reply);
  };
  ASSIGN_OR_RETURN(auto reply, Call<pb::TxnResponse>(kReadTimeout, send));
  Snapshot snapshot{reply.header().revision()};
  for (pb::ResponseOp& response : *reply.mutable_responses()) {
    auto& records = *response.mutable_range()->mutable_kvs();
    std::move(records.begin(), records.end(), std::back_inserter(snapshot.records));
  }
  return snapshot;
}

absl::StatusOr<pb::TxnResponse> Etcd::Transact(const pb::TxnRequest& request) {
  return Call<pb::TxnResponse>(kTimeout, [&](const Member& member, auto context, auto reply) {
    return member.store->Txn(context, request, reply);
  });
}

absl::Status Etcd::Compact(int64_t revision) {
  pb::CompactionRequest request;
  request.set_revision(revision);
  const auto send = [&](const Member& member, auto context, auto reply) {
    const grpc::Status status = member.store->Compact(context, request, reply);
    const bool done_already = status.error_code() == grpc::StatusCode::OUT_OF_RANGE;
    return done_already ? grpc::Status::OK : status;
  };
  return Call<pb::CompactionResponse>(kTimeout, send).status();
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

std::unique_ptr<Etcd::WatchStream> Etcd::Watch(grpc::ClientContext& context, const KeyRange& range,
                                               int64_t from_revision) {
  RequireLeader(context);
  pb::WatchRequest request;
  request.mutable_create()->set_key(range.begin);
  request.mutable_create()->set_range_end(range.end);
  request.mutable_create()->set_start_revision(from_revision);
  auto stream = pb::Watch::NewStub(members_[current_].channel)->Watch(&context);
  stream->Write(request);
  return stream;
}

absl::StatusOr<pb::StatusResponse> Etcd::Status() {
  return Call<pb::StatusResponse>(kTimeout, [](const Member& member, auto context, auto reply) {
    return pb::Maintenance::NewStub(member.channel)->Status(context, {}, reply);
  });
}

}  // namespace coppice::tree
