#pragma once

// A pack is one immutable file of the store: a header, a checksummed table, and then one zstd frame
// for each blob. The table comes first so that a truncated pack loses only its tail.

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/open_file.h"
#include "pages/blob.h"

namespace coppice {

struct PackEntry {
  Hash hash;
  uint32_t offset_bytes;
  uint32_t size_bytes : 31;
  uint32_t is_leaf : 1;  // It names no other blob.
};

class PackBuilder {
 public:
  void Add(const Hash& hash, std::string_view blob, bool is_leaf);
  void AddCompressed(const PackEntry& entry, std::string_view frame);

  bool empty() const { return entries_.empty(); }
  uint64_t size_bytes() const;

  // The file is durable and whole on success, and leaves nothing behind on failure. A crash may
  // leave it under kPartialExtension.
  absl::StatusOr<std::vector<PackEntry>> Write(const std::filesystem::path& path) const;
  static constexpr std::string_view kPartialExtension = ".partial";

 private:
  std::vector<PackEntry> entries_;  // With offsets into `frames_`.
  std::string frames_;
};

// Errors are DATA_LOSS if the pack is missing or damaged. Others may pass.
class PackReader {
 public:
  static absl::StatusOr<PackReader> Open(const std::filesystem::path& path);

  absl::StatusOr<std::vector<PackEntry>> ReadTable() const;

  struct Record {
    std::string frame;
    std::string blob;  // It has the entry's hash.
  };
  absl::StatusOr<Record> Read(const PackEntry& entry) const;
  // Only the frame, for moving it to another pack. Whoever reads it there will find any damage.
  absl::StatusOr<Record> ReadUnchecked(const PackEntry& entry) const;

 private:
  explicit PackReader(OpenFile file) : file_(std::move(file)) {}

  OpenFile file_;
};

}  // namespace coppice
