#include "store/frame.h"

#include <zstd.h>

#include <memory>

#include "base/invariant.h"

namespace coppice {
namespace {

// On a swarm's pages this takes 9 µs where level 1 takes 13, for 6% more bytes.
constexpr int kCompressionLevel = -1;

template <typename Context, Context* (*kCreate)(), size_t (*kFree)(Context*)>
Context* ThisThreads() {
  thread_local const std::unique_ptr<Context, decltype(kFree)> context(kCreate(), kFree);
  return context.get();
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

std::optional<std::string> BlobOfFrame(std::string_view frame) {
  // Its errors are large numbers too.
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes > kMaxBlobBytes) return std::nullopt;
  std::string blob(size_bytes, '\0');
  const size_t size = ZSTD_decompressDCtx(ThisThreads<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx>(),
                                          blob.data(), blob.size(), frame.data(), frame.size());
  if (size != blob.size()) return std::nullopt;
  return blob;
}

}  // namespace coppice
