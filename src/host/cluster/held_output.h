#pragma once

#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "base/units.h"
#include "coppice/task_log.pb.h"
#include "store/checkpoints.h"
#include "store/store.h"

// The output of tasks that a host holds for its clients. Guests decide how much there is, and a
// result may be needed for minutes, so the host keeps a fixed part of its budget of it in memory,
// and the rest in its store. All of this belongs to the loop.
namespace coppice {

// Some consecutive pieces of one task's output. They never change, so every task log, snapshot and
// replay that has the task shares them. Only their place does: memory, the store, or nowhere.
class OutputBlock {
 public:
  // A larger block begins a page wherever it is stored, so that the store has its pages only once.
  static constexpr uint64_t kMaxUnalignedBytes = 32_KiB;

  // `pieces` has only its output set. While the block is in memory, its size is added to `account`.
  OutputBlock(const TaskRecord& pieces, std::shared_ptr<uint64_t> account);
  OutputBlock(const OutputBlock&) = delete;
  OutputBlock& operator=(const OutputBlock&) = delete;
  ~OutputBlock() { Lose(); }

  uint64_t stdout_bytes() const { return stdout_bytes_; }
  uint64_t stderr_bytes() const { return stderr_bytes_; }
  uint64_t size_bytes() const { return size_bytes_; }  // As a serialized TaskRecord.
  bool is_in_memory() const { return in_memory_ != nullptr; }
  // The disk had no room for it, or has damaged it.
  bool is_lost() const { return in_memory_ == nullptr && object_ == nullptr; }
  bool is_damaged() const { return damaged_; }  // If so, there is room to make it again.
  void GiveUpIfDamaged() { damaged_ = false; }
  // Its task's end has been sent to a client, so it is among the first to go.
  void NoteDelivered() { delivered_ = true; }

 private:
  friend class HeldOutput;
  friend class OutputReader;
  struct Object;

  void Lose();  // Takes it from its place.

  uint64_t stdout_bytes_ = 0;
  uint64_t stderr_bytes_ = 0;
  uint64_t size_bytes_ = 0;
  bool delivered_ = false;
  bool damaged_ = false;
  const std::shared_ptr<uint64_t> account_;
  std::shared_ptr<const std::string> in_memory_;
  std::shared_ptr<const Object> object_;  // In the store. It has other blocks too.
  uint64_t offset_bytes_ = 0;             // In that.
  std::list<OutputBlock*>::iterator listed_;
};

// Reads blocks. It waits only for those that are in the store, and reading several is cheaper with
// one reader.
class OutputReader {
 public:
  // A serialized TaskRecord. DataLoss if the block is lost, which this may be the first to find.
  absl::StatusOr<std::string> Read(OutputBlock& block);

 private:
  std::optional<BytesReader> stored_;
};

// All the blocks of this process.
class HeldOutput {
 public:
  struct Limits {
    static Limits ForBudget(uint64_t budget_bytes);
    uint64_t memory_bytes = UINT64_MAX;  // Beyond it, the oldest blocks go to the store.
    // Beyond it, blocks that cannot go there are lost: the delivered first, and then the oldest.
    uint64_t most_memory_bytes = UINT64_MAX;
    uint64_t stored_bytes = UINT64_MAX;  // Nor do they take over half of the disk's free room.
  };

  static HeldOutput& OfThisProcess();

  // Brings the blocks within the limits. Call it several times a second, from one fiber.
  absl::Status Spill(Store& store, const Limits& limits);
  // For whoever makes blocks with no guest running, and so is not slowed by the engine's budget.
  void AwaitRoom() const;

  // The objects that the store's collector must keep.
  std::set<std::string> Roots() const { return {roots_.begin(), roots_.end()}; }
  uint64_t memory_bytes() const { return in_memory_.bytes; }
  uint64_t stored_bytes() const { return stored_.bytes; }

 private:
  friend class OutputBlock;
  struct Blocks {
    std::list<OutputBlock*> oldest_first;
    uint64_t bytes = 0;
  };

  absl::Status SpillOldest(Store& store);
  // Loses blocks, the oldest first, until `blocks` have at most `limit_bytes` or none is left.
  static void Shed(Blocks& blocks, uint64_t limit_bytes, bool only_delivered);

  Blocks in_memory_;
  Blocks stored_;
  std::multiset<std::string> roots_;
  uint64_t wait_above_bytes_ = UINT64_MAX;
};

}  // namespace coppice
