#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "coppice/task_log.pb.h"
#include "host/cluster/held_output.h"
#include "host/cluster/outside_log.h"
#include "host/cluster/port_lease.h"
#include "tree/life.h"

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
  // Every checkpoint and move carries the results, so they take no more than this. Those that were
  // delivered go first, and then the oldest. It leaves out each machine's last result, those that a
  // client has asked for within Timings::abandoned_after, and those that are in doubt.
  static constexpr uint64_t kMaxResultBytes = 256_MiB;

  struct Task {
    uint64_t output_bytes() const;  // That it has not forgotten.
    bool has_lost_output() const;
    bool has_damaged_output() const;
    void NoteDelivered();
    // The record as a reader at these offsets needs it, with about `max_bytes` of output at most.
    // What the reader has had may count as forgotten. If output is left out after that, so is the
    // end. It may wait for the store, and is DataLoss if the task has lost output.
    absl::StatusOr<TaskRecord> Read(OutputReader& reader, uint64_t stdout_offset = 0,
                                    uint64_t stderr_offset = 0,
                                    uint64_t max_bytes = UINT64_MAX) const;

    // The output is in the blocks, and then in the record. A running stream has no blocks.
    TaskRecord record;
    std::vector<std::shared_ptr<OutputBlock>> blocks;
    std::chrono::seconds unwanted_for{0};
    uint64_t outputs_noted = 0;
    uint64_t held_bytes = 0;
    uint64_t sealed_bytes = 0;   // The part of that which is in the blocks.
    int waiting_calls = 0;       // The calls about it that are open.
    uint64_t client_calls = 0;   // How often its client has been heard from.
    bool is_unattended = false;  // Its client may have given it up.
    bool suspended = false;      // It moves no stepped clock, until a call waits for it again.
    // When a timer will cancel it.
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
    bool promised = false;   // A client has been told to fetch its output in pages.
    bool asked_for = false;  // A client may have been after it, `unwanted_for` ago.
    bool delivered = false;  // Its end has been sent to a client, who may not have received it.
    // Set if it was restored with no record of its delivery, so that it cannot be told from a
    // result that was never sent. Unlike `unwanted_for`, it does not begin again at the next
    // restoration.
    std::optional<std::chrono::seconds> in_doubt_for;
    std::shared_ptr<PortLease> port_lease;  // Of a listener, from its first renewal on.
    uint64_t ended_at = UINT64_MAX;  // In the log's count of changes. Its record is then final.
  };

  // The bytes of a TaskLogRecord, but for the blocks, which are read as it is written out.
  class Serialized {
   public:
    uint64_t size_bytes() const { return size_bytes_; }
    // If so, it is of whole pages, and should not be held in memory.
    bool is_large() const { return size_bytes_ > 4_MiB; }
    // Unavailable if a block is damaged. What is saved replaces the history that could recompute
    // it.
    absl::Status Write(absl::FunctionRef<absl::Status(std::string_view)> write) const;
    absl::StatusOr<std::string> ToString() const;

   private:
    friend class TaskLog;
    struct Part {
      std::string bytes;
      std::shared_ptr<OutputBlock> block;  // It follows them, if there is one.
    };

    void Add(std::string_view bytes);
    void Add(const Task& task);

    std::vector<Part> parts_;
    uint64_t size_bytes_ = 0;
  };

  // The log as it stood at one moment, without what it has forgotten since. It copies only the
  // running tasks, and shares the rest, so a fork costs the same however many commands its parent
  // has had. Copies of a snapshot share everything.
  class Snapshot {
   public:
    // Reads a TaskLogRecord of any size. `next_piece` gives nothing at its end.
    // ResourceExhausted once it would hold more than `limit_bytes`, output that can spill apart.
    using NextPiece = absl::FunctionRef<absl::StatusOr<std::string>()>;
    static absl::StatusOr<Snapshot> Parse(NextPiece next_piece, uint64_t limit_bytes = UINT64_MAX);
    static absl::StatusOr<Snapshot> Parse(std::string bytes);

    // After each few mebibytes it calls `pause`, in which the log may change.
    Serialized Serialize(absl::FunctionRef<void()> pause = [] {}) const;
    // What a fork starts with: the streaming tasks that are still running, without their output so
    // far. Connections and listeners among them are marked as severed.
    Snapshot Inherited() const;
    // For a log that was saved before etcd went back to `revision`. Its own revisions would make
    // every new request look like one that it may have forgotten.
    Snapshot AfterEtcdWentBackTo(int64_t revision) const;

   private:
    friend class TaskLog;
    std::shared_ptr<const std::vector<Task>> running_ = std::make_shared<std::vector<Task>>();
    std::shared_ptr<const Entries> shared_ = NoEntries();
    uint64_t changes_ = 0;
    std::map<uint32_t, uint64_t> miscounted_frames_;
    OutsideLog outside_;
  };

  TaskLog() = default;
  TaskLog(TaskLog&&) = default;
  TaskLog& operator=(TaskLog&&) = default;
  explicit TaskLog(const Snapshot& snapshot);
  Snapshot Snap() const;
  // For a replay, which cannot tell the results that were delivered from those that were not.
  void KeepEveryResult() { keeps_every_result_ = true; }

  // The life of the cluster whose inputs are noted from now on.
  void set_life(const tree::Life& life) { life_ = life; }

  // A stamped input may be noted any time before the outputs that follow it.
  void Note(const std::string& request_id, const Input& input, uint64_t request_digest = 0);
  void Note(Output& output);

  // The id under which a mark that cancels the request is noted.
  static std::string CancellationKey(const std::string& id) { return id + "/cancelled"; }

  // The key of an advance, a fault or a signal. It is the request's id, with a suffix if that looks
  // like the key of another request's task, cancellation or resize.
  static std::string InputKey(const std::string& id);
  static std::string RequestIdOfInput(const std::string& key);

  // Null if unknown. A task is not forgotten while someone holds it.
  const RequestRecord* FindRequest(const std::string& request_id) const;
  std::shared_ptr<Task> FindTask(uint32_t machine, uint64_t command) const;

  // Whether the machine had such a task, which has ended and is no longer known.
  bool HasForgotten(uint32_t machine, uint64_t command) const;

  // Whether a request that it does not know, and was first sent then, may have been forgotten.
  bool MayHaveForgotten(int64_t first_sent_revision) const {
    return first_sent_revision < entries_->forgotten_to_revision;
  }
  // A request can be forgotten only once it has been dated.
  bool HasUndatedRequests() const;
  // Those that it had when it had that many `changes` were in the journal by `revision`.
  void StampRequestRevisions(uint64_t changes, int64_t revision);

  // The request that started a task, or empty. It searches all the requests.
  std::string RequestOf(const TaskRecord& task) const;

  bool HasDamagedOutput() const;
  // Ends a block of each running task here, so that a replay to this point can replace all before.
  void SealRunning();
  // Gives the tasks the output that they have in a replay of this log, where that is whole.
  void TakeOutputFrom(const Snapshot& replayed);
  // Damaged output counts as lost from now on, so the log can be saved without it.
  void GiveUpDamagedOutput();

  // The latest `most` of the requests that it has noted since it had that many `changes`, but for
  // cancellations.
  std::vector<std::pair<std::string_view, const RequestRecord*>> RequestsSince(
      std::optional<uint64_t> changes, size_t most) const;
  uint64_t changes() const { return changes_; }

  // The advances that were to end after this instant, by their requests' ids.
  std::vector<std::string> AdvancesBeyond(uint64_t instant_ns) const;

  // About how much the tasks and their output take.
  uint64_t held_bytes() const { return held_bytes_; }
  // The part of that which is in memory, but for the blocks that came with a snapshot.
  uint64_t memory_bytes() const { return held_bytes_ - sealed_bytes_ + *own_block_bytes_; }
  // Of one link. See Output.Miscounted.
  uint64_t MiscountedFrames(uint32_t source, uint32_t target) const;
  const OutsideLog& outside() const { return outside_; }
  bool has_running() const { return !running_.empty(); }
  using TaskKey = std::pair<uint32_t, uint64_t>;  // Its machine, and its number there.
  const std::set<TaskKey>& running() const { return running_; }
  // The running tasks whose results are still to be given: those that neither stream nor are
  // suspended.
  std::vector<TaskKey> RunningExecs() const;

  // The inputs that close the severed connections which are still open.
  std::vector<Input> HangUps() const;
  // Those that let the commands which have no reader write without limit. The output is dropped.
  std::vector<Input> EndlessGrants() const;
  static constexpr uint64_t kEndlessGrantBytes = uint64_t{1} << 60;
  // Those of the ports that are exposed in this cluster.
  std::vector<const TaskRecord*> Listeners() const;

  // Forgets what has had its time, and returns the running tasks whose clients have gone.
  // Each call counts as a second: time in which the host was frozen is not held against a client.
  // The time of a request, and of its result, begins again if `is_asked_for` holds for its id.
  std::vector<std::shared_ptr<Task>> Sweep(absl::FunctionRef<bool(std::string_view)> is_asked_for =
                                               [](auto) { return false; });

 private:
  struct Request {
    RequestRecord record;
    uint64_t noted_at = 0;
    int64_t journaled_by_revision = 0;  // Zero until it is dated.
    std::chrono::seconds unwanted_for{0};
  };
  struct Starting {
    std::string request_id;
    bool streaming = false;
    bool attached = false;
    bool goes_on_in_forks = false;
    bool is_listener = false;
    Input::Start::KindCase kind = Input::Start::KIND_NOT_SET;
    Input::Start::Hold hold = Input::Start::NOBODY;
    uint64_t allowed_us = 0;
  };

  struct Entries {
    std::map<TaskKey, std::shared_ptr<Task>> tasks;
    std::unordered_map<std::string, Request> requests;
    std::map<uint32_t, uint64_t> last_forgotten;  // As in TaskLogRecord.
    int64_t forgotten_to_revision = 0;            // Likewise.
  };

  static std::shared_ptr<const Entries> NoEntries();
  static uint64_t TailBytes(const TaskRecord& task);
  // Adds a task whose bytes have been counted, less its overhead.
  void Restore(Task task);
  void AddOutput(Task& task, Output::Data data);
  // Moves the output in the record to a new block, if there are `least_bytes` of it.
  void Seal(Task& task, uint64_t least_bytes);
  TaskRecord& RecordOf(uint32_t machine, uint64_t command);
  void NoteOutsideFailure(const OutsideExchange& exchange);
  void NoteStarted(const Output& output);
  void UseEarlyExit(Task& task);
  void NoteEnded(Task& task);
  void Charge(Task& task, int64_t bytes);
  void ForgetGranted(Task& task);
  void NoteForgotten(const Task& task);
  void LimitResults();

  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
  std::set<TaskKey> running_;
  uint64_t changes_ = 0;
  bool keeps_every_result_ = false;
  tree::Life life_;
  std::map<uint32_t, uint64_t> miscounted_frames_;  // As in TaskLogRecord.
  OutsideLog outside_;
  uint64_t held_bytes_ = 0;
  uint64_t sealed_bytes_ = 0;
  std::shared_ptr<uint64_t> own_block_bytes_ = std::make_shared<uint64_t>();  // In memory.
  std::unordered_map<uint64_t, Starting> starting_;  // By input sequence, until they have a number.
};

}  // namespace coppice
