// Runs a task to its end on each of any number of machines: one request to the engine, and one
// write to the journal.

#include <algorithm>
#include <deque>
#include <map>

#include "base/fault_point.h"
#include "cluster/request.h"
#include "host/api/api.h"
#include "host/api/group_calls.h"
#include "host/api/request_ids.h"
#include "host/api/task_ids.h"
#include "host/api/tasks.h"
#include "host/api/unattended_tasks.h"
#include "host/rpc/calls.h"
#include "host/rpc/errors.h"
#include "host/rpc/reply_memory.h"

namespace coppice::api {
namespace {

// The log shows the steps of a command that takes longer.
constexpr std::chrono::seconds kSlowCommand{3};

constexpr std::chrono::milliseconds kCheckAllEvery{100};
constexpr uint64_t kDefaultOutputBytes = 16_MiB;
// For all the targets together, each way, so that the answer fits in a message.
constexpr uint64_t kMaxTotalBytes = 192_MiB;
constexpr uint64_t kMaxOutputBytes = 192_MiB;  // Of one task, which the daemon holds.
// Each machine gets a copy of the task, and they all go to the engine in one message.
constexpr size_t kMaxPlaces = 65'536;
constexpr uint64_t kMaxTotalTaskBytes = 768_MiB;

absl::StatusOr<Input::Start> StartOf(const v1::ExecRequest& request, const v1::Task& task,
                                     size_t places) {
  ASSIGN_OR_RETURN(Input::Start start, api::StartOf(task));
  RETURN_IF_ERROR(RequestFrame(start, /*command=*/0).status());  // As the engine would, for each.
  if (request.stdin().size() + task.ByteSizeLong() > kMaxTotalBytes / places &&
      !request.stdin().empty()) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "{} bytes of input for each of {} machines is over the limit of {} in all. Stream "
        "it instead, or write it once before forking",
        request.stdin().size(), places, kMaxTotalBytes);
  }
  if (places > kMaxPlaces || start.ByteSizeLong() > kMaxTotalTaskBytes / places) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "a command of {} bytes on {} machines is over the limit of one request, which is "
                  "{} machines and {} bytes in all. Send it in parts",
                  start.ByteSizeLong(), places, kMaxPlaces, kMaxTotalTaskBytes);
  }
  start.set_input(request.stdin());
  start.set_hold(HoldOf(task, request.request_id(), request.deadline()));
  start.set_allowed_us(request.deadline().allowed_us());
  const uint64_t wanted = request.max_output_bytes();
  start.set_output_bytes(wanted == 0 ? kDefaultOutputBytes : std::min(wanted, kMaxOutputBytes));
  return start;
}

// What a request starts in each cluster.
class Starts {
 public:
  // Other hosts' tasks are checked too, so that what refuses one part refuses them all.
  static absl::StatusOr<Starts> Of(const v1::ExecRequest& request, size_t places) {
    Starts starts;
    const auto lacks_own = [&](const v1::Target& target) {
      return !request.cluster_tasks().contains(target.cluster());
    };
    if (std::ranges::any_of(request.targets(), lacks_own) ||
        std::ranges::any_of(request.alongside(), lacks_own)) {
      ASSIGN_OR_RETURN(starts.common_, StartOf(request, request.task(), places));
    }
    const size_t copies = std::max(places, request.cluster_tasks().size());
    for (const auto& [cluster, task] : request.cluster_tasks()) {
      ASSIGN_OR_RETURN(starts.own_[cluster], StartOf(request, task, copies));
    }
    return starts;
  }

  const Input::Start& operator()(const Place& place) const {
    const auto own = own_.find(place.cluster->id());
    return own != own_.end() ? own->second : common_;
  }

 private:
  Input::Start common_;
  std::map<tree::ClusterId, Input::Start> own_;
};

// A request's targets, as this host finds them.
struct Targets {
  std::vector<Place> places;
  // For each target, how many of the places are its own, or why it has none.
  std::vector<absl::StatusOr<size_t>> counts;
};

absl::StatusOr<Targets> LocateEach(const InputParts& host, const v1::ExecRequest& request,
                                   const Call& call) {
  std::vector<tree::ClusterId> ids;
  for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
  ASSIGN_OR_RETURN(const auto clusters, host.cluster_table.GetEach(ids, call.still_wanted()));
  Targets targets;
  for (int i = 0; const absl::StatusOr<LoadedClusterPtr>& cluster : clusters) {
    RETURN_IF_ERROR(CheckNotBegunIn(host, ids[i], cluster.status(), request.request_id()));
    const std::string& machine = request.targets(i++).machine();
    const absl::StatusOr<std::vector<Place>> places =
        cluster.ok() ? PlacesIn(host, *cluster, machine) : cluster.status();
    if (places.ok()) {
      targets.places.insert(targets.places.end(), places->begin(), places->end());
      targets.counts.emplace_back(places->size());
    } else {
      targets.counts.emplace_back(places.status());
    }
  }
  return targets;
}

// Why the task cannot start on every target of the whole request.
absl::Status CheckTargets(const InputParts& host, const v1::ExecRequest& request,
                          const Targets& targets) {
  for (const absl::StatusOr<size_t>& count : targets.counts) RETURN_IF_ERROR(count.status());
  for (const Place& place : targets.places) RETURN_IF_ERROR(CheckUsable(host, place.cluster->id()));
  for (const v1::Target& target : request.alongside()) {
    RETURN_IF_ERROR(CountMachines(host, target).status());
  }
  return absl::OkStatus();
}

bool HasBegunElsewhere(const InputParts& host, const v1::ExecRequest& request) {
  if (request.begun()) return true;
  std::vector<tree::ClusterId> ids;
  for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
  for (const v1::Target& target : request.alongside()) ids.push_back(target.cluster());
  return PrunedClusterHad(host.journal, ids, request, request.request_id());
}

// A message's room is shared among the places of all the request's parts, since a host may have to
// put their answers together.
size_t CountPlaces(const InputParts& host, const v1::ExecRequest& request,
                   std::span<const Place> places) {
  size_t count = places.size();
  for (const v1::Target& target : request.alongside()) {
    count += CountMachines(host, target).value_or(0);
  }
  return std::max<size_t>(count, 1);
}

// One that was pruned meanwhile does not cost the client the others' results.
absl::Status ConfirmThoseLeft(const InputParts& host, std::span<const Place> places,
                              std::span<absl::StatusOr<TaskPtr>> tasks) {
  RETURN_IF_ERROR(ConfirmUnpruned(host, ClustersOf(places)));
  for (size_t i = 0; i < places.size(); ++i) {
    const absl::Status gone = host.journal.Get(places[i].cluster->id()).status();
    if (!gone.ok()) tasks[i] = gone;
  }
  return absl::OkStatus();
}

// So that a replay can be checked for the effects of each task. But the answer of one that was
// ended at a deadline is due at once.
absl::Status AwaitDigests(const InputParts& host, std::span<const Place> places,
                          std::span<const absl::StatusOr<TaskPtr>> tasks, const Deadline& deadline,
                          const Call& call) {
  std::vector<Place> finished;
  for (size_t i = 0; i < places.size(); ++i) {
    if (tasks[i].ok() && (*tasks[i])->record.cancellation().allowed_us() == 0) {
      finished.push_back(places[i]);
    }
  }
  return host.digester.AwaitDigestsOfAnswer(ClustersOf(finished), call.still_wanted(),
                                            deadline.at());
}

// While this exists, a running task moves its cluster's stepped clock. Once the last call has left
// it, the clock stops: a retry goes on from there, and the guests cannot tell.
class TaskWait {
 public:
  TaskWait(LoadedCluster& cluster, TaskLog::Task& task) : cluster_(cluster), task_(task) {
    ++task_.waiting_calls;
    Suspend(false);
    NoteClientOf(cluster_, task_);
  }
  TaskWait(const TaskWait&) = delete;
  TaskWait& operator=(const TaskWait&) = delete;
  ~TaskWait() { Suspend(--task_.waiting_calls == 0); }

 private:
  void Suspend(bool suspended) {
    task_.is_unattended = suspended;
    if (task_.record.has_ended() || std::exchange(task_.suspended, suspended) == suspended) return;
    engine::Request request;
    engine::AwaitCommand& command = *request.mutable_await_command();
    command.set_cluster(cluster_.engine_id());
    command.set_machine(task_.record.machine());
    command.set_command(task_.record.command());
    command.set_awaited(!suspended);
    cluster_.engine()->Tell(std::move(request));
  }

  LoadedCluster& cluster_;
  TaskLog::Task& task_;
};

// No output can be fetched before all the tasks have ended. So if it filled the host's budget,
// their clusters would stall for ever.
absl::Status LimitHeldOutput(const InputParts& host, const std::string& request_id,
                             std::span<const Place> places,
                             std::span<const absl::StatusOr<TaskPtr>> tasks) {
  Cancellation cancellation;
  cancellation.set_held_limit_bytes(
      std::max(host.journal.host().budget_bytes() / 4, TaskLog::kMaxResultBytes));
  uint64_t bytes = 0;
  for (const absl::StatusOr<TaskPtr>& task : tasks) {
    if (task.ok()) bytes += (*task)->held_bytes;
  }
  if (bytes <= cancellation.held_limit_bytes()) return absl::OkStatus();
  return CancelWork(host, ClustersOf(places), request_id, cancellation);
}

absl::Status AwaitEnds(const InputParts& host, const std::string& request_id,
                       std::span<const Place> places,
                       std::span<const absl::StatusOr<TaskPtr>> tasks, Call& call) {
  std::deque<TaskWait> waits;
  for (size_t i = 0; i < places.size(); ++i) {
    if (tasks[i].ok()) waits.emplace_back(*places[i].cluster, **tasks[i]);
  }
  WallClock::time_point next_check = WallClock::now() + kCheckAllEvery;
  for (size_t i = 0; i < places.size(); ++i) {
    LoadedCluster& cluster = *places[i].cluster;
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

absl::StatusOr<v1::ExecReply::Result> DescribeResult(const InputParts& host, const Place& place,
                                                     const absl::StatusOr<TaskPtr>& task,
                                                     uint64_t room_bytes, OutputReader& reader,
                                                     const Call& call) {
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
  if (const uint64_t bytes = (*task)->output_bytes(); bytes > room_bytes) {
    (*task)->promised = true;
    result.set_receive_task_id(TaskIdOf(record, place.cluster->life()));
    result.clear_end();
    *result.mutable_end()->mutable_error() = ToError(Refuse(
        v1::Error::OUTPUT_LIMIT,
        "the command has ended, but its {} bytes of output are over its {} in this reply. Fetch "
        "them with Receive, as a newer client does",
        bytes, room_bytes));
    return result;
  }
  absl::StatusOr<TaskRecord> whole = (*task)->Read(reader);
  if (absl::IsDataLoss(whole.status())) {
    absl::Status mended = MendOutput(host, place.cluster, **task, call);
    if (absl::IsUnavailable(mended)) return mended;
    whole = (*task)->Read(reader);
  }
  if (absl::IsDataLoss(whole.status())) {
    result.clear_end();
    *result.mutable_end()->mutable_error() = ToError(ResultLost());
    return result;
  }
  RETURN_IF_ERROR(whole.status());
  (*task)->NoteDelivered();
  for (const Output::Data& data : whole->output()) {
    (data.is_stderr() ? result.mutable_stderr() : result.mutable_stdout())->append(data.bytes());
  }
  return result;
}

// A task that was refused has left no record, so a retry would offer it again.
bool RetryWouldStartNothing(const Targets& targets,
                            std::span<const absl::StatusOr<TaskPtr>> tasks) {
  const auto is_settled = [](const auto& outcome) {
    return outcome.ok() || absl::IsNotFound(outcome.status());
  };
  return std::ranges::all_of(targets.counts, is_settled) && std::ranges::all_of(tasks, is_settled);
}

// Only the size. If a retry could start a task, it also has a result for each place, with an end if
// that has no task, so that the next request can leave those out.
v1::ExecReply Withhold(const Targets& targets, std::span<const absl::StatusOr<TaskPtr>> tasks,
                       uint64_t reply_bytes) {
  v1::ExecReply reply;
  reply.set_withheld_bytes(reply_bytes);
  uint64_t all_bytes = 0;
  for (const absl::StatusOr<TaskPtr>& task : tasks) {
    if (!task.ok()) continue;
    (*task)->promised = true;
    all_bytes += (*task)->output_bytes();
  }
  if (RetryWouldStartNothing(targets, tasks)) return reply;

  // Each of fewer places has a larger share of the reply.
  reply.set_withheld_bytes(std::min(all_bytes, kMaxTotalBytes));
  for (size_t i = 0; i < tasks.size(); ++i) {
    v1::ExecReply::Result& result = *reply.add_results();
    result.mutable_target()->set_cluster(targets.places[i].cluster->id());
    result.mutable_target()->set_machine(targets.places[i].machine_name);
    if (!tasks[i].ok()) *result.mutable_end()->mutable_error() = ToError(tasks[i].status());
  }
  return reply;
}

// The reply has a result for each place, or none if they are all withheld.
absl::StatusOr<v1::ExecReply> RunTasks(const InputParts& host, const v1::ExecRequest& request,
                                       const Targets& targets, Call& call, StepTimes& times) {
  const std::vector<Place>& places = targets.places;
  const RestOfRequest rest{.has_begun = [&] { return HasBegunElsewhere(host, request); },
                           .check = [&] { return CheckTargets(host, request, targets); }};
  const size_t all_places = CountPlaces(host, request, places);
  ASSIGN_OR_RETURN(const Starts starts, Starts::Of(request, all_places));
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  ASSIGN_OR_RETURN(std::vector<absl::StatusOr<TaskPtr>> tasks,
                   StartOnce(host, request.request_id(), RequestDigests(request), places, starts,
                             Deadline(request.deadline(), call), call, rest));
  times.End("catch_up");
  RETURN_IF_ERROR(AwaitEnds(host, request.request_id(), places, tasks, call));
  times.End("run");
  FaultPoint("command.ended");
  RETURN_IF_ERROR(AwaitDigests(host, places, tasks, Deadline(request.deadline(), call), call));
  times.End("digest");
  RETURN_IF_ERROR(ConfirmThoseLeft(host, places, tasks));
  times.End("record");
  FaultPoint("command.confirmed");

  const uint64_t share_bytes = kMaxTotalBytes / all_places;
  uint64_t reply_bytes = 0;
  for (const absl::StatusOr<TaskPtr>& task : tasks) {
    const uint64_t bytes = task.ok() ? (*task)->output_bytes() : 0;
    if (bytes <= share_bytes) reply_bytes += bytes;
  }
  if (request.size_first() && reply_bytes > ReplyMemory::kUncountedBytes) {
    return Withhold(targets, tasks, reply_bytes);
  }
  ASSIGN_OR_RETURN(auto room, host.reply_memory.Take(call, reply_bytes));

  v1::ExecReply reply;
  OutputReader reader;
  for (size_t i = 0; i < places.size(); ++i) {
    ASSIGN_OR_RETURN(*reply.add_results(),
                     DescribeResult(host, places[i], tasks[i], share_bytes, reader, call));
  }
  call.KeepReplyMemory(std::move(room));
  times.End("read_output");
  host.calls.NoteSteps("Exec", request.targets(0).cluster(), times, kSlowCommand);
  return reply;
}

}  // namespace

absl::StatusOr<v1::ExecReply> Exec(const InputParts& host, const v1::ExecRequest& request,
                                   Call& call) {
  if (request.targets().empty()) return v1::ExecReply();
  StepTimes times;
  ASSIGN_OR_RETURN(const Targets targets, LocateEach(host, request, call));
  times.End("open");
  absl::StatusOr<v1::ExecReply> of_places = RunTasks(host, request, targets, call, times);
  if (const absl::Status& status = of_places.status(); !status.ok()) {
    // What a cluster has had under an id that is being reused was another request.
    const bool begun =
        !absl::IsInvalidArgument(status) && HasBegun(request.request_id(), targets.places);
    return begun ? LeaveOpen(status) : status;
  }
  if (of_places->withheld_bytes() > 0 && of_places->results().empty()) return of_places;

  v1::ExecReply reply;
  reply.set_withheld_bytes(of_places->withheld_bytes());
  for (int target = 0, place = 0; const absl::StatusOr<size_t>&count : targets.counts) {
    if (count.ok()) {
      for (size_t i = 0; i < *count; ++i) {
        *reply.add_results() = std::move(*of_places->mutable_results(place++));
      }
    } else {
      AddFailure(host, request.targets(target), count.status(), reply);
    }
    ++target;
  }
  return reply;
}

void AddFailure(const InputParts& host, const v1::Target& target, const absl::Status& why,
                v1::ExecReply& reply) {
  const std::vector<std::string> machines = host.journal.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(target.cluster());
    if (!target.machine().empty() || node == nullptr || node->machines().empty()) {
      return std::vector{target.machine()};
    }
    return std::vector<std::string>(node->machines().begin(), node->machines().end());
  });
  for (const std::string& machine : machines) {
    v1::ExecReply::Result& result = *reply.add_results();
    result.mutable_target()->set_cluster(target.cluster());
    result.mutable_target()->set_machine(machine);
    *result.mutable_end()->mutable_error() = ToError(why);
  }
}

}  // namespace coppice::api
