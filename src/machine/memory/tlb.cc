#include "machine/memory/tlb.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace coppice {
namespace {

// Nothing tells which entries are still used, so at each switch one in so many has to show that by
// missing again.
constexpr unsigned kDroppedOneIn = 7;
constexpr size_t kPrefetchAhead = 16;

constexpr uint64_t EmptyAddress(unsigned place) { return (place + 1) * kPageBytes; }
constexpr bool IsUpper(uint64_t address) { return static_cast<int64_t>(address) < 0; }
constexpr uint64_t MaskOf(unsigned bytes) { return ~uint64_t{0} >> (64 - 8 * bytes); }

uint64_t WordAt(const std::byte* host) {
  uint64_t word;
  std::memcpy(&word, host, sizeof word);
  return word;
}

void StoreUnderMask(std::byte* host, uint64_t value, uint64_t mask) {
  const uint64_t word = (WordAt(host) & ~mask) | (value & mask);
  std::memcpy(host, &word, sizeof word);
}

}  // namespace

Tlb::Tlb() {
  for (unsigned place = 0; place < kPlaces; ++place) front_[place] = {EmptyAddress(place)};
  chains_.fill(kNone);
}

// A root that does not fit is not in RAM, so it can only be that of a hart which is not paging.
inline uint64_t Tlb::Qualified(uint64_t address, PageIndex root) {
  return address | (static_cast<uint64_t>(root) * kLowerHalfBytes & INT64_MAX);
}

inline uint64_t Tlb::AddressOf(Tag tag) {
  return tag & (IsUpper(tag) ? -kPageBytes : kLowerHalfBytes - kPageBytes);
}

inline unsigned Tlb::PlaceOf(Tag tag) {
  return PlaceOf(static_cast<Privilege>(tag / kAccessKinds % 2), AccessOf(tag), tag);
}

inline Tlb::Tag Tlb::TagOf(const Key& key) {
  return Qualified(key.address & -kPageBytes, key.root) | kFilled |
         static_cast<unsigned>(key.privilege) * kAccessKinds | static_cast<unsigned>(key.access);
}

// Processes use the same addresses, so each has them in other sets. All mappings of one page are in
// one set, and the next page's are in the next.
inline Tlb::Id Tlb::FirstOfSet(Tag tag) {
  constexpr uint64_t kGolden = 0x9e37'79b9'7f4a'7c15;
  const uint64_t page = tag / kPageBytes;
  return (page + (page / kSets * kGolden >> 48)) % kSets * kWays;
}

inline unsigned Tlb::Match(Id first, Tag tag, Tag ignored) const {
  unsigned ways = 0;
#pragma GCC unroll 8
  for (unsigned way = 0; way < kWays; ++way)
    ways |= ((tags_[first + way] & ~ignored) == tag) << way;
  return ways;
}

inline void Tlb::Show(Id id) {
  const Tag tag = tags_[id];
  const unsigned place = PlaceOf(tag);
  front_[place] = {AddressOf(tag), mappings_[id].host};
  shown_[place] = id;
  lower_half_.Assign(place, !IsUpper(tag));
  borrowed_.Assign(place, tag & kBorrowed);
}

inline void Tlb::Hide(unsigned place) {
  front_[place].address = EmptyAddress(place);
  lower_half_.Assign(place, false);
  borrowed_.Assign(place, false);
}

// Both of these work on the last word of the first page and the first word of the second.

bool Tlb::LoadAcrossPages(Privilege privilege, uint64_t address, unsigned bytes,
                          uint64_t& value) const {
  const std::byte* low = Find(privilege, Access::kRead, address & -8, 8);
  const std::byte* high = Find(privilege, Access::kRead, (address & -8) + 8, 8);
  if (low == nullptr || high == nullptr) return false;
  const unsigned shift = 8 * (address % 8);
  value = (WordAt(low) >> shift | WordAt(high) << (64 - shift)) & MaskOf(bytes);
  return true;
}

bool Tlb::StoreAcrossPages(Privilege privilege, uint64_t address, unsigned bytes,
                           uint64_t value) const {
  std::byte* low = Find(privilege, Access::kWrite, address & -8, 8);
  std::byte* high = Find(privilege, Access::kWrite, (address & -8) + 8, 8);
  if (low == nullptr || high == nullptr) return false;
  const unsigned shift = 8 * (address % 8);
  StoreUnderMask(low, value << shift, MaskOf(bytes) << shift);
  StoreUnderMask(high, value >> (64 - shift), MaskOf(bytes) >> (64 - shift));
  return true;
}

void Tlb::Insert(const Key& key, PageIndex page, const std::byte* host, bool borrowed) {
  const Tag tag = TagOf(key);
  const Id first = FirstOfSet(tag);
  unsigned ways = Match(first, tag, kBorrowed);
  if (ways == 0) ways = Match(first, kEmpty, 0);
  const Id id = first + (ways != 0 ? std::countr_zero(ways) : ++evictions_ % kWays);
  if (tags_[id] != kEmpty) Forget(id);

  tags_[id] = tag | (borrowed ? kBorrowed : 0);
  ++filled_count_;
  filled_.Assign(id, true);
  writes_.Assign(id, key.access == Access::kWrite);
  mappings_[id].host = const_cast<std::byte*>(host);
  if (PageIndex{mappings_[id].page} != page) MoveToChain(id, page);
  Show(id);
}

void Tlb::MoveToChain(Id id, PageIndex page) {
  Mapping& mapping = mappings_[id];
  if (mapping.next != kNone) mappings_[mapping.next].previous = mapping.previous;
  if (mapping.previous != kNone) {
    mappings_[mapping.previous].next = mapping.next;
  } else if (mapping.page != Mapping::kNoPage) {
    chains_[ChainOf(PageIndex{mapping.page})] = mapping.next;
  }
  const Id next = std::exchange(chains_[ChainOf(page)], id);
  mapping = {mapping.host, static_cast<uint32_t>(page), kNone, next};
  if (next != kNone) mappings_[next].previous = id;
}

bool Tlb::Wake(const Key& key, bool may_borrow) {
  // An address that is in neither half could spell another root.
  if (key.address + kLowerHalfBytes >= 2 * kLowerHalfBytes) return false;
  const Tag tag = TagOf(key);
  const Id first = FirstOfSet(tag);
  __builtin_prefetch(&mappings_[first]);
  __builtin_prefetch(&mappings_[first + kWays / 2]);
  const unsigned ways = Match(first, tag, may_borrow ? kBorrowed : 0);
  if (ways != 0) Show(first + std::countr_zero(ways));
  return ways != 0;
}

void Tlb::SuspendLowerHalf(PageIndex root) {
  ++translations_lost_;
  auto* space = std::ranges::find(suspended_, root, &Suspended::root);
  if (space == suspended_.end())
    space = std::ranges::min_element(suspended_, {}, &Suspended::switches);
  space->root = root;
  space->switches = ++switches_;
  space->ids.clear();
  lower_half_.ForEach([&](unsigned place) {
    if ((place + switches_) % kDroppedOneIn != 0) space->ids.push_back(shown_[place]);
    Hide(place);
  });
}

void Tlb::ResumeLowerHalf(PageIndex root) {
  const auto* space = std::ranges::find(suspended_, root, &Suspended::root);
  if (space == suspended_.end()) return;
  const std::vector<Id>& ids = space->ids;
  const Tag its_own = Qualified(0, root) | kFilled;
  for (size_t i = 0; i < ids.size(); ++i) {
    const Id later = ids[std::min(i + kPrefetchAhead, ids.size() - 1)];
    __builtin_prefetch(&tags_[later]);
    __builtin_prefetch(&mappings_[later]);
    if ((tags_[ids[i]] & (-kLowerHalfBytes | kFilled | kBorrowed)) == its_own) Show(ids[i]);
  }
}

void Tlb::SuspendBorrowed() {
  borrowed_.ForEach([this](unsigned place) { Hide(place); });
}

void Tlb::Forget(Id id) {
  const Tag tag = tags_[id];
  const unsigned place = PlaceOf(tag);
  if (front_[place].address == AddressOf(tag)) Hide(place);
  translations_lost_ += AccessOf(tag) == Access::kTranslated;
  tags_[id] = kEmpty;
  --filled_count_;
  filled_.Assign(id, false);
  writes_.Assign(id, false);
}

bool Tlb::PayForSearch(uint64_t cost) {
  if (cost > search_credit_) return false;
  search_credit_ -= cost;
  return true;
}

// `id` is not the first of its chain.
void Tlb::ForgetChainFrom(Id id) {
  mappings_[mappings_[id].previous].next = kNone;
  while (id != kNone) {
    if (tags_[id] != kEmpty) Forget(id);
    id = std::exchange(mappings_[id], {}).next;
  }
}

void Tlb::ForgetRange(uint64_t address, uint64_t bytes, std::optional<PageIndex> root) {
  const bool in_one_space = root || IsUpper(address);
  const uint64_t start = Qualified(address, root.value_or(PageIndex{}));
  const auto forget_if_meant = [&](Id id) {
    const Tag tag = tags_[id];
    if ((in_one_space ? tag : AddressOf(tag)) - start < bytes && tag != kEmpty) Forget(id);
  };
  const uint64_t in_their_sets = in_one_space ? bytes / kPageBytes * kWays : kMappings;
  const uint64_t searched = std::min<uint64_t>(in_their_sets, filled_count_);
  if (searched > 4 * kWays && !PayForSearch(searched)) return ForgetAll();
  if (in_their_sets >= filled_count_) return filled_.ForEach(forget_if_meant);
  for (uint64_t offset = 0; offset < bytes; offset += kPageBytes) {
    const Id first = FirstOfSet(start + offset);
    for (unsigned way = 0; way < kWays; ++way) forget_if_meant(first + way);
  }
}

void Tlb::ForgetAll() {
  filled_.ForEach([this](Id id) { Forget(id); });
}

void Tlb::ForgetWrites() {
  writes_.ForEach([this](Id id) { Forget(id); });
}

}  // namespace coppice
