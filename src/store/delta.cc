#include "store/delta.h"

#include <absl/strings/str_join.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/invariant.h"
#include "base/units.h"

namespace coppice {
namespace {

// A frame of a few bytes can claim any size. Blobs of more than this travel one by one.
constexpr uint64_t kMaxDecodedBytes = 8 << 20;
// On a swarm's pages, level 3 takes a third longer, for 6% fewer bytes.
constexpr int kDeltaCompressionLevel = 2;
// A page must be able to reach its base, which lies a whole batch before it.
constexpr int kWindowLog = 22;

}  // namespace

std::string EncodeDelta(std::span<const std::string> blobs, std::string_view bases) {
  const std::string input = absl::StrJoin(blobs, "");
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kDeltaCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kWindowLog);
  ZSTD_CCtx_refPrefix(context.get(), bases.data(), bases.size());
  const size_t bound = ZSTD_compressBound(input.size());
  const auto frame = std::make_unique_for_overwrite<char[]>(bound);
  const size_t size = ZSTD_compress2(context.get(), frame.get(), bound, input.data(), input.size());
  INVARIANT(!ZSTD_isError(size));
  return {frame.get(), size};
}

std::optional<std::vector<std::string>> DecodeDelta(std::string_view frame,
                                                    std::span<const uint32_t> sizes_bytes,
                                                    std::string_view bases) {
  uint64_t total_bytes = 0;
  for (const uint32_t size_bytes : sizes_bytes) {
    if (size_bytes > kMaxBlobBytes) return std::nullopt;
    total_bytes += size_bytes;
  }
  if (total_bytes > kMaxDecodedBytes) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), bases.data(), bases.size());
  const auto output = std::make_unique_for_overwrite<char[]>(total_bytes);
  if (ZSTD_decompressDCtx(context.get(), output.get(), total_bytes, frame.data(), frame.size()) !=
      total_bytes) {
    return std::nullopt;
  }
  std::vector<std::string> blobs;
  for (const char* next = output.get(); const uint32_t size_bytes : sizes_bytes) {
    blobs.emplace_back(next, size_bytes);
    next += size_bytes;
  }
  return blobs;
}

absl::StatusOr<std::vector<BasedHash>> PairReferences(std::string_view blob,
                                                      std::string_view base) {
  std::vector<BasedHash> pairs;
  if (IsNodeBlob(blob, 0)) return pairs;
  if (!blob.empty() && IsNodeBlob(blob, blob[0])) {
    const std::vector<Hash> children = HashesFromBytes(AsText(BodyOfBlob(blob)));
    std::vector<Hash> bases(children.size(), kHoleHash);
    if (IsNodeBlob(base, blob[0])) bases = HashesFromBytes(AsText(BodyOfBlob(base)));
    for (size_t slot = 0; slot < children.size(); ++slot) {
      pairs.push_back({children[slot], bases[slot]});
    }
  } else {
    ASSIGN_OR_RETURN(const Manifest files, ParseManifest(blob));
    const Manifest earlier = ParseManifest(base).value_or(Manifest());
    for (const ManifestFile& file : files) {
      const auto same = std::ranges::find(earlier, file.name, &ManifestFile::name);
      pairs.push_back({file.root, same == earlier.end() ? kHoleHash : same->root});
    }
  }
  std::erase_if(pairs, [](const BasedHash& pair) { return pair.hash == kHoleHash; });
  return pairs;
}

}  // namespace coppice
