#include "host/fleet/handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/rpc/timings.h"
#include "tree/processors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHandedOverAtOnce = 8;
// Whoever told the host to stop is waiting.
constexpr auto kLongestHandover = 60s;
constexpr auto kLongestLastMove = 60s;  // More, for those that are under way by then.
constexpr auto kAwaitArrivalsEvery = 50ms;
constexpr auto kRestBetweenRounds = 250ms;

// The other hosts that are neither drained nor leaving, and whether each is alive.
std::vector<bool> LivesOfHeirs(const tree::TreeView& journal) {
  return journal.Read([&](const tree::Tree& tree) {
    std::vector<bool> lives;
    for (const auto& [name, host] : tree.hosts()) {
      if (name == journal.host().name() || tree.IsDrained(name) || tree.IsLeaving(name)) continue;
      lives.push_back(tree.IsAlive(name));
    }
    return lives;
  });
}

// Whether a round that moved nothing may do better later.
bool IsWorthRepeating(const tree::TreeView& journal, const absl::Status& refusal) {
  const std::vector<bool> lives = LivesOfHeirs(journal);
  return !lives.empty() && (absl::IsUnavailable(refusal) || std::ranges::count(lives, false) > 0);
}

}  // namespace

bool MayHandOver(const tree::TreeView& journal) { return !LivesOfHeirs(journal).empty(); }

void HandOverClusters(tree::TreeView& journal, EtcdPatience& etcd, Router& router,
                      const ClusterTable& clusters, const LoadMonitor& load,
                      MigrationSource& migration_source) {
  const WallClock::time_point began = WallClock::now();
  const auto has_time = [&] { return WallClock::now() < began + kLongestHandover; };
  const auto may_finish = [began] {
    return WallClock::now() < began + kLongestHandover + kLongestLastMove;
  };
  size_t moved = 0;
  absl::Status refusal;
  const auto move_all = [&] {
    RETURN_IF_ERROR(router.CatchUp());
    const std::vector<tree::ClusterId> ids = clusters.Hosted();
    absl::Status refused;
    size_t next = 0;
    InParallel(kHandedOverAtOnce, [&](size_t) {
      while (next < ids.size() && has_time()) {
        const tree::ClusterId& id = ids[next++];
        // To recover it here first would only keep its clients waiting.
        const MigrationSource::Destination anywhere{.is_cold = clusters.Find(id) == nullptr,
                                                    .still_wanted = may_finish};
        const absl::Status status = WhileJournalAnswers(journal, [&migration_source, id, anywhere] {
          return migration_source.Move(id, anywhere);
        });
        if (status.ok()) ++moved;
        if (status.ok() || absl::IsNotFound(status)) continue;
        if (!absl::IsUnavailable(refused)) refused = status;
      }
    });
    return refused;
  };
  for (WallClock::time_point hoped_at = began; has_time();) {
    if (!journal.Health().ok()) {
      spdlog::warn("the hand-over waits for etcd");
      refusal = etcd.Await();
      if (!refusal.ok()) break;
      hoped_at = WallClock::now();
    }
    // Forks and moves that have room here already may still add clusters.
    const bool awaits_arrivals = load.promised_clusters() > 0;
    const size_t moved_before = moved;
    refusal = move_all();
    if (moved > moved_before) {
      hoped_at = WallClock::now();
    } else if (awaits_arrivals) {
      Sleep(kAwaitArrivalsEvery);
    } else if (refusal.ok() || !IsWorthRepeating(journal, refusal)) {
      break;
    } else if (journal.Health().ok()) {
      if (WallClock::now() > hoped_at + timings().handover_awaits_hosts) break;
      Sleep(kRestBetweenRounds);
    }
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
