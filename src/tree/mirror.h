#pragma once

#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "tree/backlog.h"
#include "tree/etcd.h"
#include "tree/rollback_detector.h"
#include "tree/tree.h"

namespace coppice::tree {

// Whether catching up failed though etcd answered, so that the mirror is known to lack a change.
bool IsBehind(const absl::Status& status);

// Keeps a Tree in step with etcd, by loading it and then watching. Even this host's own writes
// arrive that way, so the Tree is always exactly what etcd held at some revision, never a mixture.
class Mirror {
 public:
  using OnChange = std::function<void(std::vector<NodeChange> changes)>;
  using OnGap = std::function<void(int64_t revision)>;
  using OnAccusation = std::function<void(std::string_view host)>;

  // Loads the tree. `on_change` is called for later changes, in order and with no lock held.
  // `on_gap` is as in JournalOptions. `on_accusation` is called with the mutex held.
  static absl::StatusOr<std::unique_ptr<Mirror>> Open(Etcd& etcd, RollbackDetector& witness,
                                                      OnChange on_change, OnGap on_gap,
                                                      OnAccusation on_accusation);

  Mutex& mutex() const { return mutex_; }
  const Tree& tree() const { return tree_; }  // Requires mutex().
  Backlog& backlog() { return backlog_; }     // Likewise.
  template <typename Reader>
  auto Read(Reader read) const {
    Lock lock(mutex_);
    return read(tree_);
  }

  int64_t revision() const;
  // Whether the caller is one of its callbacks, which must not wait for it.
  bool IsOwnThread() const { return std::this_thread::get_id() == thread_.get_id(); }
  // Why it is not following etcd just now, if it is not.
  absl::Status Health() const;
  // Waits a moment for a revision that changed a mirrored key. If that does not come, it suspects
  // the connection, starts afresh, and returns false.
  bool Await(int64_t revision);
  // Whether `holds` is true of the tree within `limit`.
  bool AwaitFor(std::chrono::milliseconds limit, absl::FunctionRef<bool(const Tree&)> holds);
  // Asks etcd for the revision of the latest change, waits for that, and returns it.
  absl::StatusOr<int64_t> CatchUp();

 private:
  Mirror(Etcd& etcd, RollbackDetector& witness) : etcd_(etcd), witness_(witness) {}
  void Run(const std::stop_token& stop);
  absl::Status Reconnect(bool& can_resume);
  absl::Status LoadFirst();
  absl::Status LoadAgain();
  bool Follow(const std::stop_token& stop);
  void Apply(const KeyValue& record, bool deleted) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Announce();
  void NoteHealth(const absl::Status& status);

  Etcd& etcd_;
  RollbackDetector& witness_;
  OnChange on_change_;
  OnGap on_gap_;
  OnAccusation on_accusation_;
  std::vector<NodeChange> unannounced_;  // Only the thread touches it.

  mutable Mutex mutex_;
  std::condition_variable advanced_;
  Tree tree_;
  Backlog backlog_;
  int64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;
  int64_t announced_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status health_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace coppice::tree
