// Runs one task to its end on any number of machines: one request to the engine, and one write to
// the journal.

#include <deque>

#include "base/fault_point.h"
#include "host/api/api.h"
#include "host/api/request_ids.h"
#include "host/api/tasks.h"
#include "host/loop/errors.h"

namespace coppice::api {
namespace {

constexpr std::chrono::milliseconds kCheckAllEvery{100};
constexpr uint64_t kDefaultOutputBytes = 16_MiB;
// For all the targets together, each way, so that the answer fits in a message.
constexpr uint64_t kMaxTotalBytes = 192_MiB;
constexpr uint64_t kMaxOutputBytes = 192_MiB;  // Of one task, which the daemon holds.

absl::StatusOr<Input::Start> StartOf(const v1::ExecRequest& request, size_t places) {
  ASSIGN_OR_RETURN(Input::Start start, api::StartOf(request.task()));
  if (request.ByteSizeLong() > kMaxTotalBytes / places && !request.stdin().empty()) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "{} bytes of input for each of {} machines is over the limit of {} in all. Stream "
        "it instead, or write it once before forking",
        request.stdin().size(), places, kMaxTotalBytes);
  }
  start.set_input(request.stdin());
  const uint64_t wanted = request.max_output_bytes();
  start.set_output_bytes(wanted == 0 ? kDefaultOutputBytes : std::min(wanted, kMaxOutputBytes));
  return start;
}

// A message's room is shared among the places of all the request's parts, since a host may have to
// put their answers together.
absl::StatusOr<size_t> CountPlaces(const Host& host, const v1::ExecRequest& request,
                                   std::span<const Place> places) {
  size_t count = places.size();
  for (const v1::Target& target : request.alongside()) {
    absl::StatusOr<size_t> machines = CountMachines(host, target);
    if (!machines.ok() && !HasBegun(request.request_id(), places)) return machines;
    count += machines.value_or(0);
  }
  return count;
}

// One that was pruned meanwhile does not cost the client the others' results.
absl::Status ConfirmThoseLeft(Host& host, std::span<const Place> places,
                              std::span<absl::StatusOr<TaskPtr>> tasks) {
  for (size_t confirming = SIZE_MAX;;) {
    std::vector<ResidentPtr> clusters;
    for (size_t i = 0; i < places.size(); ++i) {
      const ResidentPtr& cluster = places[i].cluster;
      if (const absl::Status gone = host.journal.Get(cluster->id()).status(); !gone.ok()) {
        tasks[i] = gone;
      } else if (clusters.empty() || clusters.back() != cluster) {
        clusters.push_back(cluster);
      }
    }
    absl::Status status = host.recorder.Confirm(clusters);
    const bool fewer = clusters.size() < std::exchange(confirming, clusters.size());
    if (!absl::IsNotFound(status) || !fewer) return status;
  }
}

// While this exists, a running task moves its cluster's stepped clock. Once the last call has left
// it, the clock stops: a retry goes on from there, and the guests cannot tell.
class TaskWait {
 public:
  TaskWait(Resident& cluster, TaskLog::Task& task) : cluster_(cluster), task_(task) {
    ++task_.waiting_calls;
    Suspend(false);
  }
  TaskWait(const TaskWait&) = delete;
  TaskWait& operator=(const TaskWait&) = delete;
  ~TaskWait() { Suspend(--task_.waiting_calls == 0); }

 private:
  void Suspend(bool suspended) {
    if (task_.record.has_ended() || std::exchange(task_.suspended, suspended) == suspended) return;
    engine::Request request;
    engine::AwaitCommand& command = *request.mutable_await_command();
    command.set_cluster(cluster_.engine_id());
    command.set_machine(task_.record.machine());
    command.set_command(task_.record.command());
    command.set_awaited(!suspended);
    cluster_.engine()->Tell(std::move(request));
  }

  Resident& cluster_;
  TaskLog::Task& task_;
};

// No output can be fetched before all the tasks have ended. So if it filled the host's budget,
// their clusters would stall for ever.
absl::Status LimitHeldOutput(Host& host, const std::string& request_id,
                             std::span<const Place> places,
                             std::span<const absl::StatusOr<TaskPtr>> tasks) {
  Cancellation cancellation;
  cancellation.set_held_limit_bytes(
      std::max(host.options.memory_bytes / 4, TaskLog::kMaxResultBytes));
  uint64_t bytes = 0;
  for (const absl::StatusOr<TaskPtr>& task : tasks) {
    if (task.ok()) bytes += (*task)->held_bytes;
  }
  if (bytes <= cancellation.held_limit_bytes()) return absl::OkStatus();
  return CancelWork(host, ClustersOf(places), request_id, cancellation);
}

absl::Status AwaitEnds(Host& host, const std::string& request_id, std::span<const Place> places,
                       std::span<const absl::StatusOr<TaskPtr>> tasks, Call& call) {
  std::deque<TaskWait> waits;
  for (size_t i = 0; i < places.size(); ++i) {
    if (tasks[i].ok()) waits.emplace_back(*places[i].cluster, **tasks[i]);
  }
  WallClock::time_point next_check = WallClock::now() + kCheckAllEvery;
  for (size_t i = 0; i < places.size(); ++i) {
    Resident& cluster = *places[i].cluster;
    const auto over = [&] {
      return !tasks[i].ok() || (*tasks[i])->record.has_ended() || !cluster.status().ok();
    };
    while (!call.Await(cluster.changed(), over, next_check - WallClock::now())) {
      if (call.abandoned()) return absl::CancelledError("the client has gone");
      // A recovered cluster's task is taken for abandoned, unless the client's retry comes soon.
      for (const Place& other : places) {
        if (absl::IsUnavailable(other.cluster->status())) return other.cluster->status();
      }
      RETURN_IF_ERROR(LimitHeldOutput(host, request_id, places, tasks));
      next_check = WallClock::now() + kCheckAllEvery;
    }
    if (absl::IsUnavailable(cluster.status())) return cluster.status();
  }
  return absl::OkStatus();
}

v1::ExecReply::Result Describe(const Place& place, const absl::StatusOr<TaskPtr>& task,
                               uint64_t room_bytes) {
  v1::ExecReply::Result result;
  result.mutable_target()->set_cluster(place.cluster->id());
  result.mutable_target()->set_machine(place.machine_name);
  if (!task.ok()) {
    *result.mutable_end()->mutable_error() = ToError(task.status());
    return result;
  }
  const TaskRecord& record = (*task)->record;
  *result.mutable_end() = DescribeEnd(record);
  result.set_ended_ns(record.ended_ns());
  uint64_t bytes = 0;
  for (const Output::Data& data : record.output()) bytes += data.bytes().size();
  if (bytes > room_bytes) {
    (*task)->promised = true;
    result.set_receive_task_id(record.command());
    result.clear_end();
    *result.mutable_end()->mutable_error() = ToError(Refuse(
        v1::Error::OUTPUT_LIMIT,
        "the command has ended, but its {} bytes of output are over its {} in this reply. Fetch "
        "them with Receive, as a newer client does",
        bytes, room_bytes));
    return result;
  }
  (*task)->delivered = true;
  for (const Output::Data& data : record.output()) {
    (data.is_stderr() ? result.mutable_stderr() : result.mutable_stdout())->append(data.bytes());
  }
  return result;
}

}  // namespace

absl::StatusOr<v1::ExecReply> Exec(Host& host, const v1::ExecRequest& request, Call& call) {
  const std::vector<v1::Target> targets(request.targets().begin(), request.targets().end());
  ASSIGN_OR_RETURN(const std::vector<Place> places, Locate(host, targets));
  if (places.empty()) return v1::ExecReply();
  ASSIGN_OR_RETURN(const size_t all_places, CountPlaces(host, request, places));
  ASSIGN_OR_RETURN(const Input::Start start, StartOf(request, all_places));
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  ASSIGN_OR_RETURN(std::vector<absl::StatusOr<TaskPtr>> tasks,
                   StartOnce(host, request.request_id(), DigestOf(request), places, start,
                             Deadline(request.deadline(), call)));
  RETURN_IF_ERROR(AwaitEnds(host, request.request_id(), places, tasks, call));
  FaultPoint("command.ended");
  RETURN_IF_ERROR(ConfirmThoseLeft(host, places, tasks));
  FaultPoint("command.confirmed");

  v1::ExecReply reply;
  for (size_t i = 0; i < places.size(); ++i) {
    *reply.add_results() = Describe(places[i], tasks[i], kMaxTotalBytes / all_places);
  }
  return reply;
}

}  // namespace coppice::api
