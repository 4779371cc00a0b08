#include "host/cluster/scratch_cluster.h"

#include "host/rpc/errors.h"

namespace coppice {

absl::StatusOr<LoadedClusterPtr> StartUnrecorded(const CutHandle& cut, const std::string& user) {
  auto cluster = std::make_shared<LoadedCluster>(cut.engine());
  engine::Request start;
  start.mutable_start()->set_cut(cut.id());
  start.mutable_start()->add_clusters(cluster->engine_id());
  start.mutable_start()->set_clock(engine::CLOCK_STEPPED);
  start.mutable_start()->set_user(user);
  RETURN_IF_ERROR(AsBudgetRefusal(cluster->Call(std::move(start)).status()));
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RESUME));
  return cluster;
}

absl::StatusOr<std::vector<CommandResult>> RunAll(Recorder& recorder,
                                                  const LoadedClusterPtr& cluster,
                                                  std::vector<Input> starts, Call& call) {
  cluster->tasks() = TaskLog();
  std::vector<Recorder::Delivery> deliveries;
  deliveries.reserve(starts.size());
  for (Input& start : starts) {
    deliveries.push_back({cluster, std::to_string(deliveries.size()), std::move(start)});
  }
  ASSIGN_OR_RETURN(const std::vector<absl::Status> taken, recorder.Give(std::move(deliveries)));

  std::vector<CommandResult> results;
  for (const absl::Status& status : taken) {
    RETURN_IF_ERROR(status);
    const RequestRecord& request = *cluster->tasks().FindRequest(std::to_string(results.size()));
    std::shared_ptr<TaskLog::Task> task;
    const auto over = [&] {
      task = cluster->tasks().FindTask(request.machine(), request.command());
      return (task != nullptr && task->record.has_ended()) || !cluster->status().ok();
    };
    if (!call.Await(cluster->changed(), over)) return absl::CancelledError("the client has gone");
    RETURN_IF_ERROR(cluster->status());
    if (!task->record.outside_failure().empty()) {
      return Refusal(v1::Error::OUTSIDE_UNAVAILABLE, task->record.outside_failure());
    }
    CommandResult& result = results.emplace_back(task->record.ended());
    result.ended_ns = task->record.ended_ns();
    OutputReader reader;
    ASSIGN_OR_RETURN(const TaskRecord whole, task->Read(reader));
    for (const Output::Data& data : whole.output()) result.output += data.bytes();
  }
  return results;
}

}  // namespace coppice
