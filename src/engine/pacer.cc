#include "engine/pacer.h"

#include <algorithm>
#include <utility>

namespace coppice {
namespace {

// Pace is taken over one to two of these.
constexpr WallDuration kPacePeriod = std::chrono::seconds(2);
// Lag of this much is only a wakeup that was put off, or a short burst of work.
constexpr GuestDuration kOnTime = std::chrono::milliseconds(100);

}  // namespace

Pacer::Pacer(GuestTime guest, WallTime wall)
    : origin_{guest, wall}, older_(origin_), newer_(origin_) {}

GuestTime Pacer::Limit(GuestTime done, WallTime wall) {
  GuestTime limit = GuestTimeAt(wall);
  done = std::min(done, limit);
  if (limit - done > max_lag_) {
    given_up_ += limit - done - max_lag_;
    limit = done + max_lag_;
    origin_ = {limit, wall};
  }

  const Mark mark = {std::min(done + kOnTime, limit), wall};
  if (wall - newer_.wall >= kPacePeriod) older_ = std::exchange(newer_, mark);
  if (wall > older_.wall) {
    pace_ = std::min(
        1.0, std::chrono::duration<double>(mark.guest - older_.guest) / (wall - older_.wall));
  }
  return limit;
}

WallTime Pacer::Due(GuestTime guest) const { return origin_.wall + (guest - origin_.guest); }

GuestDuration Pacer::Lag(GuestTime done, WallTime wall) const {
  return std::max(GuestTimeAt(wall) - done, GuestDuration::zero());
}

bool Pacer::IsCatchingUp(GuestTime done, WallTime wall) const {
  const GuestDuration lag = Lag(done, wall);
  return lag > kCaughtUp && lag < max_lag_ - 2 * kCaughtUp;
}

}  // namespace coppice
