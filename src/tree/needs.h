#pragma once

#include <unordered_map>
#include <vector>

#include "tree/tree.h"

namespace coppice::tree {

inline constexpr PositionKey kForever = {-1, -1};

// A cluster retains its last `history_ns` of guest time or its last this many inputs, whichever is
// the shorter, and never less than it needs to recover. Unless `history_ns` is zero, that many
// inputs of its lineage can also be listed, whether or not they can still be replayed.
inline constexpr uint64_t kRetainedInputs = 2000;

// The first input that a cluster lists, if it retains any past and has a checkpoint after `inputs`.
uint64_t FirstListed(uint64_t inputs);

// The earliest point of a live cluster's own history that it retains. It never moves back.
PositionKey RetainedFrom(const Tree& tree, const Node& node);

// The stretches of each cluster's history that the recipe for some live cluster, or for a point
// that it retains, goes through. Whatever lies outside them is garbage.
//
// Prunes and checkpoints only shrink them, and a fork from a live cluster's own stretch needs no
// more than its parent did. So garbage stays garbage, and a collector may act on an old tree.
class Needs {
 public:
  // Its cost is linear in the size of the tree, however deep that is.
  explicit Needs(const Tree& tree);

  // It starts at a checkpoint or at the cluster's origin, and includes both its ends.
  struct Stretch {
    PositionKey from;
    PositionKey to;
  };
  const std::vector<Stretch>& Of(const ClusterId& id) const;  // In order of `from`.
  bool Covers(const ClusterId& id, PositionKey position) const;

  // The ranges of the node's own inputs that no replay needs.
  struct InputRange {
    auto operator<=>(const InputRange&) const = default;

    uint64_t first = 0;
    uint64_t end = kForever.second;
    bool listed = false;  // Some history still shows them, so only their blobs are garbage.
  };
  using InputRanges = std::vector<InputRange>;
  InputRanges SpareInputs(const Node& node) const;

 private:
  void List(const Tree& tree, const Node& survivor);

  std::unordered_map<ClusterId, std::vector<Stretch>> stretches_;
  std::unordered_map<const Node*, InputRange> listed_;
};

}  // namespace coppice::tree
