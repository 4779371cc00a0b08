#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/budget.h"
#include "engine/cluster_task.h"
#include "engine/roster.h"
#include "engine/work_queue.h"
#include "pages/pager.h"

namespace coppice {

// Shrinks running clusters in RAM, the one that has allocated most since its last scan first. A
// scan merges the pages that have gone unused for a while, which frees those that are zero or equal
// to another, and compresses the pages that have gone unused for longer. It leaves the others
// writable in place.
//
// Scans cost CPU time, so they run only while memory is short. A shortage that only heavy clusters
// feel does not count, since those are spilled instead. Thread-safe.
class ColdPageScanner {
 public:
  // How many of the pager's ticks a page must have gone unused.
  struct Ages {
    uint16_t merge_ticks;
    uint16_t compress_ticks;
  };

  ColdPageScanner(Pager& pager, Budget& budget, Roster<ClusterTask>& tasks, Ages ages, int threads);

  // Starts what the budget calls for, and does not wait.
  void StartIfShort();
  // Waits for what has been started.
  void Drain() { queue_.Drain(); }

 private:
  struct LastScan {
    WallTime began;
    uint64_t allocated_bytes = 0;  // By the cluster, until then.
  };

  int64_t lead_bytes() const;
  int64_t shortage_bytes() const;
  std::shared_ptr<ClusterTask> ChooseCluster() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Scan(const std::weak_ptr<ClusterTask>& cluster);

  Pager& pager_;
  Budget& budget_;
  Roster<ClusterTask>& tasks_;
  const Ages ages_;
  const int threads_;

  Mutex mutex_;
  absl::flat_hash_map<uint64_t, LastScan> last_scans_ ABSL_GUARDED_BY(mutex_);  // By cluster.
  std::atomic<int> open_scans_ = 0;
  WorkQueue queue_;
};

}  // namespace coppice
