#include "pages/pool.h"

#include "base/invariant.h"
#include "pages/pager.h"

namespace coppice {

Pool::Pool() = default;

// Parents come first, since freeing one releases its children.
Pool::~Pool() {
  for (int level = kLevels - 1; level >= 0; --level) {
    for (Node* node : saturated_nodes()) {
      if (node->level != level) continue;
      {
        const Lock lock(saturated_mutex_);
        saturated_.erase(node);
      }
      node->references = 1;
      Release(node);
    }
  }
}

uint64_t Pool::used_bytes() const {
  return frames_.used_bytes() + children_.used_bytes() + nodes_.used_bytes() + index_.bytes() +
         compressed_.bytes();
}

uint64_t Pool::resident_bytes() const {
  return frames_.resident_bytes() + children_.resident_bytes() + nodes_.resident_bytes() +
         index_.bytes() + compressed_.bytes();
}

// Scattered writes copy up to a branch for each page, but far fewer as a rule.
void Pool::Prefault(uint64_t spare_bytes) {
  frames_.Prefault(spare_bytes);
  nodes_.Prefault(spare_bytes / kPageBytes * sizeof(Node));
  children_.Prefault(spare_bytes / kPageBytes * sizeof(Children) / 8);
}

void Pool::KeepSpareFrames(uint64_t spare_bytes) {
  frames_.Prefault(std::min(spare_bytes, frames_.spare_bytes() + 1));
}

void Pool::Trim(uint64_t spare_bytes) {
  frames_.Trim(spare_bytes);
  nodes_.Trim(spare_bytes / 32);
  children_.Trim(spare_bytes / 32);
}

Node* Pool::NewNode(int level) {
  Node* node = new (nodes_.Allocate()) Node;
  node->level = level;
  node->body.store(NewBody(level), std::memory_order_relaxed);
  ledger_->NoteAllocated(*node);
  return &NoteUse(*node);
}

void Pool::Release(Node* node) {
  if (node == nullptr) return;
  const uint32_t references = node->references.fetch_sub(1, std::memory_order_acq_rel);
  if (references >= Node::kSaturatedFrom) [[unlikely]]
    return NoteSaturated(*node);
  if (references != 1) return;
  if (node->Is(Node::kIndexed)) index_.Erase(*node);
  ledger_->NoteFreed(*node);
  FreeBody(node->level, node->body.load(std::memory_order_acquire));
  compressed_.Release(node->compressed.load(std::memory_order_acquire));
  nodes_.Free(node);
}

void Pool::NoteSaturated(Node& node) {
  node.references.store(Node::kSaturated, std::memory_order_relaxed);
  const Lock lock(saturated_mutex_);
  saturated_.insert(&node);
}

std::vector<Node*> Pool::saturated_nodes() const {
  const Lock lock(saturated_mutex_);
  return {saturated_.begin(), saturated_.end()};
}

uint64_t Pool::FetchAround(const PageTree& tree, PageIndex index, const Children& siblings) {
  INVARIANT(pager_ != nullptr);
  return pager_->FetchAround(tree, index, siblings);
}

void Pool::ReadAheadOf(const PageTree& tree, PageIndex index) {
  if (pager_ != nullptr) pager_->ReadAheadOf(tree, index);
}

PageBytes Pool::BytesOf(Node& page, std::array<std::byte, kPageBytes>& scratch) {
  const auto* frame = static_cast<const std::byte*>(page.body.load());
  if (frame != nullptr) return PageBytes(frame, kPageBytes);
  const CompressedPage* copy = page.compressed.load();
  if (copy == nullptr) return PageBytes(FrameOf(page), kPageBytes);
  copy->Decompress(scratch.data());
  return scratch;
}

void* Pool::Fetch(Node& node) {
  INVARIANT(pager_ != nullptr);
  return pager_->Fetch(node);
}

void* Pool::NewBody(int level) {
  return level == 0 ? frames_.Allocate() : new (children_.Allocate()) Children{};
}

void Pool::FreeBody(int level, void* body) {
  if (body == nullptr) return;
  if (level == 0) return frames_.Free(body);
  const Children& children = *static_cast<Children*>(body);
  // The atomic subtractions would wait for their cache lines one by one.
  for (const auto& child : children) __builtin_prefetch(child.load(std::memory_order_relaxed), 1);
  for (const auto& child : children) Release(child);
  children_.Free(body);
}

HeldChildren::HeldChildren(Pool& pool, Node* branch) : pool_(pool) {
  if (branch == nullptr) return;
  const Pool::Access access(pool);
  const Children& children = pool.ChildrenOf(*branch);
  for (uint64_t slot = 0; slot < kFanout; ++slot) children_[slot] = Pool::Acquire(children[slot]);
}

HeldChildren::~HeldChildren() {
  for (Node* child : children_) pool_.Release(child);
}

}  // namespace coppice
