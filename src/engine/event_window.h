#pragma once

#include <atomic>
#include <optional>

#include "coppice/engine.pb.h"
#include "engine/wall_clock.h"

namespace coppice {

// Flow control for one cluster's events. The daemon handles every cluster's on its one loop, so
// this limits both how much of one cluster's may be queued there, and how much of the loop's time
// they take. A cluster waits while its window is closed, and its guests cannot tell.
//
// Acknowledge may be called on any thread. The rest is for one thread at a time.
class EventWindow {
 public:
  // Counts an event that is about to be sent, and may make it ask for an acknowledgement.
  void NoteSending(engine::Event& event, WallTime now);
  void Acknowledge(uint64_t acknowledged);

  // When to ask again, if the cluster must not run now.
  std::optional<WallTime> ClosedUntil(WallTime now) const;
  // What is queued for the daemon, roughly.
  uint64_t unacknowledged_bytes() const;

 private:
  uint64_t sent_ = 0;  // The cost of all events so far, in bytes.
  uint64_t asked_at_ = 0;
  std::atomic<uint64_t> acknowledged_ = 0;
  WallTime paid_until_;  // When the events so far would have been sent at the highest rate.
};

}  // namespace coppice
