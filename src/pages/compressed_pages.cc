#include "pages/compressed_pages.h"

#include <zstd.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/invariant.h"

namespace coppice {
namespace {

// On a swarm's pages this takes 6.5 µs where level 3 takes 8.5, for 9% more bytes.
constexpr int kCompressionLevel = -1;
// A base with this many references takes no more, so that racing threads cannot overflow the count.
constexpr uint32_t kMaxReferences = 1U << 31;

ZSTD_CCtx* ThisThreadsCompressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context = [] {
    ZSTD_CCtx* made = ZSTD_createCCtx();
    ZSTD_CCtx_setParameter(made, ZSTD_c_compressionLevel, kCompressionLevel);
    ZSTD_CCtx_setParameter(made, ZSTD_c_contentSizeFlag, 0);
    return std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>(made, ZSTD_freeCCtx);
  }();
  return context.get();
}

ZSTD_DCtx* ThisThreadsDecompressor() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return context.get();
}

}  // namespace

// A prefix, unlike a dictionary, is never parsed, so a guest's page cannot pass for one with
// tables.
void CompressedPage::Decompress(std::byte* page) const {
  ZSTD_DCtx* context = ThisThreadsDecompressor();
  std::array<std::byte, kPageBytes> prefix;
  if (base_ != nullptr) {
    base_->Decompress(prefix.data());
    INVARIANT(!ZSTD_isError(ZSTD_DCtx_refPrefix(context, prefix.data(), kPageBytes)));
  }
  INVARIANT(ZSTD_decompressDCtx(context, page, kPageBytes, this + 1, frame_bytes_) == kPageBytes);
}

CompressedPages::~CompressedPages() { INVARIANT(count() == 0); }

const CompressedPage* CompressedPages::Compress(PageBytes page, const CompressedPage* similar,
                                                const std::byte* similar_bytes) {
  const CompressedPage* base = similar;
  if (base != nullptr && base->depth() == CompressedPage::kMaxDepth) base = base->base();
  if (base != nullptr && base->references() >= kMaxReferences) base = nullptr;

  // zstd is faster when the prefix ends where the input begins.
  ZSTD_CCtx* context = ThisThreadsCompressor();
  std::array<std::byte, 2 * kPageBytes> window;
  std::memcpy(&window[kPageBytes], page.data(), kPageBytes);
  if (base != nullptr) {
    if (base == similar && similar_bytes != nullptr) {
      std::memcpy(window.data(), similar_bytes, kPageBytes);
    } else {
      base->Decompress(window.data());
    }
    INVARIANT(!ZSTD_isError(ZSTD_CCtx_refPrefix(context, window.data(), kPageBytes)));
  }
  std::array<std::byte, ZSTD_COMPRESSBOUND(kPageBytes)> frame;
  const size_t frame_bytes =
      ZSTD_compress2(context, frame.data(), frame.size(), &window[kPageBytes], kPageBytes);
  INVARIANT(!ZSTD_isError(frame_bytes));
  if (sizeof(CompressedPage) + frame_bytes > CompressedPage::kMaxBytes) return nullptr;

  if (base != nullptr) base->references_.fetch_add(1, std::memory_order_relaxed);
  auto* made =
      new (::operator new(sizeof(CompressedPage) + frame_bytes)) CompressedPage(base, frame_bytes);
  std::memcpy(static_cast<void*>(made + 1), frame.data(), frame_bytes);
  count_.fetch_add(1, std::memory_order_relaxed);
  bytes_.fetch_add(made->footprint_bytes(), std::memory_order_relaxed);
  return made;
}

void CompressedPages::Release(const CompressedPage* page) {
  while (page != nullptr && page->references_.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    const CompressedPage* base = page->base();
    count_.fetch_sub(1, std::memory_order_relaxed);
    bytes_.fetch_sub(page->footprint_bytes(), std::memory_order_relaxed);
    ::operator delete(const_cast<CompressedPage*>(page));
    page = base;
  }
}

}  // namespace coppice
