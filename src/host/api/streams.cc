// Tasks that a client talks to. Both directions go by offset, so a client that lost its connection,
// or whose host crashed, just asks again.

#include <csignal>

#include "base/not_found.h"
#include "host/api/api.h"
#include "host/api/attendance.h"
#include "host/api/exposed_port.h"
#include "host/api/request_ids.h"
#include "host/api/task_ids.h"
#include "host/api/tasks.h"
#include "host/api/unattended_tasks.h"
#include "host/api/views.h"
#include "host/cluster/input_record.h"
#include "host/cluster/output_pieces.h"
#include "host/rpc/errors.h"
#include "host/rpc/reply_memory.h"

namespace coppice::api {
namespace {

constexpr std::chrono::seconds kLongestWait{10};
// Output is granted in steps of this, so a task always has room for as much more.
constexpr uint64_t kBulkBytes = TaskLog::kWindowBytes / 2;
// Each piece of input waits for three disks. A file is always read, so it may be further ahead.
constexpr uint64_t kFileWindowBytes = 4_MiB;
// Of an Exec's output, in one reply. A streaming task never has as much waiting.
constexpr uint64_t kMaxReplyBytes = 16_MiB;
// With its other fields, a write of this much is kept in the journal, and needs no store.
constexpr uint64_t kInlineWriteBytes = kMaxInlineInputBytes - 64;

absl::StatusOr<TaskPtr> FindStream(const Place& place, uint64_t task_id) {
  const uint64_t command = CommandOfTaskId(task_id);
  TaskPtr task = place.cluster->tasks().FindTask(place.machine, command);
  const bool is_named = task != nullptr && IsIdOf(task->record, place.cluster->life(), task_id);
  // An Exec may have had no room for its task's output.
  if (is_named && (task->record.streaming() || task->record.has_ended())) {
    task->unwanted_for = {};
    return task;
  }
  if (place.cluster->tasks().HasForgotten(place.machine, command)) return ResultLost();
  return TaskNotFound(fmt::format("{} of cluster {} has no task {}", place.machine_name,
                                  place.cluster->id(), command));
}

Input InputForTask(const TaskRecord& task) {
  Input input;
  input.set_machine(task.machine());
  return input;
}

bool AwaitTask(LoadedCluster& cluster, const TaskLog::Task& task, Attendance::Manner manner,
               Call& call, absl::FunctionRef<bool()> holds) {
  const auto over = [&] { return holds() || !cluster.status().ok(); };
  // Once it listens, its client always waits for it. That is no reason to run the cluster.
  if (task.record.is_listener() && manner.until_bytes > 1) {
    return call.Await(cluster.changed(), over, kLongestWait) || over();
  }
  const WallClock::time_point deadline = WallClock::now() + kLongestWait;
  for (bool in_time = true; in_time && !over();) {
    const Attendance attendance(cluster, task.record, manner);
    const uint64_t noted = task.outputs_noted;
    const auto changed = [&] {
      return (manner.until_bytes == 0 && task.outputs_noted != noted) || over();
    };
    in_time = call.Await(cluster.changed(), changed, deadline - WallClock::now());
  }
  return over();
}

bool IsFile(const TaskRecord& task) { return !task.is_command() && !task.is_connection(); }

uint64_t InputWindowBytes(const TaskRecord& task) {
  return IsFile(task) ? kFileWindowBytes : TaskLog::kWindowBytes;
}

bool IsInputFull(const TaskRecord& task) {
  return !task.has_ended() && task.input_bytes() - task.consumed_bytes() > InputWindowBytes(task);
}

// Only one request at a time may compare a task's counts and then give an input that changes them.
std::string TurnKey(const Place& place, uint64_t task_id, std::string_view direction) {
  return fmt::format("{}/{}/{}/{}", place.cluster->id(), place.machine, task_id, direction);
}

absl::Status GiveInOrder(const InputParts& host, const LoadedClusterPtr& cluster, Input input,
                         const tree::Attempt* attempt) {
  std::vector<Recorder::Delivery> deliveries;
  deliveries.push_back({cluster, "", std::move(input)});
  ASSIGN_OR_RETURN(const std::vector<absl::Status> outcomes,
                   host.recorder.Give(std::move(deliveries), attempt));
  return outcomes[0];
}

// Gives the task whatever part of the request's data it has not had, a window at a time.
absl::Status WriteInput(const InputParts& host, const Place& place, const TaskLog::Task& stream,
                        const v1::SendRequest& request, Call& call) {
  const TaskRecord& task = stream.record;
  const auto turn = host.streams.Take(TurnKey(place, task.command(), "in"));
  if (request.stdin_offset() > task.input_bytes() && !task.has_ended()) {
    // If this host has been deposed, its successor may have taken the rest.
    RETURN_IF_ERROR(host.recorder.ConfirmForStream(place.cluster));
    return Refuse(v1::Error::INVALID_REQUEST,
                  "the task has had {} bytes, so offset {} leaves a gap", task.input_bytes(),
                  request.stdin_offset());
  }
  const uint64_t end = request.stdin_offset() + request.stdin().size();
  const bool is_file = IsFile(task);
  const uint64_t window_bytes = InputWindowBytes(task);
  const auto done = [&] {
    return task.has_ended() || task.input_closed() ||
           (task.input_bytes() >= end && !request.close_stdin());
  };
  const auto may_write = [&] { return done() || task.input_bytes() >= end || !IsInputFull(task); };
  const uint64_t had_bytes = task.input_bytes();
  uint64_t piece_bytes = window_bytes;
  while (!call.abandoned()) {
    // A stepped cluster stops where there is first room, so each piece enters siblings alike.
    Attendance::Manner manner{.at_wall_pace = task.is_connection()};
    if (!task.is_connection() && task.input_bytes() > window_bytes) {
      manner.until_bytes = UINT64_MAX;
      manner.until_consumed_bytes = task.input_bytes() - window_bytes;
    }
    if (!AwaitTask(*place.cluster, stream, manner, call, may_write)) continue;
    if (task.input_closed() && !task.has_ended() && task.input_bytes() < end) {
      return Refuse(v1::Error::INVALID_REQUEST, "the task's input was closed after {} bytes",
                    task.input_bytes());
    }
    if (done()) return absl::OkStatus();
    const uint64_t from = std::min(task.input_bytes(), end) - request.stdin_offset();
    Input input = InputForTask(task);
    Input::Write& write = *input.mutable_write();
    write.set_command(task.command());
    write.set_bytes(request.stdin().substr(from, piece_bytes));
    write.set_close(request.close_stdin() && from + write.bytes().size() == request.stdin().size());
    const bool needs_store = write.bytes().size() > kInlineWriteBytes;
    // What takes effect must not follow another client's later input: the last piece of a file,
    // which replaces it, and whatever begins to reach a command, such as a folder's archive.
    const bool takes_effect =
        is_file ? write.close() : task.is_command() && task.input_bytes() == had_bytes;
    const tree::Attempt* attempt = takes_effect ? &call.attempt() : nullptr;
    absl::Status given = GiveInOrder(host, place.cluster, std::move(input), attempt);
    if (given.ok()) continue;
    // A transfer or an attached command is one call to its client. A refusal would say that it had
    // changed nothing, whereas this has the same piece sent again.
    if (absl::IsResourceExhausted(given) && (is_file || task.attached())) {
      return absl::UnavailableError(given.message());
    }
    // An error would reset a connection, and it may be another cluster that has filled the disks.
    // Other tasks must be given the same pieces in every sibling, and their clients can try again.
    if (!needs_store || !task.is_connection()) return given;
    piece_bytes = kInlineWriteBytes;
  }
  return absl::CancelledError("the client has gone");
}

absl::Status SignalAndResize(const InputParts& host, const Place& place, const TaskRecord& task,
                             const v1::SendRequest& request, const tree::Attempt& attempt) {
  const auto turn = host.requests.Take(request.request_id());
  if (request.rows() != 0 && !task.has_ended()) {
    Input input = InputForTask(task);
    input.mutable_resize()->set_command(task.command());
    input.mutable_resize()->mutable_size()->set_rows(request.rows());
    input.mutable_resize()->mutable_size()->set_columns(request.columns());
    const std::string key = request.request_id().empty() ? "" : request.request_id() + "/resize";
    RETURN_IF_ERROR(CheckNotForgotten(host.journal, *place.cluster, key, attempt));
    RETURN_IF_ERROR(host.recorder.Give(place.cluster, key, std::move(input), DigestOf(request)));
  }
  if (request.signal() == 0 || task.has_ended()) return absl::OkStatus();
  const uint64_t digest = DigestOf(request);
  const std::string key = KeyOfInput(*place.cluster, request.request_id(), digest);
  Input input = InputForTask(task);
  if (request.signal() == SIGKILL) {
    input.mutable_cancel()->set_command(task.command());
  } else {
    RETURN_IF_ERROR(CheckNotForgotten(host.journal, *place.cluster, key, attempt));
    input.mutable_signal()->set_command(task.command());
    input.mutable_signal()->set_signal(request.signal());
  }
  return host.recorder.Give(place.cluster, key, std::move(input), digest);
}

// A task's output in both streams together, divided at a client's offsets.
struct OutputCounts {
  uint64_t read_bytes = 0;  // What is forgotten counts as read.
  uint64_t unread_bytes = 0;
};

// It copies nothing, so it can be asked at each of a cluster's events.
OutputCounts CountOutput(const TaskRecord& task, const v1::ReceiveRequest& request) {
  const std::array<uint64_t, 2> forgotten = {task.forgotten_stdout_bytes(),
                                             task.forgotten_stderr_bytes()};
  std::array<uint64_t, 2> end = forgotten;
  for (const Output::Data& data : task.output()) end[data.is_stderr()] += data.bytes().size();
  const uint64_t read_bytes = std::clamp(request.stdout_offset(), forgotten[0], end[0]) +
                              std::clamp(request.stderr_offset(), forgotten[1], end[1]);
  return {read_bytes, end[0] + end[1] - read_bytes};
}

// What a task has output, seen from a client's offsets.
v1::ReceiveReply UnreadOutput(const TaskRecord& task, const v1::ReceiveRequest& request) {
  const std::array<uint64_t, 2> wanted = {request.stdout_offset(), request.stderr_offset()};
  std::array<uint64_t, 2> at = {task.forgotten_stdout_bytes(), task.forgotten_stderr_bytes()};
  v1::ReceiveReply reply;
  reply.set_stdout_skipped(at[0] - std::min(at[0], wanted[0]));
  reply.set_stderr_skipped(at[1] - std::min(at[1], wanted[1]));
  for (const Output::Data& data : task.output()) {
    if (reply.stdout().size() + reply.stderr().size() >= kMaxReplyBytes) return reply;
    const size_t stream = data.is_stderr() ? 1 : 0;
    const uint64_t size = data.bytes().size();
    const uint64_t had = std::clamp(wanted[stream], at[stream], at[stream] + size) - at[stream];
    (data.is_stderr() ? reply.mutable_stderr() : reply.mutable_stdout())->append(data.bytes(), had);
    at[stream] += size;
  }
  reply.set_stdout_closed(task.output_closed());
  if (task.has_ended()) *reply.mutable_end() = DescribeEnd(task);
  return reply;
}

// An offset before which the client has all of both streams, so that a replay may forget that much.
// It goes by runs of pieces that might have been joined, and is the same whether or not they were.
uint64_t GrantableBytes(const TaskRecord& task, const v1::ReceiveRequest& request) {
  std::array<uint64_t, 2> run = {task.forgotten_stdout_bytes(), task.forgotten_stderr_bytes()};
  std::array<uint64_t, 2> end = run;
  for (int i = 0; i < task.output_size(); ++i) {
    const Output::Data& data = task.output(i);
    end[data.is_stderr()] += data.bytes().size();
    if (i + 1 < task.output_size() && EndInSameBlock(data, task.output(i + 1))) continue;
    const std::array<uint64_t, 2> had = {std::clamp(request.stdout_offset(), run[0], end[0]),
                                         std::clamp(request.stderr_offset(), run[1], end[1])};
    if (had != end) {
      const bool is_one_stream = run[0] == end[0] || run[1] == end[1];
      return is_one_stream ? had[0] + had[1] : run[0] + run[1];
    }
    run = end;
  }
  return run[0] + run[1];
}

// A guest can tell how fast it is read, so that is an input too. Few and large ones will do.
absl::Status GrantReceived(const InputParts& host, const Place& place, const TaskRecord& task,
                           const v1::ReceiveRequest& request) {
  const auto turn = host.streams.Take(TurnKey(place, task.command(), "out"));
  const uint64_t received = GrantableBytes(task, request);
  // It is due by all that was read, so that a transfer has room for its next step.
  const bool is_due = CountOutput(task, request).read_bytes >= task.granted_bytes() + kBulkBytes;
  if (task.has_ended() || !is_due || received <= task.granted_bytes()) return absl::OkStatus();
  Input input = InputForTask(task);
  input.mutable_grant()->set_command(task.command());
  input.mutable_grant()->set_bytes(received - task.granted_bytes());
  return host.recorder.Give(place.cluster, "", std::move(input));
}

absl::StatusOr<v1::ReceiveReply> AwaitOutput(const InputParts& host, const Place& place,
                                             const TaskPtr& task, const v1::ReceiveRequest& request,
                                             Call& call) {
  RETURN_IF_ERROR(GrantReceived(host, place, task->record, request));

  // Each answer costs a write to the journal, so a stepped cluster must not stop at every few
  // bytes. A transfer stops at a fixed amount, the same in every sibling. The two ends of a
  // connection time each other out, so that cluster keeps wall pace, and runs on during the write.
  Attendance::Manner manner{.at_wall_pace =
                                (request.at_wall_pace() && !task->record.is_listener()) ||
                                task->record.is_connection()};
  std::optional<Attendance> throughout;
  uint64_t least_bytes = 1;
  if (manner.at_wall_pace) {
    manner.until_bytes = UINT64_MAX;
    throughout.emplace(*place.cluster, task->record, manner);
  } else {
    if (request.in_bulk()) least_bytes = kBulkBytes;
    // By a count, since the output that ends this wait may be on its way here already.
    manner.until_bytes = CountOutput(task->record, request).read_bytes + least_bytes;
  }

  const auto has_news = [&] {
    return CountOutput(task->record, request).unread_bytes >= least_bytes ||
           task->record.has_ended() || task->record.output_closed() != request.stdout_closed();
  };
  const bool news = AwaitTask(*place.cluster, *task, manner, call, has_news);
  // Where a slow host had got to must not decide the offsets of a transfer's later pieces.
  if (!news && least_bytes > 1) return v1::ReceiveReply();
  // A running stream's output is bounded by its window.
  const uint64_t reply_bytes =
      task->blocks.empty() ? 0 : std::min(task->output_bytes(), kMaxReplyBytes);
  if (request.size_first() && reply_bytes > ReplyMemory::kUncountedBytes) {
    v1::ReceiveReply size;
    size.set_withheld_bytes(reply_bytes);
    return size;
  }
  ASSIGN_OR_RETURN(auto room, host.reply_memory.Take(call, reply_bytes));
  call.KeepReplyMemory(std::move(room));
  OutputReader reader;
  const auto read = [&] {
    return task->Read(reader, request.stdout_offset(), request.stderr_offset(), kMaxReplyBytes);
  };
  absl::StatusOr<TaskRecord> view = read();
  if (absl::IsDataLoss(view.status())) {
    RETURN_IF_ERROR(MendOutput(host, place.cluster, *task, call));
    view = read();
  }
  if (absl::IsDataLoss(view.status())) return ResultLost();
  RETURN_IF_ERROR(view.status());
  v1::ReceiveReply reply = UnreadOutput(*view, request);
  if (!news && reply.stdout().empty() && reply.stderr().empty()) return reply;
  // An Exec's result has waited already, and may be fetched here after its deadline. What is read
  // in bulk becomes an answer only with its end. An end at a deadline is due at once. A listener
  // tells only that calls have come.
  if (view->streaming() && !view->is_listener() && view->cancellation().allowed_us() == 0 &&
      (reply.has_end() || !request.in_bulk())) {
    RETURN_IF_ERROR(host.digester.AwaitDigestsOfAnswer({&place.cluster, 1}, call.still_wanted(),
                                                       Deadline(request.deadline(), call).at()));
  }
  RETURN_IF_ERROR(host.recorder.ConfirmForStream(place.cluster));
  if (reply.has_end()) task->NoteDelivered();
  return reply;
}

}  // namespace

absl::StatusOr<v1::StartReply> Start(const InputParts& host, const v1::StartRequest& request,
                                     Call& call) {
  ASSIGN_OR_RETURN(const Place place, Locate(host, request.target(), call));
  ASSIGN_OR_RETURN(Input::Start start, StartOf(request.task()));
  start.set_streaming(true);
  start.set_background(true);
  start.set_attached(request.attached());
  start.set_goes_on_in_forks(request.attached() && start.has_run());
  if (request.attached()) {
    start.set_hold(HoldOf(request.task(), request.request_id(), request.deadline()));
    start.set_allowed_us(request.deadline().allowed_us());
  }
  start.set_more_input(!start.has_read_file());
  start.set_output_bytes(TaskLog::kWindowBytes);
  const Deadline deadline(request.deadline(), call);
  const auto start_at = [&](const Place&) -> const Input::Start& { return start; };
  // Even the start of an upload makes its folders, and sets a cluster apart from its siblings.
  const auto check_room = [&] {
    const bool is_upload = request.task().has_write_file() || request.task().has_write_folder();
    if (!is_upload) return absl::OkStatus();
    const AsyncStore::Hold after_a_collection = host.storage.TakeHoldToWrite();
    return Blocking([&] { return host.storage.store().CheckRoom(kFileWindowBytes); });
  };
  ASSIGN_OR_RETURN(const auto tasks,
                   StartOnce(host, request.request_id(), RequestDigests(request), {&place, 1},
                             start_at, deadline, call, {.check = check_room}));
  if (start.exposed_port() != 0) place.cluster->WatchListeners();
  std::optional<StreamCall> attending;
  if (tasks[0].ok()) {
    attending.emplace(*place.cluster, **tasks[0]);
    RETURN_IF_ERROR(KeepStreamDeadline(*place.cluster, (*tasks[0])->record, deadline));
  }
  RETURN_IF_ERROR(host.recorder.ConfirmForStream(place.cluster));
  ASSIGN_OR_RETURN(const TaskPtr task, tasks[0]);
  if (attending && !call.abandoned()) attending->NoteAnswered();

  v1::StartReply reply;
  reply.set_task_id(TaskIdOf(task->record, place.cluster->life()));
  return reply;
}

absl::StatusOr<v1::SendReply> Send(const InputParts& host, const v1::SendRequest& request,
                                   Call& call) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  ASSIGN_OR_RETURN(const Place place, LocateStarted(host, request.target(), call));
  // What is sent to a task that has ended is dropped, however long ago that was.
  if (place.cluster->tasks().HasForgotten(place.machine, CommandOfTaskId(request.task_id())))
    return v1::SendReply();
  ASSIGN_OR_RETURN(const TaskPtr task, FindStream(place, request.task_id()));
  if (request.renew_port()) {
    const std::chrono::microseconds period(request.renew_every_us());
    RETURN_IF_ERROR(RenewPort(host, *place.cluster, *task, period, call));
    return v1::SendReply();
  }
  StreamCall attending(*place.cluster, *task);
  if (!request.stdin().empty() || request.close_stdin()) {
    // Input to a process, such as a shell, is a later call too.
    if (task->record.is_command() && !task->record.attached()) {
      RETURN_IF_ERROR(AwaitUnattendedTasks({&place.cluster, 1}, request.request_id(),
                                           Deadline({}, call), call.still_wanted()));
    }
    RETURN_IF_ERROR(WriteInput(host, place, *task, request, call));
  }
  RETURN_IF_ERROR(SignalAndResize(host, place, task->record, request, call.attempt()));
  v1::SendReply reply;
  reply.set_stdin_bytes(task->record.input_bytes());
  RETURN_IF_ERROR(host.recorder.ConfirmForStream(place.cluster));
  if (!call.abandoned()) attending.NoteAnswered();
  return reply;
}

absl::StatusOr<v1::ReceiveReply> Receive(const InputParts& host, const v1::ReceiveRequest& request,
                                         Call& call) {
  ASSIGN_OR_RETURN(const Place place, LocateStarted(host, request.target(), call));
  ASSIGN_OR_RETURN(const TaskPtr task, FindStream(place, request.task_id()));
  StreamCall attending(*place.cluster, *task);
  absl::StatusOr<v1::ReceiveReply> reply = AwaitOutput(host, place, task, request, call);
  if (reply.ok() && !call.abandoned()) attending.NoteAnswered();
  return reply;
}

}  // namespace coppice::api
