#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "host/clusters/waypoint.h"

namespace coppice {

class Residents;

// Hashes all the memory and disks of a cut. It costs what was written since they were last hashed.
absl::StatusOr<tree::PagesDigest> DigestPages(const Waypoint& cut, bool background);
// DataLoss unless a replayed cut has the memory and disks that were recorded for its position.
absl::Status CheckPages(const Waypoint& replayed, const tree::PagesDigest& recorded);

// Records digests of memory and disks in the journal, for replays to check. Hashing takes too long
// for a fork or a command to wait for it, so it is done in the background, from a held cut: for
// each fork, and for each cluster once its clients have left it alone for a while.
class PageDigester {
 public:
  PageDigester(tree::Journal& journal, Residents& residents)
      : journal_(journal), residents_(residents) {}

  // Queues a fork's cut, whose digest will be recorded for those of `members` that this host owns.
  void NoteFork(const Waypoint& cut, std::span<const tree::ForkRequest::Member> members);
  // Takes and records the digests that are due.
  absl::Status RecordDue();

  uint64_t recorded() const { return recorded_; }

 private:
  struct Fork {
    Waypoint cut;
    std::vector<tree::ClusterId> members;
    WallClock::time_point due;
  };
  // How a cluster's position has moved, as seen by RecordDue.
  struct Progress {
    tree::PositionKey position;
    WallClock::time_point moved;
    std::optional<WallClock::time_point> undigested_since;
  };

  void RecordDueForks();
  std::vector<ResidentPtr> DueClusters();
  bool IsCovered(const Resident& cluster);
  absl::Status RecordPresent(Resident& cluster);

  tree::Journal& journal_;
  Residents& residents_;
  std::deque<Fork> forks_;
  std::unordered_map<tree::ClusterId, Progress> progress_;
  uint64_t recorded_ = 0;
};

}  // namespace coppice
