// Keeping cold pages compressed in RAM.

#include "base/fault_point.h"
#include "pages/pager.h"

namespace coppice {

// Walks a merged tree beside a similar one. It gives each cold page a compressed copy, and then
// frees the page's frame.
class Pager::Compressor {
 public:
  Compressor(Pager& pager, const Compression& how) : pager_(pager), pool_(pager.pool_), how_(how) {}
  ~Compressor() { FreeFrames(); }

  // The caller holds both branches. `similar` may be a hole. What is not in RAM is left where it
  // is.
  void CompressUnder(Node* branch, Node* similar) {
    if (branch == nullptr || !branch->IsResident()) return;
    if (branch->level == 1) return CompressPages(*branch, similar);
    if (branch->level == 2 && how_.wanted && !how_.wanted()) return;
    const HeldChildren children(pool_, branch);
    const HeldChildren similars(pool_, similar && similar->IsResident() ? similar : nullptr);
    for (uint64_t slot = 0; slot < kFanout; ++slot) CompressUnder(children[slot], similars[slot]);
  }

 private:
  // Each batch has every machine look through its TLB.
  static constexpr size_t kMaxFrames = 4096;

  static const Children* ChildrenInRam(const Node* branch) {
    return branch != nullptr ? static_cast<const Children*>(branch->body.load()) : nullptr;
  }

  void CompressPages(const Node& branch, const Node* similar) {
    if (frames_.size() >= kMaxFrames) FreeFrames();
    const Pool::Access access(pool_);
    const Children* pages = ChildrenInRam(&branch);
    const Children* similars = ChildrenInRam(similar);
    if (pages == nullptr) return;
    for (const auto& page : *pages) __builtin_prefetch(page.load(std::memory_order_relaxed));
    for (uint64_t slot = 0; slot < kFanout; ++slot) {
      Node* page = (*pages)[slot];
      if (page == nullptr || !page->IsResident()) continue;
      if (pager_.AgeOf(*page) < how_.spared_ticks) continue;
      Node* other = similars != nullptr ? (*similars)[slot].load() : nullptr;
      if (CopyOf(*page, other != page ? other : nullptr) != nullptr) TakeFrame(*page);
    }
  }

  // The page's compressed copy, which is made if need be. Null if it can have none.
  const CompressedPage* CopyOf(Node& page, Node* similar) {
    if (const CompressedPage* copy = page.compressed.load()) return copy;
    const auto* frame = static_cast<const std::byte*>(page.body.load());
    if (frame == nullptr || !page.Is(Node::kIndexed) || page.Is(Node::kIncompressible)) {
      return nullptr;
    }
    const CompressedPage* base = similar != nullptr ? CopyOf(*similar, nullptr) : nullptr;
    const auto* base_frame = base ? static_cast<const std::byte*>(similar->body.load()) : nullptr;
    const CompressedPage* copy =
        pool_.compressed_.Compress(PageBytes(frame, kPageBytes), base, base_frame);
    if (copy == nullptr) {
      page.flags |= Node::kIncompressible;
      return nullptr;
    }
    if (const CompressedPage* present = nullptr;
        !page.compressed.compare_exchange_strong(present, copy)) {
      pool_.compressed_.Release(copy);
      return present;
    }
    pool_.ledger().NoteCompressed(page, copy->footprint_bytes());
    ++pager_.counts_.compressed_pages;
    return copy;
  }

  void TakeFrame(Node& page) {
    void* frame = page.body.exchange(nullptr);
    if (frame == nullptr) return;
    pool_.ledger().NoteFrameDropped(page);
    frames_.push_back(frame);
  }

  void FreeFrames() {
    if (frames_.empty()) return;
    pool_.epochs_.Advance([&](uint64_t epoch) {
      if (BugPlanted("compress.stale_tlb")) return;
      for (const void* frame : frames_) pool_.retired_frames_->Note(frame, epoch);
    });
    for (void* frame : frames_) pool_.FreeBody(0, frame);
    frames_.clear();
  }

  Pager& pager_;
  Pool& pool_;
  const Compression& how_;
  std::vector<void*> frames_;  // Out of their nodes, though a CPU may still be reading them.
};

absl::Status Pager::Compress(const PageTree& tree, const Compression& how) try {
  Node* similar = nullptr;
  if (how.similar != nullptr &&
      PageTree::HeightFor(how.similar->page_count()) == PageTree::HeightFor(tree.page_count())) {
    similar = how.similar->root();
  }
  // Only an indexed page is sure never to change. The older tree's become the pool's own.
  MergeUnder(similar, how.wanted);
  MergeUnder(tree.root(), how.wanted);
  Compressor(*this, how).CompressUnder(tree.root(), similar);
  return !how.wanted || how.wanted() ? absl::OkStatus()
                                     : absl::CancelledError("compression is no longer wanted");
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

absl::Status Pager::CompressMerged(std::span<const PageTree> trees, uint16_t spared_ticks,
                                   const std::function<bool()>& wanted) try {
  const Compression how = {.spared_ticks = spared_ticks, .wanted = wanted};
  Compressor compressor(*this, how);
  for (const PageTree& tree : trees) compressor.CompressUnder(tree.root(), nullptr);
  return absl::OkStatus();
} catch (const PageUnavailable& unavailable) {
  return unavailable.status();
}

void* Pager::Decompress(Node& page) {
  const CompressedPage* copy = page.compressed.load();
  if (copy == nullptr) return nullptr;
  void* frame = pool_.NewBody(0);
  copy->Decompress(static_cast<std::byte*>(frame));
  ++counts_.decompressed_pages;
  return Install(pool_.NoteUse(page), frame);
}

}  // namespace coppice
