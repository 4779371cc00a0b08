#pragma once

// A patch carries nodes of some trees from one pool to another that has opened the same trees. It
// names them by place, and not by hash: the receiver knows each node's hash from the branch above
// it, and checks the node against that. Both pools also have *bases*, one similar tree for each,
// and a node travels as its XOR with the base's node at the same place, if that leaves more zeros.
//
// A patch is never stored, so its format may change freely.

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "pages/node.h"
#include "pages/page_tree.h"

namespace coppice {

// Where a node is among several trees.
struct NodePlace {
  static constexpr size_t kMaxTrees = 16;

  static NodePlace Above(size_t tree, uint64_t page, int level) {
    return {page >> (level * kFanoutShift) | uint64_t{tree} << 44 |
            static_cast<uint64_t>(level) << 48};
  }
  size_t tree() const { return bits >> 44 & (kMaxTrees - 1); }
  int level() const { return static_cast<int>(bits >> 48 & 15); }
  uint64_t number() const { return bits & ((uint64_t{1} << 44) - 1); }  // Within its level.
  NodePlace parent() const {
    return Above(tree(), number() << (level() * kFanoutShift), level() + 1);
  }

  uint64_t bits = 0;
};

// It tells most of a cut's nodes apart, and is for uses in which a mistake costs only time.
inline uint32_t HashPrefix(const Hash& hash) {
  return std::bit_cast<std::array<uint32_t, sizeof(Hash) / sizeof(uint32_t)>>(hash)[0];
}

// Trees that are hashed, and that nobody writes. A base may be null, or missing at the end.
struct BasedTrees {
  std::span<const PageTree* const> trees;
  std::span<const PageTree* const> bases;
};

inline constexpr size_t kMaxPlacesInPatch = 16384;

// The places of each tree's `pages`, in order and once each. Each follows the branches above it.
std::vector<NodePlace> PlacesOfPages(std::span<const PageTree* const> trees,
                                     std::span<const std::vector<uint64_t>> pages);

}  // namespace coppice
