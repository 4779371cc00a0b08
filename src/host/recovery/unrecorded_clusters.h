#pragma once

#include <optional>
#include <unordered_set>

#include "tree/tree_store.h"

namespace coppice {

// An unrecorded cluster answers before the journal has its inputs. A recovery could therefore take
// it back to before something that its client has seen. So it is opened at most once, by the host
// that its fork chose, and is pruned wherever another cluster would be recovered.
//
//     fork    the journal has the cluster, at its origin
//     open    NoteOpened
//     exec    the client gets an answer, and the journal gets nothing
//     crash   of the engine, the daemon or the host
//     exec    PruneIfLost prunes it, and the client gets NotFound
class UnrecordedClusters {
 public:
  // Those that the host has already may have been opened by its last process.
  explicit UnrecordedClusters(tree::TreeStore& journal);

  void NoteOpened(const tree::ClusterId& id) { opened_.insert(id); }
  void OnChange(const tree::Node& before, const std::optional<tree::Node>& after);
  // To be called before a recovery. It is OK for a cluster that may be recovered, and NotFound once
  // any other has been pruned. It waits for etcd.
  absl::Status PruneIfLost(const tree::Life& life);

 private:
  tree::TreeStore& journal_;
  std::unordered_set<tree::ClusterId> opened_;
};

}  // namespace coppice
