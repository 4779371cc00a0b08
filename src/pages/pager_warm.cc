// Filling trees ahead of need.

#include <absl/container/flat_hash_set.h>

#include <thread>

#include "pages/pager.h"

namespace coppice {

// A level at a time, so that branches come in batches too, and what trees share is fetched once.
void Pager::Warm(std::span<const PageTree* const> trees, const Warming& how) try {
  std::vector<HeldNode> level;
  absl::flat_hash_set<Node*> listed;
  const auto list = [&](Node* node) {
    if (node == nullptr) return;
    if (node->IsResident() ? node->level == 0 : how.wanted && !how.wanted(node->hash)) return;
    if (listed.insert(node).second) level.emplace_back(pool_, Pool::Acquire(node));
  };
  for (const PageTree* tree : trees) list(tree->root());
  while (!level.empty() && FetchInBatches(level, how)) {
    listed.clear();
    for (const HeldNode& node : std::exchange(level, {})) {
      if (node->level == 0) continue;
      const HeldChildren children(pool_, node.get());
      for (uint64_t slot = 0; slot < kFanout; ++slot) {
        Node* child = children[slot];
        // One reference is ours.
        if (child != nullptr && child->references - 1 <= how.max_parents) list(child);
      }
    }
  }
} catch (const PageUnavailable&) {
}

bool Pager::FetchInBatches(std::span<const HeldNode> nodes, const Warming& how) {
  constexpr size_t kBatch = 128;
  constexpr uint16_t kAgeOfAGuess = 100;
  std::atomic<size_t> next = 0;
  std::atomic<bool> given_up = false;
  const auto work = [&] {
    for (size_t first = 0; !given_up && (first = next.fetch_add(kBatch)) < nodes.size();) {
      std::vector<Node*> absent;
      for (const HeldNode& node : nodes.subspan(first, std::min(nodes.size() - first, kBatch))) {
        if (!node->IsResident()) absent.push_back(node.get());
      }
      try {
        if (pool_.used_bytes() >= how.limit_bytes) given_up = true;
        if (!given_up && !absent.empty()) FetchAll(absent);
      } catch (const PageUnavailable&) {
        given_up = true;
      }
      // A guess is not a use. These must not pass for hot, nor outlast pages that are.
      for (Node* node : absent) {
        if (node->level == 0) node->used_at = pool_.tick_ - kAgeOfAGuess;
      }
    }
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < std::min(how.threads, nodes.size() / kBatch))
    others.emplace_back(work);
  work();
  others.clear();
  return !given_up;
}

}  // namespace coppice
