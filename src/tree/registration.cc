#include "tree/registration.h"

#include <cstdlib>

#include "base/fault_point.h"
#include "tree/keys.h"
#include "tree/periodic.h"
#include "tree/protocol.h"

namespace coppice::tree {

std::string Registration::Fence(uint64_t epoch, uint64_t count) {
  return fmt::format("{}/{}", epoch, count);
}

absl::StatusOr<std::unique_ptr<Registration>> Registration::Claim(Etcd& etcd, Host host,
                                                                  std::chrono::seconds duration) {
  const std::string key = keys::Of(keys::kHosts, host.name());
  std::unique_ptr<Registration> self(new Registration(etcd, std::move(host), duration));
  const std::string fence_key = keys::Of(keys::kFences, self->host_.name());
  const KeyRange ranges[] = {{fence_key}, {key}};
  ASSIGN_OR_RETURN(const auto snapshot, etcd.Read(ranges));
  Host previous;
  int64_t fence_revision = 0;
  for (const KeyValue& record : snapshot.records) {
    // A host that was removed has no record, and its fence begins with the last epoch.
    if (record.key() == fence_key) {
      previous.set_epoch(std::strtoull(record.value().c_str(), nullptr, 10));
      fence_revision = record.mod_revision();
      continue;
    }
    if (!previous.ParseFromString(record.value())) return absl::DataLossError(key + " is damaged");
    self->revision_ = record.mod_revision();
  }
  self->host_.set_epoch(previous.epoch() + 1);
  self->host_.set_protocol(kProtocol);

  Writes writes;
  writes.Put(key, self->host_);
  RETURN_IF_ERROR(writes.readable);
  writes.puts[keys::kChanged];
  writes.puts[fence_key] = Fence(self->host_.epoch(), 0);
  if (self->revision_ == 0) writes.expected[fence_key] = fence_revision;
  ASSIGN_OR_RETURN(const auto reply, self->Lease(std::move(writes)));
  if (!reply.succeeded()) return absl::UnavailableError("another process is claiming the name");
  self->revision_ = reply.header().revision();
  return self;
}

Registration::~Registration() {
  thread_ = {};
  if (lease_ != 0) etcd_.RevokeLease(lease_).IgnoreError();  // It lapses anyway.
}

void Registration::Keep(std::function<bool()> is_stuck, std::function<void()> on_deposed) {
  const auto pause = std::chrono::milliseconds(duration_) / 5;
  thread_ = Periodically(
      pause, [this, is_stuck = std::move(is_stuck), on_deposed = std::move(on_deposed)] {
        if (is_stuck()) {
          if (!ReadStanding().value_or(Standing()).is_name_ours) on_deposed();
          return;
        }
        // A member that has failed is passed over at once, while the lease still holds.
        absl::StatusOr<bool> ours = Renew();
        for (int retries = 2; !ours.ok() && retries > 0; --retries) ours = Renew();
        if (!ours.value_or(true) && !BugPlanted("journal.no_fence")) on_deposed();
      });
}

// Returns whether the name is still ours.
absl::StatusOr<bool> Registration::Renew() {
  if (lease_ != 0) {
    ASSIGN_OR_RETURN(const bool held, etcd_.RenewLease(lease_));
    if (!held) lease_ = 0;
  }
  ASSIGN_OR_RETURN(const Standing standing, ReadStanding());
  if (!standing.is_name_ours || (lease_ != 0 && standing.lease == lease_)) {
    return standing.is_name_ours;
  }
  // The lease has lapsed, or an attempt that was given up has moved the key to one of its own.
  ASSIGN_OR_RETURN(const auto reply, Lease({}));
  return reply.succeeded();
}

absl::StatusOr<Registration::Standing> Registration::ReadStanding() {
  const KeyRange ranges[] = {{keys::Of(keys::kHosts, host_.name())},
                             {keys::Of(keys::kAlive, host_.name())}};
  ASSIGN_OR_RETURN(const auto snapshot, etcd_.Read(ranges));
  Standing standing{.is_name_ours = false};
  for (const KeyValue& record : snapshot.records) {
    if (record.key() == ranges[0].begin) standing.is_name_ours = record.mod_revision() == revision_;
    if (record.key() == ranges[1].begin) standing.lease = record.lease();
  }
  return standing;
}

absl::StatusOr<etcdserverpb::TxnResponse> Registration::Lease(Writes writes) {
  ASSIGN_OR_RETURN(const int64_t lease, etcd_.GrantLease(duration_));
  writes.expected[keys::Of(keys::kHosts, host_.name())] = revision_;
  etcdserverpb::TxnRequest request = writes.ToRequest();
  etcdserverpb::PutRequest& alive = *request.add_success()->mutable_put();
  alive.set_key(keys::Of(keys::kAlive, host_.name()));
  alive.set_lease(lease);
  ASSIGN_OR_RETURN(auto reply, etcd_.Transact(request));
  lease_ = lease;
  return reply;
}

}  // namespace coppice::tree
