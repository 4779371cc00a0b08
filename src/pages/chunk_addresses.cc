#include "pages/chunk_addresses.h"

#include <sys/mman.h>

#include <new>

namespace coppice {
namespace {

constexpr uint64_t kChunksAtOnce = 128;

// Over whatever is at `start`, unless that is null.
std::byte* MapZeros(std::byte* start, uint64_t bytes) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (start ? MAP_FIXED : 0);
  void* mapping = mmap(start, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  return mapping != MAP_FAILED ? static_cast<std::byte*>(mapping) : nullptr;
}

}  // namespace

ChunkAddresses& ChunkAddresses::Get() {
  static auto& addresses = *new ChunkAddresses;
  return addresses;
}

std::byte* ChunkAddresses::Take() {
  const Lock lock(mutex_);
  if (unused_.empty()) MapMore();
  std::byte* chunk = unused_.back();
  unused_.pop_back();
  return chunk;
}

// It is mapped anew, since one that had been split into small pages would otherwise stay so.
void ChunkAddresses::GiveBack(std::byte* chunk) {
  if (MapZeros(chunk, kChunkBytes) == nullptr) return;
  madvise(chunk, kChunkBytes, MADV_HUGEPAGE);
  const Lock lock(mutex_);
  unused_.push_back(chunk);
}

void ChunkAddresses::MapMore() {
  std::byte* start = MapZeros(nullptr, (kChunksAtOnce + 1) * kChunkBytes);
  if (start == nullptr) throw std::bad_alloc();
  start += -reinterpret_cast<uintptr_t>(start) % kChunkBytes;
  madvise(start, kChunksAtOnce * kChunkBytes, MADV_HUGEPAGE);
  for (uint64_t i = kChunksAtOnce; i-- > 0;) unused_.push_back(start + i * kChunkBytes);
}

}  // namespace coppice
