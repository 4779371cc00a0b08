#pragma once

#include <map>
#include <string>
#include <vector>

#include "host/fleet/speculative_replay.h"
#include "host/placement/group_placer.h"
#include "tree/membership.h"

namespace coppice {

// Finds new owners for the clusters of lost hosts. One host plans for all, and one transaction both
// deposes the lost host and names the heirs, who then recover whatever the journal says is theirs.
// So there is nothing to finish if the planner dies, and an heir that dies is one more lost host.
//
// None of the timing here is needed for safety, which comes from the fence (see tree::Writer). It
// only spares the fleet replays that it can do without.
class Failover {
 public:
  Failover(tree::Membership& journal, Peers& peers, GroupPlacer& placer,
           const SpeculativeReplay& speculation)
      : journal_(journal), peers_(peers), placer_(placer), speculation_(speculation) {}

  // One look at the fleet. It fails if some clusters have nowhere to go yet.
  absl::Status AdoptOrphans();

 private:
  // Siblings that have the same heir. They take the same room, so one request reserves it.
  struct Family {
    std::vector<tree::Node> members;
    std::string heir;  // If it is empty, any host with room will do.
  };

  // The lost hosts that this one should deal with now.
  std::vector<std::string> Overdue();
  // A round's worth of its clusters, after passing over so many.
  std::vector<Family> FamiliesOf(const std::string& lost, size_t passed_over) const;
  absl::StatusOr<GroupPlacer::GroupReservation> ReserveRoom(Family& family);
  absl::Status ShareOut(const std::string& lost);

  tree::Membership& journal_;
  Peers& peers_;
  GroupPlacer& placer_;
  const SpeculativeReplay& speculation_;

  WallClock::time_point in_touch_since_ = WallClock::now();  // With etcd.
  std::map<std::string, WallClock::time_point> lost_since_;
  // How many of a lost host's clusters have found no room, since any last did.
  std::map<std::string, size_t> passed_over_;
};

}  // namespace coppice
