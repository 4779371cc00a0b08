#include "tree/store_roots.h"

namespace coppice::tree {

void StoreRoots::Count(const std::string& root, const std::string& cluster, int sign) {
  const bool was_named = contains(root);
  const auto entry = counts_.try_emplace({root, cluster}).first;
  entry->second += sign;
  if (entry->second == 0) counts_.erase(entry);
  if (contains(root) == was_named) return;
  size_ += sign;
  if (was_named) released_.Add(root, size_);
}

bool StoreRoots::contains(const std::string& root) const {
  const auto first = counts_.lower_bound({root, ""});
  return first != counts_.end() && first->first.first == root;
}

std::vector<std::string> StoreRoots::ListNamers(const std::string& root, size_t most) const {
  std::vector<std::string> clusters;
  for (auto each = counts_.lower_bound({root, ""});
       each != counts_.end() && each->first.first == root && clusters.size() < most; ++each) {
    if (!each->first.second.empty()) clusters.push_back(each->first.second);
  }
  return clusters;
}

bool StoreRoots::AppendSlice(std::vector<std::string>& roots) const {
  constexpr int kSlice = 1024;
  // Many clusters may name one object, so it searches for the next and does not step to it.
  const auto after = [&](const std::string& root) {
    return counts_.lower_bound({root + '\0', ""});
  };
  auto next = roots.empty() ? counts_.begin() : after(roots.back());
  for (int i = 0; i < kSlice && next != counts_.end(); ++i) {
    roots.push_back(next->first.first);
    if (++next != counts_.end() && next->first.first == roots.back()) next = after(roots.back());
  }
  return next != counts_.end();
}

}  // namespace coppice::tree
