#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>

#include "base/status.h"
#include "base/units.h"
#include "coppice/task_log.pb.h"

namespace coppice {

// Which requests one cluster has taken, and what its tasks have answered. This is what lets a
// retried request happen once and get its result.
//
// It is a function of the cluster's inputs and outputs, so a replay rebuilds it, and it is never
// journaled. Clients read it at their own offsets, so a replay cannot deliver anything twice.
class TaskLog {
  struct Entries;

 public:
  // How far a streaming task may be ahead of its reader, and a writer ahead of the task.
  static constexpr uint64_t kWindowBytes = 512_KiB;
  // A request and its result are kept for this long after they were last asked for...
  static constexpr std::chrono::minutes kRetention{10};
  // ...but one that was delivered only briefly, if the cluster's results are over this size.
  static constexpr uint64_t kRetainedBytes = 1_MiB;
  static constexpr std::chrono::seconds kBriefRetention{10};
  // Results never take more than this, even in a replay, which is not swept. Those that were
  // delivered go first, and then the oldest. It leaves out each machine's last result, and those
  // that a client is waiting for or fetching.
  static constexpr uint64_t kMaxResultBytes = 256_MiB;
  // A client that waits for a task and then goes has this long to come back, or the task is killed.
  static constexpr std::chrono::seconds kAbandonedAfter{30};

  struct Task {
    TaskRecord record;
    std::chrono::seconds unwanted_for{0};
    uint64_t outputs_noted = 0;
    uint64_t held_bytes = 0;
    int waiting_calls = 0;   // Exec calls that wait for its end.
    bool suspended = false;  // It moves no stepped clock, until a call waits for it again.
    // When a timer will cancel it.
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
    bool promised = false;   // A client has been told to fetch its output in pages.
    bool delivered = false;  // Its end has been sent to a client, who may not have received it.
    uint64_t ended_at = UINT64_MAX;  // In the log's count of changes. Its record is then final.
  };

  // The log as it stood at one moment. It copies only the running tasks, and shares the rest, so a
  // fork costs the same however many commands its parent has had.
  class Snapshot {
   public:
    Snapshot() = default;
    explicit Snapshot(TaskLogRecord record) : copied_(std::move(record)) {}

    // Without what the log has forgotten since.
    TaskLogRecord ToRecord() const;
    // The same, serialized. After each few mebibytes it calls `pause`, in which the log may change.
    std::string Serialize(absl::FunctionRef<void()> pause) const;
    // What a fork starts with: the streaming tasks that are still running, without their output so
    // far. Connections among them are marked as severed.
    Snapshot Inherited() const;

   private:
    friend class TaskLog;
    TaskLogRecord copied_;
    std::shared_ptr<const Entries> shared_;
    uint64_t changes_ = 0;
  };

  TaskLog() = default;
  TaskLog(TaskLog&&) = default;
  TaskLog& operator=(TaskLog&&) = default;
  explicit TaskLog(const Snapshot& snapshot);
  Snapshot Snap() const;

  // A stamped input may be noted any time before the outputs that follow it.
  void Note(const std::string& request_id, const Input& input, uint64_t request_digest = 0);
  void Note(Output& output);

  // Null if unknown. A task is not forgotten while someone holds it.
  const RequestRecord* FindRequest(const std::string& request_id) const;
  std::shared_ptr<Task> FindTask(uint32_t machine, uint64_t command) const;

  // The request that started a task, or empty. It searches all the requests.
  std::string RequestOf(const TaskRecord& task) const;

  // About how much memory the tasks and their output take.
  uint64_t held_bytes() const { return held_bytes_; }

  // The inputs that close the severed connections which are still open.
  std::vector<Input> HangUps() const;

  // Forgets what has had its time, and returns the running tasks whose clients have gone.
  // Each call counts as a second: time in which the host was frozen is not held against a client.
  std::vector<std::shared_ptr<Task>> Sweep();

 private:
  using TaskKey = std::pair<uint32_t, uint64_t>;
  struct Request {
    RequestRecord record;
    uint64_t noted_at = 0;
    std::chrono::seconds unwanted_for{0};
  };
  struct Starting {
    std::string request_id;
    bool streaming = false;
    bool attached = false;
    Input::Start::KindCase kind = Input::Start::KIND_NOT_SET;
  };

  struct Entries {
    std::map<TaskKey, std::shared_ptr<Task>> tasks;
    std::unordered_map<std::string, Request> requests;
  };

  TaskRecord& RecordOf(uint32_t machine, uint64_t command);
  void NoteStarted(const Output& output);
  void NoteEnded(Task& task);
  void Charge(Task& task, int64_t bytes);
  void ForgetGranted(Task& task);
  void LimitResults();

  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
  std::set<TaskKey> running_;
  uint64_t changes_ = 0;
  uint64_t held_bytes_ = 0;
  std::unordered_map<uint64_t, Starting> starting_;  // By input sequence, until they have a number.
};

}  // namespace coppice
