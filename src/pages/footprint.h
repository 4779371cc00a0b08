#pragma once

#include <span>

#include "pages/page_tree.h"

namespace coppice {

// What some trees of one pool hold in RAM, counting a node that several of them share only once.
// Nobody may be writing these trees. If others are written meanwhile, the split is approximate.

// What dropping all of them would free. It takes time in proportion to the answer.
uint64_t PrivateBytes(std::span<const PageTree* const> trees);
// The same, and what they share with other trees. It walks every node.
uint64_t ReachableBytes(std::span<const PageTree* const> trees);

}  // namespace coppice
