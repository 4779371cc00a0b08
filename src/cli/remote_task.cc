#include "cli/remote_task.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <climits>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>

#include "base/threads.h"
#include "base/units.h"
#include "cli/output.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

constexpr size_t kChunkBytes = 1_MiB;
constexpr size_t kBulkChunkBytes = 4_MiB;
constexpr size_t kMaxResultBytes = 16_MiB;
constexpr size_t kMaxBacklogBytes = 64_MiB;
// As in ssh. Ctrl-C is the guest's, and is no help if that has hung or is paused.
constexpr std::string_view kWayOut = "\r~.";
// Well within the time after which a host takes a task for abandoned.
constexpr std::chrono::seconds kKeepAliveEvery{8};
constexpr std::chrono::milliseconds kKillAgainAfter{200};

// Whatever is there, up to `bytes`. It is empty at the end of the input.
absl::StatusOr<std::string> ReadSome(const Client& client, int fd, size_t bytes,
                                     const std::stop_token& stop) {
  RETURN_IF_ERROR(client.AwaitReadable(fd, stop));
  std::string data(std::min(bytes, kChunkBytes), '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(read(fd, data.data(), data.size()));
  // Not ErrnoToStatus, whose Unavailable would pass for the fleet's.
  if (size < 0)
    return absl::AbortedError(fmt::format("Cannot read the input: {}", strerror(errno)));
  data.resize(size);
  return data;
}

ssize_t SendSome(int socket, std::string_view data, RemoteTask::SocketWrites& writes) {
  const Lock lock(writes.mutex);
  const ssize_t size = send(socket, data.data(), data.size(), MSG_DONTWAIT);
  writes.met_reset |= size < 0 && errno == ECONNRESET;
  return size;
}

bool MetReset(RemoteTask::SocketWrites& writes) {
  const Lock lock(writes.mutex);
  return writes.met_reset;
}

// Like WriteAll, but the client's deadline and stop end the wait for a reader. The descriptor may
// be shared with other processes, so it is left blocking, and is given no more than it has room
// for.
absl::Status WriteInTime(const Client& client, int fd, std::string_view data,
                         RemoteTask::SocketWrites& writes) {
  struct stat info {};
  if (data.empty() || fstat(fd, &info) != 0 || S_ISREG(info.st_mode)) return WriteAll(fd, data);
  while (!data.empty()) {
    if (pollfd watched{fd, POLLOUT}; poll(&watched, 1, /*milliseconds=*/100) <= 0) {
      RETURN_IF_ERROR(client.CheckLimits());
      continue;
    }
    const ssize_t size = S_ISSOCK(info.st_mode)
                             ? SendSome(fd, data, writes)
                             : write(fd, data.data(), std::min<size_t>(data.size(), PIPE_BUF));
    if (size < 0 && errno != EAGAIN && errno != EINTR) {
      // Not ErrnoToStatus, whose Unavailable would pass for the fleet's.
      return absl::AbortedError(fmt::format("Cannot write the output: {}", strerror(errno)));
    }
    data.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return absl::OkStatus();
}

absl::Status CheckNothingSkipped(const v1::ReceiveReply& reply) {
  const uint64_t lost = reply.stdout_skipped() + reply.stderr_skipped();
  if (lost == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format("The host no longer has {} bytes of output.", lost));
}

}  // namespace

absl::Status WriteAll(int fd, std::string_view data) {
  if (fd == kPrintableStderr) return WriteAll(STDERR_FILENO, Printable(data));
  while (!data.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(fd, data.data(), data.size()));
    if (size < 0) return absl::ErrnoToStatus(errno, "Cannot write the output");
    data.remove_prefix(size);
  }
  return absl::OkStatus();
}

absl::Status WriteInTime(const Client& client, int fd, std::string_view data) {
  RemoteTask::SocketWrites writes;
  return WriteInTime(client, fd, data, writes);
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

std::string_view EndOfLineForTerminal(std::string_view input) {
  constexpr std::string_view kLineEnds = "\n\r\4";
  return input.empty() || kLineEnds.find(input.back()) != std::string_view::npos ? "" : "\4";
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
  absl::StatusOr<Client> apart;
  while (!stopped.wait_for(lock, stop, kKeepAliveEvery, [&] { return stop.stop_requested(); })) {
    if (!apart.ok()) apart = client_->Reconnected();
    apart.value_or(*client_).Until(stop).Call(&Stub::Send, nothing).IgnoreError();
  }
}

absl::StatusOr<v1::TaskEnd> RemoteTask::CopyInTurn(int input, int output, int errors) const {
  const absl::Status sent = takes_input_ ? SendInput(input, {}) : absl::OkStatus();
  absl::StatusOr<v1::TaskEnd> end = sent.ok() ? ReceiveOutput(output, errors, false) : sent;
  if (!end.ok() && !absl::IsUnavailable(end.status())) Signal(SIGKILL).IgnoreError();
  return end;
}

// A Receive that has no news needs no journal, so it can go on succeeding while every Send fails.
// Whichever direction fails therefore stops the other, unless it has killed the task.
absl::StatusOr<v1::TaskEnd> RemoteTask::CopyAtOnce(int input, int output, int errors) const {
  std::stop_source failure;
  const std::stop_callback on_stop(client_->stop(), [&] { failure.request_stop(); });
  const Client until_failure = client_->Until(failure.get_token());
  RemoteTask both = *this;
  both.client_ = &until_failure;

  absl::Status sent;
  std::atomic<bool> input_open = takes_input_ && input >= 0;
  std::jthread sender([&](const std::stop_token& stop) {
    if (!takes_input_) return;
    const absl::Status status = both.SendInput(input, stop);
    input_open = false;
    if (status.ok() || stop.stop_requested() || failure.stop_requested()) return;
    sent = status;
    const absl::Status killed = absl::IsUnavailable(status) ? status : both.Signal(SIGKILL);
    // After a deadline the host has a moment to say what became of the task.
    if (!killed.ok() && !absl::IsNotFound(killed) && !absl::IsDeadlineExceeded(killed)) {
      failure.request_stop();
    }
  });
  absl::StatusOr<v1::TaskEnd> end = both.ReceiveOutput(output, errors, input_open);
  const bool was_stopped = !end.ok() && !failure.request_stop();
  if (!end.ok() && !was_stopped && !absl::IsUnavailable(end.status())) {
    Signal(SIGKILL).IgnoreError();
  }
  sender = {};
  if (was_stopped && !sent.ok() && !client_->stop().stop_requested()) return sent;
  // Input may fail just because the task is over. Otherwise the failure is why it was killed.
  if (end.ok() && !sent.ok() && !absl::IsNotFound(sent)) return sent;
  return end;
}

absl::Status RemoteTask::SendInput(
    int input, const std::stop_token& stop,
    const std::function<absl::Status(v1::SendRequest)>& instead) const {
  std::string typed = "\r";
  std::string_view ending;
  for (uint64_t offset = 0;;) {
    v1::SendRequest request;
    std::string& data = *request.mutable_stdin();
    if (input >= 0) {
      ASSIGN_OR_RETURN(data, in_bulk_ ? ReadUpTo(*client_, input, kBulkChunkBytes)
                                      : ReadSome(*client_, input, kChunkBytes, stop));
    }
    const size_t size = data.size();
    if (size == 0 && MetReset(*socket_writes_)) return absl::AbortedError("The peer has reset.");
    note_input_(size);
    if (on_terminal_ && isatty(input)) {
      typed.erase(0, typed.size() - std::min(typed.size(), kWayOut.size())).append(data);
      if (typed.find(kWayOut) != std::string::npos) return Signal(SIGKILL);
    }
    if (size == 0) data = ending;
    if (on_terminal_) ending = EndOfLineForTerminal(data);
    request.set_stdin_offset(std::exchange(offset, offset + size));
    request.set_close_stdin(size == 0);
    RETURN_IF_ERROR(instead ? instead(std::move(request)) : Send(std::move(request)).status());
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
    RETURN_IF_ERROR(CheckNothingSkipped(reply));
    if (!reply.stdout().empty()) note_output_(reply.stdout().size());
    if (reply.stdout_closed()) note_output_(0);
    RETURN_IF_ERROR(WriteInTime(*client_, output, reply.stdout(), *socket_writes_));
    RETURN_IF_ERROR(WriteInTime(*client_, errors, reply.stderr(), *socket_writes_));
    if (reply.has_end()) return reply.end();
    if (reply.stdout_closed()) shutdown(output, SHUT_WR);
    request.set_stdout_closed(reply.stdout_closed());
    request.set_stdout_offset(request.stdout_offset() + reply.stdout().size());
    request.set_stderr_offset(request.stderr_offset() + reply.stderr().size());
  }
}

absl::Status RemoteTask::SendInputToEach(std::span<const RemoteTask> tasks, int input,
                                         const std::stop_token& stop) {
  if (tasks.size() == 1) return tasks[0].SendInput(input, stop);
  using Piece = std::shared_ptr<const v1::SendRequest>;
  std::mutex mutex;
  std::condition_variable_any changed;
  std::vector<std::deque<Piece>> backlogs(tasks.size());
  std::stop_source end;
  const std::stop_callback on_stop(stop, [&] { end.request_stop(); });

  const auto queue = [&](v1::SendRequest request) {
    const Piece piece = std::make_shared<v1::SendRequest>(std::move(request));
    const auto has_room = [&](const std::deque<Piece>& backlog) {
      return backlog.empty() ||
             piece->stdin_offset() - backlog[0]->stdin_offset() <= kMaxBacklogBytes;
    };
    std::unique_lock lock(mutex);
    if (!changed.wait(lock, end.get_token(),
                      [&] { return std::ranges::all_of(backlogs, has_room); })) {
      return absl::CancelledError("Interrupted.");
    }
    for (std::deque<Piece>& backlog : backlogs) backlog.push_back(piece);
    changed.notify_all();
    return absl::OkStatus();
  };
  const auto feed = [&](size_t i) -> absl::Status {
    while (!end.stop_requested()) {
      std::unique_lock lock(mutex);
      if (!changed.wait(lock, end.get_token(), [&] { return !backlogs[i].empty(); })) break;
      const Piece piece = std::move(backlogs[i].front());
      backlogs[i].pop_front();
      changed.notify_all();
      lock.unlock();
      RETURN_IF_ERROR(tasks[i].Send(*piece).status());
      if (piece->close_stdin()) break;
    }
    return absl::OkStatus();
  };
  return ForEachOnThreads(tasks.size() + 1, tasks.size() + 1, [&](size_t i) {
    const absl::Status status =
        i < tasks.size() ? feed(i) : tasks[0].SendInput(input, end.get_token(), queue);
    // Only the first failure is reported, since it causes the others.
    return !status.ok() && end.request_stop() ? status : absl::OkStatus();
  });
}

absl::StatusOr<v1::ExecReply::Result> RemoteTask::AwaitResult() const {
  v1::ExecReply::Result result;
  v1::ReceiveRequest request;
  *result.mutable_target() = *request.mutable_target() = target_;
  request.set_task_id(id_);
  request.set_in_bulk(true);
  while (!result.has_end()) {
    request.set_stdout_offset(result.stdout().size());
    request.set_stderr_offset(result.stderr().size());
    ASSIGN_OR_RETURN(const auto page, client_->ThroughGrace().Call(&Stub::Receive, request));
    RETURN_IF_ERROR(CheckNothingSkipped(page));
    result.mutable_stdout()->append(page.stdout());
    result.mutable_stderr()->append(page.stderr());
    if (page.has_end()) *result.mutable_end() = page.end();
    if (result.stdout().size() + result.stderr().size() > kMaxResultBytes) {
      RETURN_IF_ERROR(Signal(SIGKILL));
      v1::Error& error = *result.mutable_end()->mutable_error();
      error.set_reason(v1::Error::OUTPUT_LIMIT);
      error.set_message(fmt::format("the command was killed for writing over {} MiB of output",
                                    kMaxResultBytes / 1_MiB));
    }
  }
  return result;
}

void RemoteTask::Abandon(const absl::Status& why) const {
  client_->CancelIfGivenUp(why, request_id_, {target_.cluster()});
  if (!absl::IsUnavailable(why)) Signal(SIGKILL).IgnoreError();
}

void RemoteTask::KillAfterOutage(const std::stop_token& stop) const {
  v1::SendRequest kill;
  *kill.mutable_target() = target_;
  kill.set_task_id(id_);
  kill.set_signal(SIGKILL);
  while (absl::IsUnavailable(client_->Until(stop).Call(&Stub::Send, kill).status())) {
    AwaitReadable(-1, stop, kKillAgainAfter);
  }
}

absl::Status RemoteTask::Signal(int signal) const {
  v1::SendRequest request;
  request.set_signal(signal);
  return Send(std::move(request)).status();
}

absl::Status RemoteTask::Resize(int rows, int columns) const {
  v1::SendRequest request;
  request.set_rows(rows);
  request.set_columns(columns);
  return Send(std::move(request)).status();
}

absl::Status RemoteTask::RenewPort(const std::stop_token& stop) const {
  v1::SendRequest renewal;
  *renewal.mutable_target() = target_;
  renewal.set_task_id(id_);
  renewal.set_renew_port(true);
  return client_->Until(stop).Call(&Stub::Send, renewal).status();
}

absl::StatusOr<v1::SendReply> RemoteTask::Send(v1::SendRequest request) const {
  *request.mutable_target() = target_;
  request.set_task_id(id_);
  return client_->Call(&Stub::Send, std::move(request));
}

}  // namespace coppice::cli
