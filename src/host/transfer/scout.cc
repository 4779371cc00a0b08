#include "host/transfer/scout.h"

namespace coppice {

Scout::Scout(const LoadedCut& cut, int machines, const tree::ClusterId& on_behalf_of,
             WallClock::duration longest_life)
    : cut_{cut.cut, cut.position},
      machines_(machines),
      cluster_(std::make_shared<LoadedCluster>(cut.cut->engine(), on_behalf_of)),
      position_(cut.position) {
  Spawn([weak = std::weak_ptr(cluster_), longest_life] {
    Sleep(longest_life);
    if (const LoadedClusterPtr late = weak.lock()) {
      late->End(absl::DeadlineExceededError("too slow"));
    }
  });
}

absl::StatusOr<engine::Reply> Scout::RunCommand(const std::vector<std::string>& arguments,
                                                std::chrono::nanoseconds most) {
  engine::Request request;
  request.mutable_replay()->set_until_commands_end(true);
  for (int machine = 0; machine < machines_; ++machine) {
    Input& input = *request.mutable_replay()->add_inputs();
    input.set_sequence(position_.inputs() + machine);
    input.set_instant_ns(position_.instant_ns());
    input.set_machine(machine);
    input.mutable_start()->mutable_run()->mutable_arguments()->Add(arguments.begin(),
                                                                   arguments.end());
  }
  return Run(std::move(request), most);
}

absl::StatusOr<engine::Reply> Scout::ContinueCommand(std::chrono::nanoseconds most) {
  engine::Request request;
  request.mutable_replay()->set_until_commands_end(true);
  return Run(std::move(request), most);
}

absl::StatusOr<engine::Reply> Scout::RunFor(std::chrono::nanoseconds guest_time) {
  return Run({}, guest_time);
}

absl::StatusOr<engine::Reply> Scout::Run(engine::Request request, std::chrono::nanoseconds most) {
  if (!std::exchange(has_started_, true)) {
    tree::Settings paused;
    paused.set_paused(true);
    RETURN_IF_ERROR(StartAgain(*cluster_, cut_, paused));
  }
  engine::Replay& replay = *request.mutable_replay();
  replay.set_cluster(cluster_->engine_id());
  replay.set_quiet(true);
  replay.set_roughly(true);
  replay.set_trace(true);
  replay.mutable_until()->set_instant_ns(position_.instant_ns() + most.count());
  replay.mutable_until()->set_input_count(position_.inputs() + replay.inputs_size());
  ASSIGN_OR_RETURN(engine::Reply reply, cluster_->Call(std::move(request)));
  position_ = ToRecord(reply.position());
  return reply;
}

}  // namespace coppice
