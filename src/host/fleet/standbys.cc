#include "host/fleet/standbys.h"

#include <spdlog/spdlog.h>

#include <unordered_set>

#include "base/fault_point.h"
#include "host/fleet/failover_targets.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// For a standby that nobody is waiting for. After this, another heir is tried.
WallClock::duration LongestCopy() { return BugPlanted("standby.no_time") ? 1ms : 60s; }

}  // namespace

// Siblings age together, so each has a limit of its own, or they would all come due at once.
double StandbyUrgency(const tree::ClusterId& id, double cpu_seconds, bool in_use,
                      double limit_seconds) {
  if (BugPlanted("standby.eager")) return cpu_seconds / 0.1;
  const double lot = static_cast<double>(std::hash<std::string>()(id) % 1000) / 1000;
  return cpu_seconds / (limit_seconds * (1 - lot / 5) * (in_use ? 1 : kUnusedDebtFactor));
}

absl::Status Standbys::SendDue(EngineLink& engine, double limit_seconds) {
  if (under_way_.size() >= kMaxUnderWay || !storage_.link().HasBudget()) return {};
  if (journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; })) return {};
  const std::vector<LoadedClusterPtr> clusters = RecordedAmong(cluster_table_.NextRound(place_));
  ASSIGN_OR_RETURN(const ClusterStatuses statuses, ReadStatuses(engine, clusters));

  for (Transfer& transfer : MostDue(clusters, statuses, limit_seconds)) {
    const auto entry = under_way_.insert(transfer.cluster->id());
    Spawn([this, entry, transfer = std::move(transfer)] {
      const absl::Status status = Send(transfer, LongestCopy()).status();
      under_way_.erase(entry);
      if (status.ok() || !transfer.cluster->status().ok()) return;
      if (transfer.cluster->tasks().HasDamagedOutput()) return;  // The next try mends it.
      health_.NoteFailure(transfer.heir);
      spdlog::warn("{} did not take a standby of {}: {}", transfer.heir, transfer.cluster->id(),
                   std::string(status.message()));
    });
  }
  return absl::OkStatus();
}

void Standbys::SaveProgress(const tree::Life& life, LoadedCut cut) {
  const std::optional<std::string> heir = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree::Find(tree, life);
    const bool is_own =
        node != nullptr && !node->pruned() && node->owner() == journal_.host().name();
    return is_own ? FailoverTargets(tree, node->owner(), {}, peer_loads_.Busy()).Choose(*node)
                  : std::nullopt;
  });
  // One that is open is past this cut, and the replay is for a descendant.
  if (!heir || cluster_table_.Find(life.id) != nullptr || under_way_.contains(life.id)) return;
  Spawn([this, life, entry = under_way_.insert(life.id), cut = std::move(cut), heir = *heir] {
    const absl::Status status = SendCut(life, cut, heir, LongestCopy()).status();
    under_way_.erase(entry);
    if (status.ok()) return;
    spdlog::warn("{} did not take the progress of {}: {}", heir, life.id,
                 std::string(status.message()));
  });
}

std::vector<Standbys::Transfer> Standbys::MostDue(std::span<const LoadedClusterPtr> clusters,
                                                  const ClusterStatuses& statuses,
                                                  double limit_seconds) {
  const std::set<std::string> shunned = health_.NoBetterThan(PeerHealth::State::kFailing);

  return journal_.Read([&](const tree::Tree& tree) {
    std::optional<FailoverTargets> heirs;
    std::multimap<double, LoadedClusterPtr, std::greater<>> due;
    for (const LoadedClusterPtr& cluster : clusters) {
      const tree::Node* node = tree.Find(cluster->id());
      const engine::ClusterStatus* status = statuses.Find(*cluster);
      if (status == nullptr) continue;
      uint64_t cost_ns = status->replay_cost_ns();
      const auto urgency = [&] {
        return StandbyUrgency(cluster->id(), cost_ns / 1e9, status->in_use(), limit_seconds);
      };
      if (node == nullptr || urgency() < 1) continue;
      if (under_way_.contains(node->id()) || checkpointer_.HasForkCutOf(node->parent_id()))
        continue;
      if (!heirs) heirs.emplace(tree, journal_.host().name(), shunned, peer_loads_.Busy());
      const tree::Standby* last = heirs->StandbyOf(*node);
      // The engine counts from the last checkpoint, which a fork may have added before the standby.
      if (last != nullptr && last->replay_cost_ns() <= cost_ns) cost_ns -= last->replay_cost_ns();
      if (urgency() >= 1) due.emplace(urgency(), cluster);
    }
    std::vector<Transfer> transfers;
    for (const auto& [urgency, cluster] : due) {
      if (transfers.size() + under_way_.size() >= kMaxUnderWay) break;
      if (auto heir = heirs->Choose(*tree.Find(cluster->id())))
        transfers.push_back({cluster, *heir});
    }
    return transfers;
  });
}

absl::StatusOr<Standbys::Sent> Standbys::SendNow(const LoadedClusterPtr& cluster,
                                                 const std::string& host) {
  const auto entry = under_way_.insert(cluster->id());
  const absl::Cleanup ended = [&] { under_way_.erase(entry); };
  return Send({cluster, host}, /*limit=*/{});
}

absl::StatusOr<Standbys::Sent> Standbys::Send(const Transfer& transfer, WallClock::duration limit) {
  const auto& [cluster, heir] = transfer;
  RETURN_IF_ERROR(checkpointer_.MendOutput(cluster));
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCutInPassing(*cluster));
  RETURN_IF_ERROR(recorder_.Confirm(cluster));
  absl::StatusOr<Sent> standby = SendCut(cluster->life(), cut, heir, limit);
  // The cluster may rest on pages that only a lost host had. A save of its own finds that out, and
  // then has it replayed.
  if (absl::IsDataLoss(standby.status()) || IsBlobUnheld(standby.status())) {
    const AsyncStore::Hold hold = storage_.TakeHold();
    RETURN_IF_ERROR(checkpointer_.TakeForReading(cluster).status());
  }
  return standby;
}

std::optional<engine::Share::Diff> Standbys::PlanDiff(const tree::ClusterId& id,
                                                      const std::vector<std::string>& bases,
                                                      const std::string& heir) {
  std::vector<std::string> asked = bases;
  asked.push_back(base_cuts_.ManifestFor(id));
  if (asked.back().empty()) return std::nullopt;
  const absl::StatusOr<std::vector<bool>> whole = storage_.HasOn(heir, asked);
  if (!whole.ok() || !whole->back()) return std::nullopt;
  engine::Share::Diff diff;
  diff.set_base(asked[std::ranges::find(*whole, true) - whole->begin()]);
  diff.set_dictionary(asked.back());
  return diff;
}

absl::StatusOr<Standbys::Sent> Standbys::SendCut(const tree::Life& life, const LoadedCut& cut,
                                                 const std::string& heir,
                                                 WallClock::duration limit) {
  const tree::ClusterId& id = life.id;
  const WallClock::time_point began = WallClock::now();
  const AsyncStore::Hold hold = storage_.TakeHold();
  const std::vector<std::string> bases = checkpointer_.BasesFor(id, cut.position);
  ASSIGN_OR_RETURN(const BlobService::Held held,
                   blob_service_.Hold(id, cut, PlanDiff(id, bases, heir)));
  tree::Standby standby;
  standby.set_host(heir);
  standby.set_replay_cost_ns(held.replay_cost_ns);
  tree::Checkpoint& record = *standby.mutable_cut() = held.record;
  RETURN_IF_ERROR(SaveTasks(storage_, cut, record));

  ASSIGN_OR_RETURN(const Replicator::Spread copy,
                   replicator_.CopyOnce(tree::RootsOf(record), heir, limit, bases));
  sent_bytes_ += copy.sent_bytes;
  if (const LoadedClusterPtr cluster = cluster_table_.Find(id))
    cluster->NoteCopied(copy.sent_bytes);
  storage_.link().Charge(began, copy.sent_bytes);
  FaultPoint("fleet.standby_stored");
  const bool is_awaited = limit == WallClock::duration();
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.RecordStandby(life, standby, is_awaited); }));
  ++sent_;
  spdlog::info("sent {} a standby of {}, {} bytes in {:.3f} s", heir, id, copy.sent_bytes,
               SecondsSince(began));
  return Sent{standby, copy.sent_bytes};
}

}  // namespace coppice
