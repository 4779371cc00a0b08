#include "host/api/tasks.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/size.h"
#include "cluster/shape.h"
#include "host/api/exposed_port.h"
#include "host/api/group_calls.h"
#include "host/api/guest_commands.h"
#include "host/api/request_ids.h"
#include "host/api/unattended_tasks.h"
#include "host/api/views.h"
#include "host/rpc/errors.h"
#include "host/rpc/timings.h"
#include "protocol/messages.h"
#include "tree/input_log.h"
#include "tree/processors.h"

namespace coppice::api {
namespace {

constexpr int kKilledExitCode = 128 + SIGKILL;
constexpr int kNoSuchProgramExitCode = 127;
constexpr auto kLongestCatchUp = std::chrono::seconds(8);

// A mode may come straight from stat(), with the kind of its file.
absl::StatusOr<uint32_t> PermissionsOf(uint32_t mode) {
  if ((mode & ~(S_IFMT | ALLPERMS)) == 0) return mode & ALLPERMS;
  return Refuse(v1::Error::INVALID_REQUEST, "0o{:o} is not a file's mode", mode);
}

// How long a command may wait for its cluster to catch up with the wall clock. Transfers and
// connections come in series, and do not wait.
WallClock::duration TimeToCatchUp(const Input::Start& start, const Deadline& deadline) {
  if (!start.has_run()) return {};
  return std::clamp<WallClock::duration>(deadline.left() / 4, {}, kLongestCatchUp);
}

// It does not depend on which other clusters the request names, since they may be elsewhere.
std::string KeyOf(const std::string& request_id, uint32_t machine, int repeat) {
  return fmt::format("{}/{}/{}", request_id, machine, repeat);
}

v1::Error AgentDown(std::string_view what) {
  return ToError(Refuse(v1::Error::AGENT_DOWN,
                        "{}. Power-cycle the machine with `coppice reboot` or reboot(). If the "
                        "agent is lost again at every boot, add --rescue or rescue=True",
                        what));
}

v1::Error GuestsRefusal(const Output::Ended& ended) {
  const bool is_missing = ended.error_number() == ENOENT;
  v1::Error error =
      ToError(Refusal(is_missing ? v1::Error::NOT_FOUND : v1::Error::TASK_FAILED, ended.message()));
  if (is_missing) error.set_missing(v1::Error::GUEST_FILE);
  error.set_error_number(ended.error_number());
  return error;
}

absl::Status Paused(const tree::ClusterId& id) {
  return Refuse(v1::Error::PAUSED, "cluster {} is paused. Resume it first", id);
}

absl::Status CheckNotCancelled(const Place& place, const std::string& request_id,
                               const std::string& key) {
  const RequestRecord* mark = FindCancellation(*place.cluster, request_id);
  if (mark == nullptr || place.cluster->tasks().FindRequest(key) != nullptr) {
    return absl::OkStatus();
  }
  return DescribeCancellation(mark->cancellation(), "the task was not started");
}

absl::StatusOr<TaskPtr> AwaitStarted(const Place& place, const std::string& key) {
  LoadedCluster& cluster = *place.cluster;
  const RequestRecord* request = nullptr;
  cluster.changed().Await([&] {
    request = cluster.tasks().FindRequest(key);
    return request == nullptr || request->command() != 0 || !cluster.status().ok();
  });
  RETURN_IF_ERROR(cluster.status());
  if (request != nullptr) {
    if (TaskPtr task = cluster.tasks().FindTask(place.machine, request->command())) return task;
  }
  return ResultLost();
}

std::vector<LoadedClusterPtr> ClustersToStartIn(const std::string& request_id,
                                                std::span<const Place> places) {
  std::vector<LoadedClusterPtr> clusters;
  for (const Place& place : places) {
    const bool is_listed = !clusters.empty() && clusters.back() == place.cluster;
    if (is_listed || place.paused || !place.cluster->tasks().has_running()) continue;
    if (!HasBegun(request_id, {&place, 1})) clusters.push_back(place.cluster);
  }
  return clusters;
}

// As when no host has its kind of processor. The tree cannot say, since a rebind may have followed.
bool WasUnsuited(const ClusterParts& host, const tree::ClusterId& id, const absl::Status& opened) {
  return absl::IsInvalidArgument(opened) && host.journal.Get(id).ok();
}

// Whether a replay would put the request in the cluster's log. It runs no machine.
absl::StatusOr<bool> HistoryHas(const ClusterParts& host, const tree::ClusterId& id,
                                const std::string& request_id) {
  std::set<std::string> keys = {request_id, TaskLog::InputKey(request_id)};
  for (uint32_t machine = 0; machine < kMaxMembers; ++machine) {
    keys.insert(KeyOf(request_id, machine, 0));
  }
  ASSIGN_OR_RETURN(const tree::ReplayPlan recipe,
                   WithEtcd([&] { return host.journal.PlanReplay(id); }));
  for (const tree::ReplayPlan::Segment& segment : recipe.segments) {
    for (const tree::Input& input : segment.inputs) {
      if (keys.contains(input.request_id())) return true;
    }
  }
  ASSIGN_OR_RETURN(const TaskLog::Snapshot saved, host.replayer.LoadTasks(recipe.checkpoint));
  const TaskLog log(saved);
  return std::ranges::any_of(keys,
                             [&](const auto& key) { return log.FindRequest(key) != nullptr; });
}

}  // namespace

absl::Status MendOutput(const ClusterParts& host, const LoadedClusterPtr& cluster,
                        const TaskLog::Task& task, const Call& call) {
  if (!task.has_damaged_output()) return absl::OkStatus();
  const absl::Status mended = host.replayer.MendOutput(cluster, [&] { return !call.abandoned(); });
  return absl::IsUnavailable(mended) ? mended : absl::OkStatus();
}

absl::Status ResultLost() {
  return Refuse(v1::Error::RESULT_LOST,
                "this request ran earlier, and its result is no longer kept. To run it again, "
                "give it a new id");
}

absl::StatusOr<std::vector<Place>> PlacesIn(const ClusterParts& host,
                                            const LoadedClusterPtr& cluster,
                                            const std::string& machine_name) {
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  if (!machine_name.empty()) RETURN_IF_ERROR(MachineIndex(node, machine_name).status());
  std::vector<Place> places;
  for (uint32_t machine = 0; const std::string& name : node.machines()) {
    if (machine_name.empty() || machine_name == name) {
      places.push_back({cluster, machine, name, node.settings().paused()});
    }
    ++machine;
  }
  return places;
}

absl::StatusOr<Place> Locate(const ClusterParts& host, const v1::Target& target, const Call& call) {
  if (target.machine().empty()) return Refuse(v1::Error::INVALID_REQUEST, "name a machine");
  const absl::StatusOr<LoadedClusterPtr> cluster =
      host.cluster_table.Get(target.cluster(), call.still_wanted());
  RETURN_IF_ERROR(
      CheckNotBegunIn(host, target.cluster(), cluster.status(), call.attempt().request_id));
  RETURN_IF_ERROR(cluster.status());
  ASSIGN_OR_RETURN(const std::vector<Place> places, PlacesIn(host, *cluster, target.machine()));
  return places[0];
}

absl::StatusOr<Place> LocateStarted(const ClusterParts& host, const v1::Target& target,
                                    const Call& call) {
  const absl::Status opened =
      host.cluster_table.Get(target.cluster(), call.still_wanted()).status();
  RETURN_IF_ERROR(WasUnsuited(host, target.cluster(), opened) ? LeaveOpen(opened) : opened);
  return Locate(host, target, call);
}

absl::Status CheckNotBegunIn(const ClusterParts& host, const tree::ClusterId& id,
                             const absl::Status& why, const std::string& request_id) {
  if (request_id.empty() || !WasUnsuited(host, id, why)) return absl::OkStatus();
  return HistoryHas(host, id, request_id).value_or(true) ? LeaveOpen(why) : absl::OkStatus();
}

std::vector<LoadedClusterPtr> ClustersOf(std::span<const Place> places) {
  std::set<LoadedClusterPtr> clusters;
  for (const Place& place : places) clusters.insert(place.cluster);
  return {clusters.begin(), clusters.end()};
}

absl::StatusOr<size_t> CountMachines(const ClusterParts& host, const v1::Target& target) {
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(target.cluster()));
  RETURN_IF_ERROR(CheckNotQuarantined(node));
  if (node.settings().paused()) return Paused(node.id());
  if (target.machine().empty()) return node.machines_size();
  RETURN_IF_ERROR(MachineIndex(node, target.machine()).status());
  return 1;
}

bool HasBegun(const std::string& request_id, std::span<const Place> places) {
  return std::ranges::any_of(places, [&](const Place& place) {
    return place.cluster->tasks().FindRequest(KeyOf(request_id, place.machine, 0)) != nullptr;
  });
}

absl::StatusOr<Input::Start> StartOf(const v1::Task& task) {
  Input::Start start;
  start.set_timeout_ns(task.timeout_ns());
  switch (task.kind_case()) {
    case v1::Task::kCommand: {
      ASSIGN_OR_RETURN(*start.mutable_run(), RunOf(task.command()));
      return start;
    }
    case v1::Task::kReadFile: start.mutable_read_file()->set_path(task.read_file()); return start;
    case v1::Task::kWriteFile: {
      const v1::Task::WriteFile& file = task.write_file();
      ASSIGN_OR_RETURN(const uint32_t mode, PermissionsOf(file.mode()));
      start.mutable_write_file()->set_path(file.path());
      start.mutable_write_file()->set_mode(file.keep_mode() ? mode | protocol::kKeepMode : mode);
      return start;
    }
    case v1::Task::kDescribePath:
      *start.mutable_run() = DescribePath(task.describe_path());
      return start;
    case v1::Task::kReadFolder: *start.mutable_run() = PackFolder(task.read_folder()); return start;
    case v1::Task::kWriteFolder: {
      ASSIGN_OR_RETURN(const uint32_t mode, PermissionsOf(task.write_folder().mode()));
      *start.mutable_run() = UnpackFolder(task.write_folder().path(), mode);
      return start;
    }
    case v1::Task::kExposePort: {
      ASSIGN_OR_RETURN(*start.mutable_run(), ListenOn(task.expose_port()));
      start.set_exposed_port(task.expose_port());
      return start;
    }
    case v1::Task::kConnectPort:
      start.mutable_connect()->set_port(task.connect_port());
      return start;
    case v1::Task::kConnectSocket:
      start.mutable_connect()->set_socket(task.connect_socket());
      return start;
    default: return Refuse(v1::Error::INVALID_REQUEST, "the request has no task");
  }
}

absl::StatusOr<std::vector<absl::StatusOr<TaskPtr>>> StartOnce(
    const ClusterParts& host, const std::string& request_id, RequestDigests digests,
    std::span<const Place> places, StartAt start_at, const Deadline& deadline, const Call& call,
    const RestOfRequest& rest) {
  RETURN_IF_ERROR(CheckRequestId(request_id));
  RETURN_IF_ERROR(AwaitUnattendedTasks(ClustersToStartIn(request_id, places), request_id, deadline,
                                       call.still_wanted()));
  if (deadline.passed()) {
    RETURN_IF_ERROR(CancelWork(host, ClustersOf(places), request_id, deadline.cancellation()));
  }
  const auto turn = host.requests.Take(request_id);
  const auto may_have_forgotten = [&](const Place& place) {
    return place.cluster->tasks().MayHaveForgotten(call.attempt().first_sent_revision);
  };
  const bool begun = HasBegun(request_id, places) ||
                     std::ranges::any_of(places, may_have_forgotten) ||
                     (rest.has_begun && rest.has_begun());
  if (!begun && rest.check) RETURN_IF_ERROR(rest.check());

  std::map<std::pair<LoadedCluster*, uint32_t>, int> repeats;
  std::vector<std::string> keys;
  std::vector<Recorder::Delivery> deliveries;
  std::vector<absl::Status> withheld;
  WallClock::duration catch_up = {};
  for (const Place& place : places) {
    keys.push_back(
        KeyOf(request_id, place.machine, repeats[{place.cluster.get(), place.machine}]++));
    withheld.push_back(
        CheckNotForgotten(host.journal, *place.cluster, keys.back(), call.attempt()));
    withheld.back().Update(CheckNotCancelled(place, request_id, keys.back()));
    if (!withheld.back().ok()) continue;
    if (place.paused && place.cluster->tasks().FindRequest(keys.back()) == nullptr) {
      if (!begun) return Paused(place.cluster->id());
      withheld.back() = Paused(place.cluster->id());
      continue;
    }
    Input input;
    input.set_machine(place.machine);
    *input.mutable_start() = start_at(place);
    catch_up = std::max(catch_up, TimeToCatchUp(input.start(), deadline));
    const RequestRecord* first = place.cluster->tasks().FindRequest(keys.back());
    const bool has_earlier_form = first != nullptr && digests.IsEarlier(first->request_digest());
    deliveries.push_back(
        {place.cluster, keys.back(), std::move(input),
         has_earlier_form ? first->request_digest() : digests.In(place.cluster->id())});
  }
  ASSIGN_OR_RETURN(const std::vector<absl::Status> taken,
                   host.recorder.Give(std::move(deliveries), &call.attempt(), catch_up));

  std::vector<absl::StatusOr<TaskPtr>> tasks;
  for (size_t place = 0, given = 0; place < places.size(); ++place) {
    if (!withheld[place].ok()) {
      tasks.emplace_back(withheld[place]);
      continue;
    }
    const size_t i = given++;
    if (taken[i].ok()) {
      tasks.push_back(AwaitStarted(places[place], keys[place]));
    } else if (absl::IsFailedPrecondition(taken[i]) && !tree::WasForgotten(taken[i])) {
      tasks.emplace_back(Refusal(v1::Error::MACHINE_DOWN, std::string(taken[i].message())));
    } else if (absl::IsResourceExhausted(taken[i])) {
      tasks.emplace_back(Refusal(v1::Error::TASK_FAILED, std::string(taken[i].message())));
    } else if (absl::IsInvalidArgument(taken[i]) &&
               std::ranges::none_of(taken, &absl::Status::ok)) {
      return taken[i];
    } else {
      tasks.emplace_back(taken[i]);
    }
  }
  if (deadline.is_set()) {
    for (const LoadedClusterPtr& cluster : ClustersOf(places)) {
      CancelAtDeadline(host, cluster, request_id, deadline);
    }
  }
  return tasks;
}

std::vector<TaskPtr> TasksOf(LoadedCluster& cluster, const std::string& request_id) {
  std::vector<TaskPtr> tasks;
  for (uint32_t machine = 0; machine < kMaxMembers; ++machine) {
    for (int repeat = 0;; ++repeat) {
      const RequestRecord* request =
          cluster.tasks().FindRequest(KeyOf(request_id, machine, repeat));
      if (request == nullptr) break;
      if (TaskPtr task = cluster.tasks().FindTask(machine, request->command())) {
        tasks.push_back(std::move(task));
      }
    }
  }
  return tasks;
}

std::string RequestIdOfTask(const std::string& key) {
  const std::string without_repeat = key.substr(0, key.rfind('/'));
  return without_repeat.substr(0, without_repeat.rfind('/'));
}

v1::TaskEnd DescribeEnd(const TaskRecord& task) {
  const Output::Ended& ended = task.ended();
  v1::TaskEnd end;
  const auto fail = [&](v1::Error::Reason reason) {
    *end.mutable_error() = ToError(Refusal(reason, ended.message()));
  };
  if (!task.outside_failure().empty()) {
    *end.mutable_error() = ToError(Refusal(v1::Error::OUTSIDE_UNAVAILABLE, task.outside_failure()));
    return end;
  }
  switch (ended.reason()) {
    case Output::Ended::EXITED: end.set_exit_code(ended.exit_code()); break;
    case Output::Ended::TIMED_OUT:
      end.set_timed_out(true);
      end.set_exit_code(kKilledExitCode);
      break;
    case Output::Ended::CANCELLED:
      if (task.severed()) {
        *end.mutable_error() = ToError(Refuse(
            v1::Error::TASK_FAILED,
            "the connection stayed with the parent at the fork. Open a new one to this cluster"));
      } else if (task.cancellation().agent_down()) {
        *end.mutable_error() = ToError(Refuse(
            v1::Error::AGENT_DOWN,
            "the machine is on, but its agent does not answer. The request may have run, in whole "
            "or in part. Power-cycle the machine with `coppice reboot` or reboot(). This cluster "
            "has machine version 2, so that fails if the cause is on the disk: then fork the "
            "cluster from an earlier moment"));
      } else if (task.is_connection() && task.cancellation().abandoned()) {
        *end.mutable_error() =
            ToError(Refuse(v1::Error::CANCELLED,
                           "the connection was reset, since its client made no call for {} s",
                           timings().retention.count()));
      } else if (task.has_cancellation()) {
        *end.mutable_error() = ToError(DescribeCancellation(
            task.cancellation(), fmt::format("the {} was killed, with the guest's clock at {} s",
                                             task.is_command() ? "command" : "transfer",
                                             FormatInstant(task.ended_ns()))));
      } else if (task.streaming() && (task.is_command() || task.is_connection())) {
        end.set_exit_code(kKilledExitCode);
      } else {
        fail(v1::Error::TASK_FAILED);
      }
      break;
    case Output::Ended::FAILED:
      if (task.is_command()) {
        const bool is_missing = ended.error_number() == ENOENT || ended.error_number() == ENOTDIR;
        end.set_exit_code(is_missing ? kNoSuchProgramExitCode : protocol::kCannotStartExitCode);
      } else {
        *end.mutable_error() = GuestsRefusal(ended);
      }
      break;
    case Output::Ended::OUTPUT_LIMIT: fail(v1::Error::OUTPUT_LIMIT); break;
    case Output::Ended::MACHINE_STOPPED: fail(v1::Error::MACHINE_DOWN); break;
    case Output::Ended::AGENT_DOWN: *end.mutable_error() = AgentDown(ended.message()); break;
    default: fail(v1::Error::TASK_FAILED);
  }
  return end;
}

}  // namespace coppice::api
