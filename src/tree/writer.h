#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "tree/etcd.h"
#include "tree/input_queues.h"
#include "tree/mirror.h"
#include "tree/turns.h"

namespace coppice::tree {

// Makes all of a host's writes, one transaction at a time. Whatever arrives while one is under way
// shares the next. Urgent plans go first, and take only a few chores along. A plan that cannot go
// along is put off for a few transactions at most.
//
// Each transaction requires the host's fence key to hold the value that the last one wrote, and
// writes a new one. That does two jobs. Once anyone else has moved the fence, this host can commit
// nothing. And a transaction can be sent any number of times: it happens once, and the fence says
// whether it has. So no outcome is ever guessed.
//
// Each also requires the host's stamp to be as the mirror has it. So whatever another host has done
// to this one's clusters, such as pruning them, is seen before anything more is written of them.
//
// A request that keeps losing to other hosts' writes is given a turn (turns.h). If etcd refuses a
// transaction as malformed or too large, its plans are sent one at a time, and only the one that is
// refused again fails.
class Writer {
 public:
  // Looks at the tree, which includes all of this host's earlier writes, and either refuses or says
  // what to write. It runs again if a key that it expects has changed.
  using Plan = std::function<absl::Status(const Tree&, Writes&)>;
  // Plans that share a transaction all see the tree as it was before. That is sound if they could
  // have run in some order with the same results, and two that write one key never share.
  enum class Company {
    kUrgent,       // Such as a fork. It counts as earlier than the chores that it shares with.
    kChore,        // Besides the records that it writes, it depends on nothing that others change.
    kAmongChores,  // The same, except that it must see every fork before it.
    kAlone,        // No other plan is in its transaction.
  };

  static constexpr int kLossesBeforeTurn = 2;

  Writer(Etcd& etcd, Mirror& mirror, InputQueues& logs, RollbackDetector& witness, const Host& host,
         std::chrono::milliseconds patience, std::function<absl::Status()> check_etcd,
         std::function<void()> on_deposed);
  ~Writer();

  // Commits the plan's writes, after or with all that the logs have queued.
  absl::Status Commit(const Plan& plan, Company company = Company::kAlone);
  // Commits what the logs have queued. Even if that is nothing, it proves that we are not deposed.
  absl::Status Sync();

  // A moment of this process, as the number of transactions that it has begun.
  uint64_t transactions() const { return transactions_; }
  // A revision that etcd reached only after that moment, and as soon after as is still known.
  // Nothing until a later transaction has been committed.
  std::optional<int64_t> RevisionAfter(uint64_t transactions) const;

  absl::Status Health() const;
  // Whether its transaction keeps failing, though etcd takes other writes. Other hosts should then
  // have this one's clusters.
  bool is_shut_out() const { return is_shut_out_; }
  void Depose();
  // Fails every write, now and later.
  void Close();

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr int kMaxOvertaken = 8;

  struct Request {
    bool is_overdue() const { return plan != nullptr && overtaken >= kMaxOvertaken; }
    bool is_starving() const { return conflicts >= kLossesBeforeTurn; }

    const Plan* plan = nullptr;  // Null for a Sync.
    Company company = Company::kChore;
    uint64_t ticket = 0;
    bool taken = false;          // Its plan has been sent, so its caller must await the outcome.
    int64_t since_revision = 0;  // Its place among turns. Zero until the writer has seen it.
    int conflicts = 0;
    int overtaken = 0;  // By how many transactions that had an urgent plan.
    absl::Status planned;
    std::optional<absl::Status> outcome;
    std::condition_variable finished;
  };
  using Batch = std::vector<std::shared_ptr<Request>>;
  class Packer;
  enum class Outcome { kCommitted, kConflict, kRefused, kStopped };

  absl::Status Submit(const Plan* plan, Company company);
  void Run();
  bool AwaitWork();
  void AwaitTurns();
  Batch Gather(uint64_t drained, const Writes& inputs, Writes& writes);
  void Pack(Batch in_order, uint64_t drained, const Writes& inputs, Writes& writes, Batch& batch)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsAnyStarving() const;
  void AskForTurn(const Batch& lost, const Writes& writes);
  Outcome Send(Writes& writes);
  void NoteFailedSend();
  void GiveUp(const std::string& reason);
  absl::StatusOr<etcdserverpb::TxnResponse> SendOnce(const etcdserverpb::TxnRequest& request,
                                                     const std::string& next_fence);
  void Finish(const Batch& batch, Outcome outcome);
  bool Stop(absl::Status reason);
  bool Stopped() const;
  // Repeats a step until it succeeds. False if the writer is stopped first.
  bool Persist(absl::FunctionRef<absl::Status()> step);

  Etcd& etcd_;
  Mirror& mirror_;
  InputQueues& logs_;
  RollbackDetector& witness_;
  const uint64_t epoch_;
  const std::string host_;
  const std::string fence_key_;
  const std::string stamp_key_;
  const std::string turn_key_;
  const std::chrono::milliseconds patience_;
  const std::function<absl::Status()> check_etcd_;
  const std::function<void()> on_deposed_;

  std::atomic<uint64_t> transactions_ = 0;
  std::atomic<bool> is_shut_out_ = false;
  // Only the thread touches these.
  std::string fence_;
  uint64_t written_ticket_ = 0;
  uint64_t gathered_ = 0;  // What `submitted_` was when the queue was last gone through.
  Turns turns_;
  std::optional<int64_t> turn_since_revision_;  // While this host has a turn.
  std::string refusal_;                         // etcd's words, after Outcome::kRefused.
  // Of the transaction under way, or else the last: when it was first sent, and since when etcd has
  // taken a small write after each failure to send it.
  Clock::time_point sent_at_;
  std::optional<Clock::time_point> alone_in_failing_since_;

  mutable Mutex mutex_;  // Taken before the logs' and the mirror's.
  std::condition_variable work_arrived_;
  std::deque<std::shared_ptr<Request>> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t submitted_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status stopped_ ABSL_GUARDED_BY(mutex_);
  absl::Status trouble_ ABSL_GUARDED_BY(mutex_);  // Why the transaction under way is being resent.
  std::map<uint64_t, int64_t> revisions_ ABSL_GUARDED_BY(mutex_);  // Of the latest transactions.

  std::jthread thread_;
};

}  // namespace coppice::tree
