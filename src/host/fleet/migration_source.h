#pragma once

#include <optional>
#include <set>
#include <string>

#include "host/fleet/move_rounds.h"
#include "host/fleet/standbys.h"
#include "host/placement/group_placer.h"
#include "host/recovery/store_maintenance.h"
#include "tree/journal.h"

namespace coppice {

// Moves running clusters to other hosts, in three steps:
//
// 1. While a cluster runs, the other host is sent a cut of it.
// 2. That host replays the cluster's inputs since the cut, in rounds that get shorter
// (MigrationTarget).
// 3. The cluster stops here, and one transaction hands it over. The other host replays the last
//    few milliseconds, and requests that were under way go on there.
//
// The stop lasts for one more round. So if the rounds do not get short, the move is given up, or
// the cluster stops at once and the other host is sent its last cut (stop-and-copy).
//
// Only the transaction changes who may answer, and the other host replays nothing that the journal
// lacks. So a move that fails at any step leaves nothing to finish or undo.
class MigrationSource {
 public:
  MigrationSource(tree::Journal& journal, Peers& peers, Recorder& recorder, Replayer& replayer,
                  ClusterTable& cluster_table, const LoadMonitor& load_monitor, GroupPlacer& placer,
                  Standbys& standbys, StoreMaintenance& maintenance)
      : journal_(journal),
        peers_(peers),
        recorder_(recorder),
        replayer_(replayer),
        cluster_table_(cluster_table),
        load_monitor_(load_monitor),
        placer_(placer),
        standbys_(standbys),
        maintenance_(maintenance) {}

  struct Destination {
    std::string host;               // If it is empty, placement chooses.
    std::optional<double> ceiling;  // As in GroupPlacer::PlacementRequest.
    bool is_optional = false;       // It is ABORTED rather than stop the cluster for long.
    // Only the owner changes, and the new one recovers the cluster from the journal.
    bool is_cold = false;
    // Asked while the move waits for another, for a recovery or for the other host. Once it returns
    // false the move is Cancelled, unless the cluster has stopped for it already.
    std::function<bool()> still_wanted = [] { return true; };
  };
  // OK once the cluster is another host's, also if a concurrent move took it somewhere else.
  absl::Status Move(const tree::ClusterId& id, const Destination& destination);
  // Moves the cluster unless it is there already, and records that rebalancing must leave it alone.
  // A move that is under way ends first, so that it cannot take the cluster away afterwards.
  absl::Status MoveAndPin(const tree::ClusterId& id, const Destination& destination);

  // Keeps the cluster on this host while the result lasts, for long work that a move would waste. A
  // move that is already waiting for such work goes first, and the cluster may then have left.
  [[nodiscard]] std::shared_ptr<const void> Detain(const tree::ClusterId& id);

  const std::set<tree::ClusterId>& moving() const { return moving_; }
  struct Counts {
    uint64_t moved = 0;
    uint64_t failed = 0;
    uint64_t stopped_and_copied = 0;
    uint64_t stopped_us = 0;  // From each stop until the journal had the new owner.
  };
  const Counts& counts() const { return counts_; }

 private:
  struct Departure {
    std::function<bool()> still_wanted;
    LoadedClusterPtr cluster;
    peer::FollowRequest request;  // The next.
    Replayer::Bookmark cut;       // To go on from here, if the transaction fails.
    bool can_send_cuts = true;
  };

  // Waits until the cluster is not moving, and marks it as moving while the result lasts.
  absl::StatusOr<std::shared_ptr<const void>> Claim(const tree::ClusterId& id,
                                                    const std::function<bool()>& still_wanted);
  absl::Status MoveClaimed(const tree::ClusterId& id, const Destination& destination);
  absl::Status BeginRecording(const LoadedClusterPtr& cluster);
  absl::Status MoveTo(const tree::Life& life, GroupPlacer::GroupReservation& room,
                      const Destination& destination);
  absl::Status Prepare(Departure& departure, const std::string& host, MoveRounds& rounds);
  // Returns how many bytes it sent.
  absl::StatusOr<uint64_t> SendStandby(Departure& departure, const std::string& host);
  absl::Status HaveFollowed(Departure& departure, const std::string& host);
  // Cuts the cluster, and has the journal record that cut, which becomes `departure.cut`.
  absl::Status CutForFollower(Departure& departure);
  absl::Status CallFollow(Departure& departure, const std::string& host,
                          const std::function<bool()>& still_wanted);
  absl::Status RepairBeforeLeaving(const Departure& departure);
  absl::Status StopAndCopy(Departure& departure, const std::string& host);
  // `while_stopped` runs before the transaction.
  absl::Status HandOver(const tree::Life& life, const std::string& host,
                        const std::function<void()>& while_stopped = {});

  tree::Journal& journal_;
  Peers& peers_;
  Recorder& recorder_;
  Replayer& replayer_;
  ClusterTable& cluster_table_;
  const LoadMonitor& load_monitor_;
  GroupPlacer& placer_;
  Standbys& standbys_;
  StoreMaintenance& maintenance_;

  std::set<tree::ClusterId> moving_;
  std::multiset<tree::ClusterId> detained_;
  std::set<tree::ClusterId> overdue_;  // Those whose moves have had to wait, and have yet to end.
  Condition changed_;
  Counts counts_;
};

}  // namespace coppice
