#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>

#include "machine/memory/guest_ram.h"
#include "machine/memory/paging.h"
#include "machine/memory/tlb.h"
#include "pages/page_tree.h"

namespace coppice {

// Every way into a machine's RAM: translation for the CPU, and physical access for devices.
//
// A clone starts with an empty TLB, so the guest must not be able to tell what a TLB holds. This
// one is therefore never stale: the MMU watches each page that it has read as a page table, keeps
// those pages out of the write TLB, and forgets what a store to one invalidates. Every access
// behaves as if it had walked the tables afresh, and sfence.vma and invlpg have nothing to do.
//
// All calls need a Pool::Access. Each architecture instantiates it once, from mmu_impl.h.
template <PagingScheme Paging>
class BasicMmu final : public GuestRam {
 public:
  // Where a virtual address leads.
  struct Translation {
    std::optional<typename Paging::Fault> fault;
    uint64_t physical = 0;  // After a fault that an entry caused, of that entry.
    bool borrowed = false;  // See Tlb::Insert.
  };

  BasicMmu(const Paging& paging, PageTree& ram) : paging_(paging), ram_(ram) { EnterSpace(); }

  const Tlb& tlb() const { return tlb_; }
  const PageTree& ram() const { return ram_; }

  bool IsRam(uint64_t physical, uint64_t bytes) const override {
    constexpr Region kHole = Paging::kDeviceHole;
    if constexpr (kHole.bytes != 0) {
      if (physical < kHole.end() && physical + bytes > kHole.base) return false;
    }
    return bytes <= ram_bytes_ && physical - Paging::kRamBase <= ram_bytes_ - bytes;
  }
  bool IsRam(uint64_t physical) const { return IsRam(physical, 1); }
  PageIndex PageOf(uint64_t physical) const override { return PageAt(physical - Paging::kRamBase); }

  // Walks the tables, at the CPU's privilege. It changes nothing that the guest can see, so a clear
  // accessed or dirty bit is a fault. A CPU that sets those bits does so with Write, and tries
  // again.
  Translation Translate(uint64_t address, Access access);

  // These follow a Translate that led to RAM, and fill the TLB. The pointer is for one access of
  // `bytes`, within one page, made at once.
  const std::byte* OpenForRead(uint64_t address, Access access, const Translation& translation);
  std::byte* OpenForWrite(uint64_t address, unsigned bytes, const Translation& translation);

  // What either level of the TLB has for `bytes` on one page, or null. The front then has it.
  std::byte* Find(uint64_t address, unsigned bytes, Access access) {
    if (std::byte* host = tlb_.Find(paging_.privilege(), access, address, bytes)) return host;
    return Wake(address, access) ? tlb_.Find(paging_.privilege(), access, address, bytes) : nullptr;
  }
  // Makes the entry that a read or write is about to need. False if it has one, or can have none.
  bool Refill(uint64_t address, Access access);

  // Follows a Translate for a fetch, and a Protect. The entry lasts until the page is written.
  void AttachTranslation(uint64_t address, PageIndex page, const void* translation);

  // The second is for a new Mmu over a clone of the state that the first was called in.
  std::vector<KernelCode::Page> ListKernelCode() { return tlb_.ListKernelCode(space_); }
  void InheritKernelCode(std::span<const KernelCode::Page> pages);

  void Read(uint64_t physical, std::span<std::byte> out) const override;
  void Write(uint64_t physical, std::span<const std::byte> in) override;
  void SharePageFrom(const PageTree& source, PageIndex from, PageIndex page) override;
  void SharePageWith(PageTree& target, PageIndex to, PageIndex page) override;
  void DiscardPages(PageIndex first, uint64_t count) override;

  // Sends the next write to a page, or to any page, through OpenForWrite. That must be so before a
  // page is shared or hashed.
  void Protect(PageIndex page);
  void ProtectAll() { tlb_.ForgetWrites(); }

  // The CPU calls this after it has changed Paging::root(). After any other change to what a walk
  // would allow, it calls one of SuspendBorrowed and ForgetAll.
  void RootChanged(uint64_t old_root);

  // As in Tlb.
  void SuspendBorrowed() { tlb_.SuspendBorrowed(); }
  void NoteElapsed(uint64_t guest_cycles) { tlb_.NoteElapsed(guest_cycles); }

  // Drops the pointers that the pool may have made bad between two of its epochs.
  void ForgetRetired(uint64_t then, uint64_t now);
  void ForgetAll();

  // Describes a mapping that is stale, or that could go stale unnoticed. It is empty unless there
  // is a bug. Fuzzers call it, since a random program seldom goes on to use such a mapping.
  std::string Audit();

 private:
  static constexpr int kRootLevel = Paging::kRootLevel;
  // A table that takes this many stores and no walk has probably been freed, and holds data now.
  static constexpr int kMaxStoresWhileWatched = 24;

  // A page that some entry of the TLB may have been translated through.
  struct Table {
    const std::byte* host;
    uint64_t first_address;        // Of the range that it maps.
    std::optional<SpaceId> space;  // The one address space whose lower half it is in, if so.
    uint8_t level;                 // 0 for the last.
    bool aliased = false;          // It has been reached in more than one place.
    uint8_t stores = 0;            // Since a walk last used it.
    // Roots with the same number, unless it is zero, agree in their upper halves.
    uint64_t kin = 0;
  };
  using Tables = absl::flat_hash_map<PageIndex, Table>;

  // Where a walk found the last table for 2 MiB of addresses, so that the next can begin there. It
  // holds until a higher table is written, or any table moves or ceases to be watched.
  struct alignas(64) LastTable {
    uint64_t range = 0;
    uint64_t root = 0;
    uint64_t tables_changed = 0;
    const std::byte* host = nullptr;
    uint64_t physical = 0;
    uint64_t inherited = 0;  // See PagingScheme.
    int level = 0;           // Higher for a huge page.
  };

  // With more tables or spaces than this, everything is forgotten.
  static uint64_t MaxWatchedTables() { return std::min<uint64_t>(4096, squeeze.watched_tables); }
  static constexpr uint64_t Canonical(uint64_t address) {
    constexpr int kUnused = 64 - kPageShift - 9 * (kRootLevel + 1);
    return static_cast<int64_t>(address << kUnused) >> kUnused;
  }
  static uint64_t EntryAt(const std::byte* table, uint64_t index);
  static bool IsEmpty(std::span<const std::byte> entries);

  LastTable& LastTableFor(uint64_t address) {
    return last_tables_[(address >> 21) % last_tables_.size()];
  }
  Tables& TablesFor(uint64_t address) { return tables_[address >> 63]; }
  Tlb::Key KeyOf(uint64_t address, Access access) const;
  bool Wake(uint64_t address, Access access);
  void PrefetchWalk(uint64_t address);
  const std::byte* Watch(PageIndex page, int level, uint64_t address);
  bool IsRootAtRest(const Tables& tables, typename Tables::iterator table) const;
  void Unwatch(Tables& tables, typename Tables::iterator table);
  void ForgetOtherFrames(PageIndex page, const std::byte* host);
  bool MayBeInUse(const Tables& tables, uint64_t entry, int level) const;
  bool NoteWrite(PageIndex page, const std::byte* host, uint64_t offset, uint64_t bytes);
  bool CarryOverUpperHalf(uint64_t old_root);
  void EnterSpace();
  void ForgetPage(PageIndex page);
  std::string_view FlawOf(const Tlb::Key& key, PageIndex page, const std::byte* host);

  const Paging paging_;
  PageTree& ram_;
  const uint64_t ram_bytes_ = ram_.size_bytes();
  // For the lower halves of all address spaces, and for the upper half of this one, with the roots
  // of others that agree there.
  std::array<Tables, 2> tables_;
  absl::flat_hash_map<uint64_t, SpaceId> spaces_;  // By root, since the TLB was last emptied.
  SpaceId space_{};                                // Of the present root.
  uint64_t last_kin_ = 0;
  uint64_t tables_changed_ = 1;  // So that no LastTable holds before it is filled in.
  std::array<LastTable, 512> last_tables_;
  Tlb tlb_;
};

}  // namespace coppice
