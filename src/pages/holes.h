#pragma once

#include "pages/page_tree.h"

namespace coppice {

// How many pages from `index` on are in the same hole: none if the tree holds that page. The count
// may pass the tree's end, and another hole may follow. It needs a Pool::Access.
uint64_t PagesOfHoleFrom(const PageTree& tree, PageIndex index);

}  // namespace coppice
