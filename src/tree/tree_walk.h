#pragma once

#include <optional>
#include <set>

#include "tree/tree.h"

namespace coppice::tree {

// Lets a reader copy the tree exactly, though it holds the tree for only a slice at a time. It goes
// through every node, and also through those that change meanwhile, until none is left. After that
// it hands out only what has changed.
class TreeWalk {
 public:
  struct Slice {
    bool begins_again = false;  // All that was read before must be forgotten.
    std::set<ClusterId> ids;    // To be read now. Some may have gone.
    bool is_last = false;       // With these, the copy is of the tree as it is now.
  };
  Slice Next(const Tree& tree);

 private:
  std::optional<uint64_t> next_change_;  // In Tree::changed_clusters.
  std::optional<ClusterId> walked_to_;   // Set during a walk over all the nodes.
};

}  // namespace coppice::tree
