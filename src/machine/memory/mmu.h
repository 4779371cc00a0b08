#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "machine/cpu/hart_state.h"
#include "machine/memory/tlb.h"
#include "pages/page_tree.h"

namespace coppice {

inline constexpr uint64_t kRamBase = 0x8000'0000;

constexpr Exception PageFault(Access access) {
  using enum Exception;
  return std::array{kLoadPage, kStorePage, kFetchPage}[static_cast<int>(access)];
}
constexpr Exception AccessFault(Access access) {
  using enum Exception;
  return std::array{kLoadAccess, kStoreAccess, kFetchAccess}[static_cast<int>(access)];
}

// Every way into a machine's RAM: Sv39 translation for the hart, and physical access for devices.
//
// A clone starts with an empty TLB, so the guest must not be able to tell what a TLB holds. This
// one is therefore never stale: the Mmu watches each page that it has read as a page table, keeps
// those pages out of the write TLB, and forgets what a store to one invalidates. Every access
// behaves as if it had walked the tables afresh, and sfence.vma has nothing to do.
//
// All calls need a Pool::Access.
class Mmu {
 public:
  // Where a virtual address leads.
  struct Translation {
    std::optional<Exception> fault;
    uint64_t physical = 0;
    bool borrowed = false;  // See Tlb::Insert.
  };

  Mmu(const HartState& hart, PageTree& ram) : hart_(hart), ram_(ram) {}

  const Tlb& tlb() const { return tlb_; }
  const PageTree& ram() const { return ram_; }

  bool IsRam(uint64_t physical, uint64_t bytes = 1) const {
    return bytes <= ram_bytes_ && physical - kRamBase <= ram_bytes_ - bytes;
  }
  static PageIndex PageOf(uint64_t physical) { return PageAt(physical - kRamBase); }

  // Walks the tables, at the hart's privilege. It changes nothing that the guest can see: a clear
  // accessed or dirty bit is a fault, as in Svade.
  Translation Translate(uint64_t address, Access access);

  // These follow a Translate that led to RAM, and fill the TLB. The pointer is for one access of
  // `bytes`, within one page, made at once.
  const std::byte* OpenForRead(uint64_t address, Access access, const Translation& translation);
  std::byte* OpenForWrite(uint64_t address, unsigned bytes, const Translation& translation);

  // What either level of the TLB has for `bytes` on one page, or null. The front then has it.
  std::byte* Find(uint64_t address, unsigned bytes, Access access) {
    if (std::byte* host = tlb_.Find(hart_.privilege, access, address, bytes)) return host;
    return Wake(address, access) ? tlb_.Find(hart_.privilege, access, address, bytes) : nullptr;
  }
  // Makes the entry that a read or write is about to need. False if it has one, or can have none.
  bool Refill(uint64_t address, Access access);

  // Follows a Translate for a fetch, and a Protect. The entry lasts until the page is written.
  void AttachTranslation(uint64_t address, PageIndex page, const void* translation);

  // Physical access. The range must be RAM.
  void Read(uint64_t physical, std::span<std::byte> out) const;
  void Write(uint64_t physical, std::span<const std::byte> in);
  void SharePageFrom(const PageTree& source, PageIndex from, PageIndex page);
  void SharePageWith(PageTree& target, PageIndex to, PageIndex page);
  void DiscardPage(PageIndex page);

  // Sends the next write to a page, or to any page, through OpenForWrite. That must be so before a
  // page is shared or hashed.
  void Protect(PageIndex page);
  void ProtectAll() { tlb_.ForgetWrites(); }

  // The hart calls these after it has changed the register.
  void SatpChanged(uint64_t old_satp);
  void StatusChanged(uint64_t old_sstatus);

  // As in Tlb.
  void NoteElapsed(uint64_t guest_cycles) { tlb_.NoteElapsed(guest_cycles); }

  // Drops the pointers that the pool may have made bad between two of its epochs.
  void ForgetRetired(uint64_t then, uint64_t now);
  void ForgetAll();

 private:
  // A page that some entry of the TLB may have been translated through.
  struct Table {
    const std::byte* host;
    uint64_t first_address;         // Of the range that it maps.
    std::optional<PageIndex> root;  // Of the one address space whose lower half it is in, if so.
    uint8_t level;                  // 0 for the last.
    bool aliased = false;           // It has been reached in more than one place.
    uint8_t stores = 0;             // Since a walk last used it.
    uint64_t kin =
        0;  // Roots with the same number, unless it is zero, agree in their upper halves.
  };
  using Tables = absl::flat_hash_map<PageIndex, Table>;

  // Where a walk found the last table for 2 MiB of addresses, so that the next can begin there. It
  // holds until a higher table is written, or any table moves or ceases to be watched.
  struct LastTable {
    uint64_t range = 0;
    uint64_t satp = 0;
    uint64_t tables_changed = 0;
    const std::byte* host = nullptr;
  };

  LastTable& LastTableFor(uint64_t address) {
    return last_tables_[(address >> 21) % last_tables_.size()];
  }
  Tables& TablesFor(uint64_t address) { return tables_[address >> 63]; }
  Tlb::Key KeyOf(uint64_t address, Access access) const;
  bool Wake(uint64_t address, Access access);
  void PrefetchWalk(uint64_t address);
  const std::byte* Watch(PageIndex page, int level, uint64_t address);
  bool IsRootAtRest(const Tables& tables, Tables::iterator table) const;
  void Unwatch(Tables& tables, Tables::iterator table);
  bool NoteWrite(PageIndex page, const std::byte* host, uint64_t offset, uint64_t bytes);
  bool CarryOverUpperHalf(uint64_t old_satp);
  void ForgetPage(PageIndex page);

  const HartState& hart_;
  PageTree& ram_;
  const uint64_t ram_bytes_ = ram_.size_bytes();
  // For the lower halves of all address spaces, and for the upper half of this one, with the roots
  // of others that agree there.
  std::array<Tables, 2> tables_;
  uint64_t last_kin_ = 0;
  uint64_t tables_changed_ = 0;
  std::array<LastTable, 512> last_tables_;
  Tlb tlb_;
};

}  // namespace coppice
