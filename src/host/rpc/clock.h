#pragma once

#include <absl/functional/function_ref.h>

#include "host/rpc/loop.h"

namespace coppice {

// Time, as fibers read it and wait for it. This class is the wall clock, and a simulation
// overrides it.
class Clock {
 public:
  virtual ~Clock() = default;

  virtual WallClock::time_point Now() const { return WallClock::now(); }
  // Suspends the fiber until `holds`, which is asked whenever `changed` is notified. False if
  // `limit` passes first.
  virtual bool AwaitFor(Condition& changed, WallClock::duration limit,
                        absl::FunctionRef<bool()> holds) {
    return changed.AwaitFor(limit, holds);
  }

  void Sleep(WallClock::duration duration) {
    Condition never;
    AwaitFor(never, duration, [] { return false; });
  }
};

}  // namespace coppice
