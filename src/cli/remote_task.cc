#include "cli/remote_task.h"

#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "base/units.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

constexpr size_t kChunkBytes = 1_MiB;
constexpr size_t kBulkChunkBytes = 4_MiB;
// As in ssh. Ctrl-C is the guest's, and is no help if that has hung or is paused.
constexpr std::string_view kWayOut = "\r~.";

}  // namespace

absl::Status WriteAll(int fd, std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(fd, data.data(), data.size()));
    if (size < 0) return absl::ErrnoToStatus(errno, "Cannot write the output");
    data.remove_prefix(size);
  }
  return absl::OkStatus();
}

absl::StatusOr<RemoteTask> RemoteTask::Start(const Client& client, const v1::Target& target,
                                             const v1::Task& task) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed pipe must end the task, and not just this process.
  v1::StartRequest request;
  *request.mutable_target() = target;
  *request.mutable_task() = task;
  ASSIGN_OR_RETURN(const v1::StartReply reply, client.Call(&Stub::Start, request));
  return RemoteTask(client, target, reply.task_id(), task);
}

absl::StatusOr<v1::TaskEnd> RemoteTask::Join(int input, int output, int errors) const {
  absl::Status sent;
  std::jthread sender([&](const std::stop_token& stop) {
    if (!takes_input_) return;
    sent = SendInput(input, stop);
    if (!sent.ok()) Signal(SIGKILL).IgnoreError();
  });
  absl::StatusOr<v1::TaskEnd> end = ReceiveOutput(output, errors);
  if (!end.ok() && !absl::IsUnavailable(end.status())) Signal(SIGKILL).IgnoreError();
  sender = {};
  RETURN_IF_ERROR(end.status());
  // Input may fail just because the task is over. Otherwise the failure is why it was killed.
  if (!sent.ok() && !absl::IsNotFound(sent)) return sent;
  if (end->has_error()) return ToStatus(end->error());
  return end;
}

absl::Status RemoteTask::SendInput(int input, const std::stop_token& stop) const {
  std::string typed = "\r";
  for (uint64_t offset = 0; input < 0 || AwaitReadable(input, stop);) {
    v1::SendRequest request;
    std::string& data = *request.mutable_stdin();
    data.resize(in_bulk_ ? kBulkChunkBytes : kChunkBytes);
    const ssize_t size = input < 0 ? 0 : TEMP_FAILURE_RETRY(read(input, data.data(), data.size()));
    if (size < 0) return absl::ErrnoToStatus(errno, "Cannot read the input");
    data.resize(size);
    if (on_terminal_ && isatty(input)) {
      typed.erase(0, typed.size() - std::min(typed.size(), kWayOut.size())).append(data);
      if (typed.find(kWayOut) != std::string::npos) return Signal(SIGKILL);
    }
    request.set_stdin_offset(std::exchange(offset, offset + size));
    request.set_close_stdin(size == 0);
    RETURN_IF_ERROR(Send(std::move(request)));
    if (size == 0) break;
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::TaskEnd> RemoteTask::ReceiveOutput(int output, int errors) const {
  v1::ReceiveRequest request;
  *request.mutable_target() = target_;
  request.set_task_id(id_);
  request.set_at_wall_pace(on_terminal_);
  request.set_in_bulk(in_bulk_);
  while (true) {
    ASSIGN_OR_RETURN(const v1::ReceiveReply reply, client_->Call(&Stub::Receive, request));
    if (const uint64_t lost = reply.stdout_skipped() + reply.stderr_skipped(); lost != 0) {
      return absl::DataLossError(fmt::format("The host no longer has {} bytes of output.", lost));
    }
    RETURN_IF_ERROR(WriteAll(output, reply.stdout()));
    RETURN_IF_ERROR(WriteAll(errors, reply.stderr()));
    if (reply.has_end()) return reply.end();
    if (reply.stdout_closed()) shutdown(output, SHUT_WR);
    request.set_stdout_closed(reply.stdout_closed());
    request.set_stdout_offset(request.stdout_offset() + reply.stdout().size());
    request.set_stderr_offset(request.stderr_offset() + reply.stderr().size());
  }
}

absl::Status RemoteTask::Signal(int signal) const {
  v1::SendRequest request;
  request.set_signal(signal);
  return Send(std::move(request));
}

absl::Status RemoteTask::Resize(int rows, int columns) const {
  v1::SendRequest request;
  request.set_rows(rows);
  request.set_columns(columns);
  return Send(std::move(request));
}

absl::Status RemoteTask::Send(v1::SendRequest request) const {
  *request.mutable_target() = target_;
  request.set_task_id(id_);
  return client_->Call(&Stub::Send, std::move(request)).status();
}

}  // namespace coppice::cli
