#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/status.h"
#include "coppice/tree.pb.h"
#include "tree/attempt.h"
#include "tree/life.h"
#include "tree/space.h"
#include "tree/tree.h"

namespace coppice::tree {

struct JournalParts;

// What any user of the journal may do: read this host's mirror of the tree, and ask how etcd is. It
// writes nothing. journal.h lists the parts that write, which all include this one.
class TreeView {
 public:
  TreeView(const TreeView&) = delete;
  TreeView& operator=(const TreeView&) = delete;

  // Calls `read` with the tree, from memory and under a lock, and returns its result.
  template <typename Reader>
  auto Read(Reader read) const {
    Lock lock(tree_mutex());
    return read(tree());
  }
  // Calls `step` with the tree until it returns false, and lets others have the tree between two
  // calls. It waits with `sleep`, so a fiber must pass its own.
  using Sleeper = void (*)(std::chrono::steady_clock::duration);
  void ReadInSteps(absl::FunctionRef<bool(const Tree&)> step, Sleeper sleep = SleepThread) const;
  // Likewise for each node, in order of id. One that comes or goes meanwhile may be left out.
  void ReadEachNode(absl::FunctionRef<void(const Tree&, const Node&)> visit) const;
  // Likewise for Tree::store_roots, in order. It has each one that is named all the while.
  std::vector<std::string> ListStoreRoots(Sleeper sleep = SleepThread) const;
  // NotFound, with a message for the user, if it is unknown or pruned.
  absl::StatusOr<Node> Get(const ClusterId& id) const;
  absl::StatusOr<Node> Get(const Life& life) const;
  // Likewise. Ask it before taking anything from the cluster, and not afterwards.
  absl::StatusOr<Life> LifeNow(const ClusterId& id) const;
  // NotFound if the id has another life by now. If not, all that was read by id was of this one.
  absl::Status CheckNotReplaced(const Life& life) const;
  const Host& host() const;
  // Unavailable while etcd is out of reach. Check it before giving a cluster a new input.
  absl::Status Health() const;
  // Whether this host refuses etcd, for having lost writes (see RollbackDetector).
  bool HasEtcdLostWrites() const;
  // Whether this host does the upkeep for all. For a moment, two may think that they do.
  bool IsJanitor() const;
  // The latest revision of etcd that this host has heard of. Inputs move it, unlike the tree's.
  int64_t latest_revision() const;
  // Those of Writer, by which a moment of this process is set against clients' revisions.
  uint64_t transactions() const;
  std::optional<int64_t> RevisionAfter(uint64_t transactions) const;
  // Waits until Read shows, and on_change has told of, every change that was committed before the
  // call. Without it, what other hosts have done may be missing, in reads and in refusals alike.
  absl::Status CatchUp();
  // Reads the fleet's random id from etcd. Empty if no host has yet been able to write one.
  absl::StatusOr<std::string> FleetId();
  absl::StatusOr<Authors> ReadAuthors();  // See authors.h.
  absl::StatusOr<std::map<std::string, int64_t>> ReadSignedRevisions();
  // As of a moment ago. Without room, Create, Fork and Claim refuse what is not a retry.
  EtcdSpace space() const;
  int64_t revision() const;  // The one that Read shows.

  // An attempt that arrives at this host now.
  Attempt NewAttempt() const;
  // Unavailable if the mirror shows it to be void. For an attempt whose effect is not in the tree.
  absl::Status CheckAttempt(const Attempt& attempt) const;

 protected:
  TreeView();
  ~TreeView();
  static void SleepThread(std::chrono::steady_clock::duration duration);
  Mutex& tree_mutex() const;
  const Tree& tree() const;

  std::unique_ptr<JournalParts> parts_;
};

}  // namespace coppice::tree
