#include "machine/translator/code_store.h"

#include <bit>
#include <cstring>
#include <utility>

#include "base/invariant.h"
#include "base/units.h"
#include "machine/translator/routines.h"

namespace coppice::translator {
namespace {

constexpr uint64_t kChunkBytes = 1_MiB;  // Code is charged for in these.

constexpr uint64_t RoundUp(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

constinit thread_local uint64_t bytes_added = 0;

}  // namespace

CodeStore::CodeStore(uint64_t capacity_bytes, bool eager)
    : capacity_bytes_(capacity_bytes),
      eager_(eager),
      index_(std::bit_ceil(2 * capacity_bytes / sizeof(CodePage))) {}

std::unique_ptr<CodeStore> CodeStore::Create(uint64_t capacity_bytes, bool eager) {
  const uint64_t bytes = RoundUp(capacity_bytes, kChunkBytes);
  const auto own = [bytes](void* start) {
    return Mapping(start == MAP_FAILED ? nullptr : static_cast<std::byte*>(start), {bytes});
  };
  const auto zeros = [&](int sharing) {
    return own(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_NORESERVE,
                    -1, 0));
  };

  std::unique_ptr<CodeStore> store(new CodeStore(bytes, eager));
  store->pages_ = zeros(MAP_PRIVATE);
  store->writable_ = zeros(MAP_SHARED);
  if (!store->pages_ || !store->writable_) return nullptr;
  madvise(store->pages_.get(), bytes, MADV_HUGEPAGE);
  // Remapping no bytes of a shared mapping makes a second view of it, with no file needed.
  store->executable_ = own(mremap(store->writable_.get(), 0, bytes, MREMAP_MAYMOVE));
  if (!store->executable_ ||
      mprotect(store->executable_.get(), bytes, PROT_READ | PROT_EXEC) != 0) {
    return nullptr;
  }
  return store;
}

CodeStore::Visit::Visit(CodeStore& store) : store_(&store) {
  uint64_t visitors = store.visitors_.load(std::memory_order_relaxed);
  do {
    if (visitors & kFull) {
      store_ = nullptr;
      return;
    }
  } while (!store.visitors_.compare_exchange_weak(visitors, visitors + 1));
}

CodeStore::Visit::~Visit() {
  if (admitted() && store_->visitors_.fetch_sub(1) == (kFull | 1)) store_->Empty();
}

void CodeStore::Prepare(const Layout& layout) {
  std::call_once(prepared_, [&] {
    layout_ = layout;
    const Lock lock(mutex_);
    routines_end_ = WriteRoutines(layout, {writable(0), kPageBytes}, executable(0), routines_);
    StartAfresh();
  });
  INVARIANT(layout == layout_);
}

uint64_t CodeStore::TakeBytesAdded() { return std::exchange(bytes_added, 0); }

CodePage* CodeStore::FindOrAdd(const Hash& hash, Privilege privilege, bool may_add) {
  uint64_t start;
  std::memcpy(&start, hash.data(), sizeof start);
  for (uint64_t probe = start;; ++probe) {
    std::atomic<CodePage*>& slot = index_[probe & (index_.size() - 1)];
    CodePage* page = slot.load(std::memory_order_acquire);
    if (page == nullptr) {
      if (!may_add) return nullptr;
      const Lock lock(mutex_);
      page = slot.load(std::memory_order_relaxed);
      if (page == nullptr) {
        if (!Charge(sizeof(CodePage))) return nullptr;
        bytes_added += sizeof(CodePage);
        page = reinterpret_cast<CodePage*>(pages_.get()) + page_count_++;
        page->hash = hash;
        page->privilege = privilege;
        slot.store(page, std::memory_order_release);
      }
    }
    if (page->hash == hash && page->privilege == privilege) return page;
  }
}

std::optional<CodeOffset> CodeStore::Allocate(Warmth warmth, uint64_t bytes) {
  INVARIANT(bytes <= kChunkBytes);
  const Lock lock(mutex_);
  Room& room = rooms_[warmth];
  if (room.start + bytes > room.end) {
    if (!Charge(kChunkBytes)) return {};
    // The kernel counts a page once for each view that maps it, so the written part is unmapped.
    madvise(writable(0), chunks_end_, MADV_DONTNEED);
    room = {chunks_end_, chunks_end_ + kChunkBytes};
    chunks_end_ = room.end;
  }
  bytes_added += bytes;
  return std::exchange(room.start, RoundUp(room.start + bytes, kAlignment));
}

void CodeStore::Redirect(CodeOffset end, CodeOffset target) {
  // One store, so that a CPU which fetches the jump meanwhile has the old target or the new.
  asm volatile("movl %1, (%0)" : : "r"(writable(end - 4)), "r"(target - end) : "memory");
}

bool CodeStore::Charge(uint64_t bytes) {
  if (used_bytes() + bytes > capacity_bytes_) {
    visitors_.fetch_or(kFull);
    return false;
  }
  used_bytes_ += bytes;
  return true;
}

void CodeStore::StartAfresh() {
  rooms_ = {Room{RoundUp(routines_end_, kAlignment), kChunkBytes}, Room{}};
  used_bytes_ = chunks_end_ = kChunkBytes;
  page_count_ = 0;
}

void CodeStore::Empty() {
  {
    const Lock lock(mutex_);
    for (std::atomic<CodePage*>& slot : index_) slot.store(nullptr, std::memory_order_relaxed);
    INVARIANT(madvise(pages_.get(), capacity_bytes_, MADV_DONTNEED) == 0);
    madvise(writable(kChunkBytes), capacity_bytes_ - kChunkBytes, MADV_REMOVE);
    StartAfresh();
    ++generation_;
  }
  visitors_.store(0);
}

}  // namespace coppice::translator
