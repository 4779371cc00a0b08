#include "pages/footprint.h"

#include <absl/container/flat_hash_map.h>

namespace coppice {
namespace {

// Adds up nodes, each when it has been reached by its first reference, or by its last.
class Tally {
 public:
  enum class When { kFirstReference, kLastReference };
  explicit Tally(When when) : when_(when) {}

  uint64_t BytesOf(std::span<const PageTree* const> trees) {
    uint64_t bytes = 0;
    for (const PageTree* tree : trees) {
      const Pool::Access access(tree->pool());
      bytes += BytesUnder(tree->root());
    }
    return bytes;
  }

 private:
  uint64_t BytesUnder(const Node* node) {
    if (node == nullptr) return 0;
    const uint32_t references = node->references.load(std::memory_order_relaxed);
    if (references > 1 && ++reached_[node] != (when_ == When::kLastReference ? references : 1)) {
      return 0;
    }
    const void* body = node->body.load(std::memory_order_acquire);
    if (node->level == 0) {
      const CompressedPage* copy = node->compressed.load();
      return sizeof(Node) + (body ? kPageBytes : 0) + (copy ? copy->footprint_bytes() : 0);
    }
    if (body == nullptr) return sizeof(Node);
    uint64_t bytes = sizeof(Node) + sizeof(Children);
    for (const auto& child : *static_cast<const Children*>(body)) bytes += BytesUnder(child);
    return bytes;
  }

  const When when_;
  absl::flat_hash_map<const Node*, uint32_t> reached_;
};

}  // namespace

uint64_t PrivateBytes(std::span<const PageTree* const> trees) {
  return Tally(Tally::When::kLastReference).BytesOf(trees);
}

uint64_t ReachableBytes(std::span<const PageTree* const> trees) {
  return Tally(Tally::When::kFirstReference).BytesOf(trees);
}

}  // namespace coppice
