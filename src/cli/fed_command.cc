#include "cli/fed_command.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "base/threads.h"
#include "cli/remote_task.h"

namespace coppice::cli {

absl::StatusOr<v1::ExecReply> ExecWhileFeeding(const Client& client,
                                               std::span<const v1::Target> targets,
                                               const v1::Task& task, int input) {
  std::stop_source failure;
  const std::stop_callback on_stop(client.stop(), [&] { failure.request_stop(); });
  const Client until_failure = client.Until(failure.get_token());
  std::vector<RemoteTask> tasks;
  const auto abandon_all = [&](const absl::Status& why) {
    for (const RemoteTask& each : tasks) each.Abandon(why);
    return why;
  };
  for (const v1::Target& target : targets) {
    absl::StatusOr<RemoteTask> started = RemoteTask::Start(until_failure, target, task);
    if (!started.ok()) return abandon_all(started.status());
    tasks.push_back(*std::move(started));
  }

  // The first failure of the feeder or of a receiver ends them all, and is the one to report.
  std::atomic<bool> has_failed = false;
  absl::Status first_failure;
  const auto fail = [&](const absl::Status& why) {
    if (has_failed.exchange(true)) return;
    first_failure = abandon_all(why);
    failure.request_stop();
  };
  std::jthread feeder([&](const std::stop_token& stop) {
    const absl::Status status = RemoteTask::SendInputToEach(tasks, input, stop);
    if (status.ok() || stop.stop_requested()) return;
    if (!absl::IsDeadlineExceeded(status)) return fail(status);
    abandon_all(status).IgnoreError();  // The results tell of a deadline.
  });
  std::vector<v1::ExecReply::Result> results(tasks.size());
  RETURN_IF_ERROR(ForEachOnThreads(tasks.size(), tasks.size(), [&](size_t i) {
    absl::StatusOr<v1::ExecReply::Result> result = tasks[i].AwaitResult();
    if (result.ok()) {
      results[i] = *std::move(result);
    } else {
      fail(result.status());
    }
    return absl::OkStatus();
  }));
  feeder = {};
  RETURN_IF_ERROR(first_failure);

  v1::ExecReply reply;
  for (v1::ExecReply::Result& result : results) *reply.add_results() = std::move(result);
  return reply;
}

}  // namespace coppice::cli
