#include "host/fleet/failover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>
#include <set>

#include "base/fault_point.h"
#include "base/watchdog.h"
#include "host/fleet/failover_targets.h"
#include "host/rpc/timings.h"
#include "store/disk_calls.h"
#include "tree/tree_store.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr auto kPingLimit = 500ms;

// So that the room that others have reserved is still there when it is given up on.
constexpr auto kLongestSearch = 1s;

struct Census {
  std::set<std::string> lost;  // Those that own clusters.
  size_t lost_for_now = 0;     // Those of them that are not ephemeral, and so may be restarting.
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
  if (census.rank >= kFailoverPlanners) return census;
  for (const std::string& owner : tree.Owners()) {
    if (owner == self || tree.IsAlive(owner)) continue;
    census.lost.insert(owner);
    if (!tree.IsEphemeral(owner)) ++census.lost_for_now;
  }
  return census;
}

}  // namespace

absl::Status Failover::AdoptOrphans() {
  const std::vector<std::string> overdue = Overdue();
  absl::Status status;
  InParallel(overdue.size(), [&](size_t i) {
    // One that can still reach etcd is about to take a new lease.
    if (!peers_.IsSuspected(overdue[i]) &&
        peers_.Call(overdue[i], &PeerStub::AsyncPing, {}, {.limit = kPingLimit}).ok()) {
      return;
    }
    status.Update(WithContext(ShareOut(overdue[i]), "the clusters of " + overdue[i]));
  });
  return status;
}

std::vector<std::string> Failover::Overdue() {
  const WallClock::time_point now = WallClock::now();
  if (!journal_.Health().ok() ||
      LastLookAtDiskCalls() >= timings().disk_stalled / kLookForHangsEvery) {
    in_touch_since_ = now;
  }
  const Census census = journal_.Read(
      [&](const tree::Tree& tree) { return TakeCensus(tree, journal_.host().name()); });
  std::erase_if(lost_since_, [&](const auto& entry) { return !census.lost.contains(entry.first); });

  const WallClock::duration wait =
      census.rank * timings().between_planners +
      (census.lost_for_now > census.living ? timings().wait_for_most_hosts : 0s);
  std::vector<std::string> overdue;
  for (const std::string& name : census.lost) {
    const WallClock::time_point since = lost_since_.try_emplace(name, now).first->second;
    if (now >= std::max(since, in_touch_since_ + timings().failover_settles) + wait)
      overdue.push_back(name);
  }
  return overdue;
}

std::vector<Failover::Family> Failover::FamiliesOf(const std::string& lost,
                                                   size_t passed_over) const {
  std::map<std::tuple<bool, tree::ClusterId, std::string>, Family> found;
  journal_.Read([&](const tree::Tree& tree) {
    auto orphans =
        tree.OwnedBy(lost) | std::views::drop(passed_over) | std::views::take(tree::kMaxGroupSize);
    FailoverTargets heirs(tree, lost, peers_.Suspects(), placer_.BusyHosts());
    for (const tree::Node* node : orphans) {
      const std::string heir = heirs.Choose(*node, speculation_.HeirOf(*node)).value_or("");
      const tree::ClusterId& parent = node->parent_id().empty() ? node->id() : node->parent_id();
      Family& family = found[{node->settings().paused(), parent, heir}];
      family.members.push_back(*node);
      family.heir = heir;
    }
  });
  std::vector<Family> families;
  families.reserve(found.size());
  for (auto& [key, family] : found) families.push_back(std::move(family));
  return families;
}

// With its heir if it can, else anywhere, and else in part. The rest try again in the next round.
absl::StatusOr<GroupPlacer::GroupReservation> Failover::ReserveRoom(Family& family) {
  const WallClock::time_point began = WallClock::now();
  // Without an id it has no cut on this host. Hosts of its siblings are still preferred.
  GroupPlacer::PlacementRequest placement{.like = family.members[0],
                                          .paused = family.members[0].settings().paused()};
  placement.like.clear_id();
  if (!family.heir.empty()) placement.hosts = {family.heir};
  while (true) {
    placement.count = family.members.size();
    absl::StatusOr<GroupPlacer::GroupReservation> room = placer_.Find(placement);
    if (room.ok()) return room;
    if (!placement.hosts.empty()) {
      placement.hosts.clear();
    } else if (placement.count > 1 && WallClock::now() < began + kLongestSearch) {
      family.members.resize(placement.count / 2);
    } else {
      return room;
    }
  }
}

absl::Status Failover::ShareOut(const std::string& lost) {
  std::vector<Family> families = FamiliesOf(lost, passed_over_[lost]);
  size_t count = 0;
  for (const Family& family : families) count += family.members.size();
  std::list<GroupPlacer::GroupReservation> held;
  std::vector<tree::Reassignment> reassignments;
  absl::Status no_room;
  InParallel(families.size(), [&](size_t i) {
    absl::StatusOr<GroupPlacer::GroupReservation> room = ReserveRoom(families[i]);
    if (!room.ok()) return no_room.Update(room.status());
    for (size_t place = 0; const tree::ForkRequest::Member& slot : room->members()) {
      reassignments.push_back({families[i].members[place++].id(), slot.owner});
    }
    held.push_back(*std::move(room));
  });
  // Those that fit nowhere must not hold up the ones behind them, which may be paused or smaller.
  const bool go_further = reassignments.empty() && count == tree::kMaxGroupSize;
  passed_over_[lost] = go_further ? passed_over_[lost] + count : 0;
  if (reassignments.empty()) return no_room;

  FaultPoint("fleet.adoption_planned");
  const absl::Status adopted = WithEtcd([&] { return journal_.Adopt(lost, reassignments); });
  if (absl::IsFailedPrecondition(adopted)) return absl::OkStatus();  // It is back, or dealt with.
  RETURN_IF_ERROR(adopted);
  FaultPoint("fleet.adoption_recorded");
  spdlog::warn("{} is lost. Gave {} of its clusters to other hosts", lost, reassignments.size());
  return absl::OkStatus();
}

}  // namespace coppice
