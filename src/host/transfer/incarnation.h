#pragma once

#include <string>

#include "tree/tree_view.h"

namespace coppice {

// Changes whenever a cluster may have lost inputs that were yet to be journaled: its owner's name
// and epoch, and its own epoch. A cut is offered before its inputs are durable, and a fingerprint
// does not show all of them, so cuts of two incarnations may differ though their positions are
// equal. It is empty for a cluster that the journal does not have.
using Incarnation = std::string;

inline Incarnation IncarnationOf(const tree::TreeView& journal, const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) -> Incarnation {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return {};
    const auto owner = tree.hosts().find(node->owner());
    return fmt::format("{} {} {}", node->owner(),
                       owner != tree.hosts().end() ? owner->second.epoch() : 0, node->epoch());
  });
}

}  // namespace coppice
