#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstring>
#include <vector>

#include "base/mutex.h"
#include "pages/node.h"

namespace coppice {

// Finds a pool's one node for a hash. It holds no references: a node leaves it when it dies.
// Thread-safe.
class NodeIndex {
 public:
  static constexpr size_t kShards = 1024;

  // Returns a new reference to the node that has this one's hash and level. If there is none, that
  // is this one, which must be hashed, and is indexed from now on.
  Node* FindOrInsert(Node& node);
  // A new reference to the node with this hash, or null.
  Node* Find(const Hash& hash);
  void Erase(Node& node);

  // No node of the shard is freed during the call, but some may have no references left.
  void VisitShard(size_t number, absl::FunctionRef<void(Node&)> visit);

  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  struct ByHash {
    size_t operator()(const Node* node) const {
      size_t bits;
      std::memcpy(&bits, node->hash.data(), sizeof(bits));
      return absl::Hash<size_t>()(bits);
    }
    bool operator()(const Node* left, const Node* right) const {
      return left->hash == right->hash && left->level == right->level;
    }
  };
  struct Shard {
    Mutex mutex;
    absl::flat_hash_set<Node*, ByHash, ByHash> nodes ABSL_GUARDED_BY(mutex);
  };

  Shard& ShardOf(const Node& node) { return shards_[(node.hash[8] << 8 | node.hash[9]) % kShards]; }
  void CountResize(size_t old_capacity, size_t new_capacity);

  std::vector<Shard> shards_{kShards};
  std::atomic<uint64_t> bytes_{0};
};

}  // namespace coppice
