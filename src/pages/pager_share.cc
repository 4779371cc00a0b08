// Letting another pool open trees that are only in this one.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <climits>

#include "pages/merkle.h"
#include "pages/pager.h"

namespace coppice {
namespace {

void AddAllBlobs(Pool& pool, Node* node, std::vector<std::string>& blobs) {
  if (HashOf(pool, node) == kHoleHash) return;
  blobs.push_back(BlobOf(pool, *node));
  if (node->level == 0) return;
  const HeldChildren children(pool, node);
  for (uint64_t slot = 0; slot < kFanout; ++slot) AddAllBlobs(pool, children[slot], blobs);
}

}  // namespace

absl::StatusOr<Pager::Shared> Pager::Share(const StateFiles& files, int threads) try {
  RETURN_IF_ERROR(Merge(files, threads));
  Shared shared;
  Manifest manifest;
  for (const auto& [name, file] : files) {
    const PageTree tree = TreeOf(pool_, file);
    manifest.push_back({name, SizeOf(file), HashOf(pool_, tree.root())});
    if (std::holds_alternative<std::string>(file)) {
      AddAllBlobs(pool_, tree.root(), shared.loose);
    } else if (manifest.back().root != kHoleHash) {
      // The index may know a twin in its place, which nothing here keeps alive.
      shared.loose.push_back(BlobOf(pool_, *tree.root()));
    }
  }
  shared.checkpoint = HashOfBlob(shared.loose.emplace_back(ManifestBlob(manifest)));
  return shared;
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

std::vector<std::string> Pager::Peek(std::span<const Hash> hashes) {
  std::vector<std::string> blobs(hashes.size());
  for (size_t i = 0; i < hashes.size(); ++i) {
    const HeldNode node(pool_, pool_.index_.Find(hashes[i]));
    if (node.get() != nullptr && node->IsInRam()) blobs[i] = BlobOf(pool_, *node.get());
  }
  return blobs;
}

std::vector<Hash> Pager::Hottest(const StateFiles& files, size_t limit, uint16_t ticks) {
  const Pool::Access access(pool_);
  std::vector<Node*> roots;
  int oldest_hot = UINT16_MAX;
  for (const auto& [name, file] : files) {
    const auto* tree = std::get_if<PageTree>(&file);
    if (tree == nullptr || tree->root() == nullptr) continue;
    roots.push_back(tree->root());
    oldest_hot = std::min(oldest_hot, AgeOf(*tree->root()) + ticks);
  }
  // A cold branch has no hot pages. But the first write below one leaves it behind, so a warm one
  // is as young as its youngest page.
  std::vector<std::tuple<int, int, Node*>> ranked;
  // A guest can put one page in millions of places, so each node is visited once.
  absl::flat_hash_map<const Node*, int> ages_of_shared;
  const auto visit = [&](const auto& self, Node* node) -> int {
    const void* body = node == nullptr ? nullptr : node->body.load();
    if (body == nullptr || AgeOf(*node) > oldest_hot) return INT_MAX;
    const bool is_shared = node->references > 1;
    if (is_shared && ages_of_shared.contains(node)) return ages_of_shared[node];
    int age = node->level == 0 ? AgeOf(*node) : INT_MAX;
    if (node->level > 0) {
      const auto& children = *static_cast<const Children*>(body);
      for (const auto& child : children) __builtin_prefetch(child.load(std::memory_order_relaxed));
      for (Node* child : children) age = std::min(age, self(self, child));
    }
    if (is_shared) ages_of_shared[node] = age;
    if (age != INT_MAX) ranked.emplace_back(age, -node->level, node);
    return age;
  };
  for (Node* root : roots) visit(visit, root);

  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), limit));
  std::vector<Hash> hashes;
  hashes.reserve(ranked.size());
  for (const auto& [age, depth, node] : ranked) hashes.push_back(HashOf(pool_, node));
  return hashes;
}

}  // namespace coppice
