#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "pages/epochs.h"
#include "pages/ledger.h"
#include "pages/node.h"
#include "pages/node_index.h"
#include "pages/page.h"
#include "pages/retired_frames.h"
#include "pages/slab.h"

namespace coppice {

class PageTree;
class Pager;

// The frames and tree nodes of all the page trees on a host. Thread-safe; outlives its trees.
//
// Allocation never fails. The budget is kept from above, by stopping machines between instructions.
class Pool {
 public:
  Pool();
  ~Pool();

  // While one of these exists, the pool takes no frame away from a page that the calling thread
  // asks for. Hold one briefly, around any use of a raw pointer from a PageTree. They may nest.
  //
  // Raw pointers from an earlier Access remain good only if that had the same epoch(), or as
  // retired_frames() says.
  class Access : public Epochs::Reader {
   public:
    explicit Access(Pool& pool) : Reader(pool.epochs_) {}
  };

  const RetiredFrames& retired_frames() const { return *retired_frames_; }
  Ledger& ledger() { return *ledger_; }

  // What the trees hold. It is exact whenever no other thread is changing one.
  uint64_t used_bytes() const;
  uint64_t frame_count() const { return frames_.used_blocks(); }
  uint64_t node_count() const { return nodes_.used_blocks(); }
  const CompressedPages& compressed_pages() const { return compressed_; }
  // What the kernel charges the process for: used_bytes, and the spare memory kept for reuse.
  uint64_t resident_bytes() const;

  // Faults memory in until `spare_bytes` of pages can be written without waiting for the kernel.
  void Prefault(uint64_t spare_bytes);
  // The same for one huge page at most, so it takes no longer than an allocation may.
  void KeepSpareFrames(uint64_t spare_bytes);
  // Returns spare memory beyond about `spare_bytes` to the kernel.
  void Trim(uint64_t spare_bytes);

  // The rest is for the code in this folder.

  // With one reference. A page's bytes are unspecified, and a branch's children are holes.
  Node* NewNode(int level);
  static Node* Acquire(Node* node) {
    if (node != nullptr) node->AddReference();
    return node;
  }
  void Release(Node* node);
  // The nodes that may outlive all of their references, because their counts are saturated.
  std::vector<Node*> saturated_nodes() const;

  Node& NoteUse(Node& node) const {
    // Most nodes are shared between CPUs, which must not take turns to write to them.
    const uint16_t tick = tick_.load(std::memory_order_relaxed);
    if (node.used_at.load(std::memory_order_relaxed) != tick) {
      node.used_at.store(tick, std::memory_order_relaxed);
      ledger_->NoteUsed(node);
    }
    return node;
  }

  // Brings a page into RAM, and perhaps some of its siblings. Returns how many.
  uint64_t FetchAround(const PageTree& tree, PageIndex index, const Children& siblings);
  // Says that a scan of the tree has reached this page, whether or not that is in RAM.
  void ReadAheadOf(const PageTree& tree, PageIndex index);

  // These need an Access, and may block to bring the body into RAM.
  std::byte* FrameOf(Node& page) { return static_cast<std::byte*>(BodyOf(page)); }
  Children& ChildrenOf(Node& branch) { return *static_cast<Children*>(BodyOf(branch)); }
  // For reading a page once. One that is compressed stays so, and its bytes are put in `scratch`.
  PageBytes BytesOf(Node& page, std::array<std::byte, kPageBytes>& scratch);

 private:
  friend class Pager;

  void* BodyOf(Node& node) {
    void* body = node.body.load();
    return body != nullptr ? body : Fetch(node);
  }
  void* Fetch(Node& node);
  void NoteSaturated(Node& node);
  void* NewBody(int level);
  void FreeBody(int level, void* body);

  Slab frames_{kPageBytes};
  Slab children_{sizeof(Children)};
  Slab nodes_{sizeof(Node)};
  CompressedPages compressed_;
  Epochs epochs_;
  const std::unique_ptr<RetiredFrames> retired_frames_ = std::make_unique<RetiredFrames>();
  const std::unique_ptr<Ledger> ledger_ = std::make_unique<Ledger>();
  NodeIndex index_;
  Pager* pager_ = nullptr;
  std::atomic<uint16_t> tick_{0};
  mutable Mutex saturated_mutex_;
  std::set<Node*> saturated_ ABSL_GUARDED_BY(saturated_mutex_);
};

// One reference to a node, or to a hole.
class HeldNode {
 public:
  HeldNode(Pool& pool, Node* acquired) : pool_(&pool), node_(acquired) {}
  HeldNode(HeldNode&& other) noexcept : pool_(other.pool_), node_(other.release()) {}
  ~HeldNode() { pool_->Release(node_); }

  Node* get() const { return node_; }
  Node* operator->() const { return node_; }
  Node* release() { return std::exchange(node_, nullptr); }

 private:
  Pool* pool_;
  Node* node_;
};

// References to a branch's children, with which a long walk need not hold an Access.
class HeldChildren {
 public:
  HeldChildren(Pool& pool, Node* branch);
  ~HeldChildren();
  HeldChildren(const HeldChildren&) = delete;
  HeldChildren& operator=(const HeldChildren&) = delete;

  Node* operator[](uint64_t slot) const { return children_[slot]; }

 private:
  Pool& pool_;
  std::array<Node*, kFanout> children_{};
};

}  // namespace coppice
