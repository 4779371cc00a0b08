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
  // About how likely it is that its client is only pausing. That is 1 within the client's usual
  // pause, and then falls as the inverse of the time. See journal/what-admission-refused.md.
  double ChanceOfMoreUse(WallTime wall) const;
  // The scheduler's priority: 0 while in use, and one more each time that the unused time doubles.
  int Priority(WallTime wall) const;

 private:
  WallTime last_used_;
  WallDuration in_use_for_ = kShortestInUse;  // After each use.
  // Their quotient is the mean pause, in which each counts by its length, so that a few long ones
  // outweigh any number of short ones. A new cluster counts as a second into one of kShortestInUse.
  double paused_seconds_ = 1;
  double squared_pause_seconds_ = std::chrono::duration<double>(kShortestInUse).count();
};

}  // namespace coppice
