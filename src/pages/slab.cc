#include "pages/slab.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/invariant.h"
#include "pages/page.h"

namespace coppice {

// The header at the start of each aligned chunk. A stack of the free blocks' numbers follows it,
// so that a free block itself is never touched: first those that were trimmed, then the spares.
class Slab::Chunk {
 public:
  static Chunk* Map(uint32_t block_bytes) {
    std::byte* start = ChunkAddresses::Get().Take();
    // Without huge pages, each small one must be touched for the accounts to match the kernel's.
    for (uint64_t offset = 0; offset < kChunkBytes; offset += kPageBytes) start[offset] = {};
    return new (start) Chunk(block_bytes);
  }

  static Chunk* Holding(void* block) {
    return reinterpret_cast<Chunk*>(reinterpret_cast<uintptr_t>(block) & -kChunkBytes);
  }

  void Unmap() {
    ASAN_UNPOISON_MEMORY_REGION(this, kChunkBytes);
    ChunkAddresses::Get().GiveBack(reinterpret_cast<std::byte*>(this));
  }

  void* Pop() {
    --free_;
    trimmed_ = std::min(trimmed_, free_);
    return Block(stack()[free_]);
  }
  void Push(void* block) {
    stack()[free_++] = static_cast<uint32_t>(static_cast<std::byte*>(block) - Block(0)) / bytes_;
  }

  // Only for blocks that are whole pages.
  void TrimSpares() {
    // Or else the kernel would fill the gaps again, to make a huge page.
    madvise(this, kChunkBytes, MADV_NOHUGEPAGE);
    std::sort(stack() + trimmed_, stack() + free_);
    while (trimmed_ < free_) {
      const uint16_t first = stack()[trimmed_];
      uint32_t run = 0;
      for (; trimmed_ < free_ && stack()[trimmed_] == first + run; ++trimmed_) ++run;
      madvise(Block(first), uint64_t{run} * bytes_, MADV_DONTNEED);
    }
  }

  uint32_t spares() const { return free_ - trimmed_; }
  uint32_t trimmed() const { return trimmed_; }
  bool empty() const { return free_ == capacity_; }

 private:
  explicit Chunk(uint32_t block_bytes)
      : bytes_(block_bytes),
        capacity_((kChunkBytes - sizeof(Chunk)) / (block_bytes + sizeof(uint16_t))),
        free_(capacity_) {
    INVARIANT(capacity_ <= UINT16_MAX);
    for (uint32_t i = 0; i < capacity_; ++i) stack()[i] = capacity_ - 1 - i;
    ASAN_POISON_MEMORY_REGION(Block(0), uint64_t{capacity_} * bytes_);
  }

  uint16_t* stack() { return reinterpret_cast<uint16_t*>(this + 1); }
  // The blocks end where the chunk does, which aligns them.
  std::byte* Block(uint32_t number) {
    return reinterpret_cast<std::byte*>(this) + kChunkBytes - uint64_t{capacity_ - number} * bytes_;
  }

  const uint32_t bytes_;
  const uint32_t capacity_;
  uint32_t free_;
  uint32_t trimmed_ = 0;
};

Slab::Slab(uint32_t block_bytes) : block_bytes_(block_bytes) {}

Slab::~Slab() {
  INVARIANT(used_blocks() == 0);
  Trim(0);
}

void* Slab::Allocate() {
  Cache& cache = caches_[ThisThreadsStripe()];
  const Lock lock(cache.mutex);
  if (cache.count.load(std::memory_order_relaxed) == 0) Refill(cache);
  const uint32_t count = cache.count.load(std::memory_order_relaxed) - 1;
  cache.count.store(count, std::memory_order_relaxed);
  ASAN_UNPOISON_MEMORY_REGION(cache.blocks[count], block_bytes_);
  return cache.blocks[count];
}

void Slab::Free(void* block) {
  ASAN_POISON_MEMORY_REGION(block, block_bytes_);
  Cache& cache = caches_[ThisThreadsStripe()];
  const Lock lock(cache.mutex);
  if (cache.count.load(std::memory_order_relaxed) == cache.blocks.size()) Drain(cache, kBatch);
  const uint32_t count = cache.count.load(std::memory_order_relaxed);
  cache.blocks[count] = block;
  cache.count.store(count + 1, std::memory_order_relaxed);
}

void Slab::Fence(void* block) {
  mprotect(block, block_bytes_, PROT_NONE);
  --taken_blocks_;
}

void Slab::Prefault(uint64_t spare_bytes) {
  // The shortfall is read once. To chase it would undo a Trim, and add back all that is being used.
  for (uint64_t have = spare_blocks_ * block_bytes_; have < spare_bytes; have += kChunkBytes) {
    AddChunk();
  }
}

void Slab::Trim(uint64_t spare_bytes) {
  for (Cache& cache : caches_) {
    const Lock lock(cache.mutex);
    Drain(cache, 0);
  }
  while (TrimOneChunk(spare_bytes)) {
  }
}

uint64_t Slab::used_blocks() const {
  uint64_t cached = 0;
  for (const Cache& cache : caches_) cached += cache.count.load(std::memory_order_relaxed);
  return std::max(taken_blocks_.load(), cached) - cached;
}

void Slab::AddChunk() {
  Chunk* chunk = Chunk::Map(block_bytes_);
  const Lock lock(mutex_);
  with_spares_.insert(chunk);
  empty_.insert(chunk);
  spare_blocks_ += chunk->spares();
  resident_bytes_ += kChunkBytes;
}

void Slab::Refill(Cache& cache) {
  uint32_t count = 0;
  while (true) {
    {
      const Lock lock(mutex_);
      while (count < kBatch && !(with_spares_.empty() && with_trimmed_.empty())) {
        cache.blocks[count++] = TakeBlock();
      }
    }
    if (count != 0) break;
    const Lock growing(growing_[ThisThreadsStripe() % growing_.size()]);
    if (spare_blocks_ == 0) AddChunk();
  }
  // Pages that are written in order then lie in order.
  std::reverse(cache.blocks.begin(), cache.blocks.begin() + count);
  taken_blocks_ += count;
  cache.count.store(count, std::memory_order_relaxed);
}

void* Slab::TakeBlock() {
  const bool spare = !with_spares_.empty();
  Chunk* chunk = *(spare ? with_spares_ : with_trimmed_).begin();
  if (chunk->empty()) empty_.erase(chunk);
  void* block = chunk->Pop();
  if (spare) {
    spare_blocks_.store(spare_blocks_ - 1, std::memory_order_relaxed);
    if (chunk->spares() == 0) with_spares_.erase(chunk);
  } else {
    resident_bytes_ += block_bytes_;
    if (chunk->trimmed() == 0) with_trimmed_.erase(chunk);
  }
  return block;
}

void Slab::Drain(Cache& cache, uint32_t keep) {
  const uint32_t count = cache.count.load(std::memory_order_relaxed);
  if (count <= keep) return;
  const Lock lock(mutex_);
  for (uint32_t i = keep; i < count; ++i) {
    Chunk* chunk = Chunk::Holding(cache.blocks[i]);
    chunk->Push(cache.blocks[i]);
    if (chunk->spares() == 1) with_spares_.insert(chunk);
    if (chunk->empty()) empty_.insert(chunk);
  }
  cache.count.store(keep, std::memory_order_relaxed);
  spare_blocks_ += count - keep;
  taken_blocks_ -= count - keep;
}

bool Slab::TrimOneChunk(uint64_t spare_bytes) {
  Chunk* chunk = nullptr;
  {
    const Lock lock(mutex_);
    if (spare_blocks_ * block_bytes_ <= spare_bytes) return false;
    if (empty_.empty()) {
      if (block_bytes_ != kPageBytes) return false;
      chunk = with_spares_.extract(std::prev(with_spares_.end())).value();
      with_trimmed_.insert(chunk);
      spare_blocks_ -= chunk->spares();
      resident_bytes_ -= chunk->spares() * kPageBytes;
      chunk->TrimSpares();
      return true;
    }
    chunk = empty_.extract(std::prev(empty_.end())).value();
    with_spares_.erase(chunk);
    with_trimmed_.erase(chunk);
    spare_blocks_ -= chunk->spares();
    resident_bytes_ -= kChunkBytes - chunk->trimmed() * kPageBytes;
  }
  chunk->Unmap();
  return true;
}

}  // namespace coppice
