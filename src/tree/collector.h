#pragma once

#include <chrono>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "base/mutex.h"
#include "tree/mirror.h"
#include "tree/needs.h"
#include "tree/writer.h"

namespace coppice::tree {

// Deletes from etcd what no survivor needs: pruned nodes with no live descendant, the inputs and
// checkpoints that no recipe goes through, and old request ids. Any host may, for the whole tree.
class Collector {
 public:
  Collector(const Mirror& mirror, Writer& writer, std::chrono::milliseconds remember_requests)
      : mirror_(mirror), writer_(writer), remember_requests_(remember_requests) {}

  // Returns once nothing is left to delete.
  absl::Status Collect();

 private:
  using Clock = std::chrono::steady_clock;
  using Trimmed = std::unordered_map<ClusterId, Needs::InputRanges>;

  // One transaction's worth of garbage. Small, since forks may be waiting behind it.
  struct Sweep {
    bool full() const { return writes.operations() >= 200; }

    Writes writes;
    std::unordered_set<ClusterId> removed;
    Trimmed trimmed;
    int64_t guard_revision = 0;
  };

  Sweep Survey(const Tree& tree) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static void SweepNodes(const Tree& tree, Sweep& sweep);
  void SweepHistory(const Tree& tree, Sweep& sweep) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SweepRequests(const Tree& tree, Sweep& sweep) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Mirror& mirror_;
  Writer& writer_;
  const std::chrono::milliseconds remember_requests_;

  Mutex mutex_;
  // Inputs are not mirrored, so this remembers which have been deleted. Losing it is harmless.
  Trimmed trimmed_ ABSL_GUARDED_BY(mutex_);
  // The revision of the tree at each recent sweep.
  std::map<Clock::time_point, int64_t> sightings_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice::tree
