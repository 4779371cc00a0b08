#pragma once

#include <absl/random/random.h>

#include <map>
#include <set>
#include <string>

#include "host/fleet/migration_source.h"
#include "host/placement/shedding.h"
#include "tree/tree_view.h"

namespace coppice {

// Moves clusters away while this host cannot keep them at pace and another can. Each host decides
// for itself, by its accounts, and the receiver's reservation keeps several from filling one host.
class Rebalancer {
 public:
  Rebalancer(const tree::TreeView& journal, const Peers& peers, const LoadMonitor& load_monitor,
             const PeerLoads& peer_loads, MigrationSource& migration_source)
      : journal_(journal),
        peers_(peers),
        load_monitor_(load_monitor),
        peer_loads_(peer_loads),
        migration_source_(migration_source) {}

  // Starts the moves that are due, and does not wait for them.
  void MoveDue();

  uint64_t moved() const { return moved_; }

 private:
  bool ShouldEmpty() const;
  void ConsultTree(std::span<ClusterNeed> clusters) const;
  std::vector<Receiver> Receivers() const;
  void Move(const PlannedMove& move, double pressure);

  const tree::TreeView& journal_;
  const Peers& peers_;
  const LoadMonitor& load_monitor_;
  const PeerLoads& peer_loads_;
  MigrationSource& migration_source_;

  OverloadDetector detector_;
  WallClock::time_point looked_ = WallClock::now();
  std::set<tree::ClusterId> under_way_;
  // The clusters and hosts of moves that have failed.
  std::map<std::string, WallClock::time_point> shunned_until_;
  absl::BitGen random_;
  uint64_t moved_ = 0;
};

}  // namespace coppice
