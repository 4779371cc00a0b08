#include "host/cluster/loaded_cut.h"

#include <ranges>

#include "cluster/shape.h"

namespace coppice {
namespace {

absl::StatusOr<LoadedCut> RequestCut(LoadedCluster& cluster, engine::TakeCut how) {
  LoadedCut loaded{.cut = std::make_shared<CutHandle>(
                       cluster.engine(), cluster.engine()->NodeOf(cluster.engine_id()))};
  engine::Request request;
  how.set_cluster(cluster.engine_id());
  how.set_cut(loaded.cut->id());
  *request.mutable_take_cut() = std::move(how);
  const auto at_the_cut = [&](const engine::Reply& reply) {
    loaded.taken = reply.cut_taken();
    loaded.position = ToRecord(loaded.taken.position());
    loaded.tasks = cluster.tasks().Snap();
    cluster.Reached(loaded.position);
    if (cluster.status().ok()) cluster.AppendWithheld();
  };
  RETURN_IF_ERROR(cluster.Call(std::move(request), at_the_cut).status());
  return loaded;
}

}  // namespace

absl::StatusOr<LoadedCut> TakeCut(LoadedCluster& cluster, std::optional<engine::Start> siblings) {
  engine::TakeCut how;
  if (siblings) *how.mutable_start() = *std::move(siblings);
  return RequestCut(cluster, std::move(how));
}

absl::StatusOr<LoadedCut> TakeCutInPassing(LoadedCluster& cluster) {
  engine::TakeCut how;
  how.set_in_passing(true);
  return RequestCut(cluster, std::move(how));
}

tree::Position OriginAt(const LoadedCut& cut) {
  tree::Position origin = cut.position;
  const engine::AgentStalls& stalls = cut.taken.agent_stalls();
  for (const engine::AgentStalls::Stall& stall : stalls.stalls() | std::views::take(kMaxMembers)) {
    tree::Timers::AgentStall& inherited = *origin.mutable_timers()->add_agent_stalls();
    inherited.set_machine(stall.machine());
    inherited.set_place(stall.place());
    inherited.set_since_ns(stall.since_ns());
    inherited.set_in_doubt(stall.in_doubt());
  }
  if (stalls.look_is_unfinished()) origin.mutable_timers()->set_look_is_unfinished(true);
  return origin;
}

bool IsAt(const LoadedCut& cut, const tree::Position& position) {
  return tree::KeyOf(cut.position) == tree::KeyOf(position) &&
         (position.fingerprint().empty() || cut.position.fingerprint() == position.fingerprint());
}

absl::StatusOr<LoadedCut> LoadCut(const std::shared_ptr<EngineLink>& engine,
                                  const std::string& manifest, uint64_t inputs,
                                  TaskLog::Snapshot tasks, uint64_t replay_cost_ns,
                                  const tree::ClusterId& on_behalf_of, bool is_diff) {
  LoadedCut loaded{.cut = std::make_shared<CutHandle>(engine, on_behalf_of),
                   .tasks = std::move(tasks)};
  engine::Request request;
  request.mutable_load()->set_cut(loaded.cut->id());
  request.mutable_load()->set_checkpoint(manifest);
  request.mutable_load()->set_is_diff(is_diff);
  request.mutable_load()->set_input_count(inputs);
  request.mutable_load()->set_replay_cost_ns(replay_cost_ns);
  ASSIGN_OR_RETURN(const engine::Reply reply, engine->Call(std::move(request)));
  loaded.position = ToRecord(reply.position());
  loaded.memory_bytes = reply.memory_bytes();
  loaded.taken.set_replay_cost_ns(replay_cost_ns);
  loaded.taken.set_epoch_seconds(reply.epoch_seconds());
  loaded.ends_draft = reply.is_of_draft();
  loaded.machines.assign(reply.machines().begin(), reply.machines().end());
  loaded.machine_version = reply.machine_version();
  loaded.architecture = reply.architecture();
  return loaded;
}

// If the engine has stopped, whatever uses the cut next will say so.
void Warm(const LoadedCut& cut, engine::Warm::Part part) {
  engine::Request request;
  request.mutable_warm()->set_cut(cut.cut->id());
  request.mutable_warm()->set_part(part);
  cut.cut->engine()->Call(std::move(request)).IgnoreError();
}

absl::Status StartAgain(LoadedCluster& cluster, const LoadedCut& from,
                        const tree::Settings& settings) {
  engine::Request request;
  engine::Start& start = *request.mutable_start() = StartWith(settings);
  start.set_cut(from.cut->id());
  start.add_clusters(cluster.engine_id());
  start.set_recovering(true);
  cluster.tasks() = TaskLog(from.tasks);
  cluster.Reached(from.position);
  return cluster.Call(std::move(request)).status();
}

engine::Start StartWith(const tree::Settings& settings) {
  engine::Start start;
  start.set_clock(settings.stepped() ? engine::CLOCK_STEPPED : engine::CLOCK_LIVE);
  start.set_stay_paused(settings.paused());
  start.set_idle_limit_ns(settings.idle_limit_us() * 1000);
  start.set_user(settings.user());
  return start;
}

}  // namespace coppice
