#include "tree/life.h"

#include "base/not_found.h"

namespace coppice::tree {

const Node* Find(const Tree& tree, const Life& life) {
  const Node* node = tree.Find(life.id);
  return node != nullptr && node->life() == life.number ? node : nullptr;
}

absl::StatusOr<const Node*> FindLive(const Tree& tree, const Life& life) {
  ASSIGN_OR_RETURN(const Node* node, tree.FindLive(life.id));
  if (node->life() == life.number) return node;
  return ClusterNotFound(
      fmt::format("Cluster {} was pruned meanwhile. A restored cluster has that id now.", life.id));
}

absl::StatusOr<Life> LifeWithCutAt(const Tree& tree, const ClusterId& id,
                                   const Position& position) {
  const PositionKey key = KeyOf(position);
  const Node* node = tree.Find(id);
  const Checkpoint* checkpoint = tree.LatestCheckpoint(id, key);
  const bool has_cut = (checkpoint != nullptr && KeyOf(checkpoint->position()) == key) ||
                       tree.BroodOf(id).HasChildAt(key);
  if (node != nullptr && has_cut) return LifeOf(*node);
  return ClusterNotFound(fmt::format("Cluster {} has no cut at {} ns.", id, key.first));
}

std::vector<NodeChange> SeparateLives(std::vector<NodeChange> changes) {
  std::vector<NodeChange> separate;
  separate.reserve(changes.size());
  for (NodeChange& change : changes) {
    if (change.before && change.after && change.before->life() != change.after->life()) {
      separate.push_back({std::exchange(change.before, {}), {}, change.revision});
    }
    separate.push_back(std::move(change));
  }
  return separate;
}

}  // namespace coppice::tree
