// Letting another pool open trees that are only in this one.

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
  Shared shared{.replaced = MergeFiles(files, threads)};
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

}  // namespace coppice
