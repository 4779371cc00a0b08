// Filling trees ahead of need.

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <thread>

#include "base/watchdog.h"
#include "pages/pager.h"

namespace coppice {
namespace {

void PutFirst(std::vector<HeldNode>& nodes, const std::function<bool(const Hash&)>& urgent) {
  std::vector<HeldNode> others;
  for (HeldNode& node : std::exchange(nodes, {})) {
    (node->Is(Node::kHashed) && urgent(node->hash) ? nodes : others).push_back(std::move(node));
  }
  for (HeldNode& node : others) nodes.push_back(std::move(node));
}

}  // namespace

// A level at a time, so that branches come in batches too, and what trees share is fetched once.
void Pager::Warm(std::span<const PageTree* const> trees, const Warming& how) try {
  std::vector<HeldNode> level;
  absl::flat_hash_set<Node*> listed;
  const auto list = [&](Node* node) {
    if (node == nullptr) return;
    if (node->level == 0 && node->IsInRam()) return;
    const bool comes_along = how.with_neighbours && node->level == 0;
    if (how.wanted && !comes_along && node->Is(Node::kHashed) && !how.wanted(node->hash)) return;
    if (listed.insert(node).second) level.emplace_back(pool_, Pool::Acquire(node));
  };
  for (const PageTree* tree : trees) list(tree->root());
  while (!level.empty()) {
    if (how.only_far) KeepOnlyFar(level);
    if (how.urgent && !level.empty() && level.front()->level > 0) PutFirst(level, how.urgent);
    // A level of branches is a thirtieth as long as the one below it.
    while (level.size() > how.max_pages) level.pop_back();
    if (!FetchInBatches(level, how)) return;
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

void Pager::KeepOnlyFar(std::vector<HeldNode>& nodes) {
  std::vector<HeldNode> far;
  for (std::span rest(nodes); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), BlobStore::kMaxHashesPerCall));
    rest = rest.subspan(batch.size());
    std::vector<Hash> hashes;
    for (const HeldNode& node : batch) {
      hashes.push_back(node->Is(Node::kHashed) ? node->hash : kHoleHash);
    }
    const absl::StatusOr<std::vector<bool>> has = store_.Has(hashes);
    if (!has.ok() || has->size() != batch.size()) break;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!(*has)[i]) far.push_back(std::move(batch[i]));
    }
  }
  nodes = std::move(far);
}

void Pager::BeginBatch() {
  Lock lock(batches_mutex_);
  while (batches_ == kMaxBatchesUnderWay) lock.Wait(batch_ended_);
  ++batches_;
}

void Pager::EndBatch() {
  const Lock lock(batches_mutex_);
  --batches_;
  batch_ended_.notify_one();
}

bool Pager::FetchInBatches(std::span<const HeldNode> nodes, const Warming& how) {
  constexpr size_t kBatch = 128;
  constexpr uint16_t kAgeOfAGuess = 100;
  std::atomic<size_t> next = 0;
  std::atomic<bool> given_up = false;
  const auto work = [&] {
    for (size_t first = 0; !given_up && (first = next.fetch_add(kBatch)) < nodes.size();) {
      BeginBatch();
      const absl::Cleanup done = [this] { EndBatch(); };
      std::vector<Node*> absent;
      for (const HeldNode& node : nodes.subspan(first, std::min(nodes.size() - first, kBatch))) {
        if (!node->IsInRam()) absent.push_back(node.get());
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
  while (others.size() + 1 < std::min(how.threads, nodes.size() / kBatch)) {
    others.emplace_back([&work] {
      WatchThisThread("warming", SignOfLife::kCpuTime);
      work();
    });
  }
  work();
  others.clear();
  return !given_up;
}

}  // namespace coppice
