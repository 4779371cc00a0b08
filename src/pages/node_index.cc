#include "pages/node_index.h"

namespace coppice {
namespace {

// Fails if the node is dying.
bool TryAcquire(Node& node) {
  uint32_t references = node.references.load();
  while (references != 0) {
    const uint32_t more = references >= Node::kSaturatedFrom ? Node::kSaturated : references + 1;
    if (node.references.compare_exchange_weak(references, more)) return true;
  }
  return false;
}

}  // namespace

Node* NodeIndex::FindOrInsert(Node& node) {
  Shard& shard = ShardOf(node);
  const Lock lock(shard.mutex);
  if (const auto found = shard.nodes.find(&node); found != shard.nodes.end()) {
    if (TryAcquire(**found)) return *found;
    shard.nodes.erase(found);
  }
  const size_t capacity = shard.nodes.capacity();
  shard.nodes.insert(&node);
  CountResize(capacity, shard.nodes.capacity());
  node.flags |= Node::kIndexed;
  node.AddReference();
  return &node;
}

Node* NodeIndex::Find(const Hash& hash) {
  Node probe{.hash = hash};
  Shard& shard = ShardOf(probe);
  const Lock lock(shard.mutex);
  for (; probe.level < kLevels; ++probe.level) {
    const auto found = shard.nodes.find(&probe);
    if (found != shard.nodes.end()) return TryAcquire(**found) ? *found : nullptr;
  }
  return nullptr;
}

void NodeIndex::Erase(Node& node) {
  Shard& shard = ShardOf(node);
  const Lock lock(shard.mutex);
  const auto found = shard.nodes.find(&node);
  if (found == shard.nodes.end() || *found != &node) return;
  shard.nodes.erase(found);
  const size_t capacity = shard.nodes.capacity();
  if (shard.nodes.size() > capacity / 8) return;
  shard.nodes.rehash(0);
  CountResize(capacity, shard.nodes.capacity());
}

void NodeIndex::VisitShard(size_t number, absl::FunctionRef<void(Node&)> visit) {
  Shard& shard = shards_[number];
  const Lock lock(shard.mutex);
  for (Node* node : shard.nodes) visit(*node);
}

void NodeIndex::CountResize(size_t old_capacity, size_t new_capacity) {
  constexpr size_t kSlotBytes = sizeof(void*) + 1;
  if (new_capacity != old_capacity) bytes_ += (new_capacity - old_capacity) * kSlotBytes;
}

}  // namespace coppice
