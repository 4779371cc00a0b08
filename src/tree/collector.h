#pragma once

#include <chrono>
#include <map>

#include "base/mutex.h"
#include "tree/journal.h"
#include "tree/mirror.h"
#include "tree/sweep.h"
#include "tree/writer.h"

namespace coppice::tree {

// Deletes from etcd what no survivor needs: pruned nodes with no live descendant, redundant
// ancestors, the inputs and checkpoints that no recipe goes through, and old request ids. Any host
// may, for the whole tree. It examines only what has changed, so an idle tree costs it nothing.
//
// Its transactions do not queue in the writer, where forks would wait for them. Each compares and
// moves the guard, so it happens at most once, and only if no other has since it was planned. Only
// while the guard is contended do they go through the writer, which takes turns.
class Collector {
 public:
  Collector(Etcd& etcd, Mirror& mirror, Writer& writer, const Host& host,
            const JournalOptions& options)
      : etcd_(etcd), mirror_(mirror), writer_(writer), host_(host), options_(options) {}

  // Returns once nothing is left to delete. After an error, the next call takes up the same work.
  absl::Status Collect();

 private:
  using Clock = std::chrono::steady_clock;

  Sweep::OldRevisions FindOldRevisions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status SweepAll(Sweep::OldRevisions old);
  absl::Status DeleteObsoleteRecords() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status ExpectNotDeposed(const Tree& tree, Writes& writes) const;
  // Returns whether there is more to do. Aborted if another write to the guard came first.
  absl::StatusOr<bool> SweepOnce(Sweep::OldRevisions old, bool takes_turns);
  // Returns once the mirror shows the outcome. Aborted if a comparison failed.
  absl::Status Commit(Writes writes);

  Etcd& etcd_;
  Mirror& mirror_;
  Writer& writer_;
  const Host& host_;
  const JournalOptions& options_;

  Mutex mutex_;  // Taken before the mirror's.
  // The revision of the tree at each recent collection.
  std::map<Clock::time_point, int64_t> sightings_ ABSL_GUARDED_BY(mutex_);
  bool may_have_obsolete_records_ ABSL_GUARDED_BY(mutex_) = true;  // See keys::kObsolete.
};

}  // namespace coppice::tree
