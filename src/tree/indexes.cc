#include "tree/indexes.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/invariant.h"

namespace coppice::tree {
namespace {

size_t HashOfLabel(const std::string& key, const std::string& value) {
  return absl::HashOf(key, value);
}

}  // namespace

void Brood::Index(const Node& child, int sign) {
  const PositionKey cut = KeyOf(child.origin());
  if (sign > 0) {
    by_cut_[{cut, child.id()}] = &child;
  } else {
    by_cut_.erase({cut, child.id()});
  }
  if (child.pruned()) return;
  const auto count = live_.try_emplace({child.owner(), cut}).first;
  count->second += sign;
  if (count->second == 0) live_.erase(count);
}

void Brood::VisitFrom(PositionKey from, absl::FunctionRef<bool(const Node&)> visit) const {
  for (auto each = by_cut_.lower_bound({from, ""}); each != by_cut_.end(); ++each) {
    if (!visit(*each->second)) return;
  }
}

bool Brood::HasChildAt(PositionKey cut, absl::FunctionRef<bool(const Node&)> wanted) const {
  bool is_found = false;
  VisitFrom(cut, [&](const Node& child) {
    if (KeyOf(child.origin()) != cut) return false;
    is_found = wanted(child);
    return !is_found;
  });
  return is_found;
}

std::vector<Position> Brood::ListCuts(PositionKey after, PositionKey until) const {
  std::vector<Position> cuts;
  while (after < until) {
    const auto next = by_cut_.lower_bound({{after.first, after.second + 1}, ""});
    if (next == by_cut_.end() || next->first.first > until) break;
    after = next->first.first;
    cuts.push_back(next->second->origin());
  }
  return cuts;
}

std::vector<std::string> Brood::ListOwners() const {
  std::vector<std::string> owners;
  for (auto each = live_.begin(); each != live_.end();
       each = live_.upper_bound({owners.back(), {UINT64_MAX, UINT64_MAX}})) {
    owners.push_back(each->first.first);
  }
  return owners;
}

void LabelIndex::Index(const Node& node, int sign) {
  if (node.pruned()) return;
  for (const auto& [key, value] : node.settings().labels()) {
    const std::pair entry(HashOfLabel(key, value), &node);
    sign > 0 ? void(nodes_.insert(entry)) : void(nodes_.erase(entry));
  }
}

// Each label's nodes are in the same order. So the labels take turns to skip ahead to the next node
// that the last one had, until all agree.
size_t LabelIndex::Visit(const Labels& labels, absl::FunctionRef<bool(const Node&)> visit) const {
  INVARIANT(!labels.empty());
  std::vector<size_t> hashes;
  for (const auto& [key, value] : labels) hashes.push_back(HashOfLabel(key, value));
  const Node* candidate = nullptr;
  size_t agreeing = 0;
  for (size_t steps = 1;; ++steps) {
    const std::pair entry(hashes[steps % hashes.size()], candidate);
    const bool is_visited = agreeing == hashes.size();
    const auto next = is_visited ? nodes_.upper_bound(entry) : nodes_.lower_bound(entry);
    if (next == nodes_.end() || next->first != entry.first) return steps;
    agreeing = next->second == candidate ? agreeing + 1 : 1;
    candidate = next->second;
    // Two labels may have one hash.
    if (agreeing == hashes.size() && HasLabels(*candidate, labels) && !visit(*candidate)) {
      return steps;
    }
  }
}

bool HasLabels(const Node& node, const LabelIndex::Labels& labels) {
  return std::ranges::all_of(labels, [&](const auto& wanted) {
    const auto found = node.settings().labels().find(wanted.first);
    return found != node.settings().labels().end() && found->second == wanted.second;
  });
}

}  // namespace coppice::tree
