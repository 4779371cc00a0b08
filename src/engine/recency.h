#pragma once

#include "engine/wall_clock.h"

namespace coppice {

// When a cluster was last used, and so whether it counts as in use and how it ranks for the CPU.
//
// No client says that a rollout is over. A cluster is therefore in use until it has gone unused for
// clearly longer than its client has ever paused between two uses.
class Recency {
 public:
  static constexpr WallDuration kShortestInUse = std::chrono::seconds(10);
  static constexpr WallDuration kLongestInUse = std::chrono::seconds(120);

  explicit Recency(WallTime created) : last_used_(created) {}

  void NoteUse(WallTime wall);

  WallDuration UnusedFor(WallTime wall) const { return wall - last_used_; }
  bool IsInUse(WallTime wall) const { return UnusedFor(wall) <= in_use_for_; }
  // The scheduler's priority: 0 while in use, and one more each time that the unused time doubles.
  int Priority(WallTime wall) const;

 private:
  WallTime last_used_;
  WallDuration in_use_for_ = kShortestInUse;  // After each use.
};

}  // namespace coppice
