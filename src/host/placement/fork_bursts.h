#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "host/placement/group_placer.h"
#include "host/rpc/clock.h"

namespace coppice {

// Keeps the hosts of a fleet from trading groups when all of them are asked for forks at once.
//
// Say that a trainer forks 32 parents, eight on each of four hosts, within 15 ms. At its third
// group, each host is busy and has heard that the other three are idle. So each would send them
// copies, and all would fetch cuts only to end up as busy as if none had. Instead a fork that would
// leave its host in such a burst counts in that host's load, and asks the other hosts for theirs
// every 20 ms. It goes on once it would stay after all, or they have stopped getting busier.
class ForkBursts {
 public:
  using Fork = GroupPlacer::PlacementRequest;

  struct Surroundings {
    // Whether this host admits the whole group. If not, no news can keep it here.
    std::function<bool(const Fork&)> could_all_stay;
    std::function<bool(const Fork&)> would_all_stay;
    // Counts the fork in this host's load, while the result lasts.
    std::function<std::shared_ptr<const void>(const Fork&)> count_here;
    // Waits for the other hosts' loads, and says whether any has taken on more since it was asked.
    std::function<bool()> ask_others;
  };

  ForkBursts(Clock& clock, Surroundings surroundings)
      : clock_(clock), surroundings_(std::move(surroundings)) {}

  // Call it just before a fork looks for room. It waits for about 100 ms at most, and only if
  // another parent has just been forked here and this group could all stay, but would not.
  void AwaitNewsIfInOne(const Fork& fork);

 private:
  // One round of questions, for all the forks that come before it is sent.
  struct Look {
    std::optional<bool> found_more;  // Empty until it has ended.
    Condition ended;
  };

  // Notes the fork, and says whether another parent's came just before it.
  bool FollowsAnother(const tree::ClusterId& parent);
  // Says whether some other host has taken on more.
  bool AwaitLook();

  Clock& clock_;
  const Surroundings surroundings_;
  tree::ClusterId latest_parent_;
  WallClock::time_point latest_fork_;
  WallClock::time_point latest_of_another_;
  std::shared_ptr<Look> next_look_;
};

}  // namespace coppice
