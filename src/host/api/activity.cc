#include "host/api/activity.h"

namespace coppice::api {
namespace {

// Empty unless its clock has been waiting long for an answer from the outside.
std::string WhyHeld(const LoadedCluster& cluster) {
  const HeldRequest* request = FindLongHeld(cluster.held_requests());
  if (request == nullptr) return "";
  const int64_t waited_s = (WallClock::now() - request->since) / std::chrono::seconds(1);
  const std::string origin = request->http->origin.ToString();
  if (request->is_hosts) {
    return fmt::format("it has waited {} s for a download from {}", waited_s, origin);
  }
  return fmt::format(
      "it has waited {} s for the process that serves {}. If that has ended, serve the origin "
      "again",
      waited_s, origin);
}

}  // namespace

v1::Activity ActivityOf(const LoadMonitor& load_monitor, const LoadedCluster& cluster,
                        const engine::ClusterStatus& status) {
  v1::Activity activity;
  activity.set_cluster(cluster.id());
  activity.set_pace(status.pace());
  activity.set_stalled(status.stalled().empty() ? WhyHeld(cluster) : status.stalled());
  activity.set_replay_seconds(static_cast<double>(status.replay_cost_ns()) / 1e9);
  activity.set_in_use(status.in_use());
  activity.set_idle(status.idle());
  // What the caller has just read is newer than the account.
  v1::Account& account = *activity.mutable_account() = load_monitor.Describe(cluster.id());
  account.set_cpu_seconds(static_cast<double>(status.cpu_ns()) / 1e9);
  account.set_resident_bytes(status.memory().resident_bytes());
  account.set_compressed_bytes(status.memory().compressed_bytes());
  account.set_spilled_bytes(status.memory().spilled_bytes());
  account.set_received_bytes(cluster.received_bytes());
  account.set_sent_bytes(cluster.sent_bytes());
  return activity;
}

void AddWeight(LoadedCluster& cluster, v1::Activity& activity) {
  engine::Request request;
  request.mutable_weigh()->set_cluster(cluster.engine_id());
  const absl::StatusOr<engine::Reply> reply = cluster.Call(std::move(request));
  if (!reply.ok()) return;  // It has just been pruned.
  activity.set_private_bytes(reply->weight().private_bytes());
  activity.set_touched_bytes(reply->weight().touched_bytes());
}

}  // namespace coppice::api
