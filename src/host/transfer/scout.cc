#include "host/transfer/scout.h"

namespace coppice {
namespace {

// A scout that has taken this long is no further ahead than the siblings are.
constexpr std::chrono::milliseconds kLongestScoutRun{500};

void AddScoutCommands(const tree::Position& at, int machines, engine::Replay& replay) {
  for (int machine = 0; machine < machines; ++machine) {
    Input& input = *replay.add_inputs();
    input.set_sequence(at.inputs() + machine);
    input.set_instant_ns(at.instant_ns());
    input.set_machine(machine);
    for (const char* word : {"sh", "-c", "/bin/echo"}) {
      input.mutable_start()->mutable_run()->add_arguments(word);
    }
  }
}

}  // namespace

Scout::Scout(const LoadedCut& cut, int machines, const tree::ClusterId& on_behalf_of)
    : cut_{cut.cut, cut.position},
      machines_(machines),
      cluster_(std::make_shared<LoadedCluster>(cut.cut->engine(), on_behalf_of)) {
  Spawn([weak = std::weak_ptr(cluster_)] {
    Sleep(kLongestScoutRun);
    if (const LoadedClusterPtr late = weak.lock()) {
      late->End(absl::DeadlineExceededError("too slow"));
    }
  });
}

absl::StatusOr<engine::Reply> Scout::RunTo(std::chrono::nanoseconds since_cut) {
  engine::Request request;
  engine::Replay& replay = *request.mutable_replay();
  if (!std::exchange(has_started_, true)) {
    tree::Settings paused;
    paused.set_paused(true);
    RETURN_IF_ERROR(StartAgain(*cluster_, cut_, paused));
    AddScoutCommands(cut_.position, machines_, replay);
  }
  replay.set_cluster(cluster_->engine_id());
  replay.set_quiet(true);
  replay.set_roughly(true);
  replay.set_trace(true);
  replay.mutable_until()->set_instant_ns(cut_.position.instant_ns() + since_cut.count());
  replay.mutable_until()->set_input_count(cut_.position.inputs() + machines_);
  return cluster_->Call(std::move(request));
}

}  // namespace coppice
