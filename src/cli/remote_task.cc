#include "cli/remote_task.h"

#include <sys/socket.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "base/units.h"

namespace coppice::cli {
namespace {

constexpr size_t kChunkBytes = 1_MiB;
constexpr size_t kBulkChunkBytes = 4_MiB;
// As in ssh. Ctrl-C is the guest's, and is no help if that has hung or is paused.
constexpr std::string_view kWayOut = "\r~.";
// Well within the time after which a host takes a task for abandoned.
constexpr std::chrono::seconds kKeepAliveEvery{8};

// Whatever is there, up to `bytes`. It is empty at the end of the input.
absl::StatusOr<std::string> ReadSome(const Client& client, int fd, size_t bytes,
                                     const std::stop_token& stop) {
  RETURN_IF_ERROR(client.AwaitReadable(fd, stop));
  std::string data(std::min(bytes, kChunkBytes), '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(read(fd, data.data(), data.size()));
  if (size < 0) return absl::ErrnoToStatus(errno, "Cannot read the input");
  data.resize(size);
  return data;
}

}  // namespace

absl::Status WriteAll(int fd, std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(fd, data.data(), data.size()));
    if (size < 0) return absl::ErrnoToStatus(errno, "Cannot write the output");
    data.remove_prefix(size);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadUpTo(const Client& client, int fd, size_t bytes) {
  std::string data;
  while (data.size() < bytes) {
    ASSIGN_OR_RETURN(const std::string more, ReadSome(client, fd, bytes - data.size(), {}));
    if (more.empty()) break;
    data += more;
  }
  return data;
}

absl::StatusOr<RemoteTask> RemoteTask::Start(const Client& client, const v1::Target& target,
                                             const v1::Task& task) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed pipe must end the task, and not just this process.
  v1::StartRequest request;
  *request.mutable_target() = target;
  *request.mutable_task() = task;
  request.set_request_id(NewRequestId());
  request.set_attached(!task.has_connect_port() && !task.has_connect_socket());
  ASSIGN_OR_RETURN(const v1::StartReply reply, client.Call(&Stub::Start, request));
  return RemoteTask(client, request, reply.task_id());
}

absl::StatusOr<v1::TaskEnd> RemoteTask::Join(int input, int output, int errors) const {
  std::jthread keeper;
  if (attached_) keeper = std::jthread([this](const std::stop_token& stop) { KeepAlive(stop); });
  absl::StatusOr<v1::TaskEnd> end =
      in_bulk_ ? CopyInTurn(input, output, errors) : CopyAtOnce(input, output, errors);
  client_->CancelIfGivenUp(end.status(), request_id_, {target_.cluster()});
  RETURN_IF_ERROR(end.status());
  if (end->has_error()) return ToStatus(end->error());
  return end;
}

// No other call is made while a local pipe is full or empty.
void RemoteTask::KeepAlive(const std::stop_token& stop) const {
  v1::SendRequest nothing;
  *nothing.mutable_target() = target_;
  nothing.set_task_id(id_);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, kKeepAliveEvery, [&] { return stop.stop_requested(); })) {
    client_->Until(stop).Call(&Stub::Send, nothing).IgnoreError();
  }
}

absl::StatusOr<v1::TaskEnd> RemoteTask::CopyInTurn(int input, int output, int errors) const {
  const absl::Status sent = takes_input_ ? SendInput(input, {}) : absl::OkStatus();
  absl::StatusOr<v1::TaskEnd> end = sent.ok() ? ReceiveOutput(output, errors, false) : sent;
  if (!end.ok() && !absl::IsUnavailable(end.status())) Signal(SIGKILL).IgnoreError();
  return end;
}

absl::StatusOr<v1::TaskEnd> RemoteTask::CopyAtOnce(int input, int output, int errors) const {
  absl::Status sent;
  std::atomic<bool> input_open = takes_input_ && input >= 0;
  std::jthread sender([&](const std::stop_token& stop) {
    if (!takes_input_) return;
    const absl::Status status = SendInput(input, stop);
    input_open = false;
    if (status.ok() || stop.stop_requested()) return;
    sent = status;
    Signal(SIGKILL).IgnoreError();
  });
  absl::StatusOr<v1::TaskEnd> end = ReceiveOutput(output, errors, input_open);
  if (!end.ok() && !absl::IsUnavailable(end.status())) Signal(SIGKILL).IgnoreError();
  sender = {};
  // Input may fail just because the task is over. Otherwise the failure is why it was killed.
  if (end.ok() && !sent.ok() && !absl::IsNotFound(sent)) return sent;
  return end;
}

absl::Status RemoteTask::SendInput(int input, const std::stop_token& stop) const {
  std::string typed = "\r";
  for (uint64_t offset = 0;;) {
    v1::SendRequest request;
    std::string& data = *request.mutable_stdin();
    if (input >= 0) {
      ASSIGN_OR_RETURN(data, in_bulk_ ? ReadUpTo(*client_, input, kBulkChunkBytes)
                                      : ReadSome(*client_, input, kChunkBytes, stop));
    }
    const size_t size = data.size();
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

absl::StatusOr<v1::TaskEnd> RemoteTask::ReceiveOutput(int output, int errors,
                                                      const std::atomic<bool>& input_open) const {
  v1::ReceiveRequest request;
  *request.mutable_target() = target_;
  request.set_task_id(id_);
  request.set_in_bulk(in_bulk_);
  while (true) {
    // A task that waits for its input would otherwise run a stepped cluster flat out.
    request.set_at_wall_pace(on_terminal_ || input_open);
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
