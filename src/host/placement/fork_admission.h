#pragma once

#include "host/placement/fork_queue.h"
#include "host/placement/group_placer.h"

namespace coppice {

// Decides whether it is a fork's turn, and reserves room for it where no earlier fork is waiting.
// Both calls may suspend the fiber.
class ForkAdmission {
 public:
  // One attempt of a fork, as the queue sees it.
  struct Attempt {
    ForkQueue::Ticket ticket;
    bool waits = false;    // Whether the fork has chosen to wait for room.
    bool is_last = false;  // Whether a refusal goes to the client.
  };
  // Leave to look for room.
  struct Turn {
    GroupPlacer::PlacementRequest placement;
    ForkQueue::Ticket ticket;
    absl::Status
        queues_heard;  // An error if some forks ahead may be gone, since their host is silent.
  };

  ForkAdmission(ForkQueue& queue, GroupPlacer& placer) : queue_(queue), placer_(placer) {}

  // Overloaded, with a Retry, if earlier forks are waiting for the same hosts. It holds nothing.
  absl::StatusOr<Turn> TakeTurn(GroupPlacer::PlacementRequest placement, const Attempt& attempt);
  // If that fails while some hosts are left to earlier forks, the refusal says to wait for those,
  // unless the group could never fit.
  absl::StatusOr<GroupPlacer::GroupReservation> Reserve(const Turn& turn);

 private:
  ForkQueue& queue_;
  GroupPlacer& placer_;
};

}  // namespace coppice
