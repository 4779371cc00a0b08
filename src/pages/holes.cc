#include "pages/holes.h"

#include "pages/node.h"

namespace coppice {

uint64_t PagesOfHoleFrom(const PageTree& tree, PageIndex index) {
  Pool& pool = tree.pool();
  int level = PageTree::HeightFor(tree.page_count());
  for (Node* node = tree.root(); node != nullptr; --level) {
    if (level == 0) return 0;
    node = pool.ChildrenOf(pool.NoteUse(*node))[SlotOf(index, level)];
  }
  return PagesUnder(level) - static_cast<uint64_t>(index) % PagesUnder(level);
}

}  // namespace coppice
