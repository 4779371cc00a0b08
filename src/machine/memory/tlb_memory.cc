#include "machine/memory/tlb_memory.h"

#include <new>

#include "pages/chunk_addresses.h"

namespace coppice {
namespace {

constexpr uint64_t kHugeBytes = ChunkAddresses::kChunkBytes;

}  // namespace

TlbMemory::TlbMemory(uint64_t bytes) {
  if (bytes > kHugeBytes / 2) {
    INVARIANT(bytes <= kHugeBytes);
    block_ = {ChunkAddresses::Get().Take(), {kHugeBytes}};
  } else {
    block_ = {static_cast<std::byte*>(::operator new(bytes, std::align_val_t{kAlignment})),
              {bytes}};
  }
}

void TlbMemory::Free::operator()(std::byte* block) const {
  if (bytes == kHugeBytes) return ChunkAddresses::Get().GiveBack(block);
  ::operator delete(block, std::align_val_t{kAlignment});
}

}  // namespace coppice
