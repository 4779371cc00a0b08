#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/mman.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "machine/jit/code_page.h"
#include "machine/jit/frame.h"

namespace coppice::jit {

// The memory of translated code, of every architecture, and the CodePages that lead into it. Code
// is written through one mapping, and run through another: no address is both writable and
// executable.
//
// When the store fills, it drops all young code. A page that several machines had run is old when
// it is next added, so code that one guest generates for itself does not push out what all of them
// use. Old code lies at the bottom of the store, and young code at the top.
//
// Nobody waits for a flush. The full store turns newcomers away, who use the interpreter meanwhile,
// and the last visitor to leave flushes it.
class CodeStore {
 public:
  static constexpr uint64_t kAlignment = 16;
  // Code that seldom runs is kept apart, so that the rest takes fewer of the host's pages.
  enum Warmth { kHot, kCold };

  // Null if the kernel refuses the mappings.
  static std::unique_ptr<CodeStore> Create(uint64_t capacity_bytes, bool eager);

  // Each architecture has a page at the start of the store for the routines that its translations
  // share, which outlasts every flush. The first call has `write` fill it, and the others must give
  // the same convention.
  using RoutineWriting = Routines(CodeStore&, const Convention&, CodeOffset& position);
  void PrepareRoutines(const Convention& convention, RoutineWriting* write);
  const Convention& convention(Isa isa) const { return preludes_[int(isa)].convention; }
  const Routines& routines(Isa isa, Privilege privilege) const {
    return preludes_[int(isa)].routines[int(privilege)];
  }

  // Keeps the store from being flushed. Everything below needs one that is admitted.
  class Visit {
   public:
    explicit Visit(CodeStore& store);
    ~Visit();
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;

    bool admitted() const { return store_ != nullptr; }

   private:
    CodeStore* store_;
  };

  // How many times it has been flushed. Nothing found in it outlasts a generation.
  uint64_t generation() const { return generation_.load(std::memory_order_relaxed); }
  uint64_t used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  // How often it has had no room in this generation. After the first time it waits to be flushed.
  uint64_t refusals() const { return refusals_.load(std::memory_order_relaxed); }
  bool eager() const { return eager_; }

  // A number that no other page of this generation has.
  uint32_t NumberOf(const CodePage& page) const {
    return (reinterpret_cast<const std::byte*>(&page) - pages_.get()) / alignof(CodePage);
  }

  // A number for CodePage::NoteUser that no other machine has.
  uint64_t NewUser() { return ++users_; }

  // How many bytes the calling thread has added to any store since it last asked.
  static uint64_t TakeBytesAdded();

  // These two fail when the store is full.
  CodePage* FindOrAdd(const CodeKey& key, bool may_add);
  std::optional<CodeOffset> Allocate(Age age, Warmth warmth, uint64_t bytes);

  // Points the jump that ends at `end` elsewhere, while other threads may be running it. Its last
  // four bytes must lie within one unit of kAlignment.
  void Redirect(CodeOffset end, CodeOffset target);

  // Asks the kernel to put new code in huge pages. That may take long, so call it on a thread
  // that no guest waits for. It needs no Visit.
  void MoveToHugePages();

  std::byte* writable(CodeOffset offset) { return writable_.get() + offset; }
  const std::byte* executable(CodeOffset offset) const { return executable_.get() + offset; }

 private:
  struct Unmap {
    uint64_t bytes;
    void operator()(std::byte* start) const { munmap(start, bytes); }
  };
  using Mapping = std::unique_ptr<std::byte, Unmap>;

  // What is left of a chunk.
  struct Room {
    uint64_t start = 0;
    uint64_t end = 0;
  };

  // A jump in old code that leads to young code, and where it led before.
  struct LinkToYoung {
    CodeOffset end;
    CodeOffset former_target;
  };

  // What the code of one Age takes.
  struct Space {
    std::array<Room, 2> rooms;  // By Warmth.
    uint64_t chunk_bytes = 0;
    uint64_t page_bytes = 0;

    uint64_t bytes() const { return chunk_bytes + page_bytes; }
  };

  struct Prelude {
    std::once_flag written;
    Convention convention = {};
    std::array<Routines, 2> routines = {};  // By Privilege, so that each has its own predictions.
  };

  static constexpr uint64_t kFull = uint64_t{1} << 63;
  static constexpr uint64_t kRoutinesEnd = kIsaCount * kPageBytes;

  CodeStore(uint64_t capacity_bytes, bool eager);
  bool Map();

  bool Charge(uint64_t bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Space& SpaceOf(Age age) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return spaces_[static_cast<int>(age)];
  }
  // The offset in pages_ of the page of this age that lies lowest.
  uint64_t FirstPageOf(Age age) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  template <typename Function>
  void ForEachPage(Age age, Function function) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  CodePage* AddPage(const CodeKey& key) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::atomic<CodePage*>& SlotFor(const CodeKey& key);
  bool IsYoung(CodeOffset offset) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WriteJump(CodeOffset end, CodeOffset target);
  void Flush();
  void DropYoungCode() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DropOldCode() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const uint64_t capacity_bytes_;
  const uint64_t chunk_bytes_;  // Code is charged for in these.
  const bool eager_;
  Mapping writable_;
  Mapping executable_;
  Mapping pages_;
  std::vector<std::atomic<CodePage*>> index_;  // Open addressing, never over half full.

  std::array<Prelude, kIsaCount> preludes_;

  Mutex mutex_;
  std::array<Space, 2> spaces_ ABSL_GUARDED_BY(mutex_);          // By Age.
  std::vector<CodeOffset> small_paged_ ABSL_GUARDED_BY(mutex_);  // Chunks of code.
  std::vector<LinkToYoung> links_to_young_ ABSL_GUARDED_BY(mutex_);
  // The keys of shared pages that were dropped young, and have not been added since.
  absl::flat_hash_set<uint64_t> promoted_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> users_ = 0;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
  alignas(64) std::atomic<uint64_t> visitors_ = 0;  // And kFull.
};

}  // namespace coppice::jit
