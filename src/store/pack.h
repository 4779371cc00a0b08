#pragma once

// A pack is one immutable file of the store: a header, a checksummed table, and then one zstd frame
// for each blob. The table comes first so that a truncated pack loses only its tail.

#include <filesystem>
#include <optional>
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

  // The file is durable and whole on success, and leaves nothing behind on failure, which is
  // RESOURCE_EXHAUSTED or UNAVAILABLE. It replaces no file. A crash may leave it under
  // kPartialExtension.
  absl::StatusOr<std::vector<PackEntry>> Write(const std::filesystem::path& path) const;
  static constexpr std::string_view kPartialExtension = ".partial";

 private:
  std::vector<PackEntry> entries_;  // With offsets from the first frame.
  // End to end. One string would be copied as it grew, each time into memory fresh from the kernel.
  std::vector<std::string> chunks_;
  uint64_t frames_bytes_ = 0;
};

// Reads one pack. A read that fails is made up to twice more, from the disk, by a new descriptor.
// The error is DATA_LOSS only if both times the file was seen to be missing, short or wrong, and
// the wrong bytes are the same when they are read in other pieces. Any other is UNAVAILABLE, and
// says nothing about what the file holds.
class PackReader {
 public:
  explicit PackReader(std::filesystem::path path) : path_(std::move(path)) {}

  struct Table {
    uint64_t file_bytes;
    std::vector<PackEntry> entries;
  };
  absl::StatusOr<Table> ReadTable();

  struct Record {
    std::string frame;
    std::string blob;  // It has the entry's hash.
  };
  absl::StatusOr<Record> Read(const PackEntry& entry);
  // One try at as many of the first entries as lie end to end, with one read into `buffer`. Returns
  // the frame of each of those, or an empty one unless it is sound. Read says what is wrong.
  std::vector<std::string_view> ReadRun(std::span<const PackEntry> entries, std::string& buffer);
  // One try, with no check.
  absl::Status ReadAt(uint64_t offset_bytes, std::span<std::byte> out);

  // Makes the next read come from the disk.
  void DropCache();

 private:
  struct Extent {
    uint64_t offset_bytes;
    uint64_t size_bytes;
    Hash hash;  // Of what a read gave.
  };

  template <typename Attempt>
  auto WithRetry(Attempt attempt);
  // UNAVAILABLE unless the disk gives the same bytes again.
  absl::Status Confirm(std::span<const Extent> extents);
  absl::Status Open();
  absl::StatusOr<Table> ReadTableOnce();
  absl::StatusOr<Record> ReadOnce(const PackEntry& entry);
  absl::Status Damaged(std::string_view part) const;

  std::filesystem::path path_;
  std::optional<OpenFile> file_;
  std::optional<std::vector<Extent>> extents_read_;  // Set only during a retry.
};

}  // namespace coppice
