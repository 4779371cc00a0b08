#include "host/fleet/failover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <set>

#include "base/fault_point.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// After an outage or a start, for the other hosts to find etcd too.
constexpr auto kSettling = 8s;
// When most hosts are missing, they are more likely restarting than gone.
constexpr auto kWaitForMost = 15s;
constexpr auto kPingLimit = 500ms;

// The first living host plans. In case it is stuck, the next few do too, each a little later.
constexpr int kPlanners = 3;
constexpr auto kBetweenPlanners = 3s;

// More than this replay sooner on two hosts, though each must replay the common past.
constexpr size_t kMaxFamily = 16;
// So that the first family's room is still reserved when the last has been seated.
constexpr auto kLongestSearch = 1s;

struct Census {
  std::set<std::string> lost;  // Those that own clusters.
  size_t living = 0;
  int rank = 0;  // Of this host among the living.
};

Census TakeCensus(const tree::Tree& tree, const std::string& self) {
  Census census;
  for (const auto& [name, host] : tree.hosts()) {
    if (name != self && !tree.IsAlive(name)) continue;
    ++census.living;
    if (name < self) ++census.rank;
  }
  if (census.living == tree.hosts().size() || census.rank >= kPlanners) return census;
  for (const auto& [id, node] : tree.nodes()) {
    if (node.pruned() || node.owner() == self || tree.IsAlive(node.owner())) continue;
    census.lost.insert(node.owner());
  }
  return census;
}

}  // namespace

absl::Status Failover::AdoptOrphans() {
  const std::vector<std::string> overdue = Overdue();
  absl::Status status;
  InParallel(overdue.size(), [&](size_t i) {
    // One that can still reach etcd is about to take a new lease.
    if (peers_.Call(overdue[i], &PeerStub::AsyncPing, {}, {.limit = kPingLimit}).ok()) return;
    status.Update(WithContext(ShareOut(overdue[i]), "the clusters of " + overdue[i]));
  });
  return status;
}

std::vector<std::string> Failover::Overdue() {
  const WallClock::time_point now = WallClock::now();
  if (!journal_.Health().ok()) in_touch_since_ = now;
  const Census census = journal_.Read(
      [&](const tree::Tree& tree) { return TakeCensus(tree, journal_.host().name()); });
  std::erase_if(lost_since_, [&](const auto& entry) { return !census.lost.contains(entry.first); });

  const WallClock::duration wait =
      census.rank * kBetweenPlanners + (census.lost.size() > census.living ? kWaitForMost : 0s);
  std::vector<std::string> overdue;
  for (const std::string& name : census.lost) {
    const WallClock::time_point since = lost_since_.try_emplace(name, now).first->second;
    if (now >= std::max(since, in_touch_since_ + kSettling) + wait) overdue.push_back(name);
  }
  return overdue;
}

// Those that are running come first, in case there is not room for all.
std::vector<Failover::Family> Failover::FamiliesOf(const std::string& lost) const {
  std::map<std::pair<bool, tree::ClusterId>, Family> by_parent;
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [id, node] : tree.nodes()) {
      if (node.pruned() || node.owner() != lost) continue;
      const tree::ClusterId& parent = node.parent_id().empty() ? id : node.parent_id();
      by_parent[{node.settings().paused(), parent}].push_back(node);
    }
  });
  std::vector<Family> families;
  for (auto& [key, siblings] : by_parent) {
    std::ranges::sort(siblings, {}, &tree::Node::group_id);
    for (size_t i = 0; i < siblings.size(); ++i) {
      if (i % kMaxFamily == 0) families.emplace_back();
      families.back().push_back(std::move(siblings[i]));
    }
  }
  return families;
}

absl::Status Failover::ShareOut(const std::string& lost) {
  const WallClock::time_point began = WallClock::now();
  std::vector<Family> families = FamiliesOf(lost);
  std::list<Seating::Seats> held;
  std::vector<tree::Bequest> bequests;
  absl::Status no_room;
  for (size_t i = 0; i < families.size() && bequests.size() + kMaxFamily <= tree::kMaxGroupSize &&
                     (bequests.empty() || WallClock::now() < began + kLongestSearch);
       ++i) {
    Family family = std::move(families[i]);
    // Without an id it has no cut on this host. Hosts of its siblings are still preferred.
    Seating::Wish wish{.like = family[0],
                       .count = static_cast<uint32_t>(family.size()),
                       .paused = family[0].settings().paused()};
    wish.like.clear_id();
    absl::StatusOr<Seating::Seats> seats = seating_.Find(wish);
    if (seats.ok()) {
      for (size_t place = 0; const tree::ForkRequest::Member& seat : seats->members()) {
        bequests.push_back({family[place++].id(), seat.owner});
      }
      held.push_back(*std::move(seats));
    } else if (family.size() > 1) {
      family.resize(family.size() / 2);  // The rest try again in the next round.
      families.push_back(std::move(family));
    } else {
      no_room = seats.status();
    }
  }
  if (bequests.empty()) return no_room;

  FaultPoint("fleet.adoption_planned");
  const absl::Status adopted = Blocking([&] { return journal_.Adopt(lost, bequests); });
  if (absl::IsFailedPrecondition(adopted)) return absl::OkStatus();  // It is back, or dealt with.
  RETURN_IF_ERROR(adopted);
  FaultPoint("fleet.adoption_recorded");
  spdlog::warn("{} is lost. Gave {} of its clusters to other hosts", lost, bequests.size());
  return absl::OkStatus();
}

}  // namespace coppice
