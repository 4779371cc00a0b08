#pragma once

#include <string>
#include <tuple>

#include "tree/journal.h"

namespace coppice {

// Changes whenever a cluster may have lost inputs that were yet to be journaled: its owner's name
// and epoch, and its own epoch. A cut is offered before its inputs are durable, and a fingerprint
// does not show all of them, so cuts of two incarnations may differ though their positions are
// equal.
using Incarnation = std::tuple<std::string, uint64_t, uint64_t>;

inline Incarnation IncarnationOf(const tree::Journal& journal, const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) -> Incarnation {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return {};
    const auto owner = tree.hosts().find(node->owner());
    return {node->owner(), owner != tree.hosts().end() ? owner->second.epoch() : 0, node->epoch()};
  });
}

}  // namespace coppice
