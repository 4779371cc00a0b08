#pragma once

// Copies checkpoints from one store to another, either of which may be across a network. Only what
// the destination lacks is sent, so a copy also resumes an earlier one, and repairs.

#include <functional>
#include <span>
#include <vector>

#include "store/store.h"

namespace coppice {

// The most that one call of the functions below is given. That many pages make one pack.
inline constexpr size_t kMaxBlobsPerBatch = 2048;

// Gives those of the blobs that it can, in any order. For a sink that checks them itself, a page
// needs only its frame.
using BlobSource = std::function<absl::StatusOr<std::vector<FramedBlob>>(std::span<const Hash>)>;
struct BlobSink {
  std::function<absl::StatusOr<std::vector<bool>>(std::span<const Hash>)> has;  // As in BlobStore.
  std::function<absl::Status(std::span<const FramedBlob>)> put;
};

BlobSink SinkOf(Store& store);

// Copies the roots and all that they lead to, calling both ends from `threads` threads. A blob is
// put before those that it names, so a claim on the roots keeps all that has arrived. It passes
// over what the source lacks: ask the destination afterwards which roots are whole.
absl::Status CopyBlobs(const BlobSource& from, const BlobSink& to, std::span<const Hash> roots,
                       size_t threads);

// DATA_LOSS if neither store has some blob. Take a Store::Hold on `to`.
absl::Status CopyCheckpoint(Store& from, Store& to, const Hash& checkpoint);

}  // namespace coppice
