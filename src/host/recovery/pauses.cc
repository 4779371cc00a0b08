#include "host/recovery/pauses.h"

#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kPreparedFor{5};

}  // namespace

absl::Status Pauses::Prepare(std::span<const tree::ClusterId> ids, bool paused) {
  ASSIGN_OR_RETURN(std::vector<LoadedClusterPtr> clusters, cluster_table_.Get(ids));
  for (const tree::ClusterId& id : ids) prepared_[id] = WallClock::now();
  if (paused) {
    undecided_.insert(ids.begin(), ids.end());
    RETURN_IF_ERROR(Control(clusters, engine::Control::PAUSE));
    return recorder_.Confirm(clusters);
  }
  std::erase_if(clusters, [](const LoadedClusterPtr& cluster) {
    return cluster->last_told() == engine::Control::RESUME;
  });
  return AsBudgetRefusal(Control(clusters, engine::Control::RESERVE));
}

bool Pauses::IsUndecided(const tree::ClusterId& id) const { return undecided_.contains(id); }

absl::Status Pauses::Settle(std::span<const tree::ClusterId> ids) {
  std::vector<LoadedClusterPtr> to_pause;
  std::vector<LoadedClusterPtr> to_resume;
  for (const tree::ClusterId& id : ids) {
    const LoadedClusterPtr cluster = cluster_table_.Find(id);
    if (undecided_.erase(id) != 0 && cluster != nullptr) cluster->changed().Notify();
    const absl::StatusOr<tree::Node> node = journal_.Get(id);
    if (cluster == nullptr || !node.ok()) continue;
    const bool paused = node->settings().paused();
    if (cluster->last_told() == (paused ? engine::Control::PAUSE : engine::Control::RESUME))
      continue;
    (paused ? to_pause : to_resume).push_back(cluster);
  }
  RETURN_IF_ERROR(Control(to_resume, engine::Control::RESUME));
  if (to_pause.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(Control(to_pause, engine::Control::PAUSE));
  return recorder_.Confirm(to_pause);
}

absl::Status Pauses::SettleTheRest() {
  std::vector<tree::ClusterId> ids;
  std::erase_if(prepared_, [&](const auto& entry) {
    if (WallClock::now() - entry.second <= kPreparedFor) return false;
    if (const LoadedClusterPtr cluster = cluster_table_.Find(entry.first)) cluster->Stir();
    return true;
  });
  std::erase_if(undecided_, [&](const tree::ClusterId& id) {
    return !prepared_.contains(id) && cluster_table_.Find(id) == nullptr;
  });
  for (const LoadedClusterPtr& cluster : cluster_table_.NextRound(place_)) {
    if (!prepared_.contains(cluster->id())) ids.push_back(cluster->id());
  }
  return Settle(ids);
}

}  // namespace coppice
