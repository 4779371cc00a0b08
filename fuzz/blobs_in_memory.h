#pragma once

#include <map>

#include "base/mutex.h"
#include "pages/blob_store.h"

namespace coppice {

// A blob store that is quick to make and to throw away, as one for each input must be.
class BlobsInMemory final : public BlobStore {
 public:
  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override {
    const Lock lock(mutex_);
    std::vector<std::string> blobs;
    for (const Hash& hash : hashes) blobs.push_back(blobs_.contains(hash) ? blobs_[hash] : "");
    return blobs;
  }

  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override {
    const Lock lock(mutex_);
    std::vector<bool> has;
    for (const Hash& hash : hashes) has.push_back(blobs_.contains(hash));
    return has;
  }

  absl::Status Put(std::span<const std::string> blobs) override {
    const Lock lock(mutex_);
    for (const std::string& blob : blobs) blobs_[HashOfBlob(blob)] = blob;
    return absl::OkStatus();
  }

 private:
  Mutex mutex_;
  std::map<Hash, std::string> blobs_;
};

}  // namespace coppice
