#include "pages/recount.h"

#include <absl/container/flat_hash_map.h>

#include "pages/blob.h"

namespace coppice {
namespace {

class Recounter {
 public:
  absl::Status Reach(const Node* node) {
    if (node == nullptr) return absl::OkStatus();
    // Most nodes have one reference, and leaving them out keeps the table small. One that has more
    // than it says is counted twice, and so makes the totals wrong.
    if (node->references != 1 && ++reached_[node] > 1) return absl::OkStatus();
    ++found_.nodes;
    RETURN_IF_ERROR(CheckCopy(*node));
    const void* body = node->body;
    if (body == nullptr) return absl::OkStatus();
    if (node->level == 0) {
      ++found_.pages;
      return CheckPage(*node, {static_cast<const std::byte*>(body), kPageBytes});
    }
    for (const auto& child : *static_cast<const Children*>(body)) RETURN_IF_ERROR(Reach(child));
    return absl::OkStatus();
  }

  absl::StatusOr<Recounted> Compare(const Pool& pool) const {
    for (const auto& [node, references] : reached_) {
      if (node->references == references || node->IsSaturated()) continue;
      return absl::DataLossError(fmt::format("a node of level {} counts {} references, but has {}",
                                             node->level, node->references.load(), references));
    }
    for (const auto& [copy, references] : copies_) {
      if (copy->references() == references) continue;
      return absl::DataLossError(fmt::format("a compressed page counts {} references, but has {}",
                                             copy->references(), references));
    }
    if (copies_.size() != pool.compressed_pages().count()) {
      return absl::DataLossError(
          fmt::format("the pool holds {} compressed pages, but its trees reach {}",
                      pool.compressed_pages().count(), copies_.size()));
    }
    if (found_.pages == pool.frame_count() && found_.nodes == pool.node_count()) return found_;
    return absl::DataLossError(
        fmt::format("the pool holds {} pages and {} nodes, but its trees reach {} and {}",
                    pool.frame_count(), pool.node_count(), found_.pages, found_.nodes));
  }

 private:
  absl::Status CheckCopy(const Node& page) {
    const CompressedPage* copy = page.compressed;
    if (copy == nullptr) return absl::OkStatus();
    const CompressedPage* link = copy;
    while (link != nullptr && ++copies_[link] == 1) link = link->base();
    std::array<std::byte, kPageBytes> bytes;
    copy->Decompress(bytes.data());
    return CheckPage(page, bytes);
  }

  static absl::Status CheckPage(const Node& page, std::span<const std::byte> bytes) {
    if (!page.Is(Node::kHashed)) return absl::OkStatus();
    const Hash hash = IsAllZero(bytes) ? kHoleHash : HashOfBlob(NodeBlob(0, bytes));
    if (hash == page.hash) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("page {} changed after it was hashed", ToHex(page.hash)));
  }

  absl::flat_hash_map<const Node*, uint32_t> reached_;
  absl::flat_hash_map<const CompressedPage*, uint32_t> copies_;
  Recounted found_{};
};

}  // namespace

absl::StatusOr<Recounted> Recount(Pool& pool, std::span<const PageTree* const> trees) {
  Recounter recounter;
  for (const PageTree* tree : trees) RETURN_IF_ERROR(recounter.Reach(tree->root()));
  for (const Node* node : pool.saturated_nodes()) RETURN_IF_ERROR(recounter.Reach(node));
  return recounter.Compare(pool);
}

}  // namespace coppice
