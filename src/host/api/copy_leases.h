#pragma once

#include <map>
#include <string>

#include "base/fault_point.h"
#include "host/blobs/local_replicas.h"

namespace coppice {

// Keeps the stored objects that clients are copying from or to this host. A client that stays away
// for longer than a lease may find a part of one collected, and then copies again.
class CopyLeases {
 public:
  explicit CopyLeases(LocalReplicas& copies) : copies_(copies) {}

  void Renew(const std::string& root) {
    const auto lasts = kLasts * (BugPlanted("backup.long_leases") ? 15 : 1);
    leases_[root] = {copies_.TakeClaim({root}), WallClock::now() + lasts};
  }
  void Sweep() {
    std::erase_if(leases_, [](const auto& each) { return each.second.ends < WallClock::now(); });
  }

 private:
  static constexpr std::chrono::seconds kLasts{60};

  struct Lease {
    LocalReplicas::Claim claim;
    WallClock::time_point ends;
  };

  LocalReplicas& copies_;
  std::map<std::string, Lease> leases_;
};

}  // namespace coppice
