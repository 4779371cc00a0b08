#include "tree/store_roots.h"

#include <algorithm>

namespace coppice::tree {

void StoreRoots::Count(const std::string& root, int sign) {
  constexpr size_t kShortestLog = 1024;
  const int count = counts_[root] += sign;
  if (count == 0) counts_.erase(root);
  if (count != 0 && count != sign) return;
  ++changes_;
  changed_.push_back(root);
  while (changed_.size() > std::max(kShortestLog, counts_.size())) changed_.pop_front();
}

std::vector<std::string> StoreRoots::Copy::CatchUp(const StoreRoots& original) {
  std::vector<std::string> gone;
  const auto update = [&](const std::string& root) {
    if (original.contains(root)) {
      roots_.insert(root);
    } else if (roots_.erase(root) > 0) {
      gone.push_back(root);
    }
  };
  const uint64_t missed = original.changes_ - changes_seen_;
  if (missed <= original.changed_.size()) {
    std::for_each(original.changed_.end() - static_cast<ptrdiff_t>(missed), original.changed_.end(),
                  update);
  } else {
    std::ranges::for_each(std::vector(roots_.begin(), roots_.end()), update);
    for (const auto& [root, count] : original.counts_) roots_.insert(root);
  }
  changes_seen_ = original.changes_;
  return gone;
}

}  // namespace coppice::tree
