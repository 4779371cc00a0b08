// A task log as bytes, and back. They are one TaskLogRecord, but protobuf can neither write nor
// parse a message of 2 GiB, and a log may be larger than the host's memory. So both directions go a
// field at a time, which works because serialized messages that are put end to end parse as one.

#include <algorithm>

#include "host/cluster/task_log.h"
#include "pages/page.h"

namespace coppice {
namespace {

constexpr int kPaddingField = 15;  // In both messages.
constexpr uint64_t kHeaderBytes = 6;
constexpr uint64_t kPartBytes = 2_MiB;

enum WireType { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };

// Begins a field below 16 that has `size_bytes` of contents. Its own size is always kHeaderBytes.
std::string Header(int field, uint64_t size_bytes) {
  std::string header(1, static_cast<char>(field << 3 | kDelimited));
  for (int shift = 0; shift < 28; shift += 7)
    header += static_cast<char>(size_bytes >> shift | 128);
  return header + static_cast<char>(size_bytes >> 28);
}

std::string Padding(uint64_t size_bytes) {
  std::string padding = Header(kPaddingField, size_bytes - kHeaderBytes);
  padding.resize(size_bytes);
  return padding;
}

std::string PaddingToPage(uint64_t offset_bytes) {
  return Padding(PagesFor(offset_bytes + kHeaderBytes) * kPageBytes - offset_bytes);
}

// It stands in for a block, and has the same size.
std::string NoticeOfLoss(uint64_t size_bytes) {
  TaskRecord lost;
  lost.set_output_lost(true);
  return lost.SerializeAsString() + Padding(size_bytes - lost.ByteSizeLong());
}

absl::Status Malformed() { return absl::InvalidArgumentError("its log of tasks is malformed"); }

absl::Status TooLarge() {
  return absl::ResourceExhaustedError("its log of tasks does not fit in the host's memory budget");
}

// Reads protobuf's wire format, and holds no more of it than a piece and a field.
class FieldReader {
 public:
  struct Field {
    uint64_t number = 0;
    std::string header;       // Its tag, and then its length or its varint.
    uint64_t body_bytes = 0;  // What follows that.
  };

  FieldReader(TaskLog::Snapshot::NextPiece next_piece, uint64_t limit_bytes)
      : next_piece_(next_piece), left_bytes_(limit_bytes) {}

  uint64_t offset_bytes() const { return offset_bytes_; }

  absl::StatusOr<bool> HasMore() {
    if (!unread_.empty()) return true;
    ASSIGN_OR_RETURN(piece_, next_piece_());
    unread_ = piece_;
    return !unread_.empty();
  }

  absl::StatusOr<Field> Begin() {
    Field field;
    ASSIGN_OR_RETURN(const uint64_t tag, Varint(field.header));
    field.number = tag >> 3;
    switch (tag & 7) {
      case kVarint: RETURN_IF_ERROR(Varint(field.header).status()); break;
      case kFixed64: field.body_bytes = 8; break;
      case kFixed32: field.body_bytes = 4; break;
      case kDelimited: {
        ASSIGN_OR_RETURN(field.body_bytes, Varint(field.header));
        break;
      }
      default: return Malformed();
    }
    return field;
  }

  absl::Status Append(uint64_t bytes, std::string& into) {
    while (bytes > 0) {
      ASSIGN_OR_RETURN(const bool more, HasMore());
      if (!more) return Malformed();
      const std::string_view taken = unread_.substr(0, bytes);
      into += taken;
      unread_.remove_prefix(taken.size());
      offset_bytes_ += taken.size();
      bytes -= taken.size();
    }
    return absl::OkStatus();
  }

  // Reads the rest of a field that has begun, and sets it in the message that it belongs to.
  absl::Status Merge(Field field, google::protobuf::Message& into) {
    if (field.body_bytes > left_bytes_) return TooLarge();
    RETURN_IF_ERROR(Append(field.body_bytes, field.header));
    if (field.number == kPaddingField || into.MergeFromString(field.header)) return {};
    return Malformed();
  }

  // Counts what the caller keeps in memory.
  absl::Status NoteKept(uint64_t bytes) {
    if (bytes > left_bytes_) return TooLarge();
    left_bytes_ -= bytes;
    return absl::OkStatus();
  }
  void NoteFreed(uint64_t bytes) { left_bytes_ += bytes; }

 private:
  absl::StatusOr<uint64_t> Varint(std::string& into) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      RETURN_IF_ERROR(Append(1, into));
      const auto byte = static_cast<uint8_t>(into.back());
      value |= uint64_t{byte & 127u} << shift;
      if (byte < 128) return value;
    }
    return Malformed();
  }

  TaskLog::Snapshot::NextPiece next_piece_;
  uint64_t left_bytes_;
  std::string piece_;
  std::string_view unread_;
  uint64_t offset_bytes_ = 0;
};

}  // namespace

void TaskLog::Serialized::Add(std::string_view bytes) {
  if (parts_.empty() || parts_.back().block || parts_.back().bytes.size() >= kPartBytes) {
    parts_.emplace_back();
  }
  parts_.back().bytes += bytes;
  size_bytes_ += bytes.size();
}

void TaskLog::Serialized::Add(const Task& task) {
  Add(Header(TaskLogRecord::kTasksFieldNumber, 0));
  const size_t header_part = parts_.size() - 1;
  const size_t header_offset = parts_.back().bytes.size() - kHeaderBytes;
  const uint64_t began_bytes = size_bytes_;

  TaskRecord first = task.record;
  first.set_delivered(task.delivered);
  if (task.in_doubt_for) first.set_in_doubt_for_s(task.in_doubt_for->count());
  TaskRecord last;
  if (!task.blocks.empty()) last.mutable_output()->Swap(first.mutable_output());
  Add(first.SerializeAsString());
  for (const std::shared_ptr<OutputBlock>& block : task.blocks) {
    Add(block->size_bytes() > OutputBlock::kMaxUnalignedBytes ? PaddingToPage(size_bytes_) : "");
    parts_.back().block = block;
    size_bytes_ += block->size_bytes();
  }
  Add(last.SerializeAsString());
  parts_[header_part].bytes.replace(
      header_offset, kHeaderBytes,
      Header(TaskLogRecord::kTasksFieldNumber, size_bytes_ - began_bytes));
}

absl::Status TaskLog::Serialized::Write(
    absl::FunctionRef<absl::Status(std::string_view)> write) const {
  OutputReader reader;
  std::string piece;
  for (const auto& [bytes, block] : parts_) {
    piece += bytes;
    if (block != nullptr) {
      absl::StatusOr<std::string> output = reader.Read(*block);
      if (block->is_damaged()) {
        return absl::UnavailableError(
            "the disk has damaged a task's output, which is yet to be "
            "recomputed. Send the request again");
      }
      if (absl::IsDataLoss(output.status())) output = NoticeOfLoss(block->size_bytes());
      RETURN_IF_ERROR(output.status());
      piece += *output;
    }
    if (piece.size() >= kPartBytes) RETURN_IF_ERROR(write(std::exchange(piece, {})));
  }
  return write(piece);
}

absl::StatusOr<std::string> TaskLog::Serialized::ToString() const {
  std::string bytes;
  RETURN_IF_ERROR(Write([&](std::string_view piece) {
    bytes += piece;
    return absl::OkStatus();
  }));
  return bytes;
}

TaskLog::Serialized TaskLog::Snapshot::Serialize(absl::FunctionRef<void()> pause) const {
  Serialized serialized;
  uint64_t paused_at_bytes = 0;
  const auto add = [&](const Task& task) {
    serialized.Add(task);
    if (serialized.size_bytes() < paused_at_bytes + kPartBytes) return;
    paused_at_bytes = serialized.size_bytes();
    pause();
  };

  TaskLogRecord rest;
  std::vector<std::pair<uint64_t, TaskKey>> ended;
  for (const auto& [id, request] : shared_->requests) {
    if (request.noted_at <= changes_) (*rest.mutable_requests())[id] = request.record;
  }
  for (const auto& [key, task] : shared_->tasks) {
    if (task->ended_at <= changes_) ended.emplace_back(task->ended_at, key);
  }
  std::ranges::sort(ended);
  for (const auto& [ended_at, key] : ended) {
    const auto task = shared_->tasks.find(key);
    if (task == shared_->tasks.end() || task->second->ended_at != ended_at) continue;
    if (!task->second->has_lost_output() || task->second->has_damaged_output()) {
      add(*task->second);
    } else if (uint64_t& last = (*rest.mutable_last_forgotten())[key.first]; last < key.second) {
      last = key.second;
    }
  }
  for (const Task& task : *running_) serialized.Add(task);
  for (const auto& [machine, command] : shared_->last_forgotten) {
    uint64_t& last = (*rest.mutable_last_forgotten())[machine];
    last = std::max(last, command);
  }
  rest.mutable_miscounted_frames()->insert(miscounted_frames_.begin(), miscounted_frames_.end());
  rest.set_forgotten_to_revision(shared_->forgotten_to_revision);
  if (outside_.record().ByteSizeLong() != 0) *rest.mutable_outside() = outside_.record();
  serialized.Add(rest.SerializeAsString());
  if (serialized.is_large()) serialized.Add(PaddingToPage(serialized.size_bytes()));
  return serialized;
}

absl::StatusOr<TaskLog::Snapshot> TaskLog::Snapshot::Parse(NextPiece next_piece,
                                                           uint64_t limit_bytes) {
  TaskLog log;
  TaskLogRecord rest;
  for (FieldReader reader(next_piece, limit_bytes);;) {
    ASSIGN_OR_RETURN(const bool more, reader.HasMore());
    if (!more) break;
    ASSIGN_OR_RETURN(FieldReader::Field field, reader.Begin());
    if (field.number != TaskLogRecord::kTasksFieldNumber) {
      const uint64_t kept_bytes = field.number == kPaddingField ? 0 : field.body_bytes;
      RETURN_IF_ERROR(reader.Merge(std::move(field), rest));
      RETURN_IF_ERROR(reader.NoteKept(kept_bytes + sizeof(RequestRecord)));
      continue;
    }
    Task task;
    uint64_t streamed_bytes = 0;
    RETURN_IF_ERROR(reader.NoteKept(sizeof task));
    for (const uint64_t end = reader.offset_bytes() + field.body_bytes;
         reader.offset_bytes() < end;) {
      ASSIGN_OR_RETURN(FieldReader::Field inner, reader.Begin());
      const bool is_output = inner.number == TaskRecord::kOutputFieldNumber;
      TaskRecord piece;
      const bool is_kept = is_output ? task.record.streaming() : inner.number != kPaddingField;
      const uint64_t kept_bytes = inner.header.size() + (is_kept ? inner.body_bytes : 0);
      RETURN_IF_ERROR(reader.Merge(std::move(inner), is_output ? piece : task.record));
      RETURN_IF_ERROR(reader.NoteKept(kept_bytes));
      if (is_output && is_kept) streamed_bytes += kept_bytes;
      for (Output::Data& data : *piece.mutable_output()) log.AddOutput(task, std::move(data));
    }
    log.Charge(task, TailBytes(task.record));
    task.delivered = task.record.delivered();
    if (task.record.has_in_doubt_for_s()) task.in_doubt_for.emplace(task.record.in_doubt_for_s());
    task.record.clear_delivered();
    task.record.clear_in_doubt_for_s();
    const uint64_t sealed_before = log.sealed_bytes_;
    log.Restore(std::move(task));
    // The output of a stream that has ended is now in blocks, which can spill.
    reader.NoteFreed(std::min(streamed_bytes, log.sealed_bytes_ - sealed_before));
  }
  for (const auto& [id, request] : rest.requests()) log.entries_->requests[id].record = request;
  log.entries_->last_forgotten.insert(rest.last_forgotten().begin(), rest.last_forgotten().end());
  log.entries_->forgotten_to_revision = rest.forgotten_to_revision();
  log.miscounted_frames_.insert(rest.miscounted_frames().begin(), rest.miscounted_frames().end());
  log.outside_ = OutsideLog(rest.outside());
  return log.Snap();
}

absl::StatusOr<TaskLog::Snapshot> TaskLog::Snapshot::Parse(std::string bytes) {
  return Parse([&]() -> absl::StatusOr<std::string> { return std::exchange(bytes, {}); });
}

}  // namespace coppice
