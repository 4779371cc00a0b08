#include "machine/jit/code_store.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/invariant.h"
#include "base/units.h"
#include "machine/memory/squeeze.h"

namespace coppice::jit {
namespace {

constexpr uint64_t kMaxChunkBytes = 2_MiB;
constexpr uint64_t kMinChunks = 32;  // Four are only partly used.

constexpr uint64_t RoundUp(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

uint64_t KeyOf(const Hash& hash, Privilege privilege) {
  uint64_t key;
  std::memcpy(&key, hash.data(), sizeof key);
  return key + static_cast<uint64_t>(privilege);
}

// Zeroes the end of a private mapping, and gives its whole pages back to the kernel.
void Clear(std::byte* mapping, uint64_t begin, uint64_t end) {
  const uint64_t whole = RoundUp(begin, kPageBytes);
  std::memset(mapping + begin, 0, whole - begin);
  INVARIANT(madvise(mapping + whole, end - whole, MADV_DONTNEED) == 0);
}

constinit thread_local uint64_t bytes_added = 0;

}  // namespace

CodeStore::CodeStore(uint64_t capacity_bytes, bool eager)
    : capacity_bytes_(std::min(RoundUp(capacity_bytes, kMaxChunkBytes), squeeze.store_bytes)),
      chunk_bytes_(std::min(kMaxChunkBytes, std::bit_floor(capacity_bytes_ / kMinChunks))),
      eager_(eager),
      index_(std::bit_ceil(2 * capacity_bytes_ / sizeof(CodePage))) {}

bool CodeStore::Map() {
  const uint64_t bytes = capacity_bytes_;
  const auto own = [bytes](void* start) {
    return Mapping(start == MAP_FAILED ? nullptr : static_cast<std::byte*>(start), {bytes});
  };
  const auto zeros = [&](int sharing) {
    return own(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_NORESERVE,
                    -1, 0));
  };

  pages_ = zeros(MAP_PRIVATE);
  writable_ = zeros(MAP_SHARED);
  if (!pages_ || !writable_) return false;
  madvise(pages_.get(), bytes, MADV_HUGEPAGE);
  // Remapping no bytes of a shared mapping makes a second view of it, with no file needed.
  executable_ = own(mremap(writable_.get(), 0, bytes, MREMAP_MAYMOVE));
  return executable_ && mprotect(executable_.get(), bytes, PROT_READ | PROT_EXEC) == 0;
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
  if (admitted() && store_->visitors_.fetch_sub(1) == (kFull | 1)) store_->Flush();
}

void CodeStore::KeepRoutines(uint64_t bytes) {
  const Lock lock(mutex_);
  routines_end_ = bytes;
  DropOldCode();
  used_bytes_ = chunk_bytes_;
}

uint64_t CodeStore::TakeBytesAdded() { return std::exchange(bytes_added, 0); }

CodePage* CodeStore::FindOrAdd(const Hash& hash, Privilege privilege, bool may_add) {
  CodePage* page = SlotFor(hash, privilege).load(std::memory_order_acquire);
  // Another thread may have filled an empty slot with another page.
  if (page != nullptr && page->hash == hash && page->privilege == privilege) return page;
  if (!may_add) return nullptr;
  const Lock lock(mutex_);
  std::atomic<CodePage*>& slot = SlotFor(hash, privilege);
  if (slot == nullptr) slot.store(AddPage(hash, privilege), std::memory_order_release);
  return slot;
}

// The slot of the index that holds that page, or else the empty one in which it belongs.
std::atomic<CodePage*>& CodeStore::SlotFor(const Hash& hash, Privilege privilege) {
  for (uint64_t probe = KeyOf(hash, privilege);; ++probe) {
    std::atomic<CodePage*>& slot = index_[probe & (index_.size() - 1)];
    const CodePage* page = slot.load(std::memory_order_acquire);
    if (page == nullptr || (page->hash == hash && page->privilege == privilege)) return slot;
  }
}

CodePage* CodeStore::AddPage(const Hash& hash, Privilege privilege) {
  if (!Charge(sizeof(CodePage))) return nullptr;
  bytes_added += sizeof(CodePage);
  const Age age = promoted_.erase(KeyOf(hash, privilege)) != 0 ? Age::kOld : Age::kYoung;
  CodePage& page = PageAt(age, SpaceOf(age).page_count++);
  page.hash = hash;
  page.privilege = privilege;
  page.age = age;
  return &page;
}

CodePage& CodeStore::PageAt(Age age, uint64_t number) {
  const uint64_t last = capacity_bytes_ / sizeof(CodePage) - 1;
  return reinterpret_cast<CodePage*>(pages_.get())[age == Age::kOld ? number : last - number];
}

std::optional<CodeOffset> CodeStore::Allocate(Age age, Warmth warmth, uint64_t bytes) {
  const Lock lock(mutex_);
  Space& space = SpaceOf(age);
  Room& room = space.rooms[warmth];
  if (room.start + bytes > room.end) {
    const uint64_t taken = RoundUp(bytes, chunk_bytes_);
    if (!Charge(taken)) return {};
    // The kernel counts a page once for each view that maps it, so the written part is unmapped.
    madvise(writable(0), capacity_bytes_, MADV_DONTNEED);
    space.chunk_bytes += taken;
    room.start = age == Age::kOld ? space.chunk_bytes - taken : capacity_bytes_ - space.chunk_bytes;
    room.end = room.start + taken;
  }
  bytes_added += bytes;
  return std::exchange(room.start, RoundUp(room.start + bytes, kAlignment));
}

bool CodeStore::IsYoung(CodeOffset offset) { return offset >= SpaceOf(Age::kOld).chunk_bytes; }

void CodeStore::Redirect(CodeOffset end, CodeOffset target) {
  const Lock lock(mutex_);
  if (!IsYoung(end - 1) && IsYoung(target)) {
    CodeOffset distance;
    std::memcpy(&distance, executable(end - 4), sizeof distance);
    if (!IsYoung(end + distance)) links_to_young_.push_back({end, end + distance});
  }
  WriteJump(end, target);
}

void CodeStore::WriteJump(CodeOffset end, CodeOffset target) {
  INVARIANT(end > routines_end_ && end <= capacity_bytes_ && target < capacity_bytes_);
  // One store, so that a CPU which fetches the jump meanwhile has the old target or the new.
  asm volatile("movl %1, (%0)" : : "r"(writable(end - 4)), "r"(target - end) : "memory");
}

bool CodeStore::Charge(uint64_t bytes) {
  if (used_bytes() + bytes > capacity_bytes_) {
    visitors_.fetch_or(kFull);
    ++refusals_;
    return false;
  }
  used_bytes_ += bytes;
  return true;
}

void CodeStore::Flush() {
  {
    const Lock lock(mutex_);
    DropYoungCode();
    const Space& old = SpaceOf(Age::kOld);
    if (old.bytes() > capacity_bytes_ / 4 * 3) DropOldCode();
    for (std::atomic<CodePage*>& slot : index_) slot.store(nullptr, std::memory_order_relaxed);
    for (uint64_t number = 0; number < old.page_count; ++number) {
      CodePage& page = PageAt(Age::kOld, number);
      SlotFor(page.hash, page.privilege).store(&page, std::memory_order_relaxed);
    }
    Clear(pages_.get(), old.page_count * sizeof(CodePage), capacity_bytes_);
    madvise(writable(old.chunk_bytes), capacity_bytes_ - old.chunk_bytes, MADV_REMOVE);
    used_bytes_ = old.bytes();
    refusals_ = 0;
    ++generation_;
  }
  visitors_.store(0);
}

void CodeStore::DropYoungCode() {
  if (promoted_.size() > index_.size()) promoted_.clear();
  for (uint64_t number = 0; number < SpaceOf(Age::kYoung).page_count; ++number) {
    const CodePage& page = PageAt(Age::kYoung, number);
    if (page.IsShared()) promoted_.insert(KeyOf(page.hash, page.privilege));
  }
  for (const LinkToYoung& link : links_to_young_) WriteJump(link.end, link.former_target);
  links_to_young_.clear();
  SpaceOf(Age::kYoung) = {};
}

// The routines stay.
void CodeStore::DropOldCode() {
  SpaceOf(Age::kOld) = {.rooms = {Room{RoundUp(routines_end_, kAlignment), chunk_bytes_}, Room{}},
                        .chunk_bytes = chunk_bytes_};
}

}  // namespace coppice::jit
