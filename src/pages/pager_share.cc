// Letting another pool open trees that are only in this one.

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "pages/merkle.h"
#include "pages/pager.h"

namespace coppice {
namespace {

// A page that was last used this long before the latest is not worth a place in the list.
constexpr uint16_t kHotTicks = 20;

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
    if (node.get() != nullptr && node->IsResident()) blobs[i] = BlobOf(pool_, *node.get());
  }
  return blobs;
}

std::vector<Hash> Pager::Hottest(const StateFiles& files, size_t limit) {
  // A branch's own age says little, since the first write below it leaves it behind. So every page
  // is looked at, and a branch is as young as its youngest.
  absl::flat_hash_map<Node*, uint16_t> ages;
  uint16_t youngest = UINT16_MAX;
  const auto is_hot = [&](uint16_t age) { return age < UINT16_MAX && age - kHotTicks <= youngest; };
  const auto visit = [&](const auto& self, Node* node) -> uint16_t {
    const void* body = node == nullptr ? nullptr : node->body.load();
    if (body == nullptr) return UINT16_MAX;
    uint16_t age = node->level == 0 ? AgeOf(*node) : UINT16_MAX;
    if (node->level > 0) {
      const auto& children = *static_cast<const Children*>(body);
      for (const auto& child : children) __builtin_prefetch(child.load(std::memory_order_relaxed));
      for (Node* child : children) age = std::min(age, self(self, child));
    }
    youngest = std::min(youngest, age);
    if (is_hot(age)) ages.emplace(node, age);
    return age;
  };
  const Pool::Access access(pool_);
  for (const auto& [name, file] : files) {
    if (const auto* tree = std::get_if<PageTree>(&file)) visit(visit, tree->root());
  }

  std::vector<std::tuple<uint16_t, int, Node*>> ranked;
  for (const auto& [node, age] : ages) {
    if (is_hot(age)) ranked.emplace_back(age, -node->level, node);
  }
  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), limit));
  std::vector<Hash> hashes;
  hashes.reserve(ranked.size());
  for (const auto& [age, depth, node] : ranked) hashes.push_back(HashOf(pool_, node));
  return hashes;
}

}  // namespace coppice
