#include "engine/recency.h"

#include <algorithm>
#include <bit>

#include "engine/scheduler.h"

namespace coppice {

void Recency::NoteUse(WallTime wall) {
  // A longer gap separates two pieces of work, and is not a pause within one.
  if (const WallDuration gap = UnusedFor(wall); gap <= kLongestInUse) {
    in_use_for_ = std::clamp(gap * 3 / 2, in_use_for_, kLongestInUse);
  }
  last_used_ = std::max(last_used_, wall);
}

int Recency::Priority(WallTime wall) const {
  if (IsInUse(wall)) return 0;
  const auto periods = static_cast<uint64_t>(UnusedFor(wall) / in_use_for_);
  return std::min(static_cast<int>(std::bit_width(periods)), Scheduler::kPriorities - 1);
}

}  // namespace coppice
