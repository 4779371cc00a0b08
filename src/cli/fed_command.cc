#include "cli/fed_command.h"

#include <csignal>
#include <thread>

#include "base/threads.h"
#include "cli/remote_task.h"

namespace coppice::cli {

absl::StatusOr<v1::ExecReply> ExecWhileFeeding(const Client& client,
                                               std::span<const v1::Target> targets,
                                               const v1::Task& task, int input) {
  std::vector<RemoteTask> tasks;
  const auto abandon_all = [&](const absl::Status& why) {
    for (const RemoteTask& each : tasks) each.Abandon(why);
    return why;
  };
  for (const v1::Target& target : targets) {
    absl::StatusOr<RemoteTask> started = RemoteTask::Start(client, target, task);
    if (!started.ok()) return abandon_all(started.status());
    tasks.push_back(*std::move(started));
  }

  absl::Status fed;
  std::jthread feeder([&](const std::stop_token& stop) {
    const absl::Status status = RemoteTask::SendInputToEach(tasks, input, stop);
    if (!status.ok() && !stop.stop_requested()) fed = abandon_all(status);
  });
  std::vector<v1::ExecReply::Result> results(tasks.size());
  RETURN_IF_ERROR(ForEachOnThreads(tasks.size(), tasks.size(), [&](size_t i) {
    absl::StatusOr<v1::ExecReply::Result> result = tasks[i].AwaitResult();
    if (!result.ok()) return abandon_all(result.status());
    results[i] = *std::move(result);
    return absl::OkStatus();
  }));
  feeder = {};
  if (!absl::IsDeadlineExceeded(fed)) RETURN_IF_ERROR(fed);  // The results tell of a deadline.

  v1::ExecReply reply;
  for (v1::ExecReply::Result& result : results) *reply.add_results() = std::move(result);
  return reply;
}

}  // namespace coppice::cli
