#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "machine/cpu/hart_state.h"
#include "machine/memory/id_set.h"
#include "pages/page.h"

namespace coppice {

enum class Access : uint8_t {
  kRead,
  kWrite,
  kFetch,
  kTranslated,  // A fetch whose entry leads not to the page, but to its translation.
};
inline constexpr unsigned kAccessKinds = 4;

// Maps virtual pages straight to frames of the pool. It has two levels.
//
// The back holds mappings of every address space, eight to a set. It can also find them by the page
// of RAM that they point to, which is what lets the Mmu keep it exact.
//
// The front is what running code looks in: one direct-mapped table for each privilege and kind of
// access. Its entries are copies of mappings that hold just now, and go when those do. So one may
// be overwritten with no more ado, and waking it again costs far less than a walk.
class Tlb {
 public:
  struct Entry {
    uint64_t address;  // Of the virtual page. In an empty slot, of a page that maps to another.
    std::byte* host;
  };

  // What a mapping is for. All address spaces share the upper half, so there the root is ignored.
  struct Key {
    Privilege privilege;
    Access access;
    uint64_t address;
    PageIndex root;
  };

  Tlb();

  static constexpr unsigned SlotsFor(Access access) { return kSlots[static_cast<int>(access)]; }
  static constexpr unsigned SlotOf(Access access, uint64_t address) {
    return (address >> kPageShift) & (SlotsFor(access) - 1);
  }

  const Entry* table(Privilege privilege, Access access) const {
    return &front_[PlaceOf(privilege, access, 0)];
  }

  static constexpr int32_t OffsetOfTable(Privilege privilege, Access access) {
    return PlaceOf(privilege, access, 0) * sizeof(Entry);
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

  // For 2 to 8 bytes that lie on two pages. They do nothing, and fail, unless the front has both.
  bool LoadAcrossPages(Privilege privilege, uint64_t address, unsigned bytes,
                       uint64_t& value) const;
  bool StoreAcrossPages(Privilege privilege, uint64_t address, unsigned bytes,
                        uint64_t value) const;

  // `borrowed` marks a user page that the supervisor may reach only while sstatus.SUM is set.
  void Insert(const Key& key, PageIndex page, const std::byte* host, bool borrowed);
  // Copies a mapping to the front. False if there is none.
  bool Wake(const Key& key, bool may_borrow);

  // These take entries out of the front, and leave their mappings.
  void SuspendLowerHalf(PageIndex root);
  void SuspendBorrowed();
  // Wakes most of what that address space last had at the front. A process does much the same each
  // time that it runs, and this way the host's cache misses overlap.
  void ResumeLowerHalf(PageIndex root);

  // Forgets those mappings to one page of RAM for which `stale(access, host)` holds.
  template <typename Predicate>
  void ForgetPage(PageIndex page, Predicate stale) {
    unsigned visited = 0;
    for (Id id = chains_[ChainOf(page)]; id != kNone; id = mappings_[id].next) {
      if (++visited > kShortChain && !PayForSearch(kChainLinkCost)) return ForgetChainFrom(id);
      const Mapping& mapping = mappings_[id];
      if (PageIndex{mapping.page} != page || tags_[id] == kEmpty) continue;
      if (stale(AccessOf(tags_[id]), mapping.host)) Forget(id);
    }
  }

  // Forgets the mappings that read from a frame for which `gone(host)` holds. A frame that is being
  // written is the machine's own, and nobody takes that away.
  template <typename Predicate>
  void ForgetFrames(Predicate gone) {
    filled_.ForEach([&](Id id) {
      const Access access = AccessOf(tags_[id]);
      if ((access == Access::kRead || access == Access::kFetch) && gone(mappings_[id].host)) {
        Forget(id);
      }
    });
  }

  // The range is a power of two in size, and aligned to it. With no `root`, it is in every space.
  void ForgetRange(uint64_t address, uint64_t bytes, std::optional<PageIndex> root);
  void ForgetLowerHalf(std::optional<PageIndex> root) { ForgetRange(0, kLowerHalfBytes, root); }
  void ForgetWrites();
  void ForgetAll();

  // A guest can make every search for stale mappings a long one, by mapping one page thousands of
  // times or by rewriting a high table. So searches are paid for in guest time, and one that cannot
  // be paid for forgets all that it would have looked at, which makes the next one short.
  void NoteElapsed(uint64_t guest_ns) {
    search_credit_ = std::min(search_credit_ + guest_ns, kMaxSearchCredit);
  }

  // How often a translation that had been found may have ceased to hold.
  uint64_t translations_lost() const { return translations_lost_; }

 private:
  // By Access. Only the interpreter fetches.
  static constexpr std::array<unsigned, kAccessKinds> kSlots = {4096, 2048, 256, 4096};
  static constexpr std::array<unsigned, kAccessKinds + 1> kFirstPlaces = {
      0, kSlots[0], kSlots[0] + kSlots[1], kSlots[0] + kSlots[1] + kSlots[2],
      kSlots[0] + kSlots[1] + kSlots[2] + kSlots[3]};
  static constexpr unsigned kPlaces = 2 * kFirstPlaces.back();

  using Id = uint16_t;
  static constexpr unsigned kWays = 8;  // A set's tags fill one cache line.
  static constexpr unsigned kSets = 2048;
  static constexpr unsigned kMappings = kSets * kWays;
  static constexpr unsigned kChains = kMappings;
  static constexpr Id kNone = UINT16_MAX;
  static_assert(kMappings <= kNone);

  // Credit is in mappings looked at. Linux needs a small part of the one that each nanosecond
  // earns.
  static constexpr uint64_t kMaxSearchCredit = 64 * kMappings;
  static constexpr uint64_t kChainLinkCost = 4;  // Each waits for the one before.
  static constexpr unsigned kShortChain = 4;     // So many links are free.

  // A Key in one word: the page's address, with the root in the bits above the lower half, and the
  // rest in those below the page.
  using Tag = uint64_t;
  static constexpr uint64_t kLowerHalfBytes = uint64_t{1} << 38;
  static constexpr Tag kEmpty = 0;
  static constexpr Tag kFilled = 8;
  static constexpr Tag kBorrowed = 16;

  // Mappings whose pages hash alike form a chain. One stays in its chain when it is forgotten, and
  // moves only when its way is filled again.
  struct Mapping {
    static constexpr uint32_t kNoPage = UINT32_MAX;

    std::byte* host = nullptr;
    uint32_t page = kNoPage;
    Id previous = kNone;
    Id next = kNone;
  };

  // What an address space had at the front when it was left. The ids are only hints.
  struct Suspended {
    PageIndex root{};
    uint64_t switches = 0;  // By then.
    std::vector<Id> ids;
  };

  static constexpr unsigned PlaceOf(Privilege privilege, Access access, uint64_t address) {
    return static_cast<unsigned>(privilege) * kFirstPlaces.back() +
           kFirstPlaces[static_cast<int>(access)] + SlotOf(access, address);
  }
  static constexpr unsigned ChainOf(PageIndex page) {
    return static_cast<uint64_t>(page) % kChains;
  }
  static constexpr Access AccessOf(Tag tag) { return static_cast<Access>(tag % kAccessKinds); }
  static uint64_t Qualified(uint64_t address, PageIndex root);
  static uint64_t AddressOf(Tag tag);
  static unsigned PlaceOf(Tag tag);
  static Tag TagOf(const Key& key);
  static Id FirstOfSet(Tag tag);

  // A bit for each way of a set whose tag is `tag`, but for the bits in `ignored`.
  unsigned Match(Id first, Tag tag, Tag ignored) const;
  void Show(Id id);
  void Hide(unsigned place);
  void Forget(Id id);
  bool PayForSearch(uint64_t cost);
  void ForgetChainFrom(Id id);
  void MoveToChain(Id id, PageIndex page);

  alignas(64) std::array<Entry, kPlaces> front_;
  std::array<Id, kPlaces> shown_ = {};  // Of which mapping each entry of the front is a copy.
  alignas(64) std::array<Tag, kMappings> tags_ = {};
  std::array<Mapping, kMappings> mappings_;
  std::array<Id, kChains> chains_;
  std::array<Suspended, 8> suspended_;
  uint64_t switches_ = 0;
  uint64_t translations_lost_ = 0;
  uint64_t search_credit_ = kMaxSearchCredit;
  uint32_t filled_count_ = 0;
  uint32_t evictions_ = 0;
  IdSet<kMappings> filled_;
  IdSet<kMappings> writes_;
  IdSet<kPlaces> lower_half_;
  IdSet<kPlaces> borrowed_;
};

}  // namespace coppice
