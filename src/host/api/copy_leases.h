#pragma once

#include <map>
#include <string>

#include "host/blobs/local_replicas.h"
#include "host/rpc/timings.h"

namespace coppice {

// Keeps the stored objects that clients are copying from or to this host. A client that stays away
// for longer than a lease may find a part of one collected, and then copies again.
class CopyLeases {
 public:
  explicit CopyLeases(LocalReplicas& copies) : copies_(copies) {}

  void Renew(const std::string& root) {
    leases_[root] = {copies_.TakeClaim({root}), WallClock::now() + timings().copy_lease};
  }
  void Sweep() {
    std::erase_if(leases_, [](const auto& each) { return each.second.ends < WallClock::now(); });
  }

 private:
  struct Lease {
    LocalReplicas::Claim claim;
    WallClock::time_point ends;
  };

  LocalReplicas& copies_;
  std::map<std::string, Lease> leases_;
};

}  // namespace coppice
