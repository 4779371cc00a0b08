#include "engine/recency.h"

#include <algorithm>
#include <bit>

#include "engine/scheduler.h"

namespace coppice {

void Recency::NoteUse(WallTime wall) {
  // A longer gap separates two pieces of work, and is not a pause within one.
  if (const WallDuration gap = UnusedFor(wall); gap <= kLongestInUse) {
    in_use_for_ = std::clamp(gap * 3 / 2, in_use_for_, kLongestInUse);
    const double seconds = std::max(std::chrono::duration<double>(gap).count(), 0.0);
    paused_seconds_ += seconds;
    squared_pause_seconds_ += seconds * seconds;
  }
  last_used_ = std::max(last_used_, wall);
}

double Recency::ChanceOfMoreUse(WallTime wall) const {
  if (!IsInUse(wall)) return 0;
  const std::chrono::duration<double> usual_pause(squared_pause_seconds_ / paused_seconds_);
  return UnusedFor(wall) <= usual_pause ? 1 : usual_pause / UnusedFor(wall);
}

int Recency::Priority(WallTime wall) const {
  if (IsInUse(wall)) return 0;
  const auto periods = static_cast<uint64_t>(UnusedFor(wall) / in_use_for_);
  return std::min(static_cast<int>(std::bit_width(periods)), Scheduler::kPriorities - 1);
}

}  // namespace coppice
