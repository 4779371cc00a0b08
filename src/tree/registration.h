#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <thread>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// A process's claim to a host's name, and the lease that tells others that it is alive.
//
// The lease only says when others may take over. What makes that safe is the fence (see Writer),
// which registering and adopting both move. So a host whose lease lapsed while nobody wanted its
// clusters takes a new one and carries on.
class Registration {
 public:
  static absl::StatusOr<std::unique_ptr<Registration>> Claim(Etcd& etcd, Host host,
                                                             std::chrono::seconds duration);
  ~Registration();

  const Host& host() const { return host_; }
  // The fence's value after this epoch's `count`th transaction.
  static std::string Fence(uint64_t epoch, uint64_t count);

  // Renews the lease from now on, except while `is_stuck`. `on_deposed` is called whenever it finds
  // the name taken.
  void Keep(std::function<bool()> is_stuck, std::function<void()> on_deposed);

 private:
  Registration(Etcd& etcd, Host host, std::chrono::seconds duration)
      : etcd_(etcd), host_(std::move(host)), duration_(duration) {}
  absl::StatusOr<bool> Renew();
  // What etcd has under this host's name.
  struct Standing {
    bool is_name_ours = true;
    int64_t lease = 0;  // Of the key that says that it is alive. Zero if there is none.
  };
  absl::StatusOr<Standing> ReadStanding();
  // Commits `writes` together with a new lease, unless the host's record has changed.
  absl::StatusOr<etcdserverpb::TxnResponse> Lease(Writes writes);

  Etcd& etcd_;
  Host host_;
  const std::chrono::seconds duration_;
  int64_t revision_ = 0;  // Of the host's record.
  int64_t lease_ = 0;
  std::jthread thread_;
};

}  // namespace coppice::tree
