#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "machine/cpu/hart_state.h"
#include "pages/page.h"

namespace coppice {

enum class Access : uint8_t {
  kRead,
  kWrite,
  kFetch,
  kTranslated,  // A fetch whose entry leads not to the page, but to its translation.
};
inline constexpr unsigned kAccessKinds = 4;

// Maps virtual pages straight to frames of the pool, with one direct-mapped table for each
// privilege and kind of access. It can also find entries by the page of RAM that they point to,
// which is what lets the Mmu keep it exact.
//
// An entry that is true, but not for now, sleeps: it keeps its slot, no look-up finds it, and it is
// forgotten by the same rules as any other. Waking one costs far less than a walk.
class Tlb {
 public:
  struct Entry {
    uint64_t address;  // Of the virtual page. In an empty slot, of a page that maps to another.
    std::byte* host;
  };

  Tlb();

  static constexpr unsigned SlotsFor(Access access) { return kSlots[static_cast<int>(access)]; }
  static constexpr unsigned SlotOf(Access access, uint64_t address) {
    return (address >> kPageShift) & (SlotsFor(access) - 1);
  }

  const Entry* table(Privilege privilege, Access access) const {
    return &entries_[IdOf(privilege, access, 0)];
  }

  static constexpr int32_t OffsetOfTable(Privilege privilege, Access access) {
    return IdOf(privilege, access, 0) * sizeof(Entry);
  }

  // Null unless all `bytes` are on one page that `table` holds.
  static std::byte* Find(const Entry* table, Access access, uint64_t address, unsigned bytes) {
    const Entry& entry = table[SlotOf(access, address)];
    const uint64_t offset = address - entry.address;
    if (offset > kPageBytes - bytes) [[unlikely]]
      return nullptr;
    if (entry.host == nullptr) __builtin_unreachable();  // Spares the caller a second test.
    return entry.host + offset;
  }

  std::byte* Find(Privilege privilege, Access access, uint64_t address, unsigned bytes) const {
    return Find(table(privilege, access), access, address, bytes);
  }

  // `borrowed` marks a user page that the supervisor may reach only while sstatus.SUM is set.
  void Insert(Privilege privilege, Access access, uint64_t address, PageIndex page,
              const std::byte* host, bool borrowed);

  // Forgets those entries for one page of RAM for which `stale(access, host)` holds.
  template <typename Predicate>
  void ForgetPage(PageIndex page, Predicate stale) {
    for (Id id = links_[ChainOf(page)].next; id < kEntries; id = links_[id].next) {
      if (PageIndex{links_[id].page} == page && stale(AccessOf(id), entries_[id].host)) Forget(id);
    }
  }

  // Forgets the entries that read from a frame for which `gone(host)` holds. A frame that is being
  // written is the machine's own, and nobody takes that away.
  template <typename Predicate>
  void ForgetFrames(Predicate gone) {
    for (const Privilege privilege : {Privilege::kUser, Privilege::kSupervisor}) {
      for (const Access access : {Access::kRead, Access::kFetch}) {
        filled_.ForEachAmong(IdOf(privilege, access, 0), SlotsFor(access), [&](Id id) {
          if (gone(entries_[id].host)) Forget(id);
        });
      }
    }
  }

  // These put entries of the lower half to sleep, as belonging to the address space with this root.
  void SuspendLowerHalf(PageIndex root);
  void SuspendBorrowed(PageIndex root);
  // False if no such entry sleeps.
  bool Wake(Privilege privilege, Access access, uint64_t address, PageIndex root, bool may_borrow);

  // Whose entries are meant. By default, those of every address space.
  struct Owner {
    std::optional<PageIndex> root;
    bool is_current = true;  // So the entries that are awake are its own.
  };
  // The range is a power of two in size, and aligned to it.
  void ForgetRange(uint64_t address, uint64_t bytes, Owner owner);
  void ForgetLowerHalf(Owner owner) { ForgetRange(0, kLowerHalfBytes, owner); }
  void ForgetWrites();
  void ForgetAll();

  // How often a look-up for a translation has ceased to find what it did.
  uint64_t translations_lost() const { return translations_lost_; }

 private:
  using Id = uint16_t;
  // By Access. Only the interpreter fetches. More gain little, and each fork fills them in.
  static constexpr std::array<unsigned, kAccessKinds> kSlots = {4096, 2048, 256, 2048};
  static constexpr std::array<unsigned, kAccessKinds + 1> kFirstIds = {
      0, kSlots[0], kSlots[0] + kSlots[1], kSlots[0] + kSlots[1] + kSlots[2],
      kSlots[0] + kSlots[1] + kSlots[2] + kSlots[3]};
  static constexpr unsigned kEntries = 2 * kFirstIds.back();
  static constexpr unsigned kChains = 4096;
  static_assert(kEntries + kChains <= UINT16_MAX);

  // A set of entries that can be listed in time that follows its size.
  class Set {
   public:
    void Assign(Id id, bool member) {
      words_[id / 64] = (words_[id / 64] & ~Bit(id)) | (member ? Bit(id) : 0);
      if (member) used_words_[id / 64 / 64] |= Bit(id / 64);
    }

    bool Contains(Id id) const { return words_[id / 64] & Bit(id); }

    // `visit` may remove members.
    template <typename Visit>
    void ForEach(Visit visit) {
      for (unsigned group = 0; group < used_words_.size(); ++group) {
        for (uint64_t used = used_words_[group]; used != 0; used &= used - 1) {
          const unsigned word = group * 64 + std::countr_zero(used);
          ForEachAmong(word * 64, 64, visit);
          if (words_[word] == 0) used_words_[group] &= ~Bit(word);
        }
      }
    }

    // Likewise, for those among `count` ids from `first`, which are both multiples of 64.
    template <typename Visit>
    void ForEachAmong(Id first, unsigned count, Visit visit) {
      for (unsigned word = first / 64; word < (first + count) / 64; ++word) {
        for (uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
          visit(static_cast<Id>(word * 64 + std::countr_zero(bits)));
        }
      }
    }

   private:
    static constexpr uint64_t Bit(unsigned index) { return uint64_t{1} << index % 64; }

    std::array<uint64_t, kEntries / 64> words_ = {};
    std::array<uint64_t, (kEntries / 64 + 63) / 64> used_words_ = {};
  };

  // Entries whose pages hash alike form a ring, with a head at an id past the entries. An entry
  // stays in its ring when it is forgotten, and moves only when its slot is filled again.
  struct Link {
    uint32_t page;
    Id previous;
    Id next;
  };

  static constexpr Id IdOf(Privilege privilege, Access access, uint64_t address) {
    return static_cast<unsigned>(privilege) * kFirstIds.back() +
           kFirstIds[static_cast<int>(access)] + SlotOf(access, address);
  }
  static constexpr Access AccessOf(Id id) {
    const unsigned within = id % kFirstIds.back();
    return static_cast<Access>((within >= kFirstIds[1]) + (within >= kFirstIds[2]) +
                               (within >= kFirstIds[3]));
  }
  static constexpr Id ChainOf(PageIndex page) {
    return kEntries + static_cast<uint64_t>(page) % kChains;
  }
  static constexpr uint64_t EmptyAddress(Id id) { return uint64_t{id + 1u} << kPageShift; }

  // A sleeper has the address of a page that maps to another slot, with its root in the bits above
  // the lower half and flags in those below the page.
  static constexpr uint64_t kLowerHalfBytes = uint64_t{1} << 38;
  static constexpr uint64_t kOtherSlot = 4 * kPageBytes;
  static constexpr uint64_t kAsleep = 1;
  static constexpr uint64_t kBorrowed = 2;
  static constexpr uint64_t AsleepAddress(uint64_t address, PageIndex root) {
    return static_cast<uint64_t>(root) * kLowerHalfBytes | (address ^ kOtherSlot) | kAsleep;
  }
  static constexpr uint64_t AwakeAddress(uint64_t address) {
    return address & kAsleep ? (address & (kLowerHalfBytes - kPageBytes)) ^ kOtherSlot : address;
  }

  void Forget(Id id) {
    Hide(id, EmptyAddress(id));
    filled_.Assign(id, false);
  }
  void NoteLoss(Id id) {
    const uint64_t address = entries_[id].address;
    translations_lost_ +=
        AccessOf(id) == Access::kTranslated && address != EmptyAddress(id) && !(address & kAsleep);
  }
  void Hide(Id id, uint64_t address) {
    NoteLoss(id);
    entries_[id].address = address;
    lower_half_.Assign(id, false);
    borrowed_.Assign(id, false);
  }

  alignas(64) std::array<Entry, kEntries> entries_;
  std::array<Link, kEntries + kChains> links_;
  uint64_t translations_lost_ = 0;
  Set filled_;
  Set lower_half_;  // These two hold no sleepers.
  Set borrowed_;
};

}  // namespace coppice
