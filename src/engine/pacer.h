#pragma once

#include "base/units.h"
#include "engine/wall_clock.h"

namespace coppice {

// Ties one stretch of a live cluster's guest time to the wall clock, and measures how it keeps up.
class Pacer {
 public:
  // By default, a cluster that is further behind than this gives the rest up. Otherwise an hour of
  // overload would be followed by an hour in which every guest's timers ran fast.
  static constexpr GuestDuration kMaxLag = std::chrono::seconds(5);

  // A cluster has caught up once it is no further behind than this.
  static constexpr GuestDuration kCaughtUp = std::chrono::milliseconds(250);

  Pacer(GuestTime guest, WallTime wall);

  // Takes the place of kMaxLag, from the next call of Limit on.
  void set_max_lag(GuestDuration lag) { max_lag_ = lag; }
  // Notes that the cluster has no work left before `done`, and returns how far it may run.
  GuestTime Limit(GuestTime done, WallTime wall);
  // When Limit will reach this instant, which must not be centuries away.
  WallTime Due(GuestTime guest) const;
  // How far behind a cluster is that has no work before `done`.
  GuestDuration Lag(GuestTime done, WallTime wall) const;
  // Whether it is behind, but not by so much that it is giving time up. One that is may never
  // catch up.
  bool IsCatchingUp(GuestTime done, WallTime wall) const;

  // Guest time over wall time in the last few seconds.
  double pace() const { return pace_; }
  GuestDuration given_up() const { return given_up_; }

 private:
  struct Mark {
    GuestTime guest;
    WallTime wall;
  };

  // Where a cluster that is exactly on time would be.
  GuestTime GuestTimeAt(WallTime wall) const { return origin_.guest + (wall - origin_.wall); }

  GuestDuration max_lag_ = kMaxLag;
  Mark origin_;
  Mark older_;
  Mark newer_;
  double pace_ = 1;
  GuestDuration given_up_ = {};
};

}  // namespace coppice
