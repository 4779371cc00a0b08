#include "pages/page_tree.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "pages/merkle.h"

namespace coppice {
namespace {

alignas(kPageBytes) constexpr std::byte kZeroPage[kPageBytes] = {};

// Splits a range of bytes at page boundaries: visit(page, offset in page, offset in range, size).
void ForEachPiece(uint64_t offset_bytes, uint64_t size_bytes, auto visit) {
  for (uint64_t done = 0; done < size_bytes;) {
    const uint64_t within = (offset_bytes + done) % kPageBytes;
    const uint64_t piece = std::min(size_bytes - done, kPageBytes - within);
    visit(PageAt(offset_bytes + done), within, done, piece);
    done += piece;
  }
}

Node* CopyOf(Pool& pool, Node* original, int level) {
  if (level == 0) {
    const std::byte* bytes = original != nullptr ? pool.FrameOf(*original) : nullptr;
    Node* page = pool.NewNode(level);
    if (bytes != nullptr) {
      std::memcpy(pool.FrameOf(*page), bytes, kPageBytes);
    } else {
      std::memset(pool.FrameOf(*page), 0, kPageBytes);
    }
    return page;
  }
  if (original == nullptr) return pool.NewNode(level);
  // Whatever is used through the copy is the original's too, and makes that hot.
  const Children& children = pool.ChildrenOf(pool.NoteUse(*original));
  Node* branch = pool.NewNode(level);
  Children& copies = pool.ChildrenOf(*branch);
  // Each count is in a cache line of its own, and the atomic adds would wait for them one by one.
  for (const auto& child : children) __builtin_prefetch(child.load(std::memory_order_relaxed), 1);
  for (uint64_t slot = 0; slot < kFanout; ++slot) {
    copies[slot].store(Pool::Acquire(children[slot]), std::memory_order_relaxed);
  }
  return branch;
}

}  // namespace

int PageTree::HeightFor(uint64_t page_count) {
  INVARIANT(page_count <= kMaxPages);
  int height = 1;
  while (PagesUnder(height) < page_count) ++height;
  return height;
}

PageTree::PageTree(Pool& pool, uint64_t page_count, Node* root)
    : pool_(&pool), root_(root), page_count_(page_count), height_(HeightFor(page_count)) {}

PageTree::PageTree(Pool& pool, uint64_t page_count) : PageTree(pool, page_count, nullptr) {}

PageTree::PageTree(const PageTree& other)
    : PageTree(*other.pool_, other.page_count_, Pool::Acquire(other.root())) {}

PageTree::PageTree(PageTree&& other) noexcept
    : PageTree(*other.pool_, other.page_count_, other.root_.exchange(nullptr)) {
  pages_allocated_ = other.pages_allocated();
  trace_ = std::move(other.trace_);
}

PageTree& PageTree::operator=(const PageTree& other) { return *this = PageTree(other); }

PageTree& PageTree::operator=(PageTree&& other) noexcept {
  pool_->Release(root_.exchange(other.root_.exchange(nullptr)));
  pool_ = other.pool_;
  page_count_ = other.page_count_;
  height_ = other.height_;
  pages_allocated_ = other.pages_allocated();
  return *this;
}

PageTree::~PageTree() { pool_->Release(root()); }

void PageTree::Trace(PageIndex index) const {
  constexpr size_t kMaxTraced = 1 << 14;
  if (trace_->size() < kMaxTraced) trace_->push_back(index);
}

std::vector<PageIndex> PageTree::TakeTrace() const {
  if (trace_ == nullptr) trace_ = std::make_unique<std::vector<PageIndex>>();
  return std::exchange(*trace_, {});
}

inline const Children* PageTree::FindSiblings(PageIndex index) const {
  INVARIANT(static_cast<uint64_t>(index) < page_count_);
  if (trace_ != nullptr) [[unlikely]] {
    Trace(index);
  }
  Node* node = root();
  for (int level = height_; level > 1 && node != nullptr; --level) {
    node = pool_->ChildrenOf(pool_->NoteUse(*node))[SlotOf(index, level)];
  }
  return node != nullptr ? &pool_->ChildrenOf(pool_->NoteUse(*node)) : nullptr;
}

Node* PageTree::FindPage(PageIndex index) const {
  const Children* siblings = FindSiblings(index);
  return siblings != nullptr ? (*siblings)[SlotOf(index, 1)].load() : nullptr;
}

inline const std::byte* PageTree::BytesOfChild(const Children* siblings, PageIndex index) const {
  Node* page = siblings != nullptr ? (*siblings)[SlotOf(index, 1)].load() : nullptr;
  if (page == nullptr) return kZeroPage;
  if (!page->IsResident()) [[unlikely]] {
    pages_allocated_ += pool_->FetchAround(*this, index, *siblings);
  }
  return pool_->FrameOf(pool_->NoteUse(*page));
}

inline Node& PageTree::Own(Slot& slot, int level) {
  Node* node = slot.load(std::memory_order_relaxed);
  // The count is read first: another tree may have set flags just before it let go.
  if (node != nullptr && node->references.load(std::memory_order_acquire) == 1) {
    const uint8_t flags = node->flags.load(std::memory_order_relaxed);
    if ((flags & Node::kIndexed) == 0) {
      if (flags != 0) node->flags.store(0, std::memory_order_relaxed);
      pool_->ledger().NoteWritten(*node);
      return pool_->NoteUse(*node);
    }
  }
  Node* copy = CopyOf(*pool_, node, level);
  slot.store(copy, std::memory_order_relaxed);
  pool_->Release(node);
  if (level == 0) ++pages_allocated_;
  return *copy;
}

inline Children& PageTree::OwnPathTo(PageIndex index) {
  INVARIANT(static_cast<uint64_t>(index) < page_count_);
  if (trace_ != nullptr) [[unlikely]] {
    Trace(index);
  }
  Children* children = &pool_->ChildrenOf(Own(root_, height_));
  for (int level = height_; level > 1; --level) {
    children = &pool_->ChildrenOf(Own((*children)[SlotOf(index, level)], level - 1));
  }
  return *children;
}

const std::byte* PageTree::ReadablePage(PageIndex index) const {
  return BytesOfChild(FindSiblings(index), index);
}

std::byte* PageTree::WritablePage(PageIndex index) {
  Children& siblings = OwnPathTo(index);
  BytesOfChild(&siblings, index);  // So that a fetch reads ahead, and is counted.
  return pool_->FrameOf(Own(siblings[SlotOf(index, 1)], 0));
}

void PageTree::Read(uint64_t offset_bytes, std::span<std::byte> out) const {
  const Pool::Access access(*pool_);
  ForEachPiece(offset_bytes, out.size(), [&](PageIndex page, auto within, auto done, auto piece) {
    std::memcpy(out.data() + done, ReadablePage(page) + within, piece);
  });
}

void PageTree::Write(uint64_t offset_bytes, std::span<const std::byte> in) {
  const Pool::Access access(*pool_);
  ForEachPiece(offset_bytes, in.size(), [&](PageIndex page, auto within, auto done, auto piece) {
    if (IsAllZero(in.subspan(done, piece)) && FindPage(page) == nullptr) return;
    std::memcpy(WritablePage(page) + within, in.data() + done, piece);
  });
}

// A disk is read by sharing its pages, which no fault shows until they are scattered over memory.
void PageTree::NoteShared(PageIndex index) const {
  constexpr uint64_t kPagesThatShowAScan = 256;
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const auto page = static_cast<uint64_t>(index);
  if (page != shared_run_end_.load(kRelaxed)) shared_run_first_.store(page, kRelaxed);
  shared_run_end_.store(page + 1, kRelaxed);
  if (page % kFanout == 0 && page - shared_run_first_.load(kRelaxed) >= kPagesThatShowAScan) {
    pool_->ReadAheadOf(*this, index);
  }
}

void PageTree::ShareFrom(const PageTree& source, PageIndex from, PageIndex to) {
  INVARIANT(source.pool_ == pool_);
  const Pool::Access access(*pool_);
  Node* page = source.FindPage(from);
  source.NoteShared(from);
  if (page == FindPage(to)) return;
  Slot& slot = OwnPathTo(to)[SlotOf(to, 1)];
  pool_->Release(slot.exchange(Pool::Acquire(page)));
}

void PageTree::Discard(PageIndex first, uint64_t count) {
  const auto start = static_cast<uint64_t>(first);
  INVARIANT(start <= page_count_ && count <= page_count_ - start);
  const Pool::Access access(*pool_);
  if (count != 0) DiscardUnder(root_, height_, start, start + count);
}

// The range is not empty, and counts from the node's first page.
void PageTree::DiscardUnder(Slot& slot, int level, uint64_t first, uint64_t end) {
  if (slot == nullptr) return;
  if (end - first < PagesUnder(level)) {
    Children& children = pool_->ChildrenOf(Own(slot, level));
    const uint64_t span = PagesUnder(level - 1);
    for (uint64_t start = first / span * span; start < end; start += span) {
      DiscardUnder(children[start / span], level - 1, std::max(first, start) - start,
                   std::min(end - start, span));
    }
    if (std::ranges::any_of(children, [](const Slot& child) { return child != nullptr; })) return;
  }
  pool_->Release(slot.exchange(nullptr));
}

void PageTree::Grow(uint64_t page_count) {
  INVARIANT(page_count >= page_count_);
  page_count_ = page_count;
  for (; height_ < HeightFor(page_count); ++height_) {
    if (root() == nullptr) continue;
    Node* parent = pool_->NewNode(height_ + 1);
    pool_->ChildrenOf(*parent)[0] = root_.exchange(parent);
  }
}

Hash PageTree::RootHash() const {
  const struct {
    uint64_t page_count;
    Hash root;
  } whole{page_count_, HashOf(*pool_, root())};
  return Sha256(std::as_bytes(std::span(&whole, 1)));
}

bool PageTree::IsHashed() const { return coppice::IsHashed(root()); }

bool PageTree::HashSlice() const { return coppice::HashSlice(*pool_, root()); }

bool PageTree::HashSliceOfPart(unsigned part) const {
  return coppice::HashSliceOfPart(*pool_, root(), part);
}

Hash PageTree::PageHash(PageIndex index) const {
  const Pool::Access access(*pool_);
  return HashOf(*pool_, FindPage(index));
}

std::optional<Hash> PageTree::KnownPageHash(PageIndex index) const {
  const Node* page = FindPage(index);
  if (page == nullptr || !page->Is(Node::kHashed)) return {};
  return page->hash;
}

void PageTree::Diff(const PageTree& other, absl::FunctionRef<void(PageIndex)> visit) const {
  if (height_ == other.height_) {
    // Blobs from elsewhere can spell a tree that has pages past its end.
    const PageIndex end{std::max(page_count_, other.page_count_)};
    return DiffNodes(*pool_, root(), other.root(), height_, 0, [&](PageIndex index) {
      if (index < end) visit(index);
    });
  }
  if (height_ > other.height_) return other.Diff(*this, visit);
  PageTree grown = *this;
  grown.Grow(other.page_count_);
  grown.Diff(other, visit);
}

uint64_t PageTree::CountData(PageIndex first, uint64_t count) const {
  const auto start = static_cast<uint64_t>(first);
  INVARIANT(start <= page_count_ && count <= page_count_ - start);
  return count != 0 ? CountDataUnder(*pool_, root(), height_, start, start + count) : 0;
}

void PageTree::ForEachPage(
    absl::FunctionRef<void(PageIndex, std::span<const std::byte>)> visit) const {
  Diff(PageTree(*pool_, page_count_), [&](PageIndex index) {
    // A copy, so that a visitor that blocks holds no Access.
    std::array<std::byte, kPageBytes> bytes;
    Read(OffsetOf(index), bytes);
    visit(index, bytes);
  });
}

}  // namespace coppice
