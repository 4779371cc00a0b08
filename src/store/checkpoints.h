#pragma once

// Checkpoints made and read without an engine. Each of these works in a few tens of MiB of memory,
// apart from files that are strings. Take a Store::Hold around any that writes to a store.

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "pages/blob_store.h"

namespace coppice {

// Makes a checkpoint of some files, by name, or of all that are below a folder.
absl::StatusOr<Hash> ImportFiles(BlobStore& store,
                                 const std::map<std::string, std::filesystem::path>& paths);
absl::StatusOr<Hash> ImportFolder(BlobStore& store, const std::filesystem::path& folder);
absl::Status ExportFolder(BlobStore& store, const Hash& checkpoint,
                          const std::filesystem::path& folder);

// The same files as a series of pieces, in order, with at least one for each. The rest is zeros.
struct FilePiece {
  std::string_view name;
  uint64_t file_bytes = 0;
  uint64_t offset_bytes = 0;
  std::string_view bytes;
};
// It leaves out the files whose names come before `first_name`.
absl::Status ExportPieces(BlobStore& store, const Hash& checkpoint,
                          const std::function<absl::Status(const FilePiece&)>& visit,
                          std::string_view first_name = "");

absl::StatusOr<Manifest> ReadManifest(BlobStore& store, const Hash& checkpoint);
// The size of its files that are strings, which whoever opens it holds in memory.
absl::StatusOr<uint64_t> BytesHeldToOpen(BlobStore& store, const Hash& checkpoint);

// A byte string, such as a large input, as a checkpoint of one file.
absl::StatusOr<Hash> PutBytes(BlobStore& store, std::string bytes);
absl::StatusOr<std::string> GetBytes(BlobStore& store, const Hash& checkpoint);

// Writes such a string a piece at a time. It must be of whole pages, and may then have any size.
class BytesWriter {
 public:
  BytesWriter(BlobStore& store, uint64_t size_bytes);
  ~BytesWriter();

  absl::Status Append(std::string_view piece);
  absl::StatusOr<Hash> Finish();  // Once it has had `size_bytes`.

 private:
  struct State;
  BlobStore& store_;
  const uint64_t size_bytes_;
  std::unique_ptr<State> state_;  // Made by the first call, since that takes milliseconds.
};

// Reads parts of such strings. One that is not of whole pages is held until another is read.
class BytesReader {
 public:
  explicit BytesReader(BlobStore& store);
  ~BytesReader();

  // Gives less than `max_bytes` only at the string's end.
  absl::StatusOr<std::string> Read(const Hash& checkpoint, uint64_t offset_bytes,
                                   uint64_t max_bytes);

 private:
  struct State;
  BlobStore& store_;
  std::unique_ptr<State> state_;  // Likewise.
};

}  // namespace coppice
