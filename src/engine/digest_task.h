#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <vector>

#include "cluster/cut.h"
#include "cluster/pending_digest.h"
#include "coppice/engine.pb.h"
#include "engine/scheduler.h"

namespace coppice {

PendingDigest PendingDigestOf(const Cut& cut);
// The reply to a DigestPages. It hashes whatever has been written since the trees last were.
engine::Reply DigestOfPages(const PendingDigest& digest);

// Takes a digest that a result is waiting for, in the slots that run guests. So it neither queues
// for threads of its own nor fights the guests for CPUs, and free slots share out its trees' parts.
// It works in slices of 1 MiB at most, and gives way after each to any request, such as a fork's
// cut.
class DigestTask : public Scheduler::Task, public std::enable_shared_from_this<DigestTask> {
 public:
  using Done = absl::AnyInvocable<void(engine::Reply)>;

  // A crash is blamed on `subject`. It counts in `unfinished_digests` while it holds the trees.
  // Requires a digest that has some unhashed tree.
  DigestTask(Scheduler& scheduler, std::shared_ptr<const PendingDigest> digest, uint64_t subject,
             Done done, std::atomic<int>& unfinished_digests);

  std::optional<Scheduler::Wakeup> Run(const Scheduler::Turn& turn) override;

 private:
  // A tree, or one of its parts.
  struct Piece {
    size_t tree;
    std::optional<unsigned> part;
  };

  std::optional<Piece> Claim();
  // Gives up the claim, and calls `done` if that was the last work.
  void Release(Piece piece, bool is_hashed);
  Urgency urgency() const { return boosted() ? Urgency::kRequest : Urgency::kCommand; }

  Scheduler& scheduler_;
  const uint64_t subject_;
  std::atomic<int>& unfinished_digests_;
  // These two belong to the thread that finishes the last tree.
  std::shared_ptr<const PendingDigest> digest_;
  Done done_;

  const std::span<const PageTree> trees_;  // Of that digest.

  Mutex mutex_;
  std::vector<Piece> unclaimed_ ABSL_GUARDED_BY(mutex_);
  std::vector<unsigned> hashed_parts_ ABSL_GUARDED_BY(mutex_);  // By tree.
  int claimed_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t unfinished_ ABSL_GUARDED_BY(mutex_);
  int full_slices_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace coppice
