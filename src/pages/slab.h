#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <set>

#include "base/mutex.h"
#include "pages/chunk_addresses.h"
#include "pages/stripe.h"

namespace coppice {

// Allocates blocks of one size from huge-page chunks. Touching fresh memory costs more than copying
// a page, so freed blocks are kept for reuse until Trim gives them back. Thread-safe.
class Slab {
 public:
  static constexpr uint64_t kChunkBytes = ChunkAddresses::kChunkBytes;

  explicit Slab(uint32_t block_bytes);
  ~Slab();

  // The contents are unspecified.
  void* Allocate();
  void Free(void* block);
  // Frees a block of whole pages for good, so that any later use of it is a fault. For tests.
  void Fence(void* block);

  // Faults in chunks until `spare_bytes` can be allocated without the kernel's help.
  void Prefault(uint64_t spare_bytes);
  // Returns memory to the kernel until about `spare_bytes` of free blocks are left.
  void Trim(uint64_t spare_bytes);

  // Exact whenever no other thread is allocating or freeing.
  uint64_t used_blocks() const;
  uint64_t used_bytes() const { return used_blocks() * block_bytes_; }
  uint64_t spare_bytes() const { return spare_blocks_ * block_bytes_; }
  // What the kernel charges the process for, free blocks included.
  uint64_t resident_bytes() const { return resident_bytes_.load(std::memory_order_relaxed); }

 private:
  class Chunk;

  static constexpr uint32_t kBatch = 32;
  struct alignas(kCacheLineBytes) Cache {
    Mutex mutex;
    std::atomic<uint32_t> count{0};
    std::array<void*, 2 * kBatch> blocks;
  };

  void AddChunk() ABSL_LOCKS_EXCLUDED(mutex_);
  void Refill(Cache& cache) ABSL_LOCKS_EXCLUDED(mutex_);
  void Drain(Cache& cache, uint32_t keep) ABSL_LOCKS_EXCLUDED(mutex_);
  void* TakeBlock() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool TrimOneChunk(uint64_t spare_bytes) ABSL_LOCKS_EXCLUDED(mutex_);

  const uint32_t block_bytes_;
  std::array<Cache, kStripes> caches_;
  // Threads all run out at the same moment, and a chunk for each would overshoot a small budget.
  std::array<Mutex, 4> growing_;

  Mutex mutex_;
  // By address. Always taking from the first packs the blocks, so that the last fall empty.
  std::set<Chunk*> with_spares_ ABSL_GUARDED_BY(mutex_);
  std::set<Chunk*> with_trimmed_ ABSL_GUARDED_BY(mutex_);
  std::set<Chunk*> empty_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> spare_blocks_{0};
  std::atomic<uint64_t> taken_blocks_{0};  // In use, or in a cache.
  std::atomic<uint64_t> resident_bytes_{0};
};

}  // namespace coppice
