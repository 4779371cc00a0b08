#pragma once

// One cluster in one file, as `coppice save` writes it. docs/stored-formats.md gives the format.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/mutex.h"
#include "base/open_file.h"
#include "coppice/v1/backups.pb.h"
#include "store/copier.h"

namespace coppice::cli {

// Follows a graph of blobs as they come, in any order, to tell whether it is whole.
class BlobTally {
 public:
  explicit BlobTally(const std::string& roots);

  // `unless_page` is as in FrameContents. Returns whether the blob is new.
  absl::StatusOr<bool> Add(const Hash& hash, std::string_view unless_page);
  bool IsWhole() const;

 private:
  absl::flat_hash_set<Hash> named_;
  absl::flat_hash_set<Hash> present_;
};

// Appends to a file that is empty at first. Thread-safe.
class ClusterFileWriter {
 public:
  ClusterFileWriter(int fd, const v1::SavedCluster& saved)
      : fd_(fd), saved_(saved), tally_(saved.roots()) {}

  absl::Status Begin();
  BlobSink Sink();
  bool IsWhole() const;

 private:
  absl::Status Put(std::span<const FramedBlob> blobs);

  const int fd_;
  const v1::SavedCluster& saved_;
  mutable Mutex mutex_;
  BlobTally tally_ ABSL_GUARDED_BY(mutex_);
};

// Anyone may have written the file. What its blobs mean is for the host to check.
class ClusterFile {
 public:
  // Reads all of it, and fails unless it is whole. `check` can end the reading.
  static absl::StatusOr<ClusterFile> Open(const std::filesystem::path& path,
                                          absl::FunctionRef<absl::Status()> check);

  const v1::SavedCluster& saved() const { return saved_; }
  // A BlobSource. Thread-safe.
  absl::StatusOr<std::vector<FramedBlob>> Read(std::span<const Hash> hashes) const;

 private:
  struct Place {
    uint64_t offset_bytes;
    uint32_t size_bytes;
    bool is_page;
  };

  ClusterFile(std::filesystem::path path, OpenFile file)
      : path_(std::move(path)), file_(std::move(file)) {}

  // Each of these two moves `offset_bytes` past what it has read.
  absl::Status ReadHeader(uint64_t& offset_bytes);
  absl::Status IndexSomeFrames(uint64_t& offset_bytes, uint64_t end_bytes, BlobTally& tally);
  absl::StatusOr<std::string> ReadBytes(uint64_t offset_bytes, uint64_t size_bytes) const;
  absl::Status Damaged(std::string_view how) const;

  std::filesystem::path path_;
  OpenFile file_;
  v1::SavedCluster saved_;
  absl::flat_hash_map<Hash, Place> places_;
};

}  // namespace coppice::cli
