#pragma once

#include <algorithm>
#include <span>

#include "engine/wall_clock.h"

namespace coppice {

// Tells whether a cluster's recent steps would have been much quicker with a thread for each
// member. A second thread is woken, spins and sleeps for each step that it helps with, which costs
// several times a light member's work. For one thread at a time.
class Overlap {
 public:
  // What each member took for one step.
  void NoteStep(std::span<const WallDuration> costs) {
    WallDuration sum = {};
    for (const WallDuration cost : costs) sum += cost;
    serial_ += sum;
    saved_ += sum - std::ranges::max(costs);
    for (; serial_ > kMemory; serial_ /= 2) saved_ /= 2;
  }
  // The work that an input starts is unknown, so it is given the benefit of the doubt.
  void NoteInput() { saved_ = serial_ = kMemory / 2; }

  bool is_worth_threads() const { return saved_ * kLeastSavedPart >= serial_; }
  // Idle members' timers often bring a command on one machine over that bar, but seldom over this.
  bool is_well_worth_threads() const { return saved_ * kWellSavedPart >= serial_; }

 private:
  static constexpr WallDuration kMemory = std::chrono::milliseconds(8);
  static constexpr int kLeastSavedPart = 5;
  static constexpr int kWellSavedPart = 3;

  WallDuration serial_ = {};
  WallDuration saved_ = {};
};

}  // namespace coppice
