#pragma once

// Outside a pool, all state is a graph of immutable blobs, each named by its SHA-256. The first
// byte says what a blob is:
//
//   0        a page: its 4,096 bytes
//   1 to 8   a branch of that level: its 32 children's hashes
//   255      a manifest: the name, size and root of each file. Its hash names a checkpoint.
//
// Zeros are never stored: kHoleHash stands for them.

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "pages/hash.h"

namespace coppice {

inline constexpr uint64_t kMaxBlobBytes = 1 << 20;

struct ManifestFile {
  std::string name;
  uint64_t size_bytes;
  Hash root;
};
using Manifest = std::vector<ManifestFile>;

std::string NodeBlob(int level, std::span<const std::byte> body);
std::string ManifestBlob(const Manifest& manifest);

Hash HashOfBlob(std::string_view blob);
bool IsNodeBlob(std::string_view blob, int level);
// What follows the first byte.
std::span<const std::byte> BodyOfBlob(std::string_view blob);
absl::StatusOr<Manifest> ParseManifest(std::string_view blob);

// The blobs that this one names, or INVALID_ARGUMENT if it is none of the above.
absl::StatusOr<std::vector<Hash>> ReferencesOf(std::string_view blob);

}  // namespace coppice
