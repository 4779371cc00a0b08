// Starting this host's share of a group that another host has forked.

#include "base/fault_point.h"
#include "host/recovery/cluster_table.h"

namespace coppice {

void ClusterTable::StartGroup(std::span<const tree::ClusterId> ids) {
  std::vector<LoadedClusterPtr> clusters;
  std::optional<tree::Node> like;
  for (const tree::ClusterId& id : ids) {
    absl::StatusOr<tree::Node> node = journal_.Get(tree::FirstLife(id));
    if (table_.contains(id) || !node.ok() || node->owner() != journal_.host().name() ||
        quarantine_.Holds(*node)) {
      continue;
    }
    like = *std::move(node);
    clusters.push_back(Add(tree::LifeOf(*like)));
  }
  if (!like) return;
  Spawn([this, clusters = std::move(clusters), like = *std::move(like)] {
    if (StartFromReplica(clusters, like)) return;
    for (const LoadedClusterPtr& cluster : clusters) {
      if (cluster->status().ok()) RecoverInFiber(cluster, like.settings().paused());
    }
  });
}

bool ClusterTable::StartFromReplica(std::vector<LoadedClusterPtr> clusters,
                                    const tree::Node& like) {
  std::vector<tree::ClusterId> ids;
  ids.reserve(clusters.size());
  for (const LoadedClusterPtr& cluster : clusters) ids.push_back(cluster->id());
  replayer_.AwaitPreparedOrigin(like);
  const std::optional<LoadedCut> cut = replayer_.ReachOrigin(clusters[0]->engine(), like, ids);
  if (!cut) return false;

  // They were admitted when the room was reserved, so the budget does not refuse them now.
  engine::Request request;
  engine::Start& start = *request.mutable_start() = StartWith(like.settings());
  start.set_cut(cut->cut->id());
  start.set_recovering(true);
  std::erase_if(clusters, [](const LoadedClusterPtr& each) { return !each->status().ok(); });
  for (const LoadedClusterPtr& cluster : clusters) {
    start.add_clusters(cluster->engine_id());
    cluster->tasks() = TaskLog(cut->tasks);
    cluster->Reached(cut->position);
  }
  if (!cut->cut->engine()->Call(std::move(request)).ok()) return false;
  FaultPoint("recovery.started");

  // Some may have been paused or resumed meanwhile.
  std::array<std::vector<LoadedClusterPtr>, 2> by_pause;
  for (const LoadedClusterPtr& cluster : clusters) {
    cluster->RestoreTimers(like.origin().timers());
    const absl::StatusOr<tree::Node> now = journal_.Get(cluster->life());
    if (now.ok()) by_pause[now->settings().paused() ? 1 : 0].push_back(cluster);
    if (!now.ok()) cluster->End(now.status());
  }
  tree::Settings settings = like.settings();
  for (const bool paused : {false, true}) {
    settings.set_paused(paused);
    Launch(by_pause[paused ? 1 : 0], settings, like.origin());
  }
  return true;
}

}  // namespace coppice
