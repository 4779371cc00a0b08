#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "tree/checksum_upgrade.h"
#include "tree/collector.h"
#include "tree/disuse.h"
#include "tree/journal.h"
#include "tree/plans.h"
#include "tree/receipts.h"
#include "tree/registration.h"
#include "tree/rollback_detector.h"
#include "tree/space_keeper.h"

namespace coppice::tree {

// What the journal's parts share. Only they include this.
//
// The members are in the order in which they start. Each uses only those before it, except that the
// mirror tells the logs what to forget and the registration tells the writer when it is deposed.
struct JournalParts {
  using Company = Writer::Company;

  static const absl::Status& StatusOf(const absl::Status& status) { return status; }
  template <typename T>
  static const absl::Status& StatusOf(const absl::StatusOr<T>& result) {
    return result.status();
  }

  explicit JournalParts(JournalOptions journal_options);
  ~JournalParts();
  absl::Status Start();
  bool IsFleetLarge() const;
  // Whether the tree came to have a pending standby in time.
  bool AwaitPublished(const ClusterId& id, const Standby& standby) const;
  // The next round goes on, or tries again.
  void UpgradeChecksums();
  // A full etcd grants no lease, so if no host is running, one that starts must see to it.
  absl::Status MakeRoomToRegister();
  // Lets a retry through, since that writes nothing.
  absl::Status CheckRoom(const Tree& tree, const std::string& request_id) const;
  // For a plan that has added clusters to one family.
  absl::Status CheckRoomForNodes(const Planner& planner, uint64_t family) const;
  absl::Status CheckRoomToGrow(const Tree& tree, uint64_t family, uint64_t bytes) const;
  void OnChange(std::vector<NodeChange> changes);
  // One host does the upkeep for all. It does no harm if two think that they are that one.
  bool IsJanitor() const;
  // Whether it would be the janitor, but for one other host.
  bool IsDeputy() const;
  // Keeps one period of history, so that a watch that is a little behind need not start afresh.
  void Compact();

  // Commits what `plan` has the planner write, and returns what it returned.
  template <typename Plan>
  auto Commit(Plan plan, Company company = Company::kAlone, const Attempt& attempt = {}) {
    std::invoke_result_t<Plan, Planner> result;
    const absl::Status status = writer->Commit(
        [&](const Tree& tree, Writes& writes) {
          result = plan(Planner{name(), tree, writes, attempt.first_sent_revision});
          if (!StatusOf(result).ok() || writes.operations() == 0) return StatusOf(result);
          return tree::CheckAttempt(tree, attempt, writes);
        },
        company);
    if (!status.ok()) result = status;
    return result;
  }

  // Commits `plan` for as many of the bequests as fit in a transaction, until none is left.
  template <typename Plan>
  absl::Status CommitInBatches(std::span<const Reassignment> bequests, Plan plan) {
    do {
      size_t count = 0;
      RETURN_IF_ERROR(Commit([&](Planner planner) {
        BatchLimit limit;
        count = 0;
        while (count < bequests.size() && limit.Admit(planner.tree.Find(bequests[count].id)))
          ++count;
        return plan(planner, bequests.first(count));
      }));
      bequests = bequests.subspan(count);
    } while (!bequests.empty());
    return absl::OkStatus();
  }

  // For the keys that kColdGuard covers, which no host mirrors. `read` reads them from etcd, and
  // says whether there is anything to write. Both run again unless the plan commits before any of
  // those keys changes.
  absl::Status CommitUnderColdGuard(absl::FunctionRef<absl::StatusOr<bool>()> read,
                                    absl::FunctionRef<absl::Status(Planner)> plan);
  // Any number of ranges. Those that name no revision are not read at the same one.
  absl::StatusOr<std::vector<KeyValue>> ReadRanges(std::span<const KeyRange> ranges);

  // Repeats a read while etcd is out of reach, which a change of leader makes it for a moment.
  template <typename Read>
  auto Patiently(Read read) const {
    const auto deadline = std::chrono::steady_clock::now() + options.patience;
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      auto result = read();
      if (!absl::IsUnavailable(StatusOf(result))) return result;
      if (std::chrono::steady_clock::now() > deadline) return result;
    }
  }

  // Zero if this host's lease has lapsed.
  int64_t AliveRevision() const;
  absl::Status Reveal(const Life& life, const Position& position) {
    return logs->Reveal(life, position.instant_ns(), &position);
  }
  const std::string& name() const { return options.host.name(); }

  const JournalOptions options;
  Etcd etcd;
  SpaceKeeper space;
  std::unique_ptr<RollbackDetector> witness;
  std::unique_ptr<Registration> registration;
  Receipts receipts;
  std::unique_ptr<Mirror> mirror;
  std::optional<InputQueues> logs;
  std::atomic<bool> started = false;
  std::optional<Writer> writer;
  std::optional<Collector> collector;
  std::optional<Disuse> disuse;
  std::optional<ChecksumUpgrade> upgrade;
  std::chrono::steady_clock::time_point compacted_at = std::chrono::steady_clock::now();
  int64_t next_compaction = 0;
  int64_t last_seen_revision = 0;
  std::jthread collecting;
  std::jthread compacting;
  std::jthread measuring;
  std::jthread ticking;
  std::jthread upgrading;
  std::jthread seeking_leader;
  std::jthread publishing;
  std::jthread witnessing;
};

}  // namespace coppice::tree
