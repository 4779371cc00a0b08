#include "host/fleet/handover.h"

#include <spdlog/spdlog.h>

#include "host/rpc/patience.h"
#include "tree/processors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHandedOverAtOnce = 8;
// Whoever told the host to stop is waiting.
constexpr auto kLongestHandover = 60s;
constexpr auto kLongestLastMove = 60s;  // More, for those that are under way by then.
constexpr auto kAwaitArrivalsEvery = 50ms;

}  // namespace

void HandOverClusters(tree::TreeView& journal, Router& router, const ClusterTable& clusters,
                      const LoadMonitor& load, MigrationSource& migration_source) {
  const WallClock::time_point began = WallClock::now();
  const auto has_time = [&] { return WallClock::now() < began + kLongestHandover; };
  const auto may_finish = [began] {
    return WallClock::now() < began + kLongestHandover + kLongestLastMove;
  };
  size_t moved = 0;
  absl::Status refusal;
  // Forks and moves that have room here already may still add clusters.
  for (bool may_move_more = true; may_move_more && has_time();) {
    const bool awaits_arrivals = load.promised_clusters() > 0;
    if (!router.CatchUp().ok()) break;
    const std::vector<tree::ClusterId> ids = clusters.Hosted();
    const size_t moved_before = moved;
    size_t next = 0;
    InParallel(kHandedOverAtOnce, [&](size_t) {
      while (next < ids.size() && has_time() && journal.Health().ok()) {
        const tree::ClusterId& id = ids[next++];
        // To recover it here first would only keep its clients waiting.
        const MigrationSource::Destination anywhere{.is_cold = clusters.Find(id) == nullptr,
                                                    .still_wanted = may_finish};
        const absl::Status status = WhileJournalAnswers(journal, [&migration_source, id, anywhere] {
          return migration_source.Move(id, anywhere);
        });
        if (status.ok()) ++moved;
        if (!status.ok() && !absl::IsNotFound(status)) refusal = status;
      }
    });
    may_move_more = moved > moved_before || awaits_arrivals;
    if (moved == moved_before && awaits_arrivals) Sleep(kAwaitArrivalsEvery);
  }
  spdlog::info("handed over {} clusters in {:.3f} s", moved, SecondsSince(began));
  if (const size_t left = clusters.Hosted().size(); left > 0) {
    spdlog::warn("{} clusters stay here. {}", left, std::string(refusal.message()));
  }
}

std::vector<tree::ClusterId> UnsuitedClusters(const tree::TreeView& journal) {
  return journal.Read([&](const tree::Tree& tree) {
    std::vector<tree::ClusterId> ids;
    for (const tree::Node* node : tree.OwnedBy(journal.host().name())) {
      if (!tree::CanRun(journal.host(), *node)) ids.push_back(node->id());
    }
    return ids;
  });
}

absl::Status HandOverUnsuited(const tree::TreeView& journal, MigrationSource& migration_source) {
  absl::Status refusal;
  for (const tree::ClusterId& id : UnsuitedClusters(journal)) {
    const absl::Status status = migration_source.Move(id, {.is_cold = true});
    if (!absl::IsNotFound(status)) refusal.Update(status);
  }
  return refusal;
}

}  // namespace coppice
