#include "host/api/unattended_tasks.h"

#include <algorithm>
#include <list>

#include "host/api/attendance.h"
#include "tree/attempt.h"

namespace coppice::api {
namespace {

constexpr std::chrono::milliseconds kLookAtCallerEvery{50};

// By its key, since a task that someone holds never counts as abandoned.
struct Unattended {
  TaskLog::TaskKey key;
  uint64_t client_calls = 0;  // When the later call arrived.
};

bool MayStillAct(const TaskRecord& task) {
  if (task.has_ended() || task.has_cancellation()) return false;
  // A file is replaced only once its last piece has come, and that piece takes a place in the order
  // of inputs as a new call does.
  if (task.hold() == Input::Start::AS_FILE) return !task.streaming() || task.input_closed();
  return task.hold() != Input::Start::NOBODY;
}

// One with a deadline is not run, since its client may have been told that it was ended.
bool ShouldRunToItsEnd(const TaskRecord& task) {
  const bool lacks_input =
      task.hold() == Input::Start::AS_FOLDER && task.streaming() && !task.input_closed();
  return task.allowed_us() == 0 && !lacks_input;
}

std::vector<Unattended> ListUnattended(LoadedCluster& cluster, Awaited awaited) {
  std::vector<Unattended> found;
  for (const TaskLog::TaskKey& key : cluster.tasks().running()) {
    const auto task = cluster.tasks().FindTask(key.first, key.second);
    if (!task->is_unattended || !MayStillAct(task->record)) continue;
    if (awaited == Awaited::kThoseWithDeadlines && task->record.allowed_us() == 0) continue;
    found.push_back({key, task->client_calls});
  }
  return found;
}

void AwaitInCluster(LoadedCluster& cluster, std::vector<Unattended> tasks,
                    const std::string& request_id, absl::FunctionRef<bool()> is_wanted) {
  const auto find = [&](const Unattended& each) {
    return cluster.tasks().FindTask(each.key.first, each.key.second);
  };
  const auto is_settled = [&](const Unattended& each) {
    const auto task = find(each);
    return task == nullptr || !MayStillAct(task->record) || task->client_calls != each.client_calls;
  };
  // At wall pace, or a task that never ends would run an idle guest through days.
  constexpr Attendance::Manner kToItsEnd{.at_wall_pace = true, .until_bytes = UINT64_MAX};
  std::list<Attendance> attendances;
  for (const Unattended& each : tasks) {
    if (is_settled(each) || !ShouldRunToItsEnd(find(each)->record)) continue;
    attendances.emplace_back(cluster, find(each)->record, kToItsEnd);
  }
  const auto is_over = [&] {
    std::erase_if(tasks, is_settled);
    return tasks.empty() || !cluster.status().ok() ||
           FindCancellation(cluster, request_id) != nullptr;
  };
  while (is_wanted() && !cluster.changed().AwaitFor(kLookAtCallerEvery, is_over)) continue;
}

}  // namespace

Input::Start::Hold HoldOf(const v1::Task& task, const std::string& request_id,
                          const v1::Deadline& deadline) {
  if (task.has_write_file()) return Input::Start::AS_FILE;
  if (task.has_write_folder()) return Input::Start::AS_FOLDER;
  const bool acts = task.has_command() || task.has_connect_port() || task.has_connect_socket();
  const bool may_be_repeated = !request_id.starts_with(tree::kRandomIdPrefix);
  const bool is_final = !may_be_repeated || deadline.allowed_us() != 0;
  return acts && is_final ? Input::Start::AS_COMMAND : Input::Start::NOBODY;
}

absl::Status AwaitUnattendedTasks(std::span<const LoadedClusterPtr> clusters,
                                  const std::string& request_id, const Deadline& deadline,
                                  const std::function<bool()>& has_client, Awaited awaited) {
  std::vector<std::pair<LoadedCluster*, std::vector<Unattended>>> waits;
  for (const LoadedClusterPtr& cluster : clusters) {
    std::vector<Unattended> tasks = ListUnattended(*cluster, awaited);
    if (!tasks.empty()) waits.emplace_back(cluster.get(), std::move(tasks));
  }
  if (waits.empty()) return absl::OkStatus();
  InParallel(waits.size(), [&](size_t i) {
    AwaitInCluster(*waits[i].first, std::move(waits[i].second), request_id,
                   [&] { return has_client() && !deadline.passed(); });
  });
  if (!has_client()) return absl::CancelledError("the client has gone");
  // The cluster that takes the place of one that has ended has the same tasks.
  for (const auto& [cluster, tasks] : waits) {
    if (absl::IsUnavailable(cluster->status())) return cluster->status();
  }
  return absl::OkStatus();
}

StreamCall::StreamCall(LoadedCluster& cluster, TaskLog::Task& task) : task_(task) {
  ++task_.waiting_calls;
  task_.is_unattended = false;
  NoteClientOf(cluster, task);
}

StreamCall::~StreamCall() {
  const bool stays = is_answered_ && task_.record.hold() == Input::Start::AS_COMMAND;
  task_.is_unattended = --task_.waiting_calls == 0 && !stays;
}

void NoteClientOf(LoadedCluster& cluster, TaskLog::Task& task) {
  ++task.client_calls;
  if (task.record.hold() != Input::Start::NOBODY) cluster.changed().Notify();
}

}  // namespace coppice::api
