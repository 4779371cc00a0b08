#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "pages/blob.h"

namespace coppice {

// Where blobs live when they are not in a pool: a disk, the daemon as the engine sees it, or
// another host. Calls block, and may come from many threads at once.
class BlobStore {
 public:
  // Callers keep to these.
  static constexpr size_t kMaxHashesPerCall = 8192;
  static constexpr size_t kMaxBlobsPerCall = 1024;

  virtual ~BlobStore() = default;

  // One blob for each hash. One that is missing or damaged comes back empty.
  virtual absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) = 0;

  // The same, with a hint of what may be wanted next. A store that has to go far for the first may
  // bring the others closer on the same trip.
  virtual absl::StatusOr<std::vector<std::string>> GetNear(std::span<const Hash> hashes,
                                                           std::span<const Hash> /*neighbours*/) {
    return Get(hashes);
  }

  // For each hash, whether the store has that blob and all that it leads to. To ask is also to say
  // that they are wanted, so a garbage collection that is under way keeps them.
  virtual absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) = 0;

  // The same, but a store that can Get more than it Has first makes those its own.
  virtual absl::StatusOr<std::vector<bool>> Gather(std::span<const Hash> hashes) {
    return Has(hashes);
  }

  // They are durable on return. RESOURCE_EXHAUSTED if there is no room.
  virtual absl::Status Put(std::span<const std::string> blobs) = 0;

  // For each hash, the bytes that the blob itself takes on disk, or zero if that is unknown.
  virtual absl::StatusOr<std::vector<uint32_t>> StoredSizes(std::span<const Hash> hashes) {
    return std::vector<uint32_t>(hashes.size());
  }
};

}  // namespace coppice
