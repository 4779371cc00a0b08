#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/mutex.h"

namespace coppice {

// Room for huge-page chunks in the address space, mapped many at a time. Changing a mapping waits
// for every fault in it, so with a change for each chunk only one thread could grow at once.
// Thread-safe.
class ChunkAddresses {
 public:
  static constexpr uint64_t kChunkBytes = 2 << 20;

  // The process has one, and it is never destroyed.
  static ChunkAddresses& Get();

  // Aligned to its size, and not resident.
  std::byte* Take();
  // Its memory goes back to the kernel.
  void GiveBack(std::byte* chunk);

 private:
  void MapMore() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::vector<std::byte*> unused_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
