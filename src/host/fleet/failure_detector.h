#pragma once

#include <map>
#include <string>

#include "host/fleet/speculative_replay.h"
#include "host/placement/peer_loads.h"

namespace coppice {

// Notices within about a second that the next host by name has fallen silent, which is seconds
// before its lease can lapse. It then chooses heirs for that host's clusters, and warns them.
//
// A warning moves no cluster, so a false one costs only CPU time. Each host watches one other, so
// the calls grow in proportion to the fleet.
class FailureDetector {
 public:
  static constexpr std::chrono::milliseconds kCallEvery{300};
  static constexpr int kMissesUntilSilent = 3;

  FailureDetector(const tree::Journal& journal, Peers& peers, const PeerLoads& neighbours,
                  SpeculativeReplay& speculation)
      : journal_(journal), peers_(peers), neighbours_(neighbours), speculation_(speculation) {}

  // One round of calls, which takes kCallEvery.
  void Look();

 private:
  // The next host that runs clusters, and while that one is silent the next after it too.
  std::vector<std::string> Watched() const;
  void Warn(const std::string& silent);

  const tree::Journal& journal_;
  Peers& peers_;
  const PeerLoads& neighbours_;
  SpeculativeReplay& speculation_;

  std::map<std::string, int> misses_;  // In a row.
};

// The heirs of the clusters that are running on `silent`, as Failover would choose them.
peer::Warning PlanWarning(const tree::Tree& tree, const std::string& silent,
                          const std::set<std::string>& shunned, const std::set<std::string>& busy);
// The heirs, the host that plans adoptions, and those that most often place clusters on that host.
std::set<std::string> HostsToWarn(const tree::Tree& tree, const peer::Warning& warning);

}  // namespace coppice
