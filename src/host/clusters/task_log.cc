#include "host/clusters/task_log.h"

#include <algorithm>

namespace coppice {
namespace {

using namespace std::chrono_literals;

// About what a task, and each piece of its output, take in memory besides the output itself.
constexpr uint64_t kTaskOverheadBytes = 512;
constexpr uint64_t kPieceOverheadBytes = 96;
// Once a task has this many pieces of output, those of one stream that end in the same block of its
// output are joined. So the overhead is a few percent, even if the streams alternate at every byte.
constexpr int kMaxUnjoinedPieces = 64;
constexpr uint64_t kBlockBytes = 4_KiB;
constexpr uint64_t kSerializedPartBytes = 2_MiB;

uint64_t EndOf(const Output::Data& data) { return data.offset() + data.bytes().size(); }

Output::Data* PieceToExtend(TaskRecord& task, const Output::Data& data) {
  if (task.output_size() < kMaxUnjoinedPieces) return nullptr;
  for (const int back : {1, 2}) {
    Output::Data& piece = *task.mutable_output(task.output_size() - back);
    if (piece.is_stderr() != data.is_stderr()) continue;
    return EndOf(piece) / kBlockBytes == EndOf(data) / kBlockBytes ? &piece : nullptr;
  }
  return nullptr;
}

// Returns how much more memory the task takes.
uint64_t AppendOutput(TaskRecord& task, Output::Data data) {
  const uint64_t size = data.bytes().size();
  if (Output::Data* piece = PieceToExtend(task, data)) {
    piece->set_offset(data.offset() - piece->bytes().size());
    piece->mutable_bytes()->append(data.bytes());
    return size;
  }
  *task.add_output() = std::move(data);
  return size + kPieceOverheadBytes;
}

// Returns how much less memory the task takes.
uint64_t ForgetOutput(TaskRecord& task, uint64_t before_offset) {
  int count = 0;
  uint64_t freed_bytes = 0;
  for (const Output::Data& data : task.output()) {
    const uint64_t size = data.bytes().size();
    if (EndOf(data) > before_offset) break;
    freed_bytes += size + kPieceOverheadBytes;
    if (data.is_stderr()) {
      task.set_forgotten_stderr_bytes(task.forgotten_stderr_bytes() + size);
    } else {
      task.set_forgotten_stdout_bytes(task.forgotten_stdout_bytes() + size);
    }
    ++count;
  }
  task.mutable_output()->DeleteSubrange(0, count);
  return freed_bytes;
}

}  // namespace

TaskLogRecord TaskLog::Snapshot::ToRecord() const {
  TaskLogRecord record = copied_;
  if (shared_ == nullptr) return record;
  for (const auto& [key, task] : shared_->tasks) {
    if (task->ended_at <= changes_) *record.add_tasks() = task->record;
  }
  for (const auto& [id, request] : shared_->requests) {
    if (request.noted_at <= changes_) (*record.mutable_requests())[id] = request.record;
  }
  return record;
}

// Serialized messages that are put end to end parse as one.
std::string TaskLog::Snapshot::Serialize(absl::FunctionRef<void()> pause) const {
  std::string bytes = copied_.SerializeAsString();
  if (shared_ == nullptr) return bytes;
  TaskLogRecord part;
  for (const auto& [id, request] : shared_->requests) {
    if (request.noted_at <= changes_) (*part.mutable_requests())[id] = request.record;
  }
  std::vector<TaskKey> ended;
  uint64_t most_bytes = bytes.size() + part.ByteSizeLong();
  for (const auto& [key, task] : shared_->tasks) {
    if (task->ended_at > changes_) continue;
    ended.push_back(key);
    most_bytes += task->held_bytes;
  }
  bytes.reserve(most_bytes);
  uint64_t part_bytes = 0;
  for (const TaskKey& key : ended) {
    const auto task = shared_->tasks.find(key);
    if (task == shared_->tasks.end() || task->second->ended_at > changes_) continue;
    *part.add_tasks() = task->second->record;
    part_bytes += task->second->held_bytes;
    if (part_bytes < kSerializedPartBytes) continue;
    std::exchange(part, {}).AppendToString(&bytes);
    part_bytes = 0;
    pause();
  }
  part.AppendToString(&bytes);
  return bytes;
}

TaskLog::Snapshot TaskLog::Snapshot::Inherited() const {
  TaskLogRecord record;
  for (const TaskRecord& task : copied_.tasks()) {
    if (!task.streaming() || task.has_ended()) continue;
    TaskRecord& inherited = *record.add_tasks() = task;
    ForgetOutput(inherited, UINT64_MAX);
    inherited.set_severed(task.is_connection());
    inherited.set_attached(false);
  }
  return Snapshot(std::move(record));
}

TaskLog::TaskLog(const Snapshot& snapshot) {
  TaskLogRecord record = snapshot.ToRecord();
  for (TaskRecord& saved : *record.mutable_tasks()) {
    auto pieces = std::move(*saved.mutable_output());
    saved.clear_output();
    RecordOf(saved.machine(), saved.command()) = saved;
    Task& task = *FindTask(saved.machine(), saved.command());
    for (Output::Data& data : pieces) Charge(task, AppendOutput(task.record, std::move(data)));
    task.suspended = true;  // As is every command that an engine finds in a cut.
    if (saved.has_ended()) NoteEnded(task);
  }
  for (const auto& [id, request] : record.requests()) entries_->requests[id].record = request;
}

TaskLog::Snapshot TaskLog::Snap() const {
  Snapshot snapshot;
  for (const TaskKey& key : running_)
    *snapshot.copied_.add_tasks() = entries_->tasks.at(key)->record;
  snapshot.shared_ = entries_;
  snapshot.changes_ = changes_;
  return snapshot;
}

void TaskLog::Note(const std::string& request_id, const Input& input, uint64_t request_digest) {
  if (!request_id.empty()) {
    Request& request = entries_->requests[request_id];
    request.record.set_instant_ns(input.instant_ns());
    request.record.set_machine(input.machine());
    request.record.set_request_digest(request_digest);
    if (input.mark().has_cancellation()) {
      *request.record.mutable_cancellation() = input.mark().cancellation();
    }
    request.noted_at = ++changes_;
  }
  if (input.has_start()) {
    starting_[input.sequence()] = {request_id, input.start().streaming(), input.start().attached(),
                                   input.start().kind_case()};
  } else if (input.has_write()) {
    TaskRecord& task = RecordOf(input.machine(), input.write().command());
    if (task.has_ended()) return;
    task.set_input_bytes(task.input_bytes() + input.write().bytes().size());
    if (input.write().close()) task.set_input_closed(true);
  } else if (input.has_grant()) {
    TaskRecord& task = RecordOf(input.machine(), input.grant().command());
    if (task.has_ended()) return;
    task.set_granted_bytes(task.granted_bytes() + input.grant().bytes());
    ForgetGranted(*FindTask(task.machine(), task.command()));
  } else if (input.cancel().has_cancellation()) {
    TaskRecord& task = RecordOf(input.machine(), input.cancel().command());
    if (task.has_ended() || task.has_cancellation()) return;
    *task.mutable_cancellation() = input.cancel().cancellation();
  }
}

void TaskLog::Note(Output& output) {
  if (output.has_started()) return NoteStarted(output);
  // A command that was running at a fork carries on in the child, where nobody waits for it.
  const std::shared_ptr<Task> task = FindTask(output.machine(), output.command());
  if (task == nullptr || task->record.has_ended()) return;
  ++task->outputs_noted;
  TaskRecord& record = task->record;
  if (output.has_data()) {
    if (output.data().end()) record.set_output_closed(true);
    if (output.data().bytes().empty()) return;
    Charge(*task, AppendOutput(record, std::move(*output.mutable_data())));
    ForgetGranted(*task);
  } else if (output.has_consumed()) {
    record.set_consumed_bytes(output.consumed().total_bytes());
  } else if (output.has_ended()) {
    if (record.is_command() && output.ended().reason() == Output::Ended::FAILED) {
      // As a shell would say it.
      Output::Data& complaint = *record.add_output();
      complaint.set_is_stderr(true);
      complaint.set_bytes(output.ended().message() + "\n");
      Charge(*task, complaint.bytes().size() + kPieceOverheadBytes);
    }
    *record.mutable_ended() = output.ended();
    record.set_ended_ns(output.instant_ns());
    NoteEnded(*task);
    LimitResults();
  }
}

void TaskLog::Charge(Task& task, int64_t bytes) {
  task.held_bytes += bytes;
  held_bytes_ += bytes;
}

void TaskLog::ForgetGranted(Task& task) {
  Charge(task, -static_cast<int64_t>(ForgetOutput(task.record, task.record.granted_bytes())));
}

// It frees an eighth more than it must, so that it seldom has to look through all the tasks.
void TaskLog::LimitResults() {
  if (held_bytes_ <= kMaxResultBytes) return;
  std::vector<const Task*> results;
  uint64_t result_bytes = 0;
  std::map<uint32_t, uint64_t> last_ended_at;  // By machine.
  for (const auto& [key, task] : entries_->tasks) {
    uint64_t& last = last_ended_at[key.first];
    if (task->record.has_ended()) last = std::max(last, task->ended_at);
  }
  for (const auto& [key, task] : entries_->tasks) {
    if (!task->record.has_ended() || task.use_count() > 1) continue;
    if (task->ended_at == last_ended_at[key.first]) continue;
    if (task->promised && !task->delivered && task->unwanted_for <= kAbandonedAfter) continue;
    results.push_back(task.get());
    result_bytes += task->held_bytes;
  }
  if (result_bytes <= kMaxResultBytes) return;
  std::ranges::sort(results, {},
                    [](const Task* task) { return std::pair(!task->delivered, task->ended_at); });
  for (const Task* task : results) {
    if (result_bytes <= kMaxResultBytes / 8 * 7) break;
    result_bytes -= task->held_bytes;
    held_bytes_ -= task->held_bytes;
    entries_->tasks.erase({task->record.machine(), task->record.command()});
  }
}

void TaskLog::NoteEnded(Task& task) {
  task.unwanted_for = {};
  task.ended_at = ++changes_;
  running_.erase({task.record.machine(), task.record.command()});
}

void TaskLog::NoteStarted(const Output& output) {
  const auto start = starting_.extract(output.started().sequence());
  if (start.empty()) return;
  TaskRecord& task = RecordOf(output.machine(), output.command());
  task.set_streaming(start.mapped().streaming);
  task.set_attached(start.mapped().attached);
  task.set_is_command(start.mapped().kind == Input::Start::kRun);
  task.set_is_connection(start.mapped().kind == Input::Start::kConnect);
  const auto request = entries_->requests.find(start.mapped().request_id);
  if (request != entries_->requests.end()) request->second.record.set_command(output.command());
}

const RequestRecord* TaskLog::FindRequest(const std::string& request_id) const {
  const auto found = entries_->requests.find(request_id);
  return found == entries_->requests.end() ? nullptr : &found->second.record;
}

std::shared_ptr<TaskLog::Task> TaskLog::FindTask(uint32_t machine, uint64_t command) const {
  const auto found = entries_->tasks.find({machine, command});
  return found == entries_->tasks.end() ? nullptr : found->second;
}

std::string TaskLog::RequestOf(const TaskRecord& task) const {
  for (const auto& [id, request] : entries_->requests) {
    if (request.record.machine() == task.machine() && request.record.command() == task.command()) {
      return id;
    }
  }
  return "";
}

std::vector<Input> TaskLog::HangUps() const {
  std::vector<Input> inputs;
  for (const auto& [machine, command] : running_) {
    if (!FindTask(machine, command)->record.severed()) continue;
    Input& input = inputs.emplace_back();
    input.set_machine(machine);
    input.mutable_cancel()->set_command(command);
  }
  return inputs;
}

TaskRecord& TaskLog::RecordOf(uint32_t machine, uint64_t command) {
  std::shared_ptr<Task>& task = entries_->tasks[{machine, command}];
  if (task == nullptr) {
    task = std::make_shared<Task>();
    task->record.set_machine(machine);
    task->record.set_command(command);
    running_.insert({machine, command});
    Charge(*task, kTaskOverheadBytes);
  }
  return task->record;
}

std::vector<std::shared_ptr<TaskLog::Task>> TaskLog::Sweep() {
  LimitResults();
  uint64_t delivered_bytes = 0;
  for (const auto& [key, task] : entries_->tasks) {
    task->unwanted_for = task.use_count() > 1 ? 0s : task->unwanted_for + 1s;
    if (task->delivered) delivered_bytes += task->held_bytes - kTaskOverheadBytes;
  }

  std::vector<std::shared_ptr<Task>> abandoned;
  std::erase_if(entries_->tasks, [&](const auto& entry) {
    Task& task = *entry.second;
    if (!task.record.has_ended()) {
      if (task.record.has_cancellation()) return false;
      // A connection's client always has a call waiting, unless it is dead or its peer has stalled.
      const bool has_client = !task.record.streaming() || task.record.attached();
      if ((has_client && task.unwanted_for > kAbandonedAfter) ||
          (task.record.is_connection() && task.unwanted_for > kRetention)) {
        abandoned.push_back(entry.second);
        task.unwanted_for = {};
      }
      return false;
    }
    // Whoever started a streaming task may come for its end at any time.
    const bool detached =
        task.record.streaming() && !task.record.is_connection() && !task.record.attached();
    if (detached && !task.delivered) return false;
    if (task.delivered && delivered_bytes > kRetainedBytes && task.unwanted_for > kBriefRetention) {
      delivered_bytes -= task.held_bytes - kTaskOverheadBytes;
      return true;
    }
    return task.unwanted_for > kRetention;
  });
  held_bytes_ = 0;
  for (const auto& [key, task] : entries_->tasks) held_bytes_ += task->held_bytes;

  for (auto& [id, request] : entries_->requests) {
    const bool has_task =
        entries_->tasks.contains({request.record.machine(), request.record.command()});
    request.unwanted_for = has_task ? 0s : request.unwanted_for + 1s;
  }
  std::erase_if(entries_->requests,
                [](const auto& entry) { return entry.second.unwanted_for > kRetention; });
  return abandoned;
}

}  // namespace coppice
