#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "pages/page.h"

namespace coppice {

using PageBytes = std::span<const std::byte, kPageBytes>;

// A page's bytes as a zstd frame, which follows this header in memory. It is counted and immutable.
//
// It may be compressed against a *base*: another compressed page, whose bytes the frame refers to.
// It holds a reference to the base and not to the base's node. So it can always be decompressed,
// without waiting, whether that node is later written, spilled or freed.
class CompressedPage {
 public:
  // Memory is counted in these units, and a page that would take more than kMaxBytes is left as is.
  static constexpr uint32_t kUnitBytes = 32;
  static constexpr uint32_t kMaxBytes = 3072;
  // The most bases that lie under one page.
  static constexpr int kMaxDepth = 2;

  void Decompress(std::byte* page) const;

  // Without its base.
  uint32_t footprint_bytes() const {
    return (sizeof(CompressedPage) + frame_bytes_ + kUnitBytes - 1) / kUnitBytes * kUnitBytes;
  }
  const CompressedPage* base() const { return base_; }
  int depth() const { return depth_; }
  uint64_t references() const { return references_.load(std::memory_order_relaxed); }

 private:
  friend class CompressedPages;

  CompressedPage(const CompressedPage* base, uint16_t frame_bytes)
      : base_(base), frame_bytes_(frame_bytes), depth_(base != nullptr ? base->depth_ + 1 : 0) {}

  const CompressedPage* const base_;
  // One for its node, and one for each page that has it as a base.
  mutable std::atomic<uint32_t> references_{1};
  const uint16_t frame_bytes_;
  const uint8_t depth_;
};

// Makes, counts and frees the compressed pages of one pool. They live on the process's heap, whose
// size classes suit them and whose free pages go back to the kernel. Thread-safe.
class CompressedPages {
 public:
  ~CompressedPages();

  // With one reference, or null if the page does not compress. `similar` is optional. It, or one of
  // its own bases, may become the base. `similar_bytes` saves decompressing it, and is optional
  // too.
  const CompressedPage* Compress(PageBytes page, const CompressedPage* similar = nullptr,
                                 const std::byte* similar_bytes = nullptr);
  void Release(const CompressedPage* page);

  uint64_t count() const { return count_.load(std::memory_order_relaxed); }
  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> count_{0};
  std::atomic<uint64_t> bytes_{0};
};

}  // namespace coppice
