#pragma once

#include "host/placement/fork_bursts.h"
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
    bool waits = false;             // Whether the fork has chosen to wait for room.
    bool is_last = false;           // Whether a refusal goes to the client.
    std::shared_ptr<double> cores;  // See ForkQueue::Fork.
  };
  // Leave to look for room.
  struct Turn {
    GroupPlacer::PlacementRequest placement;
    ForkQueue::Ticket ticket;
    absl::Status
        queues_heard;  // An error if some forks ahead may be gone, since their host is silent.
  };

  ForkAdmission(ForkQueue& queue, ForkBursts& bursts, GroupPlacer& placer,
                const BaseCuts& base_cuts)
      : queue_(queue), bursts_(bursts), placer_(placer), base_cuts_(base_cuts) {}

  // Overloaded, with a Retry, if earlier forks are waiting for the same hosts. It holds nothing.
  absl::StatusOr<Turn> TakeTurn(GroupPlacer::PlacementRequest placement, const Attempt& attempt);
  // If that fails while some hosts are left to earlier forks, the refusal says to wait for those,
  // unless the group could never fit.
  absl::StatusOr<GroupPlacer::GroupReservation> Reserve(const Turn& turn);

 private:
  ForkQueue& queue_;
  ForkBursts& bursts_;
  GroupPlacer& placer_;
  const BaseCuts& base_cuts_;
};

}  // namespace coppice
