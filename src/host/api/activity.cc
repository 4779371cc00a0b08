#include "host/api/activity.h"

namespace coppice::api {

v1::Activity ActivityOf(const Resident& cluster, const engine::ClusterStatus& status) {
  v1::Activity activity;
  activity.set_cluster(cluster.id());
  activity.set_pace(status.pace());
  activity.set_stalled(status.stalled());
  activity.set_replay_seconds(static_cast<double>(status.replay_cost_ns()) / 1e9);
  return activity;
}

void AddWeight(Resident& cluster, v1::Activity& activity) {
  engine::Request request;
  request.mutable_weigh()->set_cluster(cluster.engine_id());
  const absl::StatusOr<engine::Reply> reply = cluster.Call(std::move(request));
  if (!reply.ok()) return;  // It has just been pruned.
  activity.set_private_bytes(reply->weight().private_bytes());
  activity.set_touched_bytes(reply->weight().touched_bytes());
}

}  // namespace coppice::api
