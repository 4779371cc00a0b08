#include "tree/needs.h"

#include <algorithm>
#include <unordered_set>

#include "base/fault_point.h"

namespace coppice::tree {

Needs::Needs(const Tree& tree) {
  std::unordered_set<const Node*> reached_origin;
  const bool forget_pruned = BugPlanted("journal.collect_early");
  for (const auto& [id, survivor] : tree.nodes()) {
    if (survivor.pruned()) continue;
    PositionKey to = kForever;
    for (const Node* node = &survivor; node != nullptr; node = tree.Find(node->parent_id())) {
      if (forget_pruned && node->pruned()) break;
      const Checkpoint* checkpoint = tree.LatestCheckpoint(node->id(), to);
      const PositionKey from = KeyOf(checkpoint ? checkpoint->position() : node->origin());
      stretches_[node->id()].push_back({from, to});
      if (checkpoint != nullptr || !reached_origin.insert(node).second) break;
      to = from;
    }
  }
  for (auto& [id, stretches] : stretches_) std::ranges::sort(stretches, {}, &Stretch::from);
}

const std::vector<Needs::Stretch>& Needs::Of(const ClusterId& id) const {
  static const std::vector<Stretch> kNone;
  const auto found = stretches_.find(id);
  return found != stretches_.end() ? found->second : kNone;
}

bool Needs::Covers(const ClusterId& id, PositionKey position) const {
  return std::ranges::any_of(Of(id), [&](const Stretch& stretch) {
    return stretch.from <= position && position <= stretch.to;
  });
}

Needs::InputRanges Needs::SpareInputs(const Node& node) const {
  InputRanges spare;
  uint64_t next = node.origin().inputs();
  for (const Stretch& stretch : Of(node.id())) {
    if (next < stretch.from.second) spare.emplace_back(next, stretch.from.second);
    next = std::max(next, stretch.to.second);
  }
  if (next < kForever.second) spare.emplace_back(next, kForever.second);
  return spare;
}

}  // namespace coppice::tree
