#include "tree/tree_walk.h"

namespace coppice::tree {

TreeWalk::Slice TreeWalk::Next(const Tree& tree) {
  Slice slice;
  const ChangeLog& changes = tree.changed_clusters();
  if (!next_change_ || *next_change_ < changes.first()) {
    next_change_ = changes.end();
    walked_to_ = "";
    slice.begins_again = true;
  }
  if (walked_to_) {
    for (const Node* node : tree.SliceAfter(*walked_to_)) slice.ids.insert(node->id());
    const bool has_more = slice.ids.size() == Tree::kSlice;
    walked_to_ = has_more ? std::optional(*slice.ids.rbegin()) : std::nullopt;
  }
  for (size_t i = 0; i < Tree::kSlice && *next_change_ < changes.end(); ++i) {
    slice.ids.insert(changes.at((*next_change_)++));
  }
  slice.is_last = !walked_to_ && *next_change_ == changes.end();
  return slice;
}

}  // namespace coppice::tree
