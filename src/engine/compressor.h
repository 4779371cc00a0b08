#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/budget.h"
#include "engine/cluster_task.h"
#include "engine/roster.h"
#include "engine/work_queue.h"
#include "pages/pager.h"

namespace coppice {

// Compresses the pages of resting clusters in RAM, those that have rested longest first. That costs
// CPU time, so it begins only shortly before the Reclaimer would have to use the disk, and does no
// more than the shortage needs.
//
// Each cluster is compressed against its nearest relative that is also at rest. Thread-safe.
class Compressor {
 public:
  struct Rest {
    WallDuration duration;  // A cluster that has not run for this long is at rest.
    uint16_t spared_ticks;  // As in Pager::Compression.
  };

  Compressor(Pager& pager, Budget& budget, Roster<ClusterTask>& tasks, Rest rest, int threads);

  // Starts what the budget calls for, and does not wait. It goes on by itself while that lasts.
  void StartIfShort();
  // Has each cluster at rest reserve only what it holds. It compresses nothing, and does not wait.
  void ShrinkReservations();
  bool IsBusy();
  // Whether the cluster is at rest, and has yet to be compressed in full.
  bool IsPending(const ClusterTask& task);
  // Waits for what has been started.
  void Drain() { queue_.Drain(); }

 private:
  struct Resting {
    std::shared_ptr<ClusterTask> task;
    WallTime since;
    bool compressed = false;  // It has not run since it was last compressed.
  };

  int64_t shortage_bytes() const;
  bool IsAtRest(const ClusterTask& task) const;
  std::vector<Resting> ListResting();
  static std::shared_ptr<ClusterTask> NearestRelative(const ClusterTask& of,
                                                      std::span<const Resting> resting);
  void Start(const Resting& chosen, const std::shared_ptr<ClusterTask>& relative);
  bool Compress(const std::weak_ptr<ClusterTask>& cluster, WallTime since,
                const std::weak_ptr<ClusterTask>& relative);

  Pager& pager_;
  Budget& budget_;
  Roster<ClusterTask>& tasks_;
  const Rest rest_;
  const int threads_;

  Mutex choosing_;  // Taken before `mutex_`.
  Mutex mutex_;
  // For each cluster whose compression is done or under way, when its rest began.
  absl::flat_hash_map<uint64_t, WallTime> begun_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, int64_t> expected_bytes_ ABSL_GUARDED_BY(mutex_);  // If under way.
  WorkQueue queue_;
};

}  // namespace coppice
