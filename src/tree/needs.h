#pragma once

#include <absl/container/btree_map.h>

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

// What the live clusters of a subtree need of the history that led to its top node's origin.
struct Demand {
  bool operator==(const Demand&) const = default;

  bool replays = false;                     // Some recipe starts before the origin.
  uint64_t first_listed = kForever.second;  // The first input listed, if that is before the origin.
};

// The demands of one node's children, summed so that their number does not matter.
class ChildDemands {
 public:
  // Adds a child's, or with a negative sign takes it out.
  void Count(const Node& child, const Demand& demand, int sign);
  bool empty() const { return replayed_cuts_.empty() && first_listed_.empty(); }

 private:
  friend class Needs;

  // Each has how many children share the key.
  absl::btree_map<PositionKey, int> replayed_cuts_;
  absl::btree_map<uint64_t, int> first_listed_;
  absl::btree_map<uint64_t, int> listed_ends_;
};

// The stretches of one cluster's history that the recipe for some live cluster, or for a point that
// it retains, goes through. Whatever lies outside them is garbage. They follow from the cluster's
// own records and its children's demands, so a change affects only the nodes above it.
//
// Prunes and checkpoints only shrink them, and a fork from a live cluster's own stretch needs no
// more than its parent did. So garbage stays garbage, and a collector may act on an old tree.
class Needs {
 public:
  Needs(const Tree& tree, const Node& node, const ChildDemands& children);

  // It starts at a checkpoint or at the cluster's origin, and includes both its ends.
  struct Stretch {
    PositionKey from;
    PositionKey to;
  };
  const std::vector<Stretch>& stretches() const { return stretches_; }  // In order of `from`.
  bool Covers(PositionKey position) const;
  bool NeedsCheckpointAt(PositionKey position) const;
  const Demand& demand() const { return demand_; }  // On its parent.

  // The ranges of the node's own inputs that no replay needs.
  struct InputRange {
    auto operator<=>(const InputRange&) const = default;

    uint64_t first = 0;
    uint64_t end = kForever.second;
    bool listed = false;  // Some history still shows them, so only their blobs are garbage.
  };
  using InputRanges = std::vector<InputRange>;
  InputRanges SpareInputs() const;

 private:
  void AddOwn(const Tree& tree, const Node& node);
  void AddReplay(const Tree& tree, const Node& node, PositionKey start, PositionKey to);
  void AddListed(uint64_t first, uint64_t end);

  uint64_t origin_inputs_;
  std::vector<Stretch> stretches_;
  InputRange listed_{kForever.second, 0};
  Demand demand_;
};

// Whether the cluster's Needs cover the position. It visits only the descendants that left the
// cluster after that position and have no checkpoint to start from, until one of them is live.
bool IsNeeded(const Tree& tree, const Node& node, PositionKey position);

}  // namespace coppice::tree
