#include "store/frame.h"

#include <zstd.h>

#include <memory>

#include "base/invariant.h"
#include "pages/sha256_lanes.h"

namespace coppice {
namespace {

// On a swarm's pages this takes 9 µs where level 1 takes 13, for 6% more bytes.
constexpr int kCompressionLevel = -1;

template <typename Context, Context* (*kCreate)(), size_t (*kFree)(Context*)>
Context* ThisThreads() {
  thread_local const std::unique_ptr<Context, decltype(kFree)> context(kCreate(), kFree);
  return context.get();
}

bool ExpandInto(std::string_view frame, std::string& blob) {
  const std::optional<uint64_t> size_bytes = BlobBytesOfFrame(frame);
  if (!size_bytes) return false;
  blob.resize(*size_bytes);
  return ZSTD_decompressDCtx(ThisThreads<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx>(), blob.data(),
                             blob.size(), frame.data(), frame.size()) == blob.size();
}

}  // namespace

std::string FrameOfBlob(std::string_view blob) {
  std::string frame(ZSTD_compressBound(blob.size()), '\0');
  const size_t size =
      ZSTD_compressCCtx(ThisThreads<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx>(), frame.data(),
                        frame.size(), blob.data(), blob.size(), kCompressionLevel);
  INVARIANT(!ZSTD_isError(size));
  frame.resize(size);
  return frame;
}

std::optional<uint64_t> BlobBytesOfFrame(std::string_view frame) {
  // zstd reports an unknown or invalid size as a huge value, so the size check rejects those too.
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  return size_bytes <= kMaxBlobBytes ? std::optional(size_bytes) : std::nullopt;
}

std::optional<std::string> BlobOfFrame(std::string_view frame) {
  std::string blob;
  return ExpandInto(frame, blob) ? std::optional(std::move(blob)) : std::nullopt;
}

std::vector<std::optional<FrameContents>> ExamineFrames(std::span<const std::string_view> frames) {
  std::vector<std::optional<FrameContents>> contents(frames.size());
  std::array<std::string, kMostSha256Lanes> blobs;
  std::array<const std::byte*, kMostSha256Lanes> bodies{};
  std::array<size_t, kMostSha256Lanes> places{};
  std::array<Hash, kMostSha256Lanes> hashes{};
  for (size_t next = 0; next < frames.size();) {
    size_t pages = 0;
    for (; pages < kMostSha256Lanes && next < frames.size(); ++next) {
      std::string& blob = blobs[pages];
      if (!ExpandInto(frames[next], blob) || blob.empty()) continue;
      if (IsNodeBlob(blob, 0)) {
        bodies[pages] = BodyOfBlob(blob).data();
        places[pages++] = next;
      } else {
        contents[next] = {HashOfBlob(blob), blob};
      }
    }
    if (pages == 0) break;
    Sha256Each({.prefix = 0, .bodies = std::span(bodies).first(pages), .body_bytes = kPageBytes},
               std::span(hashes).first(pages));
    for (size_t i = 0; i < pages; ++i) contents[places[i]] = {hashes[i], ""};
  }
  return contents;
}

}  // namespace coppice
