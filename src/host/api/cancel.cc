#include "host/api/cancel.h"

#include <algorithm>

#include "base/size.h"
#include "host/api/api.h"
#include "host/api/request_ids.h"
#include "host/api/tasks.h"
#include "host/api/views.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"

namespace coppice::api {
namespace {

constexpr std::chrono::microseconds kLongestDeadline = std::chrono::years(10);
// A retry names its deadline again, and should not need a timer of its own for that.
constexpr std::chrono::milliseconds kSameDeadline{100};

// Cancellations go on waiting for recoveries after their clients have gone, up to this many.
constexpr size_t kMaxUnattendedCancels = 1024;

}  // namespace

Deadline::Deadline(const v1::Deadline& deadline, const Call& call)
    : allowed_us_(deadline.allowed_us()) {
  uint64_t left_us = kLongestDeadline.count();
  if (is_set()) left_us = std::min(left_us, allowed_us_ - call.Updated(deadline).spent_us());
  at_ = WallClock::now() + std::chrono::microseconds(left_us);
}

Cancellation Deadline::cancellation() const {
  Cancellation cancellation;
  cancellation.set_allowed_us(allowed_us_);
  return cancellation;
}

absl::Status CancelWork(const ClusterParts& host, std::span<const LoadedClusterPtr> clusters,
                        const std::string& request_id, const Cancellation& cancellation) {
  std::vector<Recorder::Delivery> deliveries;
  const auto turn = host.requests.Take(request_id);
  for (const LoadedClusterPtr& cluster : clusters) {
    const std::vector<TaskPtr> tasks = TasksOf(*cluster, request_id);
    if (tasks.empty()) {
      Input& mark = deliveries.emplace_back(cluster, TaskLog::CancellationKey(request_id)).input;
      *mark.mutable_mark()->mutable_cancellation() = cancellation;
    }
    for (const TaskPtr& task : tasks) {
      if (task->record.has_ended()) continue;
      Input& cancel = deliveries.emplace_back(cluster).input;
      cancel.set_machine(task->record.machine());
      cancel.mutable_cancel()->set_command(task->record.command());
      *cancel.mutable_cancel()->mutable_cancellation() = cancellation;
    }
  }
  ASSIGN_OR_RETURN(const std::vector<absl::Status> taken,
                   host.recorder.Give(std::move(deliveries)));
  for (const absl::Status& status : taken) {
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

void CancelAtDeadline(const ClusterParts& host, const LoadedClusterPtr& cluster,
                      const std::string& request_id, const Deadline& deadline) {
  // Held weakly, since a task that someone holds never counts as abandoned.
  std::vector<std::weak_ptr<TaskLog::Task>> watched;
  for (const TaskPtr& task : TasksOf(*cluster, request_id)) {
    if (task->record.has_ended() || task->deadline <= deadline.at() + kSameDeadline) continue;
    task->deadline = deadline.at();
    watched.push_back(task);
  }
  if (watched.empty()) return;
  Spawn([&host, cluster, request_id, deadline, watched = std::move(watched)] {
    const auto over = [&] {
      return !cluster->status().ok() || std::ranges::all_of(watched, [](const auto& weak) {
        const TaskPtr task = weak.lock();
        return task == nullptr || task->record.has_ended();
      });
    };
    for (auto wait = deadline.left(); !cluster->changed().AwaitFor(wait, over);) {
      // This fails while the journal is out of reach.
      if (CancelWork(host, {&cluster, 1}, request_id, deadline.cancellation()).ok()) {
        return host.recorder.Confirm(cluster).IgnoreError();
      }
      wait = kHealthCheckEvery;
    }
  });
}

absl::Status KeepStreamDeadline(LoadedCluster& cluster, const TaskRecord& task,
                                const Deadline& deadline) {
  if (!deadline.is_set()) return absl::OkStatus();
  const LoadedCluster::StreamDeadline fresh{deadline.cancellation().allowed_us(), deadline.at()};
  LoadedCluster::StreamDeadline& kept =
      cluster.stream_deadlines().try_emplace({task.machine(), task.command()}, fresh).first->second;
  if (fresh.at < kept.at) kept = fresh;
  return cluster.RecordTimers();
}

absl::Status TendStreamDeadlines(const ClusterParts& host, const LoadedClusterPtr& cluster) {
  if (cluster->stream_deadlines().empty()) return absl::OkStatus();
  std::erase_if(cluster->stream_deadlines(), [&](const auto& entry) {
    const TaskPtr task = cluster->tasks().FindTask(entry.first.first, entry.first.second);
    return task == nullptr || task->record.has_ended() || task->record.has_cancellation();
  });
  for (const auto& [place, kept] : cluster->stream_deadlines()) {
    const TaskPtr task = cluster->tasks().FindTask(place.first, place.second);
    if (task->deadline <= kept.at + kSameDeadline) continue;
    const std::string key = cluster->tasks().RequestOf(task->record);
    if (!key.empty()) CancelAtDeadline(host, cluster, RequestIdOfTask(key), Deadline(kept));
  }
  return cluster->RecordTimers();
}

void RenewExecDeadlines(const ClusterParts& host, const LoadedClusterPtr& cluster) {
  for (const auto& [machine, command] : cluster->tasks().running()) {
    const TaskPtr task = cluster->tasks().FindTask(machine, command);
    const uint64_t allowed_us = task->record.allowed_us();
    const bool has_timer = task->deadline != WallClock::time_point::max();
    if (allowed_us == 0 || has_timer || task->record.streaming() || !task->is_unattended) continue;
    const std::string key = cluster->tasks().RequestOf(task->record);
    if (key.empty()) continue;
    const std::chrono::microseconds allowed(
        std::min<uint64_t>(allowed_us, kLongestDeadline.count()));
    const Deadline afresh({.allowed_us = allowed_us, .at = WallClock::now() + allowed});
    CancelAtDeadline(host, cluster, RequestIdOfTask(key), afresh);
  }
}

const RequestRecord* FindCancellation(LoadedCluster& cluster, const std::string& request_id) {
  const RequestRecord* mark = cluster.tasks().FindRequest(TaskLog::CancellationKey(request_id));
  return mark != nullptr && mark->has_cancellation() ? mark : nullptr;
}

absl::Status DescribeCancellation(const Cancellation& cancellation, std::string_view outcome) {
  if (cancellation.abandoned()) {
    return Refuse(v1::Error::CANCELLED, "no client had waited for {} s, and {}",
                  timings().abandoned_after.count(), outcome);
  }
  if (cancellation.paused()) {
    return Refuse(
        v1::Error::PAUSED,
        "{}: it was paused before it had advanced that far. To go on, give the request a new id",
        outcome);
  }
  if (cancellation.held_limit_bytes() != 0) {
    return Refuse(
        v1::Error::OUTPUT_LIMIT,
        "the request's commands wrote over {} together, which is the most that their host "
        "holds for one request, and {}. Run it on fewer machines at a time, or send the "
        "output to files",
        FormatSize(cancellation.held_limit_bytes()), outcome);
  }
  if (cancellation.allowed_us() == 0) {
    return Refuse(v1::Error::CANCELLED,
                  "the request was cancelled, and {}. To run it again, give it a new id", outcome);
  }
  return Refuse(v1::Error::DEADLINE_EXCEEDED,
                "the deadline of {:g} s of wall time passed, and {}. Allow it longer, or see "
                "whether the cluster is slow or stalled with `coppice status`",
                cancellation.allowed_us() / 1e6, outcome);
}

absl::StatusOr<v1::CancelReply> Cancel(const InputParts& host, const v1::CancelRequest& request,
                                       const Call& call) {
  const std::string& request_id = request.cancelled_request_id();
  if (request_id.empty()) return Refuse(v1::Error::INVALID_REQUEST, "name the request to cancel");
  RETURN_IF_ERROR(CheckRequestId(request_id));
  Cancellation cancellation;
  cancellation.set_allowed_us(request.allowed_us());

  // Each by itself, so that one which is being recovered does not keep the others running.
  const std::set<tree::ClusterId> distinct(request.clusters().begin(), request.clusters().end());
  const std::vector<tree::ClusterId> ids(distinct.begin(), distinct.end());
  const auto still_wanted = [&] {
    return !call.abandoned() || host.open_cancels <= kMaxUnattendedCancels;
  };
  absl::Status status;
  ++host.open_cancels;
  InParallel(ids.size(), [&](size_t i) {
    const absl::Status ended = [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                       host.cluster_table.Get(ids[i], still_wanted));
      RETURN_IF_ERROR(CancelWork(host, {&cluster, 1}, request_id, cancellation));
      return host.recorder.Confirm(cluster);
    }();
    if (!absl::IsNotFound(ended)) status.Update(ended);
  });
  --host.open_cancels;
  RETURN_IF_ERROR(status);
  return v1::CancelReply();
}

}  // namespace coppice::api
