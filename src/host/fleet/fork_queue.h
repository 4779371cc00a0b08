#pragma once

#include <set>

#include "host/loop/rpc_server.h"

namespace coppice {

// The forks of this host's clusters that are waiting for room, first come first served. A fork that
// waits holds nothing but its place. Only the first in the queue asks for room.
class ForkQueue {
 public:
  using Ticket = uint64_t;

  // One fork's place, from its arrival. It is in the queue only once it has been refused.
  class Place {
   public:
    Place(ForkQueue& queue, WallClock::duration longest_wait);
    ~Place();
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;

    Ticket ticket() const { return ticket_; }
    // After an attempt that ended with `outcome`: waits until the next is due. False if there is to
    // be none, since waiting would not help, the time is up or the client has gone.
    bool AwaitNextAttempt(const absl::Status& outcome, Call& call);
    // From its arrival until the start of its latest attempt.
    WallClock::duration waited() const { return attempted_ - arrived_; }

   private:
    ForkQueue& queue_;
    const Ticket ticket_;
    const WallClock::time_point arrived_ = WallClock::now();
    const WallClock::time_point deadline_;
    WallClock::time_point attempted_ = arrived_;
  };

  // Refuses a fork as OVERLOADED if an earlier one is waiting.
  absl::Status CheckNoneAhead(Ticket ticket) const;
  // Whether the first in the queue waits for clusters to go out of use, and not for memory.
  bool first_is_overloaded() const { return first_is_overloaded_; }
  size_t size() const { return waiting_.size(); }

 private:
  Ticket issued_ = 0;
  std::set<Ticket> waiting_;
  WallClock::duration retry_after_ = {};  // As the first in the queue was last told.
  bool first_is_overloaded_ = false;
  Condition shortened_;
};

}  // namespace coppice
