#pragma once

#include <compare>
#include <vector>

#include "tree/tree.h"

namespace coppice::tree {

// Names one history of a cluster. A restore brings a pruned cluster's id back with another future,
// so whatever is kept across a wait, and is then recorded or served, is named by this.
struct Life {
  auto operator<=>(const Life&) const = default;

  ClusterId id;
  // Zero until the id is restored. From then on it is above every epoch of the id's earlier lives,
  // and below those of this one.
  uint64_t number = 0;
};

inline Life LifeOf(const Node& node) { return {node.id(), node.life()}; }
// The life that a create or a fork begins.
inline Life FirstLife(const ClusterId& id) { return {id, 0}; }

// As Tree::Find and Tree::FindLive, but another life of the id is not found.
const Node* Find(const Tree& tree, const Life& life);
absl::StatusOr<const Node*> FindLive(const Tree& tree, const Life& life);
// The id's present life, if that has a checkpoint or a child's origin at the position.
absl::StatusOr<Life> LifeWithCutAt(const Tree& tree, const ClusterId& id, const Position& position);

// A tree that is loaded afresh shows a prune and a restore as one change. Listeners must hear that
// one life ended and another began.
std::vector<NodeChange> SeparateLives(std::vector<NodeChange> changes);

}  // namespace coppice::tree
