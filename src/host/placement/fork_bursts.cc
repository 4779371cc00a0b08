#include "host/placement/fork_bursts.h"

#include "base/fault_point.h"

namespace coppice {
namespace {

// One client sends some tens of calls in this time. It is less than a far host takes to get a cut.
constexpr std::chrono::milliseconds kBetweenLooks{20};
constexpr std::chrono::milliseconds kLongestWait{100};

}  // namespace

void ForkBursts::AwaitNewsIfInOne(const Fork& fork) {
  if (!FollowsAnother(fork.like.id()) || !fork.hosts.empty()) return;
  if (BugPlanted("placement.no_bursts")) return;
  const WallClock::time_point until = clock_.Now() + kLongestWait;
  while (clock_.Now() < until && surroundings_.could_all_stay(fork) &&
         !surroundings_.would_all_stay(fork)) {
    const std::shared_ptr<const void> counted = surroundings_.count_here(fork);
    if (!AwaitLook()) return;
  }
}

bool ForkBursts::FollowsAnother(const tree::ClusterId& parent) {
  if (std::exchange(latest_parent_, parent) != parent) latest_of_another_ = latest_fork_;
  latest_fork_ = clock_.Now();
  return latest_fork_ < latest_of_another_ + kBetweenLooks;
}

bool ForkBursts::AwaitLook() {
  if (const std::shared_ptr<Look> look = next_look_) {
    look->ended.Await([&] { return look->found_more.has_value(); });
    return *look->found_more;
  }
  const std::shared_ptr<Look> look = next_look_ = std::make_shared<Look>();
  clock_.Sleep(kBetweenLooks);
  next_look_ = nullptr;
  look->found_more = surroundings_.ask_others();
  look->ended.Notify();
  return *look->found_more;
}

}  // namespace coppice
