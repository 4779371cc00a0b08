#include "host/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"

namespace coppice {
namespace {

constexpr double kMaxReplayCostNs = 10e9;
// Inputs cost little to replay, but they take up room in etcd.
constexpr double kMaxInputs = 5000;
constexpr size_t kParallelAtShutdown = 4;

}  // namespace

absl::StatusOr<tree::Checkpoint> Save(const Waypoint& cut, bool background) {
  engine::Request request;
  request.mutable_save()->set_cut(cut.cut->id());
  request.mutable_save()->set_background(background);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));

  tree::Checkpoint checkpoint;
  *checkpoint.mutable_position() = cut.position;
  checkpoint.set_manifest(reply.saved().checkpoint());
  checkpoint.set_machine_version(ReplayVersion());
  return checkpoint;
}

absl::StatusOr<tree::Checkpoint> Checkpointer::Take(const ResidentPtr& cluster, bool background) {
  const auto turn = turns_.Take(cluster->id());
  const WallClock::time_point began = WallClock::now();
  const Storage::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(const Waypoint cut, TakeWaypoint(*cluster));
  RETURN_IF_ERROR(recorder_.Confirm(cluster));
  FaultPoint("checkpoint.cut");

  const absl::StatusOr<tree::Checkpoint> saved = Save(cut, background);
  if (absl::IsDataLoss(saved.status())) return cluster->LosePage(saved.status().message());
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, saved);
  if (cut.tasks.ByteSizeLong() != 0 && !BugPlanted("host.checkpoint_without_tasks")) {
    ASSIGN_OR_RETURN(*checkpoint.mutable_tasks(), storage_.Put(cut.tasks.SerializeAsString()));
  }
  checkpoint.add_hosts(journal_.host().name());
  FaultPoint("checkpoint.stored");

  RETURN_IF_ERROR(Blocking([&] { return journal_.RecordCheckpoint(cluster->id(), checkpoint); }));
  FaultPoint("checkpoint.recorded");
  ++taken_;
  spdlog::info("checkpointed {} in {:.3f} s", cluster->id(), SecondsSince(began));
  return checkpoint;
}

absl::StatusOr<bool> Checkpointer::TakeMostDue(EngineLink& engine) {
  engine::Request request;
  request.mutable_read_status()->set_all_clusters(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, engine.Call(std::move(request)));
  std::unordered_map<uint64_t, uint64_t> replay_cost_ns;
  for (const engine::ClusterStatus& status : reply.status().clusters()) {
    replay_cost_ns[status.cluster()] = status.replay_cost_ns();
  }

  ResidentPtr chosen;
  double highest = 0;
  for (const ResidentPtr& cluster : residents_.AllOpen()) {
    const double urgency = Urgency(*cluster, replay_cost_ns[cluster->engine_id()]);
    if (urgency >= 1 && urgency > highest) std::tie(chosen, highest) = std::pair(cluster, urgency);
  }
  if (chosen == nullptr) return false;
  const absl::Status taken = Take(chosen, /*background=*/true).status();
  if (chosen->status().ok()) RETURN_IF_ERROR(WithContext(taken, "cluster " + chosen->id()));
  return true;
}

double Checkpointer::Urgency(const Resident& cluster, uint64_t replay_cost_ns) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(cluster.id());
    if (node == nullptr) return 0.0;
    const tree::Checkpoint* latest = tree.LatestCheckpoint(cluster.id());
    const tree::Position& since = latest != nullptr ? latest->position() : node->origin();
    const auto inputs = static_cast<double>(cluster.position().inputs() - since.inputs());
    // What a user keeps should not depend on its ancestors' history.
    // A root starts out with its environment's checkpoint, which holds none of its own work.
    const bool has_own =
        latest != nullptr && (inputs == 0 || since.inputs() > node->origin().inputs());
    const bool newly_kept = node->settings().is_protected() && !has_own;
    return std::max({static_cast<double>(replay_cost_ns) / kMaxReplayCostNs, inputs / kMaxInputs,
                     newly_kept ? 2.0 : 0.0});
  });
}

absl::Status Checkpointer::StopAndTakeAll() {
  residents_.RecoverTheRest();
  const std::vector<ResidentPtr> clusters = residents_.AllOpen();
  absl::Status status = Control(clusters, engine::Control::PAUSE);

  size_t next = 0;
  InParallel(kParallelAtShutdown, [&](size_t) {
    while (next < clusters.size()) {
      const ResidentPtr& cluster = clusters[next++];
      if (!IsCurrent(*cluster)) status.Update(Take(cluster, /*background=*/false).status());
    }
  });
  return status;
}

bool Checkpointer::IsCurrent(const Resident& cluster) const {
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, cluster.id());
  return latest && tree::KeyOf(latest->position()) == tree::KeyOf(cluster.position());
}

}  // namespace coppice
