#pragma once

// If the hosts' folders go back in time together with all of etcd's, only a client can know of the
// writes that are gone. So each reply carries a *receipt*, which names the host's process and its
// latest write, and the client shows that with its next request to the same address.

#include <string>
#include <string_view>
#include <vector>

#include "coppice/tree.pb.h"
#include "tree/etcd.h"

namespace coppice::tree {

// It never changes, so any thread may use it.
class Receipts {
 public:
  static constexpr int kProcessesListed = 64;  // For each host.

  // Adds this process to its host's list in etcd. The host must have registered, so that no earlier
  // process can write any more, and must not have signed anything since (see RollbackDetector).
  static absl::StatusOr<Receipts> Begin(Etcd& etcd, const Host& host);

  // `signed_revision` is that of this process's latest signed write, or zero.
  std::string Issue(int64_t signed_revision) const;
  // DataLoss if the receipt is of a write of this host's that etcd is shown to lack.
  absl::Status Check(std::string_view receipt) const;

 private:
  uint32_t name_hash_ = 0;
  HostProcesses processes_;
};

}  // namespace coppice::tree
