#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace coppice {

// A file that is read and written by offset. Errors name the file. A full disk is
// RESOURCE_EXHAUSTED, and one that fails is UNAVAILABLE. Thread-safe.
class OpenFile {
 public:
  // `flags` and `mode` are those of open(2).
  static absl::StatusOr<OpenFile> Open(const std::filesystem::path& path, int flags,
                                       mode_t mode = 0644);

  // OUT_OF_RANGE if the file ends first.
  absl::Status ReadAt(uint64_t offset_bytes, std::span<std::byte> out) const;
  absl::Status WriteAt(uint64_t offset_bytes, std::span<const std::byte> in) const;
  absl::Status Resize(uint64_t size_bytes) const;
  // Has the file system set aside blocks for this many bytes.
  absl::Status Allocate(uint64_t size_bytes) const;
  absl::Status Sync() const;
  // Asks the kernel to take the next reads from the disk, and not from its cache.
  void DropCache() const;

  absl::StatusOr<uint64_t> Size() const;
  // The first offset from this one on that is not in a hole, if there is one.
  std::optional<uint64_t> NextData(uint64_t offset_bytes) const;

 private:
  OpenFile(std::filesystem::path path, int fd) : path_(std::move(path)), fd_(fd) {}

  std::filesystem::path path_;
  FileDescriptor fd_;
};

// As "cannot ACTION PATH: reason".
absl::Status FileError(int error_number, std::string_view action,
                       const std::filesystem::path& path);

// Makes the folder's list of names durable.
absl::Status SyncFolder(const std::filesystem::path& folder);

}  // namespace coppice
