#include "host/cluster/task_log.h"

#include <algorithm>
#include <array>

#include "base/fault_point.h"
#include "cluster/shape.h"
#include "host/cluster/output_pieces.h"
#include "host/rpc/timings.h"
#include "tree/crc32c.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// About what a task, and each piece of its output, take in memory besides the output itself.
constexpr uint64_t kTaskOverheadBytes = 512;
constexpr uint64_t kPieceOverheadBytes = 96;
// Once a task has this many pieces of output, those of one stream that end in the same block of its
// output are joined. So the overhead is a few percent, even if the streams alternate at every byte.
constexpr int kMaxUnjoinedPieces = 64;
// A task keeps less than this of its output outside blocks, while it runs and once it has ended.
constexpr uint64_t kUnsealedBytes = 64_KiB;
constexpr uint64_t kUnsealedResultBytes = 1_KiB;

Output::Data* PieceToExtend(TaskRecord& task, const Output::Data& data) {
  if (task.output_size() < kMaxUnjoinedPieces) return nullptr;
  for (const int back : {1, 2}) {
    Output::Data& piece = *task.mutable_output(task.output_size() - back);
    if (piece.is_stderr() != data.is_stderr()) continue;
    return EndInSameBlock(piece, data) ? &piece : nullptr;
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

// Does nothing unless some of the first `blocks` have just as much of each stream as
// `replacements`.
using Blocks = std::vector<std::shared_ptr<OutputBlock>>;
void ReplaceFirstBlocks(Blocks& blocks, Blocks replacements) {
  uint64_t stdout_bytes = 0;
  uint64_t stderr_bytes = 0;
  for (const auto& block : replacements) {
    stdout_bytes += block->stdout_bytes();
    stderr_bytes += block->stderr_bytes();
  }
  auto rest = blocks.begin();
  for (; stdout_bytes > 0 || stderr_bytes > 0; ++rest) {
    if (rest == blocks.end()) return;
    if ((*rest)->stdout_bytes() > stdout_bytes || (*rest)->stderr_bytes() > stderr_bytes) return;
    stdout_bytes -= (*rest)->stdout_bytes();
    stderr_bytes -= (*rest)->stderr_bytes();
  }
  replacements.insert(replacements.end(), rest, blocks.end());
  blocks = std::move(replacements);
}

uint32_t KeyOfLink(uint32_t source, uint32_t target) {
  return (source % kMaxMembers) << 16 | target % kMaxMembers;
}

bool IsAwaitedCommand(const TaskRecord& task) {
  return task.is_command() && !task.is_listener() && (!task.streaming() || task.attached());
}

constexpr std::string_view kInputSuffix = "/input";

// Takes a slash and a number off the end, if they are there.
bool RemoveLastNumber(std::string_view& key) {
  const size_t slash = key.find_last_not_of("0123456789");
  if (slash == std::string_view::npos || slash + 1 == key.size() || key[slash] != '/') return false;
  key = key.substr(0, slash);
  return true;
}

bool MayBeAnothersKey(std::string_view id) {
  while (id.ends_with(kInputSuffix)) id.remove_suffix(kInputSuffix.size());
  if (id.ends_with("/cancelled") || id.ends_with("/resize")) return true;
  if (!RemoveLastNumber(id)) return false;
  return RemoveLastNumber(id);
}

}  // namespace

std::string TaskLog::InputKey(const std::string& id) {
  return MayBeAnothersKey(id) ? id + std::string(kInputSuffix) : id;
}

std::string TaskLog::RequestIdOfInput(const std::string& key) {
  const bool has_suffix = key.ends_with(kInputSuffix) && MayBeAnothersKey(key);
  return has_suffix ? key.substr(0, key.size() - kInputSuffix.size()) : key;
}

uint64_t TaskLog::TailBytes(const TaskRecord& task) {
  return task.early_exit().output().bytes().size() + task.early_exit().error().bytes().size();
}

// A part that does not go on from the last is dropped, which leaves the whole partial.
void AddEarlyExit(TaskRecord& task, Output::EarlyExit part) {
  if (!task.has_early_exit()) {
    *task.mutable_early_exit() = std::move(part);
    return;
  }
  Output::EarlyExit& whole = *task.mutable_early_exit();
  const auto goes_on = [](const Output::EarlyExit::Tail& had, const Output::EarlyExit::Tail& next) {
    return had.offset() + had.bytes().size() == next.offset();
  };
  if (!whole.partial() || !goes_on(whole.output(), part.output()) ||
      !goes_on(whole.error(), part.error()))
    return;
  whole.mutable_output()->mutable_bytes()->append(part.output().bytes());
  whole.mutable_error()->mutable_bytes()->append(part.error().bytes());
  whole.set_partial(part.partial());
}

uint64_t TaskLog::Task::output_bytes() const {
  uint64_t bytes = 0;
  for (const auto& block : blocks) bytes += block->stdout_bytes() + block->stderr_bytes();
  for (const Output::Data& data : record.output()) bytes += data.bytes().size();
  return bytes;
}

bool TaskLog::Task::has_lost_output() const {
  return record.output_lost() || std::ranges::any_of(blocks, &OutputBlock::is_lost);
}

bool TaskLog::Task::has_damaged_output() const {
  return std::ranges::any_of(blocks, &OutputBlock::is_damaged);
}

void TaskLog::Task::NoteDelivered() {
  delivered = asked_for = true;
  unwanted_for = {};
  in_doubt_for.reset();
  for (const auto& block : blocks) block->NoteDelivered();
}

absl::StatusOr<TaskRecord> TaskLog::Task::Read(OutputReader& reader, uint64_t stdout_offset,
                                               uint64_t stderr_offset, uint64_t max_bytes) const {
  if (has_lost_output()) return absl::DataLossError("the output is no longer kept");
  TaskRecord view = record;
  if (blocks.empty()) return view;
  auto last = std::move(*view.mutable_output());
  view.clear_output();
  uint64_t read_bytes = 0;
  for (const std::shared_ptr<OutputBlock>& block : std::vector(blocks)) {
    const uint64_t stdout_end = view.forgotten_stdout_bytes() + block->stdout_bytes();
    const uint64_t stderr_end = view.forgotten_stderr_bytes() + block->stderr_bytes();
    if (read_bytes == 0 && stdout_end <= stdout_offset && stderr_end <= stderr_offset) {
      view.set_forgotten_stdout_bytes(stdout_end);
      view.set_forgotten_stderr_bytes(stderr_end);
      continue;
    }
    if (read_bytes >= max_bytes) {
      view.clear_output_closed();
      view.clear_ended();
      return view;
    }
    ASSIGN_OR_RETURN(const std::string pieces, reader.Read(*block));
    if (!view.MergeFromString(pieces)) return absl::DataLossError("the output is malformed");
    read_bytes += pieces.size();
  }
  for (Output::Data& data : last) *view.add_output() = std::move(data);
  return view;
}

std::shared_ptr<const TaskLog::Entries> TaskLog::NoEntries() {
  static const auto& kNone = *new std::shared_ptr<const Entries>(std::make_shared<Entries>());
  return kNone;
}

TaskLog::Snapshot TaskLog::Snapshot::Inherited() const {
  auto streams = std::make_shared<std::vector<Task>>();
  for (const Task& task : *running_) {
    if (!task.record.streaming()) continue;
    TaskRecord& inherited = streams->emplace_back().record = task.record;
    ForgetOutput(inherited, UINT64_MAX);
    inherited.set_severed(inherited.is_connection() || inherited.is_listener());
    if (inherited.goes_on_in_forks()) inherited.set_has_no_reader(true);
    inherited.set_attached(false);
    inherited.clear_hold();
    inherited.clear_allowed_us();
    inherited.set_inherited(true);
    streams->back().held_bytes = kTaskOverheadBytes + TailBytes(inherited);
  }
  Snapshot snapshot;
  snapshot.running_ = std::move(streams);
  snapshot.outside_ = outside_.Inherited();
  snapshot.miscounted_frames_ = miscounted_frames_;
  return snapshot;
}

TaskLog::Snapshot TaskLog::Snapshot::AfterEtcdWentBackTo(int64_t revision) const {
  const auto entries = std::make_shared<Entries>(*shared_);
  entries->forgotten_to_revision = std::min(entries->forgotten_to_revision, revision);
  Snapshot snapshot = *this;
  snapshot.shared_ = entries;
  return snapshot;
}

TaskLog::TaskLog(const Snapshot& snapshot)
    : miscounted_frames_(snapshot.miscounted_frames_), outside_(snapshot.outside_) {
  std::vector<const Task*> tasks;
  for (const auto& [key, task] : snapshot.shared_->tasks) {
    if (task->ended_at <= snapshot.changes_) tasks.push_back(task.get());
  }
  std::ranges::sort(tasks, {}, &Task::ended_at);
  for (const Task& task : *snapshot.running_) tasks.push_back(&task);
  for (const Task* task : tasks) {
    held_bytes_ += task->held_bytes - kTaskOverheadBytes;
    sealed_bytes_ += task->sealed_bytes;
    Restore({.record = task->record,
             .blocks = task->blocks,
             .held_bytes = task->held_bytes - kTaskOverheadBytes,
             .sealed_bytes = task->sealed_bytes,
             .delivered = task->delivered,
             .in_doubt_for = task->in_doubt_for});
  }
  for (const auto& [id, request] : snapshot.shared_->requests) {
    if (request.noted_at <= snapshot.changes_) entries_->requests[id].record = request.record;
  }
  entries_->last_forgotten = snapshot.shared_->last_forgotten;
  entries_->forgotten_to_revision = snapshot.shared_->forgotten_to_revision;
}

void TaskLog::Restore(Task task) {
  const TaskKey key = {task.record.machine(), task.record.command()};
  Task& restored = *(entries_->tasks[key] = std::make_shared<Task>(std::move(task)));
  Charge(restored, kTaskOverheadBytes);
  restored.suspended = true;  // As is every command that an engine finds in a cut.
  restored.is_unattended = true;
  restored.asked_for = true;
  running_.insert(key);
  if (!restored.record.has_ended()) return;
  NoteEnded(restored);
  if (restored.delivered) restored.NoteDelivered();
  if (!restored.delivered && !restored.in_doubt_for) restored.in_doubt_for = 0s;
}

TaskLog::Snapshot TaskLog::Snap() const {
  auto running = std::make_shared<std::vector<Task>>();
  for (const TaskKey& key : running_) running->push_back(*entries_->tasks.at(key));
  Snapshot snapshot;
  snapshot.running_ = std::move(running);
  snapshot.shared_ = entries_;
  snapshot.changes_ = changes_;
  snapshot.outside_ = outside_;
  snapshot.miscounted_frames_ = miscounted_frames_;
  return snapshot;
}

void TaskLog::AddOutput(Task& task, Output::Data data) {
  Charge(task, AppendOutput(task.record, std::move(data)));
  if (!task.record.streaming()) Seal(task, kUnsealedBytes);
}

void TaskLog::Seal(Task& task, uint64_t least_bytes) {
  if (task.held_bytes - task.sealed_bytes < least_bytes) return;
  uint64_t bytes = 0;
  for (const Output::Data& data : task.record.output()) bytes += data.bytes().size();
  if (bytes < least_bytes) return;
  TaskRecord pieces;
  pieces.mutable_output()->Swap(task.record.mutable_output());
  task.blocks.push_back(std::make_shared<OutputBlock>(pieces, own_block_bytes_));
  bytes += pieces.output_size() * kPieceOverheadBytes;
  task.sealed_bytes += bytes;
  sealed_bytes_ += bytes;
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
    if (const uint64_t advance_ns = input.mark().advance_ns(); advance_ns != 0) {
      request.record.set_advance_until_ns(input.instant_ns() + advance_ns);
      // No advance begins while its cancellation is known. A replay has one that was forgotten.
      const auto old = entries_->requests.find(CancellationKey(RequestIdOfInput(request_id)));
      if (old != entries_->requests.end() && old->second.record.has_cancellation()) {
        entries_->requests.erase(old);
      }
    }
    request.noted_at = ++changes_;
  }
  if (input.has_start()) {
    const Input::Start& start = input.start();
    starting_[input.sequence()] = {request_id,
                                   start.streaming(),
                                   start.attached(),
                                   start.goes_on_in_forks(),
                                   start.exposed_port() != 0,
                                   start.kind_case(),
                                   start.hold(),
                                   start.allowed_us()};
  } else if (input.has_outside()) {
    outside_.Note(input.outside(), input.instant_ns());
    const OutsideExchange& exchange = input.outside().exchange();
    if (exchange.source() == OutsideExchange::FAILED) NoteOutsideFailure(exchange);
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

// Any command's result may now be wrong. If no client is waiting for one, the next command tells.
// That may be a judge's, in a fork, so no reward rests on a failure in the background either.
void TaskLog::NoteOutsideFailure(const OutsideExchange& exchange) {
  const std::string failure = fmt::format("a guest got no answer to {} {}: {}", exchange.method(),
                                          exchange.url(), exchange.reason());
  bool is_told = false;
  for (const TaskKey& key : running_) {
    TaskRecord& task = entries_->tasks.at(key)->record;
    if (!IsAwaitedCommand(task)) continue;
    if (task.outside_failure().empty()) task.set_outside_failure(failure);
    is_told = true;
  }
  if (!is_told) outside_.NoteUntoldFailure(failure);
}

uint64_t TaskLog::MiscountedFrames(uint32_t source, uint32_t target) const {
  const auto found = miscounted_frames_.find(KeyOfLink(source, target));
  return found == miscounted_frames_.end() ? 0 : found->second;
}

void TaskLog::Note(Output& output) {
  if (output.has_miscounted()) {
    miscounted_frames_[KeyOfLink(output.miscounted().source(), output.machine())] +=
        output.miscounted().frames();
    return;
  }
  if (output.has_started()) return NoteStarted(output);
  // A command that was running at a fork carries on in the child, where nobody waits for it.
  const std::shared_ptr<Task> task = FindTask(output.machine(), output.command());
  if (task == nullptr || task->record.has_ended()) return;
  TaskRecord& record = task->record;
  if (output.has_early_exit()) {
    if (!record.streaming()) return;
    const uint64_t bytes_before = TailBytes(record);
    AddEarlyExit(record, std::move(*output.mutable_early_exit()));
    return Charge(*task, TailBytes(record) - bytes_before);
  }
  ++task->outputs_noted;
  if (output.has_data()) {
    if (output.data().end()) record.set_output_closed(true);
    if (output.data().bytes().empty()) return;
    AddOutput(*task, std::move(*output.mutable_data()));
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
    if (record.has_early_exit()) UseEarlyExit(*task);
    record.set_ended_ns(output.instant_ns());
    NoteEnded(*task);
    LimitResults();
  }
}

// A command that had exited was not ended by a later timeout or kill.
void TaskLog::UseEarlyExit(Task& task) {
  TaskRecord& record = task.record;
  Charge(task, -static_cast<int64_t>(TailBytes(record)));
  const Output::EarlyExit exit = std::move(*record.mutable_early_exit());
  record.clear_early_exit();
  if (exit.partial()) {
    Output::Ended& ended = *record.mutable_ended();
    if (ended.reason() != Output::Ended::TIMED_OUT && ended.reason() != Output::Ended::CANCELLED)
      return;
    ended.set_reason(Output::Ended::OUTPUT_LIMIT);
    return ended.set_message(
        fmt::format("the command had exited with {}, but left more unread in its enlarged pipes "
                    "than can be kept past its timeout or a kill: read as it runs",
                    exit.ended().exit_code()));
  }

  const std::array tails = {&exit.output(), &exit.error()};
  std::array<uint64_t, 2> had = {record.forgotten_stdout_bytes(), record.forgotten_stderr_bytes()};
  for (const Output::Data& data : record.output()) had[data.is_stderr()] += data.bytes().size();
  for (const size_t stream : {0, 1}) {  // A guest may say anything.
    const Output::EarlyExit::Tail& tail = *tails[stream];
    if (had[stream] < tail.offset() || had[stream] - tail.offset() > tail.bytes().size()) return;
  }
  uint64_t offset = had[0] + had[1];
  for (const size_t stream : {0, 1}) {
    Output::Data rest;
    rest.set_is_stderr(stream == 1);
    rest.set_offset(offset);
    rest.set_bytes(tails[stream]->bytes().substr(had[stream] - tails[stream]->offset()));
    offset += rest.bytes().size();
    if (!rest.bytes().empty()) AddOutput(task, std::move(rest));
  }
  *record.mutable_ended() = exit.ended();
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
  if (held_bytes_ <= kMaxResultBytes || keeps_every_result_) return;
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
    if (task->in_doubt_for && *task->in_doubt_for <= timings().retention) continue;
    // Its client may be fetching the request's other results, from any host and at any pace.
    if (task->promised && !task->delivered) continue;
    if (task->asked_for && task->unwanted_for <= timings().abandoned_after) continue;
    results.push_back(task.get());
    result_bytes += task->held_bytes;
  }
  if (result_bytes <= kMaxResultBytes) return;
  std::ranges::sort(results, {},
                    [](const Task* task) { return std::pair(!task->delivered, task->ended_at); });
  for (const Task* task : results) {
    if (result_bytes <= kMaxResultBytes / 8 * 7) break;
    result_bytes -= task->held_bytes;
    NoteForgotten(*task);
    entries_->tasks.erase({task->record.machine(), task->record.command()});
  }
}

void TaskLog::NoteEnded(Task& task) {
  Seal(task, kUnsealedResultBytes);
  task.unwanted_for = {};
  task.ended_at = ++changes_;
  running_.erase({task.record.machine(), task.record.command()});
}

void TaskLog::NoteStarted(const Output& output) {
  const auto start = starting_.extract(output.started().sequence());
  if (start.empty()) return;
  TaskRecord& task = RecordOf(output.machine(), output.command());
  task.set_streaming(start.mapped().streaming);
  if (task.streaming()) {
    task.set_life(life_.number);
    task.set_cluster_hash(tree::Crc32c(0, life_.id));
  }
  task.set_attached(start.mapped().attached);
  task.set_goes_on_in_forks(start.mapped().goes_on_in_forks);
  task.set_hold(start.mapped().hold);
  task.set_allowed_us(start.mapped().allowed_us);
  task.set_is_listener(start.mapped().is_listener);
  task.set_is_command(start.mapped().kind == Input::Start::kRun);
  if (IsAwaitedCommand(task)) task.set_outside_failure(outside_.TakeUntoldFailure());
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

void TaskLog::NoteForgotten(const Task& task) {
  held_bytes_ -= task.held_bytes;
  sealed_bytes_ -= task.sealed_bytes;
  uint64_t& last = entries_->last_forgotten[task.record.machine()];
  last = std::max(last, task.record.command());
}

bool TaskLog::HasForgotten(uint32_t machine, uint64_t command) const {
  const auto last = entries_->last_forgotten.find(machine);
  return last != entries_->last_forgotten.end() && command != 0 && command <= last->second &&
         FindTask(machine, command) == nullptr;
}

bool TaskLog::HasUndatedRequests() const {
  return std::ranges::any_of(entries_->requests, [](const auto& entry) {
    return entry.second.journaled_by_revision == 0;
  });
}

void TaskLog::StampRequestRevisions(uint64_t changes, int64_t revision) {
  for (auto& [id, request] : entries_->requests) {
    if (request.journaled_by_revision == 0 && request.noted_at <= changes) {
      request.journaled_by_revision = revision;
    }
  }
}

std::string TaskLog::RequestOf(const TaskRecord& task) const {
  for (const auto& [id, request] : entries_->requests) {
    if (request.record.machine() == task.machine() && request.record.command() == task.command()) {
      return id;
    }
  }
  return "";
}

bool TaskLog::HasDamagedOutput() const {
  return std::ranges::any_of(entries_->tasks,
                             [](const auto& entry) { return entry.second->has_damaged_output(); });
}

void TaskLog::SealRunning() {
  for (const TaskKey& key : running_) {
    if (Task& task = *entries_->tasks.at(key); !task.record.streaming()) Seal(task, 1);
  }
}

// It replaces all that it can, since damage is found only by reading.
void TaskLog::TakeOutputFrom(const Snapshot& replayed) {
  TaskLog twins(replayed);
  twins.SealRunning();
  for (const auto& [key, task] : entries_->tasks) {
    const std::shared_ptr<Task> twin = twins.FindTask(key.first, key.second);
    if (twin == nullptr || twin->has_lost_output() || task->blocks.empty()) continue;
    if (!twin->record.has_ended()) {
      ReplaceFirstBlocks(task->blocks, twin->blocks);
    } else if (task->record.has_ended()) {
      task->record = twin->record;
      task->blocks = twin->blocks;
    }
  }
}

void TaskLog::GiveUpDamagedOutput() {
  for (const auto& [key, task] : entries_->tasks) {
    for (const auto& block : task->blocks) block->GiveUpIfDamaged();
  }
}

std::vector<std::pair<std::string_view, const RequestRecord*>> TaskLog::RequestsSince(
    std::optional<uint64_t> changes, size_t most) const {
  if (changes == changes_) return {};
  std::vector<std::pair<std::string_view, const Request*>> found;
  for (const auto& [id, request] : entries_->requests) {
    if (request.record.has_cancellation() || (changes && request.noted_at <= *changes)) continue;
    found.emplace_back(id, &request);
  }
  std::ranges::sort(found, std::greater(), [](const auto& each) {
    return std::pair(each.second->record.instant_ns(), each.second->noted_at);
  });
  std::vector<std::pair<std::string_view, const RequestRecord*>> latest;
  for (size_t i = 0; i < std::min(found.size(), most); ++i) {
    latest.emplace_back(found[i].first, &found[i].second->record);
  }
  return latest;
}

std::vector<std::string> TaskLog::AdvancesBeyond(uint64_t instant_ns) const {
  std::vector<std::string> ids;
  for (const auto& [id, request] : entries_->requests) {
    if (request.record.advance_until_ns() > instant_ns) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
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

std::vector<Input> TaskLog::EndlessGrants() const {
  std::vector<Input> inputs;
  for (const auto& [machine, command] : running_) {
    const TaskRecord& task = FindTask(machine, command)->record;
    if (!task.has_no_reader() || task.severed() || task.granted_bytes() >= kEndlessGrantBytes)
      continue;
    Input& input = inputs.emplace_back();
    input.set_machine(machine);
    input.mutable_grant()->set_command(command);
    input.mutable_grant()->set_bytes(kEndlessGrantBytes);
  }
  return inputs;
}

std::vector<TaskLog::TaskKey> TaskLog::RunningExecs() const {
  std::vector<TaskKey> execs;
  for (const TaskKey& key : running_) {
    const std::shared_ptr<Task> task = FindTask(key.first, key.second);
    if (!task->record.streaming() && !task->suspended) execs.push_back(key);
  }
  return execs;
}

std::vector<const TaskRecord*> TaskLog::Listeners() const {
  std::vector<const TaskRecord*> listeners;
  for (const auto& [machine, command] : running_) {
    const TaskRecord& task = FindTask(machine, command)->record;
    if (task.is_listener() && !task.severed()) listeners.push_back(&task);
  }
  return listeners;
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

std::vector<std::shared_ptr<TaskLog::Task>> TaskLog::Sweep(
    absl::FunctionRef<bool(std::string_view)> is_asked_for) {
  for (auto& [id, request] : entries_->requests) {
    if (!is_asked_for(id) || BugPlanted("host.forget_the_unanswered")) continue;
    request.unwanted_for = {};
    const auto task = FindTask(request.record.machine(), request.record.command());
    if (task == nullptr) continue;
    task->asked_for = true;
    if (task->record.has_ended()) task->unwanted_for = {};
  }
  LimitResults();
  for (const auto& [key, task] : entries_->tasks) {
    task->unwanted_for = task.use_count() > 1 ? 0s : task->unwanted_for + 1s;
    if (task->in_doubt_for && *task->in_doubt_for <= timings().retention) *task->in_doubt_for += 1s;
  }

  std::vector<std::shared_ptr<Task>> abandoned;
  std::erase_if(entries_->tasks, [&](const auto& entry) {
    Task& task = *entry.second;
    if (!task.record.has_ended()) {
      if (task.record.has_cancellation()) return false;
      // A connection's client always has a call waiting, unless it is dead or its peer has stalled.
      const bool has_client = !task.record.streaming() || task.record.attached();
      if ((has_client && task.unwanted_for > timings().abandoned_after) ||
          (task.record.is_connection() && task.unwanted_for > timings().retention)) {
        abandoned.push_back(entry.second);
        task.unwanted_for = {};
      }
      return false;
    }
    // Whoever started a streaming task may come for its end at any time.
    const bool detached =
        task.record.streaming() && !task.record.is_connection() && !task.record.attached();
    if (detached && !task.delivered) return false;
    if (task.unwanted_for <= timings().retention) return false;
    NoteForgotten(task);
    return true;
  });

  for (auto& [id, request] : entries_->requests) {
    const bool has_task =
        entries_->tasks.contains({request.record.machine(), request.record.command()});
    request.unwanted_for = has_task ? 0s : request.unwanted_for + 1s;
  }
  std::erase_if(entries_->requests, [&](const auto& entry) {
    const Request& request = entry.second;
    if (request.unwanted_for <= timings().retention || request.journaled_by_revision == 0)
      return false;
    entries_->forgotten_to_revision =
        std::max(entries_->forgotten_to_revision, request.journaled_by_revision);
    return true;
  });
  return abandoned;
}

}  // namespace coppice
