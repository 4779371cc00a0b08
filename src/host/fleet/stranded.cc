#include "host/fleet/stranded.h"

#include <spdlog/spdlog.h>

#include <list>

#include "tree/versions.h"

namespace coppice {
namespace {

constexpr size_t kMovesAtOnce = 32;

const tree::Host* FirstOfTheNewest(const tree::Tree& tree) {
  const tree::Host* first = nullptr;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree.IsAlive(name)) continue;
    if (first == nullptr || !tree::CanRun(*first, tree::NewestMachineVersionOf(host)))
      first = &host;
  }
  return first;
}

// Some of one host's stranded clusters. Those of a host that is down are left to failover.
std::vector<tree::Node> FindStranded(const tree::Tree& tree, const std::string& self) {
  const tree::Host* planner = FirstOfTheNewest(tree);
  if (planner == nullptr || planner->name() != self) return {};
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree.IsAlive(name) || tree::CanRun(host, tree.NewestMachineVersionOn(name))) continue;
    std::vector<tree::Node> stranded;
    for (const tree::Node* node : tree.OwnedBy(name)) {
      if (!tree::IsStranded(tree, *node)) continue;
      stranded.push_back(*node);
      if (stranded.size() == kMovesAtOnce) break;
    }
    return stranded;
  }
  return {};
}

}  // namespace

absl::Status MoveStrandedClusters(tree::Journal& journal, GroupPlacer& seating) {
  const std::vector<tree::Node> stranded = journal.Read(
      [&](const tree::Tree& tree) { return FindStranded(tree, journal.host().name()); });
  std::list<GroupPlacer::GroupReservation> held;
  std::vector<tree::Reassignment> moves;
  absl::Status no_room;
  InParallel(stranded.size(), [&](size_t i) {
    GroupPlacer::PlacementRequest wish{.like = stranded[i],
                                       .paused = stranded[i].settings().paused()};
    wish.like.clear_id();  // This host has no cut of it.
    absl::StatusOr<GroupPlacer::GroupReservation> seat = seating.Find(wish);
    if (!seat.ok()) return no_room.Update(seat.status());
    moves.push_back({stranded[i].id(), seat->members()[0].owner});
    held.push_back(*std::move(seat));
  });
  if (moves.empty()) return no_room;

  const std::string& owner = stranded[0].owner();
  const absl::Status moved = Blocking([&] { return journal.MoveStranded(owner, moves); });
  if (absl::IsFailedPrecondition(moved)) return absl::OkStatus();  // It has been upgraded.
  RETURN_IF_ERROR(moved);
  spdlog::warn("{} is too old for {} of its clusters. Gave them to other hosts", owner,
               moves.size());
  return absl::OkStatus();
}

}  // namespace coppice
