#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// A process's claim to a host's name, and the lease that tells others that it is alive.
//
// The lease only says when others may take over. What makes that safe is the fence (see Writer),
// which registering and adopting both move. So a host whose lease lapsed while nobody wanted its
// clusters takes a new one and carries on.
//
// Others need not wait for the lease to run out. They may accuse a silent host, and expel it unless
// it refutes that in time. To the host, that is a lapse like any other (model/suspicion.pml).
class Registration {
 public:
  static absl::StatusOr<std::unique_ptr<Registration>> Claim(Etcd& etcd, Host host,
                                                             std::chrono::seconds duration);
  ~Registration() { Resign(); }

  const Host& host() const { return host_; }
  // The fence's value after this epoch's `count`th transaction.
  static std::string Fence(uint64_t epoch, uint64_t count);

  // Renews the lease from now on, except while `is_stuck`. `on_deposed` is called whenever it finds
  // the name taken.
  void Keep(std::function<bool()> is_stuck, std::function<void()> on_deposed);
  // Stops renewing the lease, and gives it up.
  void Resign();
  // Has it renew at once, which refutes an accusation. Any thread; it does not block.
  void RenewNow();

  // Both return whether they took effect. They do only while this host is not accused itself, and
  // its key that says that it is alive is still of `own_revision`.
  absl::StatusOr<bool> Accuse(const std::string& silent, int64_t own_revision) const;
  absl::StatusOr<bool> Expel(const std::string& accused, int64_t accusation_revision,
                             int64_t own_revision) const;

  absl::StatusOr<bool> HasRenewedWithin(const std::string& other, std::chrono::seconds span) const;

 private:
  Registration(Etcd& etcd, Host host, std::chrono::seconds duration)
      : etcd_(etcd), host_(std::move(host)), duration_(duration) {}
  absl::StatusOr<bool> Renew();
  // What etcd has under this host's name.
  struct OwnKeys {
    bool is_name_ours = true;
    int64_t lease = 0;  // Of the key that says that it is alive. Zero if there is none.
    bool is_accused = false;
  };
  absl::StatusOr<OwnKeys> ReadOwnKeys();
  // Commits `writes` together with a new lease, unless the host's record has changed.
  absl::StatusOr<etcdserverpb::TxnResponse> Lease(Writes writes);
  Writes WhileSound(int64_t own_revision) const;
  // False once the thread is to stop.
  bool AwaitRenewal(const std::stop_token& stop);

  Etcd& etcd_;
  Host host_;
  const std::chrono::seconds duration_;
  int64_t revision_ = 0;  // Of the host's record.
  int64_t lease_ = 0;

  std::mutex mutex_;
  std::condition_variable_any hurried_;
  bool is_hurried_ = false;  // Guarded by the mutex.
  std::jthread thread_;
};

}  // namespace coppice::tree
