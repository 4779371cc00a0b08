#pragma once

#include <map>
#include <string>

#include "host/fleet/speculative_replay.h"
#include "host/fleet/suspicions.h"
#include "host/placement/peer_loads.h"
#include "host/rpc/router.h"
#include "tree/membership.h"

namespace coppice {

// Notices within a second that the next host by name has fallen silent, which is seconds before its
// lease can lapse. It then chooses heirs for that host's clusters, warns them, and accuses the host
// in etcd. Each host watches one other, so the calls grow in proportion to the fleet.
//
// A host that is only busy, or cut off from its peers, refutes the accusation, so a false one costs
// the heirs some CPU time. One that does not is expelled by whichever host has a client waiting for
// it. While nobody waits, the lease decides, which gives a host that is restarting time to return.
class FailureDetector {
 public:
  static constexpr std::chrono::milliseconds kCallEvery{200};
  static constexpr int kMissesUntilSilent = 3;

  FailureDetector(tree::Membership& journal, Peers& peers, const Router& router,
                  const PeerLoads& peer_loads, SpeculativeReplay& speculation)
      : journal_(journal),
        peers_(peers),
        router_(router),
        peer_loads_(peer_loads),
        speculation_(speculation) {}

  // One round of calls, which takes kCallEvery.
  void Look();
  // Call it every Suspicions::kLookEvery.
  void ExpelOverdue();
  // Whether the host has been accused, and is slow to refute that.
  bool IsInDoubt(const std::string& host) const {
    return suspicions_.IsInDoubt(host, WallClock::now());
  }

  uint64_t accusations() const { return accusations_; }
  uint64_t expulsions() const { return expulsions_; }

 private:
  // The next host that runs clusters, and while that one is silent the next after it too.
  std::vector<std::string> Watched() const;
  void Warn(const std::string& silent);
  void Accuse(const std::string& silent);

  tree::Membership& journal_;
  Peers& peers_;
  const Router& router_;
  const PeerLoads& peer_loads_;
  SpeculativeReplay& speculation_;

  std::map<std::string, int> misses_;  // In a row.
  Suspicions suspicions_;
  uint64_t accusations_ = 0;
  uint64_t expulsions_ = 0;
};

// The heirs of the clusters that are running on `silent`, as Failover would choose them.
peer::Warning PlanWarning(const tree::Tree& tree, const std::string& silent,
                          const std::set<std::string>& shunned, const std::set<std::string>& busy);
// The heirs, the host that plans adoptions, and those that most often place clusters on that host.
std::set<std::string> HostsToWarn(const tree::Tree& tree, const peer::Warning& warning);

}  // namespace coppice
