#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "host/cluster/loaded_cut.h"
#include "host/recovery/rounds.h"
#include "tree/input_log.h"
#include "tree/tree_store.h"

namespace coppice {

class ClusterTable;

// Hashes all the memory and disks of a cut. It costs what was written since they were last hashed.
absl::StatusOr<tree::PagesDigest> DigestPages(const LoadedCut& cut, bool background);
// DataLoss unless a replayed cut has the memory and disks that were recorded for its position.
absl::Status CheckPages(const LoadedCut& replayed, const tree::PagesDigest& recorded);

// Records digests of memory and disks in the journal, for replays to check. Each is of a held cut.
// The result of a task or an advance waits for one. A fork must cost the same whatever its parent
// has written, so its digest is taken in the background, as is that of a cluster that has run on
// since its last result.
class PageDigester {
 public:
  PageDigester(tree::InputLog& journal, ClusterTable& cluster_table)
      : journal_(journal), cluster_table_(cluster_table) {}

  // Queues a fork's cut, whose digest will be recorded for its `members`.
  void NoteFork(const LoadedCut& cut, std::span<const tree::ForkRequest::Member> members);
  // Takes and records the digests that are due.
  absl::Status RecordDue();
  // Records those of forks for their members on other hosts. They do not wait for any hashing here.
  absl::Status RecordOrigins();

  // Waits until each cluster has a digest of its position or of a later one, in its trail and in
  // the journal's queue, however long the hashing takes. It does not wait beyond `deadline`, nor
  // for a cluster that has ended. Nor does it wait for one that stays stalled within a step, since
  // that cannot be cut until room is made, perhaps by the very client that is waiting. Unavailable
  // if a digest fails, and Cancelled once it is no longer wanted.
  absl::Status AwaitDigests(std::span<const LoadedClusterPtr> clusters,
                            const std::function<bool()>& still_wanted,
                            WallClock::time_point deadline = WallClock::time_point::max());
  // The same for an answer to a client, which waits for no unrecorded cluster.
  absl::Status AwaitDigestsOfAnswer(std::span<const LoadedClusterPtr> clusters,
                                    const std::function<bool()>& still_wanted,
                                    WallClock::time_point deadline);

  uint64_t recorded() const { return recorded_; }

 private:
  struct Fork {
    LoadedCut cut;
    std::vector<tree::ClusterId> members;
    WallClock::time_point due;
  };
  // How a cluster's position has moved, as seen by RecordDue.
  struct Progress {
    WallClock::time_point moved;
    WallClock::time_point undigested_since;
  };

  // A digest that results are waiting for. Their calls share it.
  struct Awaited {
    bool is_cut = false;
    bool is_stuck = false;  // Its cluster has long been stalled, and is yet to be cut.
    std::optional<absl::Status> outcome;
  };

  void RecordDueForks();
  std::vector<LoadedClusterPtr> DueClusters();
  bool IsCovered(const LoadedCluster& cluster);
  // Joins the one that is under way, if there is one.
  std::shared_ptr<const Awaited> BeginDigest(const LoadedClusterPtr& cluster);
  absl::StatusOr<tree::PagesDigest> DigestPresent(LoadedCluster& cluster, Awaited* awaited);
  absl::Status RecordPresent(LoadedCluster& cluster, Awaited* awaited = nullptr);
  static void WatchForStall(LoadedCluster& cluster, Awaited& awaited);

  tree::InputLog& journal_;
  ClusterTable& cluster_table_;
  std::deque<Fork> forks_;
  std::vector<tree::OriginDigest> origins_;  // Of members on other hosts, and yet to be recorded.
  std::unordered_map<tree::ClusterId, Progress>
      progress_;  // Of those that have moved since their digests.
  Rounds::Place place_;
  std::map<const LoadedCluster*, std::shared_ptr<Awaited>> awaited_;
  uint64_t recorded_ = 0;
};

}  // namespace coppice
