#pragma once

#include "host/residents.h"

namespace coppice {

// Writes checkpoints. No fork or command waits for one: they only bound how long a recovery takes,
// and let the journal forget the inputs before them.
class Checkpointer {
 public:
  Checkpointer(tree::Journal& journal, Storage& storage, Recorder& recorder, Residents& residents)
      : journal_(journal), storage_(storage), recorder_(recorder), residents_(residents) {}

  absl::StatusOr<tree::Checkpoint> Take(const ResidentPtr& cluster, bool background);

  // Takes the one that is most needed, and says whether any was.
  absl::StatusOr<bool> TakeMostDue(EngineLink& engine);
  // Stops every cluster where it is, and takes one of each.
  absl::Status StopAndTakeAll();

  uint64_t taken() const { return taken_; }

 private:
  // How many times over it has passed the point where it should have one.
  double Urgency(const Resident& cluster, uint64_t replay_cost_ns) const;
  bool IsCurrent(const Resident& cluster) const;

  tree::Journal& journal_;
  Storage& storage_;
  Recorder& recorder_;
  Residents& residents_;
  Turns turns_;  // By cluster.
  uint64_t taken_ = 0;
};

// Writes a cut to the store, and describes it for the journal. The caller must have a
// Storage::Hold.
absl::StatusOr<tree::Checkpoint> Save(const Waypoint& cut, bool background);

}  // namespace coppice
