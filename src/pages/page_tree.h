#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "pages/page.h"
#include "pages/pool.h"

namespace coppice {

// A fixed-size array of bytes, kept as a radix tree of counted pages. Holes are zero and cost
// nothing. Copying a tree takes one reference, and the first write to a shared page copies it.
//
// Anything that reads or writes may have to wait for a Pager, and then may throw PageUnavailable.
//
// One tree is for one thread at a time, or many that only read. Its copies are independent of it.
class PageTree {
 public:
  static constexpr uint64_t kMaxPages = uint64_t{1} << 40;

  PageTree(Pool& pool, uint64_t page_count);
  PageTree(const PageTree&);
  PageTree(PageTree&&) noexcept;
  PageTree& operator=(const PageTree&);
  PageTree& operator=(PageTree&&) noexcept;
  ~PageTree();

  Pool& pool() const { return *pool_; }
  uint64_t page_count() const { return page_count_; }
  uint64_t size_bytes() const { return page_count_ * kPageBytes; }

  // Raw pointers to one page. They need a Pool::Access, and may block to bring the page into RAM.
  // Either is good until that page is next replaced: by ShareFrom, Discard, or a WritablePage that
  // returns another address. Stop writing through one before the page is shared or hashed.
  // Two readable pointers to the same page may differ, so keep track of them by index.
  const std::byte* ReadablePage(PageIndex index) const;
  std::byte* WritablePage(PageIndex index);

  // These take their own Pool::Access. The range must lie within the tree.
  void Read(uint64_t offset_bytes, std::span<std::byte> out) const;
  void Write(uint64_t offset_bytes, std::span<const std::byte> in);

  // Makes page `to` a shared view of `source`'s page `from`, without reading or copying it.
  void ShareFrom(const PageTree& source, PageIndex from, PageIndex to);
  // Turns pages back into holes.
  void Discard(PageIndex first, uint64_t count);
  // Extends the tree with holes.
  void Grow(uint64_t page_count);

  // Hashes depend on the size and bytes alone: a page of zeros is the same as a hole. They are
  // remembered, so each call costs what changed since the last.
  Hash RootHash() const;
  // Whether nothing has. Then no pointer from WritablePage can still be in use.
  bool IsHashed() const;
  // Hashes up to 1 MiB of what has changed, and says whether that was all. It never waits.
  bool HashSlice() const;
  // The same for one of kHashParts, which threads can hash at once. HashSlice then does the rest.
  static constexpr unsigned kHashParts = 4;
  bool HashSliceOfPart(unsigned part) const;
  Hash PageHash(PageIndex index) const;
  // The same, but only if it is remembered. It needs a Pool::Access.
  std::optional<Hash> KnownPageHash(PageIndex index) const;

  // Visits, in order, each page whose bytes differ. Shared subtrees are skipped unread. The
  // shorter tree counts as extended with holes.
  void Diff(const PageTree& other, absl::FunctionRef<void(PageIndex)> visit) const;

  // How many of these pages are not all zeros.
  uint64_t CountData(PageIndex first, uint64_t count) const;
  // Visits, in order, each page that is not all zeros.
  void ForEachPage(absl::FunctionRef<void(PageIndex, std::span<const std::byte>)> visit) const;

  // How many pages this object has had to allocate, or bring back into RAM. A copy starts again
  // from zero.
  uint64_t pages_allocated() const { return pages_allocated_.load(std::memory_order_relaxed); }

  // From the first call on, this object notes the pages that are asked of it, up to a limit. Each
  // call returns those since the last, in order and with repeats. A copy notes nothing.
  std::vector<PageIndex> TakeTrace() const;

  // For the code in this folder. The second constructor takes over a reference to `root`.
  static int HeightFor(uint64_t page_count);
  PageTree(Pool& pool, uint64_t page_count, Node* root);
  // Records that a scan has reached this region of the tree, and returns the one it reached before.
  uint64_t NoteScanned(uint64_t region) const { return scanned_region_.exchange(region); }
  Node* root() const { return root_.load(std::memory_order_relaxed); }

 private:
  using Slot = std::atomic<Node*>;

  void Trace(PageIndex index) const;
  void NoteShared(PageIndex index) const;
  const Children* FindSiblings(PageIndex index) const;
  Node* FindPage(PageIndex index) const;
  const std::byte* BytesOfChild(const Children* siblings, PageIndex index) const;
  // These make nodes this tree's alone, copying those that are not.
  Node& Own(Slot& slot, int level);
  Children& OwnPathTo(PageIndex index);
  void DiscardUnder(Slot& slot, int level, uint64_t first, uint64_t end);

  Pool* pool_;
  Slot root_;
  uint64_t page_count_;
  int height_;
  mutable std::atomic<uint64_t> pages_allocated_ = 0;
  mutable std::atomic<uint64_t> scanned_region_ = UINT64_MAX;
  // The pages that ShareFrom has last taken from this tree, one after another.
  mutable std::atomic<uint64_t> shared_run_first_ = 0, shared_run_end_ = 0;
  mutable std::unique_ptr<std::vector<PageIndex>> trace_;
};

}  // namespace coppice
