#include "host/task_log.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

uint64_t HeldBytes(const TaskRecord& task) {
  uint64_t bytes = 0;
  for (const Output::Data& data : task.output()) bytes += data.bytes().size();
  return bytes;
}

void ForgetOutput(TaskRecord& task, uint64_t before_offset) {
  int count = 0;
  for (const Output::Data& data : task.output()) {
    const uint64_t size = data.bytes().size();
    if (data.offset() + size > before_offset) break;
    if (data.is_stderr()) {
      task.set_forgotten_stderr_bytes(task.forgotten_stderr_bytes() + size);
    } else {
      task.set_forgotten_stdout_bytes(task.forgotten_stdout_bytes() + size);
    }
    ++count;
  }
  task.mutable_output()->DeleteSubrange(0, count);
}

void Bequeath(const TaskRecord& task, TaskLogRecord& to) {
  if (task.streaming() && !task.has_ended()) ForgetOutput(*to.add_tasks() = task, UINT64_MAX);
}

}  // namespace

TaskLog::TaskLog(const TaskLogRecord& record) {
  for (const TaskRecord& task : record.tasks()) RecordOf(task.machine(), task.command()) = task;
  for (const auto& [id, request] : record.requests()) requests_[id].record = request;
}

TaskLogRecord TaskLog::ToRecord() const {
  TaskLogRecord record;
  for (const auto& [key, task] : tasks_) *record.add_tasks() = task->record;
  for (const auto& [id, request] : requests_) (*record.mutable_requests())[id] = request.record;
  return record;
}

TaskLogRecord TaskLog::Inherited(const TaskLogRecord& parent) {
  TaskLogRecord record;
  for (const TaskRecord& task : parent.tasks()) Bequeath(task, record);
  return record;
}

TaskLogRecord TaskLog::Inherited() const {
  TaskLogRecord record;
  for (const auto& [key, task] : tasks_) Bequeath(task->record, record);
  return record;
}

void TaskLog::Note(const std::string& request_id, const Input& input) {
  if (!request_id.empty()) {
    RequestRecord& request = requests_[request_id].record;
    request.set_instant_ns(input.instant_ns());
    request.set_machine(input.machine());
  }
  if (input.has_start()) {
    starting_[input.sequence()] = {request_id, input.start().streaming(), input.start().has_run()};
  } else if (input.has_write()) {
    TaskRecord& task = RecordOf(input.machine(), input.write().command());
    task.set_input_bytes(task.input_bytes() + input.write().bytes().size());
    if (input.write().close()) task.set_input_closed(true);
  } else if (input.has_grant()) {
    TaskRecord& task = RecordOf(input.machine(), input.grant().command());
    task.set_granted_bytes(task.granted_bytes() + input.grant().bytes());
    ForgetOutput(task, task.granted_bytes());
  }
}

void TaskLog::Note(Output& output) {
  if (output.has_started()) return NoteStarted(output);
  // A command that was running at a fork carries on in the child, where nobody waits for it.
  const std::shared_ptr<Task> task = FindTask(output.machine(), output.command());
  if (task == nullptr) return;
  ++task->outputs_noted;
  TaskRecord& record = task->record;
  if (output.has_data()) {
    if (output.data().end()) record.set_output_closed(true);
    if (!output.data().bytes().empty()) *record.add_output() = std::move(*output.mutable_data());
    ForgetOutput(record, record.granted_bytes());
  } else if (output.has_consumed()) {
    record.set_consumed_bytes(output.consumed().total_bytes());
  } else if (output.has_ended()) {
    if (record.is_command() && output.ended().reason() == Output::Ended::FAILED) {
      // As a shell would say it.
      Output::Data& complaint = *record.add_output();
      complaint.set_is_stderr(true);
      complaint.set_bytes(output.ended().message() + "\n");
    }
    *record.mutable_ended() = output.ended();
    record.set_ended_ns(output.instant_ns());
    task->unwanted_for = {};
  }
}

void TaskLog::NoteStarted(const Output& output) {
  const auto start = starting_.extract(output.started().sequence());
  if (start.empty()) return;
  TaskRecord& task = RecordOf(output.machine(), output.command());
  task.set_streaming(start.mapped().streaming);
  task.set_is_command(start.mapped().is_command);
  const auto request = requests_.find(start.mapped().request_id);
  if (request != requests_.end()) request->second.record.set_command(output.command());
}

const RequestRecord* TaskLog::FindRequest(const std::string& request_id) const {
  const auto found = requests_.find(request_id);
  return found == requests_.end() ? nullptr : &found->second.record;
}

std::shared_ptr<TaskLog::Task> TaskLog::FindTask(uint32_t machine, uint64_t command) const {
  const auto found = tasks_.find({machine, command});
  return found == tasks_.end() ? nullptr : found->second;
}

TaskRecord& TaskLog::RecordOf(uint32_t machine, uint64_t command) {
  std::shared_ptr<Task>& task = tasks_[{machine, command}];
  if (task == nullptr) {
    task = std::make_shared<Task>();
    task->record.set_machine(machine);
    task->record.set_command(command);
  }
  return task->record;
}

std::vector<std::shared_ptr<TaskLog::Task>> TaskLog::Sweep() {
  uint64_t held_bytes = 0;
  for (const auto& [key, task] : tasks_) {
    task->unwanted_for = task.use_count() > 1 ? 0s : task->unwanted_for + 1s;
    if (task->delivered) held_bytes += HeldBytes(task->record);
  }

  std::vector<std::shared_ptr<Task>> abandoned;
  std::erase_if(tasks_, [&](const auto& entry) {
    Task& task = *entry.second;
    if (!task.record.has_ended()) {
      if (task.awaited && task.unwanted_for > kAbandonedAfter) abandoned.push_back(entry.second);
      return false;
    }
    // Whoever started a streaming task may come for its end at any time.
    if (task.record.streaming() && !task.delivered) return false;
    if (task.delivered && held_bytes > kRetainedBytes && task.unwanted_for > kBriefRetention) {
      held_bytes -= HeldBytes(task.record);
      return true;
    }
    return task.unwanted_for > kRetention;
  });

  for (auto& [id, request] : requests_) {
    const bool has_task = tasks_.contains({request.record.machine(), request.record.command()});
    request.unwanted_for = has_task ? 0s : request.unwanted_for + 1s;
  }
  std::erase_if(requests_,
                [](const auto& entry) { return entry.second.unwanted_for > kRetention; });
  return abandoned;
}

}  // namespace coppice
