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

uint64_t NumberFor(const CodeKey& key) {
  uint64_t number;
  std::memcpy(&number, key.hash.data(), sizeof number);
  return number + static_cast<uint64_t>(key.privilege) + 2 * static_cast<uint64_t>(key.isa) +
         2 * kIsaCount * key.mode;
}

// Zeroes the end of a private mapping, and gives its whole pages back to the kernel.
void Clear(std::byte* mapping, uint64_t begin, uint64_t end) {
  const uint64_t whole = RoundUp(begin, kPageBytes);
  std::memset(mapping + begin, 0, whole - begin);
  INVARIANT(madvise(mapping + whole, end - whole, MADV_DONTNEED) == 0);
}

// Addresses that start on a huge page, for a mapping to replace. Null if there are none.
void* ReserveAligned(uint64_t bytes) {
  auto* const start =
      static_cast<std::byte*>(mmap(nullptr, bytes + kMaxChunkBytes, PROT_NONE,
                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  if (start == MAP_FAILED) return nullptr;
  const uint64_t before = -reinterpret_cast<uintptr_t>(start) % kMaxChunkBytes;
  munmap(start, before);
  munmap(start + before + bytes, kMaxChunkBytes - before);
  return start + before;
}

constinit thread_local uint64_t bytes_added = 0;

}  // namespace

std::unique_ptr<CodeStore> CodeStore::Create(uint64_t capacity_bytes, bool eager) {
  std::unique_ptr<CodeStore> store(new CodeStore(capacity_bytes, eager));
  return store->Map() ? std::move(store) : nullptr;
}

CodeStore::CodeStore(uint64_t capacity_bytes, bool eager)
    : capacity_bytes_(std::min(RoundUp(capacity_bytes, kMaxChunkBytes), squeeze.store_bytes)),
      chunk_bytes_(std::min(kMaxChunkBytes, std::bit_floor(capacity_bytes_ / kMinChunks))),
      eager_(eager),
      index_(std::bit_ceil(2 * capacity_bytes_ / CodePage::BytesOf(Isa::kRiscv))) {
  const Lock lock(mutex_);
  DropOldCode();
  used_bytes_ = SpaceOf(Age::kOld).bytes();
}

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
  void* const aligned = ReserveAligned(bytes);
  if (aligned == nullptr) return false;
  // Remapping no bytes of a shared mapping makes a second view of it, with no file needed.
  executable_ = own(mremap(writable_.get(), 0, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, aligned));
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

void CodeStore::PrepareRoutines(const Convention& convention, RoutineWriting* write) {
  Prelude& prelude = preludes_[static_cast<int>(convention.isa)];
  std::call_once(prelude.written, [&] {
    prelude.convention = convention;
    const CodeOffset start = static_cast<int>(convention.isa) * kPageBytes;
    CodeOffset position = start;
    for (Routines& routines : prelude.routines) routines = write(*this, convention, position);
    INVARIANT(position <= start + kPageBytes);
  });
  INVARIANT(convention == prelude.convention);
}

uint64_t CodeStore::TakeBytesAdded() { return std::exchange(bytes_added, 0); }

CodePage* CodeStore::FindOrAdd(const CodeKey& key, bool may_add) {
  CodePage* page = SlotFor(key).load(std::memory_order_acquire);
  // Another thread may have filled an empty slot with another page.
  if (page != nullptr && page->key == key) return page;
  if (!may_add) return nullptr;
  const Lock lock(mutex_);
  std::atomic<CodePage*>& slot = SlotFor(key);
  if (slot == nullptr) slot.store(AddPage(key), std::memory_order_release);
  return slot;
}

// The slot of the index that holds that page, or else the empty one in which it belongs.
std::atomic<CodePage*>& CodeStore::SlotFor(const CodeKey& key) {
  for (uint64_t probe = NumberFor(key);; ++probe) {
    std::atomic<CodePage*>& slot = index_[probe & (index_.size() - 1)];
    const CodePage* page = slot.load(std::memory_order_acquire);
    if (page == nullptr || page->key == key) return slot;
  }
}

CodePage* CodeStore::AddPage(const CodeKey& key) {
  const uint64_t bytes = CodePage::BytesOf(key.isa);
  if (!Charge(bytes)) return nullptr;
  bytes_added += bytes;
  const Age age = promoted_.erase(NumberFor(key)) != 0 ? Age::kOld : Age::kYoung;
  const uint64_t old_end = SpaceOf(Age::kOld).page_bytes;
  SpaceOf(age).page_bytes += bytes;
  auto* page =
      reinterpret_cast<CodePage*>(pages_.get() + (age == Age::kOld ? old_end : FirstPageOf(age)));
  page->key = key;
  page->age = age;
  return page;
}

uint64_t CodeStore::FirstPageOf(Age age) {
  return age == Age::kOld ? 0 : capacity_bytes_ - SpaceOf(age).page_bytes;
}

template <typename Function>
void CodeStore::ForEachPage(Age age, Function function) {
  std::byte* next = pages_.get() + FirstPageOf(age);
  for (const std::byte* end = next + SpaceOf(age).page_bytes; next != end;) {
    CodePage& page = *reinterpret_cast<CodePage*>(next);
    function(page);
    next += CodePage::BytesOf(page.key.isa);
  }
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
    if (taken == kMaxChunkBytes) small_paged_.push_back(room.start);
  }
  bytes_added += bytes;
  return std::exchange(room.start, RoundUp(room.start + bytes, kAlignment));
}

// A flush may come in between. The kernel then refuses, since the chunk holds nothing.
void CodeStore::MoveToHugePages() {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which this C library does not name.
  std::vector<CodeOffset> chunks;
  {
    const Lock lock(mutex_);
    chunks.swap(small_paged_);
  }
  for (const CodeOffset chunk : chunks)
    madvise(executable_.get() + chunk, kMaxChunkBytes, kCollapse);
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
  INVARIANT(end > kRoutinesEnd && end <= capacity_bytes_ && target < capacity_bytes_);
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
    small_paged_.clear();
    const Space& old = SpaceOf(Age::kOld);
    if (old.bytes() > capacity_bytes_ / 4 * 3) DropOldCode();
    for (std::atomic<CodePage*>& slot : index_) slot.store(nullptr, std::memory_order_relaxed);
    ForEachPage(Age::kOld, [this](CodePage& page) {
      SlotFor(page.key).store(&page, std::memory_order_relaxed);
    });
    Clear(pages_.get(), old.page_bytes, capacity_bytes_);
    madvise(writable(old.chunk_bytes), capacity_bytes_ - old.chunk_bytes, MADV_REMOVE);
    used_bytes_ = old.bytes();
    refusals_ = 0;
    ++generation_;
  }
  visitors_.store(0);
}

void CodeStore::DropYoungCode() {
  if (promoted_.size() > index_.size()) promoted_.clear();
  ForEachPage(Age::kYoung, [this](const CodePage& page) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (page.IsShared()) promoted_.insert(NumberFor(page.key));
  });
  for (const LinkToYoung& link : links_to_young_) WriteJump(link.end, link.former_target);
  links_to_young_.clear();
  SpaceOf(Age::kYoung) = {};
}

// The routines stay.
void CodeStore::DropOldCode() {
  const uint64_t end = RoundUp(kRoutinesEnd, chunk_bytes_);
  SpaceOf(Age::kOld) = {.rooms = {Room{kRoutinesEnd, end}, Room{}}, .chunk_bytes = end};
}

}  // namespace coppice::jit
