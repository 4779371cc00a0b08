#include "pages/merkle.h"

#include <thread>

#include "pages/page_tree.h"
#include "pages/sha256_lanes.h"

namespace coppice {

bool IsHashed(const Node* node) { return node == nullptr || node->Is(Node::kHashed); }

namespace {

// Trees that share the node may hash it at the same time. The first to finish records it.
void RecordHash(Node& node, const Hash& hash) {
  if ((node.flags.fetch_or(Node::kHashing) & Node::kHashing) == 0) {
    node.hash = hash;
    node.flags.fetch_or(Node::kHashed);
  }
  while (!node.Is(Node::kHashed)) std::this_thread::yield();
}

// The first of a subtree's unhashed nodes, by level, so that many can be hashed at once. One Access
// keeps them all alive, so it takes no references. It never waits for the pager, since a node loses
// its body only after it has been hashed.
class UnhashedNodes {
 public:
  explicit UnhashedNodes(Pool& pool) : access_(pool) {}

  // Returns whether there was room for all of the subtree.
  bool Gather(Node& node) {
    if (const auto* children =
            node.level > 0 ? static_cast<Children*>(node.body.load()) : nullptr) {
      // Each is a cache miss, and this way they overlap.
      for (const Node* child : *children) {
        if (child != nullptr) __builtin_prefetch(child);
      }
      std::array<Node*, kFanout> unhashed;
      size_t count = 0;
      for (Node* child : *children) {
        if (IsHashed(child)) continue;
        const auto* body = static_cast<const char*>(child->body.load());
        for (size_t at = 0; body != nullptr && at < sizeof(Children); at += 64) {
          __builtin_prefetch(body + at);
        }
        unhashed[count++] = child;
      }
      for (Node* child : std::span(unhashed).first(count)) {
        if (!Gather(*child)) return false;
      }
    }
    if (total_ == kMostNodes) return false;
    ++total_;
    nodes_[node.level][counts_[node.level]++] = &node;
    return true;
  }

  // Likewise for one part of it, without the branches that the parts share.
  bool GatherPart(Node& node, unsigned part) {
    const auto* children =
        node.level > kPartLevel ? static_cast<Children*>(node.body.load()) : nullptr;
    for (size_t slot = 0; children != nullptr && slot < kFanout; ++slot) {
      const bool is_part = node.level == kPartLevel + 1;
      Node* child = (*children)[slot];
      if ((is_part && slot % PageTree::kHashParts != part) || IsHashed(child)) continue;
      if (!(is_part ? Gather(*child) : GatherPart(*child, part))) return false;
    }
    return true;
  }

  void HashAll() {
    for (int level = 0; level < kLevels; ++level) {
      for (size_t first = 0; first < counts_[level]; first += kMostSha256Lanes) {
        HashTogether({&nodes_[level][first], std::min(kMostSha256Lanes, counts_[level] - first)});
      }
    }
  }

 private:
  static constexpr size_t kMostNodes = 256;
  static constexpr int kPartLevel = 2;  // Its subtrees, of 4 MiB, are dealt out among the parts.

  // They are of one level, and their children are hashed.
  static void HashTogether(std::span<Node* const> candidates) {
    const uint8_t level = candidates[0]->level;
    std::array<std::array<Hash, kFanout>, kMostSha256Lanes> branches;
    std::array<const std::byte*, kMostSha256Lanes> bodies;
    std::array<Node*, kMostSha256Lanes> nodes;
    const size_t body_bytes = level == 0 ? kPageBytes : sizeof branches[0];
    size_t count = 0;
    for (Node* node : candidates) {
      const void* body = node->body.load();
      if (IsHashed(node)) continue;
      if (level > 0) {
        for (size_t slot = 0; const Node* child : *static_cast<const Children*>(body)) {
          branches[count][slot++] = child != nullptr ? child->hash : kHoleHash;
        }
        body = &branches[count];
      }
      bodies[count] = static_cast<const std::byte*>(body);
      if (IsAllZero({bodies[count], body_bytes})) {
        RecordHash(*node, kHoleHash);
      } else {
        nodes[count++] = node;
      }
    }
    std::array<Hash, kMostSha256Lanes> hashes;
    Sha256Each({level, std::span(bodies).first(count), body_bytes}, std::span(hashes).first(count));
    for (size_t i = 0; i < count; ++i) RecordHash(*nodes[i], hashes[i]);
  }

  const Pool::Access access_;
  std::array<std::array<Node*, kMostNodes>, kLevels> nodes_;
  std::array<size_t, kLevels> counts_ = {};
  size_t total_ = 0;
};

bool PagesDiffer(Pool& pool, Node* left, Node* right) {
  const Pool::Access access(pool);
  if (left == nullptr) std::swap(left, right);
  std::array<std::byte, kPageBytes> left_scratch, right_scratch;
  const PageBytes bytes = pool.BytesOf(*left, left_scratch);
  if (right == nullptr) return !IsAllZero(bytes);
  return std::memcmp(bytes.data(), pool.BytesOf(*right, right_scratch).data(), kPageBytes) != 0;
}

}  // namespace

bool HashSlice(Pool& pool, Node* node) {
  if (IsHashed(node)) return true;
  UnhashedNodes slice(pool);
  const bool is_all = slice.Gather(*node);
  slice.HashAll();
  return is_all;
}

bool HashSliceOfPart(Pool& pool, Node* node, unsigned part) {
  if (IsHashed(node)) return true;
  UnhashedNodes slice(pool);
  const bool is_all = slice.GatherPart(*node, part);
  slice.HashAll();
  return is_all;
}

const Hash& HashOf(Pool& pool, Node* node) {
  while (!HashSlice(pool, node)) continue;
  return node != nullptr ? node->hash : kHoleHash;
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

uint64_t CountDataUnder(Pool& pool, Node* node, int level, uint64_t first, uint64_t end) {
  const bool hashed = IsHashed(node);
  if (hashed && HashOf(pool, node) == kHoleHash) return 0;
  if (level == 0) return hashed || PagesDiffer(pool, node, nullptr) ? 1 : 0;
  const HeldChildren children(pool, node);
  const uint64_t span = PagesUnder(level - 1);
  uint64_t count = 0;
  for (uint64_t start = first / span * span; start < end; start += span) {
    count += CountDataUnder(pool, children[start / span], level - 1, std::max(first, start) - start,
                            std::min(end - start, span));
  }
  return count;
}

}  // namespace coppice
