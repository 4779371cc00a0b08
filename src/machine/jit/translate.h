#pragma once

// Translating a page's code with an architecture's `Emitter`. `code` must have the page's hash.
// `following` is what one machine has at the start of the next page, and is no more than a guess.

#include <memory>
#include <span>

#include "base/invariant.h"
#include "machine/jit/code_store.h"
#include "machine/jit/region.h"
#include "pages/blob.h"

namespace coppice::jit {

using PageOfCode = std::span<const std::byte, kPageBytes>;

// Every machine that has a page with this hash will run the translation, so it must be made from
// those bytes, whatever the calling machine's TLB believes.
template <typename Emitter>
auto FindCheckedRegion(PageOfCode code, std::string_view following, CodePage& page, uint64_t start,
                       Extent extent) {
  const std::string blob = NodeBlob(0, code);
  const PageOfCode copy(BodyOfBlob(blob).data(), kPageBytes);
  INVARIANT(page.key.hash == kHoleHash ? IsAllZero(copy) : page.key.hash == HashOfBlob(blob));
  typename Emitter::Decoder decoder(copy, following);
  return RegionFinder(decoder, page, extent).Find(start);
}

template <typename Emitter>
std::optional<CodeOffset> WriteRegion(CodeStore& store, CodePage& page, const auto& traces,
                                      bool apart) {
  size_t bytes = Emitter::kMaxBytesPerInstruction;
  for (const auto& trace : traces) bytes += trace.size() * Emitter::kMaxBytesPerInstruction;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(bytes);
  Emitter emitter({buffer.get(), bytes}, store, page, apart);
  emitter.EmitRegion(traces);
  return emitter.Publish();
}

// Translates the region at `start`, and publishes its traces in `page`. It does nothing if the
// store is full, or if another thread is at work on the same page.
template <typename Emitter>
void Translate(CodeStore& store, CodePage& page, PageOfCode code, uint64_t start,
               std::string_view following = {}) {
  if (page.being_translated.exchange(true, std::memory_order_acquire)) return;
  if (!page.IsTranslated(start)) {
    const Extent extent = store.eager() ? Extent::kEverything : Extent::kWhatHasRun;
    const auto traces = FindCheckedRegion<Emitter>(code, following, page, start, extent);
    WriteRegion<Emitter>(store, page, traces, /*apart=*/false);
    for (const auto& trace : traces) {
      for (const auto& instruction : trace) {
        if (page.ValueAt(instruction.offset) >= CodePage::kInsideTrace) continue;
        page.EntryAt(instruction.offset).store(CodePage::kInsideTrace, std::memory_order_relaxed);
      }
    }
  }
  page.being_translated.store(false, std::memory_order_release);
}

// Translates one trace, for a Link::kApart. It fails if the store is full.
template <typename Emitter>
std::optional<CodeOffset> TranslateApart(CodeStore& store, CodePage& page, PageOfCode code,
                                         uint64_t start, std::string_view following = {}) {
  const auto traces = FindCheckedRegion<Emitter>(code, following, page, start, Extent::kOneTrace);
  return WriteRegion<Emitter>(store, page, traces, /*apart=*/true);
}

}  // namespace coppice::jit
