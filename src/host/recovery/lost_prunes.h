#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "host/rpc/fiber_locks.h"
#include "store/presence.h"
#include "tree/life.h"
#include "tree/tree_store.h"

namespace coppice {

// A prune frees a cluster's data at once, though a member of etcd that is behind has not heard of
// it. If the fleet goes on from that member's journal, the cluster is listed again. So each host
// copies the journal's former clusters (tree/former_roots.h) to a file, and prunes them again.
//
// It prunes only what is proved to be lost. One that has come back whole may be in use by the time
// that this host starts, and stays. All but the constructor suspend the fiber.
class LostPrunes {
 public:
  // Whether all that a cluster's replay needs is stored somewhere.
  using FindData = std::function<Presence(const tree::ClusterId&)>;

  LostPrunes(tree::TreeStore& journal, std::filesystem::path file, FindData find_data);

  // Brings the file up to date. Call it before the store frees anything.
  absl::Status Save();
  // Prunes again what the file had at the start, as far as the hosts that answer allow.
  absl::Status Repeat();

 private:
  // The cluster's descendants were pruned before it. Returns whether each has been decided.
  absl::StatusOr<bool> RepeatWithDescendants(const tree::Life& life);

  tree::TreeStore& journal_;
  const std::filesystem::path file_;
  const FindData find_data_;
  std::set<tree::Life> saved_;
  std::set<tree::Life> undecided_;  // Of those that the journal has again.
  KeyedMutex turns_;
};

}  // namespace coppice
