#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "coppice/engine.pb.h"
#include "engine/channel.h"
#include "pages/blob_store.h"

namespace coppice {

// In the engine: the daemon's store, over several sockets. A caller has one to itself, so an answer
// wakes no thread but the one that waits for it. Reads have sockets of their own, since a guest is
// waiting for them and a write may be waiting for the disk.
//
// A scheduler's thread keeps its slot while it waits for a quick answer, since winning a CPU back
// takes far longer than a read of the local disk. It lends the slot once the answer is late.
class BlobClient final : public BlobStore {
 public:
  // Threads that one bulk fetch may use: half of the sockets that faults come through.
  static constexpr int kBulkReaders = 6;

  static constexpr WallDuration kKeepSlot = std::chrono::milliseconds(1);

  explicit BlobClient(std::vector<FileDescriptor> sockets, WallDuration keep_slot = kKeepSlot);

  // How many reads the calling thread has waited for.
  static uint64_t reads_by_this_thread();

  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<std::string>> GetNear(std::span<const Hash> hashes,
                                                   std::span<const Hash> neighbours) override;
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<bool>> Gather(std::span<const Hash> hashes) override;
  absl::Status Put(std::span<const std::string> blobs) override;
  absl::StatusOr<std::vector<uint32_t>> StoredSizes(std::span<const Hash> hashes) override;

 private:
  class Lines {
   public:
    void Add(std::unique_ptr<Channel> channel);
    // Any slot is lent from `lend_at` on.
    absl::StatusOr<engine::BlobAnswer> Call(const engine::BlobCall& call, WallTime lend_at = {});

   private:
    // Null if none is free by the deadline.
    std::unique_ptr<Channel> Take(std::optional<WallTime> deadline);

    Mutex mutex_;
    std::condition_variable added_;
    std::vector<std::unique_ptr<Channel>> free_ ABSL_GUARDED_BY(mutex_);
  };

  const WallDuration keep_slot_;
  Lines reads_;
  Lines writes_;
};

}  // namespace coppice
