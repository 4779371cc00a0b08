#include "pages/merkle.h"

#include <thread>

namespace coppice {
namespace {

Hash ComputeHash(Pool& pool, Node& node) {
  const std::string blob = BlobOf(pool, node);
  return IsAllZero(BodyOfBlob(blob)) ? kHoleHash : HashOfBlob(blob);
}

bool IsHashed(const Node* node) { return node == nullptr || node->Is(Node::kHashed); }

bool PagesDiffer(Pool& pool, Node* left, Node* right) {
  const Pool::Access access(pool);
  if (left == nullptr) std::swap(left, right);
  std::array<std::byte, kPageBytes> left_scratch, right_scratch;
  const PageBytes bytes = pool.BytesOf(*left, left_scratch);
  if (right == nullptr) return !IsAllZero(bytes);
  return std::memcmp(bytes.data(), pool.BytesOf(*right, right_scratch).data(), kPageBytes) != 0;
}

}  // namespace

const Hash& HashOf(Pool& pool, Node* node) {
  if (node == nullptr) return kHoleHash;
  if (node->Is(Node::kHashed)) return node->hash;

  // Trees that share the node may hash it at the same time. The first to finish records it.
  const Hash hash = ComputeHash(pool, *node);
  if ((node->flags.fetch_or(Node::kHashing) & Node::kHashing) == 0) {
    node->hash = hash;
    node->flags.fetch_or(Node::kHashed);
  }
  while (!node->Is(Node::kHashed)) std::this_thread::yield();
  return node->hash;
}

std::string BlobOf(Pool& pool, Node& node) {
  if (node.level == 0) {
    const Pool::Access access(pool);
    std::array<std::byte, kPageBytes> scratch;
    return NodeBlob(0, pool.BytesOf(node, scratch));
  }
  const HeldChildren children(pool, &node);
  std::array<Hash, kFanout> hashes;
  for (uint64_t slot = 0; slot < kFanout; ++slot) hashes[slot] = HashOf(pool, children[slot]);
  return NodeBlob(node.level, std::as_bytes(std::span(hashes)));
}

void DiffNodes(Pool& pool, Node* left, Node* right, int level, uint64_t first,
               absl::FunctionRef<void(PageIndex)> visit) {
  if (left == right) return;
  const bool hashed = IsHashed(left) && IsHashed(right);
  if (hashed && HashOf(pool, left) == HashOf(pool, right)) return;
  if (level == 0) {
    if (hashed || PagesDiffer(pool, left, right)) visit(PageIndex{first});
    return;
  }
  const HeldChildren lefts(pool, left);
  const HeldChildren rights(pool, right);
  for (uint64_t slot = 0; slot < kFanout; ++slot) {
    DiffNodes(pool, lefts[slot], rights[slot], level - 1, first + slot * PagesUnder(level - 1),
              visit);
  }
}

}  // namespace coppice
