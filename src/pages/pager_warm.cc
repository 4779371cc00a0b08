// Filling trees ahead of need.

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <thread>

#include "base/watchdog.h"
#include "pages/pager.h"

namespace coppice {
namespace {

// Linux hands out memory, and ext4 blocks, in runs of up to about this size: 4 MiB.
constexpr int kRegionLevel = 2;

// False if another read-ahead has the node already. A claim ends when the node comes into RAM.
bool Claim(Node& absent) {
  return !absent.Is(Node::kReadingAhead) &&
         (absent.flags.fetch_or(Node::kReadingAhead) & Node::kReadingAhead) == 0;
}

// A node that is not in RAM is indexed, so holding it cannot make its tree copy anything.
void ClaimAbsent(Pool& pool, Node* node, std::vector<HeldNode>& absent) {
  if (node == nullptr) return;
  if (!node->IsInRam()) {
    if (Claim(*node)) absent.emplace_back(pool, Pool::Acquire(node));
    return;
  }
  const void* body = node->body.load();
  if (node->level == 0 || body == nullptr) return;
  for (Node* child : *static_cast<const Children*>(body)) ClaimAbsent(pool, child, absent);
}

// The branch above a region, unless a branch on the way to it is not in RAM.
Node* RegionOf(const PageTree& tree, uint64_t region) {
  if (region >= (tree.page_count() + PagesUnder(kRegionLevel) - 1) / PagesUnder(kRegionLevel)) {
    return nullptr;
  }
  const PageIndex first{region * PagesUnder(kRegionLevel)};
  Node* node = tree.root();
  while (node != nullptr && node->level > kRegionLevel) {
    const auto* children = static_cast<const Children*>(node->body.load());
    node = children == nullptr ? nullptr : (*children)[SlotOf(first, node->level)].load();
  }
  return node;
}

}  // namespace

// A scan that has come from a neighbouring region is taken to go on through the next few.
void Pager::ReadAheadOf(const PageTree& tree, PageIndex index) {
  constexpr int64_t kRegionsAhead = 3;
  if (!read_ahead_) return;
  const uint64_t region = static_cast<uint64_t>(index) / PagesUnder(kRegionLevel);
  const auto moved = static_cast<int64_t>(region - tree.NoteScanned(region));
  if (moved == 0) return;
  const int64_t ahead = std::abs(moved) <= kRegionsAhead + 1 ? kRegionsAhead : 0;
  const Pool::Access access(pool_);
  for (int64_t step = 0; step <= ahead; ++step) {
    std::vector<HeldNode> absent;
    ClaimAbsent(pool_, RegionOf(tree, region + (moved > 0 ? step : -step)), absent);
    if (absent.empty()) continue;
    read_ahead_(std::move(absent));
    // NOLINTNEXTLINE(bugprone-use-after-move): what is left has been declined.
    for (const HeldNode& declined : absent) declined->flags &= ~Node::kReadingAhead;
  }
}

void Pager::Warm(std::span<const PageTree* const> trees, const Warming& how) {
  std::vector<HeldNode> roots;
  for (const PageTree* tree : trees) roots.emplace_back(pool_, Pool::Acquire(tree->root()));
  Warm(std::move(roots), how);
}

// A level at a time, so that branches come in batches too, and what trees share is fetched once.
void Pager::Warm(std::vector<HeldNode> nodes, const Warming& how) try {
  std::vector<HeldNode> level;
  absl::flat_hash_set<Node*> listed;
  const auto list = [&](Node* node) {
    if (node == nullptr) return;
    if (node->level == 0 && node->IsInRam()) return;
    if (listed.insert(node).second) level.emplace_back(pool_, Pool::Acquire(node));
  };
  for (const HeldNode& node : std::exchange(nodes, {})) list(node.get());
  while (!level.empty()) {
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
        if (child == nullptr || child->references - 1 > how.max_parents) continue;
        if (!how.reads_ahead || child->IsInRam() || Claim(*child)) list(child);
      }
    }
  }
} catch (const PageUnavailable&) {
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
  const size_t batch = how.batch_blobs;
  constexpr uint16_t kAgeOfAGuess = 100;
  std::atomic<size_t> next = 0;
  std::atomic<bool> given_up = false;
  const auto work = [&] {
    for (size_t first = 0; !given_up && (first = next.fetch_add(batch)) < nodes.size();) {
      if (how.before_batch) how.before_batch();
      BeginBatch();
      const absl::Cleanup done = [this] { EndBatch(); };
      std::vector<Node*> absent;
      for (const HeldNode& node : nodes.subspan(first, std::min(nodes.size() - first, batch))) {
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
  while (others.size() + 1 < std::min(how.threads, nodes.size() / batch)) {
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
