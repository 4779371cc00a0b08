#pragma once

// Checkpoints made and read without an engine. Each of these works in a few tens of MiB of memory,
// apart from files that are strings. Take a Store::Hold around any that writes to a store.

#include <filesystem>
#include <functional>
#include <map>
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
absl::Status ExportPieces(BlobStore& store, const Hash& checkpoint,
                          const std::function<absl::Status(const FilePiece&)>& visit);

// A byte string, such as a large input, as a checkpoint of one file.
absl::StatusOr<Hash> PutBytes(BlobStore& store, std::string bytes);
absl::StatusOr<std::string> GetBytes(BlobStore& store, const Hash& checkpoint);

// Sends only what `to` lacks, so it also repairs. DATA_LOSS if `from` lacks some of that.
absl::Status CopyCheckpoint(BlobStore& from, BlobStore& to, const Hash& checkpoint);

}  // namespace coppice
