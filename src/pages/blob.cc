#include "pages/blob.h"

#include "base/units.h"
#include "pages/state_files.h"

namespace coppice {
namespace {

constexpr char kManifestTag = '\xff';

// In a manifest, each file is one of these and then its name.
struct FileHeader {
  Hash root;
  uint64_t size_bytes;
  uint64_t name_bytes;
};

absl::Status Malformed() { return absl::InvalidArgumentError("the blob is not a checkpoint"); }

}  // namespace

std::string NodeBlob(int level, std::span<const std::byte> body) {
  std::string blob;
  blob.reserve(1 + body.size());
  blob += static_cast<char>(level);
  blob += AsText(body);
  return blob;
}

std::string ManifestBlob(const Manifest& manifest) {
  std::string blob(1, kManifestTag);
  for (const ManifestFile& file : manifest) {
    const FileHeader header{file.root, file.size_bytes, file.name.size()};
    blob += AsText(std::as_bytes(std::span(&header, 1)));
    blob += file.name;
  }
  return blob;
}

Hash HashOfBlob(std::string_view blob) { return Sha256(AsBytes(blob)); }

bool IsNodeBlob(std::string_view blob, int level) {
  return level >= 0 && level <= PageTree::HeightFor(PageTree::kMaxPages) &&
         blob.size() == 1 + (level == 0 ? kPageBytes : kFanout * sizeof(Hash)) && blob[0] == level;
}

std::span<const std::byte> BodyOfBlob(std::string_view blob) { return AsBytes(blob.substr(1)); }

absl::StatusOr<Manifest> ParseManifest(std::string_view blob) {
  if (!blob.starts_with(kManifestTag) || blob.size() > kMaxBlobBytes) return Malformed();
  Manifest manifest;
  for (blob.remove_prefix(1); !blob.empty();) {
    FileHeader header;
    if (blob.size() < sizeof(header) || manifest.size() == kMaxStateFiles) return Malformed();
    std::memcpy(&header, blob.data(), sizeof(header));
    blob.remove_prefix(sizeof(header));
    const uint64_t limit_bytes =
        IsWholePages(header.size_bytes) ? PageTree::kMaxPages * kPageBytes : kMaxStringFileBytes;
    if (header.name_bytes > blob.size() || header.size_bytes > limit_bytes) return Malformed();
    manifest.push_back(
        {std::string(blob.substr(0, header.name_bytes)), header.size_bytes, header.root});
    blob.remove_prefix(header.name_bytes);
  }
  return manifest;
}

absl::StatusOr<std::vector<Hash>> ReferencesOf(std::string_view blob) {
  std::vector<Hash> references;
  if (IsNodeBlob(blob, 0)) return references;
  if (!blob.empty() && IsNodeBlob(blob, blob[0])) {
    references.resize(kFanout);
    std::memcpy(references.data(), BodyOfBlob(blob).data(), kFanout * sizeof(Hash));
  } else {
    ASSIGN_OR_RETURN(const Manifest manifest, ParseManifest(blob));
    for (const ManifestFile& file : manifest) references.push_back(file.root);
  }
  std::erase(references, kHoleHash);
  return references;
}

}  // namespace coppice
