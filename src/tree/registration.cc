#include "tree/registration.h"

#include <cstdlib>

#include "base/fault_point.h"
#include "base/thread_role.h"
#include "tree/keys.h"
#include "tree/protocol.h"
#include "tree/rollback_detector.h"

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
  if (self->host_.ephemeral() && self->revision_ != 0 && !previous.ephemeral()) {
    return absl::InvalidArgumentError(fmt::format(
        "Host {0} joined without --ephemeral, so its disk may have copies that are needed. Start "
        "it "
        "without that option. To change it, drain it, stop it, and run `coppice hosts remove {0}`.",
        self->host_.name()));
  }
  self->host_.set_epoch(previous.epoch() + 1);
  self->host_.set_protocol(kProtocol);

  Writes writes;
  writes.Put(key, self->host_);
  RETURN_IF_ERROR(writes.readable);
  writes.puts[keys::kChanged];
  writes.deletes.push_back({keys::Of(keys::kLeaving, self->host_.name())});
  writes.puts[fence_key] = Fence(self->host_.epoch(), 0);
  if (self->revision_ == 0) {
    writes.expected[fence_key] = fence_revision;
    RETURN_IF_ERROR(RequireOnlyPlace(etcd, self->host_.name(), writes));
  }
  ASSIGN_OR_RETURN(const auto reply, self->Lease(std::move(writes)));
  if (!reply.succeeded()) return absl::UnavailableError("another process is claiming the name");
  self->revision_ = reply.header().revision();
  return self;
}

void Registration::Resign() {
  thread_ = {};
  if (lease_ != 0) etcd_.RevokeLease(std::exchange(lease_, 0)).IgnoreError();  // It lapses anyway.
}

void Registration::Keep(std::function<bool()> is_stuck, std::function<void()> on_deposed) {
  thread_ = std::jthread([this, is_stuck = std::move(is_stuck),
                          on_deposed = std::move(on_deposed)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "lease");
    TakeRole(ThreadRole::kPrompt);
    while (AwaitRenewal(stop)) {
      if (is_stuck()) {
        if (!ReadOwnKeys().value_or(OwnKeys()).is_name_ours) on_deposed();
        continue;
      }
      // A member that has failed is passed over at once, while the lease still holds.
      absl::StatusOr<bool> ours = Renew();
      for (int retries = 2; !ours.ok() && retries > 0; --retries) ours = Renew();
      if (!ours.value_or(true) && !BugPlanted("journal.no_fence")) on_deposed();
    }
  });
}

bool Registration::AwaitRenewal(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  hurried_.wait_for(lock, stop, std::chrono::milliseconds(duration_) / 5,
                    [this] { return is_hurried_; });
  is_hurried_ = false;
  return !stop.stop_requested();
}

void Registration::RenewNow() {
  const std::scoped_lock lock(mutex_);
  is_hurried_ = true;
  hurried_.notify_one();
}

Writes Registration::WhileSound(int64_t own_revision) const {
  Writes writes;
  writes.expected[keys::Of(keys::kAlive, host_.name())] = own_revision;
  writes.expected[keys::Of(keys::kAccused, host_.name())] = 0;
  return writes;
}

// It must leave the host's own key as it is, since writing that makes the host's requests void.
absl::StatusOr<bool> Registration::Accuse(const std::string& silent, int64_t own_revision) const {
  ASSIGN_OR_RETURN(const auto snapshot, etcd_.Read(KeyRange{keys::Of(keys::kAlive, silent)}));
  if (snapshot.records.empty()) return false;
  const KeyValue& alive = snapshot.records[0];
  const std::string key = keys::Of(keys::kAccused, silent);
  Writes writes = WhileSound(own_revision);
  writes.expected[alive.key()] = alive.mod_revision();
  writes.expected[key] = 0;
  etcdserverpb::TxnRequest request = writes.ToRequest();
  etcdserverpb::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(key);
  put.set_lease(alive.lease());
  ASSIGN_OR_RETURN(const auto reply, etcd_.Transact(request));
  return reply.succeeded();
}

absl::StatusOr<bool> Registration::Expel(const std::string& accused, int64_t accusation_revision,
                                         int64_t own_revision) const {
  Writes writes = WhileSound(own_revision);
  writes.expected[keys::Of(keys::kAccused, accused)] = accusation_revision;
  writes.deletes = {{keys::Of(keys::kAccused, accused)}, {keys::Of(keys::kAlive, accused)}};
  ASSIGN_OR_RETURN(const auto reply, etcd_.Transact(writes.ToRequest()));
  return reply.succeeded();
}

absl::StatusOr<bool> Registration::HasRenewedWithin(const std::string& other,
                                                    std::chrono::seconds span) const {
  ASSIGN_OR_RETURN(const auto alive, etcd_.Read(KeyRange{keys::Of(keys::kAlive, other)}));
  return alive.records.empty() ? false : etcd_.WasRenewedWithin(alive.records[0].lease(), span);
}

// Returns whether the name is still ours.
absl::StatusOr<bool> Registration::Renew() {
  // One member can renew a lease, but a host that cannot read from a majority serves nothing.
  ASSIGN_OR_RETURN(const OwnKeys own_keys, ReadOwnKeys());
  if (!own_keys.is_name_ours) return false;
  if (lease_ != 0) {
    ASSIGN_OR_RETURN(const bool held, etcd_.RenewLease(lease_));
    if (!held) lease_ = 0;
  }
  if (lease_ != 0 && own_keys.lease == lease_) {
    if (own_keys.is_accused) {
      RETURN_IF_ERROR(etcd_.Delete({keys::Of(keys::kAccused, host_.name())}).status());
    }
    return true;
  }
  // The lease has lapsed, or an attempt that was given up has moved the key to one of its own.
  ASSIGN_OR_RETURN(const auto reply, Lease({}));
  return reply.succeeded();
}

absl::StatusOr<Registration::OwnKeys> Registration::ReadOwnKeys() {
  const KeyRange ranges[] = {{keys::Of(keys::kHosts, host_.name())},
                             {keys::Of(keys::kAlive, host_.name())},
                             {keys::Of(keys::kAccused, host_.name())}};
  ASSIGN_OR_RETURN(const auto snapshot, etcd_.Read(ranges));
  OwnKeys own_keys{.is_name_ours = false};
  for (const KeyValue& record : snapshot.records) {
    if (record.key() == ranges[0].begin) own_keys.is_name_ours = record.mod_revision() == revision_;
    if (record.key() == ranges[1].begin) own_keys.lease = record.lease();
    if (record.key() == ranges[2].begin) own_keys.is_accused = true;
  }
  return own_keys;
}

absl::StatusOr<etcdserverpb::TxnResponse> Registration::Lease(Writes writes) {
  ASSIGN_OR_RETURN(const int64_t lease, etcd_.GrantLease(duration_));
  writes.deletes.push_back({keys::Of(keys::kAccused, host_.name())});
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
