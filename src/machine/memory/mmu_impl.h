#pragma once

// The members of BasicMmu, for the one file of each architecture that instantiates it.

#include <cstring>
#include <utility>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "machine/memory/mmu.h"
#include "machine/memory/mmu_audit.h"
#include "pages/hash.h"
#include "pages/holes.h"

namespace coppice {

template <PagingScheme Paging>
uint64_t BasicMmu<Paging>::EntryAt(const std::byte* table, uint64_t index) {
  uint64_t entry;
  std::memcpy(&entry, table + index * kPageTableEntryBytes, kPageTableEntryBytes);
  return entry;
}

template <PagingScheme Paging>
bool BasicMmu<Paging>::IsEmpty(std::span<const std::byte> entries) {
  return IsAllZero(entries) || BugPlanted("mmu.any_table_is_empty");
}

template <PagingScheme Paging>
auto BasicMmu<Paging>::Translate(uint64_t address, Access access) -> Translation {
  const uint64_t root = paging_.root();
  if (root == kNotPaging) return {.physical = address};
  if (address != Canonical(address)) return {Paging::NotCanonical(access)};
  if (TablesFor(address).size() > MaxWatchedTables()) ForgetAll();

  LastTable& last = LastTableFor(address);
  const uint64_t range = address / BytesPerEntry(1);
  const bool is_known =
      last.range == range && last.root == root && last.tables_changed == tables_changed_;
  uint64_t target = is_known ? last.physical : root;
  uint64_t inherited = is_known ? last.inherited : 0;
  for (int level = is_known ? last.level : kRootLevel;; --level) {
    if (!IsRam(target)) return {Paging::TableOutsideRam(access)};
    const uint64_t span = BytesPerEntry(level), index = address / span % 512;
    const std::byte* table = is_known ? last.host : Watch(PageOf(target), level, address);
    const LastTable here = {range, root, tables_changed_, table, target, inherited, level};
    const auto step = paging_.Follow(EntryAt(table, index), level, access, inherited);
    if (!is_known && (level == 0 || step.is_leaf)) last = here;
    if (step.fault) return {step.fault, target + index * kPageTableEntryBytes};
    if (step.is_leaf) return {.physical = step.target + address % span, .borrowed = step.borrowed};
    target = step.target;
  }
}

template <PagingScheme Paging>
const std::byte* BasicMmu<Paging>::OpenForRead(uint64_t address, Access access,
                                               const Translation& translation) {
  const PageIndex page = PageOf(translation.physical);
  tlb_.PrefetchChain(page);
  const std::byte* host = ram_.ReadablePage(page);
  __builtin_prefetch(host + address % kPageBytes);
  tlb_.Insert(KeyOf(address, access), page, host, translation.borrowed);
  return host + address % kPageBytes;
}

template <PagingScheme Paging>
std::byte* BasicMmu<Paging>::OpenForWrite(uint64_t address, unsigned bytes,
                                          const Translation& translation) {
  // Inserted first, so that it goes with the rest if this store stops the watch on its own tables.
  const PageIndex page = PageOf(translation.physical);
  tlb_.PrefetchChain(page);
  std::byte* host = ram_.WritablePage(page);
  __builtin_prefetch(host + address % kPageBytes);
  tlb_.Insert(KeyOf(address, Access::kWrite), page, host, translation.borrowed);
  if (NoteWrite(page, host, address % kPageBytes, bytes)) Protect(page);
  return host + address % kPageBytes;
}

template <PagingScheme Paging>
void BasicMmu<Paging>::AttachTranslation(uint64_t address, PageIndex page,
                                         const void* translation) {
  tlb_.Insert(KeyOf(address, Access::kTranslated), page, static_cast<const std::byte*>(translation),
              false);
}

// The walk is only to watch its tables. It ends in a fault if the CPU is in user mode just now.
template <PagingScheme Paging>
void BasicMmu<Paging>::InheritKernelCode(std::span<const KernelCode::Page> pages) {
  for (const KernelCode::Page& page : pages) {
    if (!BugPlanted("inheritance.no_walk")) Translate(page.address, Access::kFetch);
    tlb_.Insert({Privilege::kSupervisor, Access::kTranslated, page.address, space_}, page.index,
                page.translation, false);
  }
}

template <PagingScheme Paging>
Tlb::Key BasicMmu<Paging>::KeyOf(uint64_t address, Access access) const {
  return {paging_.privilege(), access, address, space_};
}

template <PagingScheme Paging>
bool BasicMmu<Paging>::Wake(uint64_t address, Access access) {
  return tlb_.Wake(KeyOf(address, access), paging_.may_borrow());
}

// The last table may be a stale one, or another's, which does a prefetch no harm.
template <PagingScheme Paging>
void BasicMmu<Paging>::PrefetchWalk(uint64_t address) {
  const auto table = reinterpret_cast<uintptr_t>(LastTableFor(address).host);
  __builtin_prefetch(
      reinterpret_cast<void*>(table + address / kPageBytes % 512 * kPageTableEntryBytes));
}

template <PagingScheme Paging>
bool BasicMmu<Paging>::Refill(uint64_t address, Access access) {
  if (tlb_.Find(paging_.privilege(), access, address, 1) != nullptr) return false;
  PrefetchWalk(address);
  if (Wake(address, access)) return true;
  const Translation translation = Translate(address, access);
  if (translation.fault || !IsRam(translation.physical)) return false;
  if (access == Access::kRead) return OpenForRead(address, access, translation) != nullptr;
  const PageIndex page = PageOf(translation.physical);
  if (tables_[0].contains(page) || tables_[1].contains(page)) return false;
  tlb_.PrefetchChain(page);
  std::byte* host = ram_.WritablePage(page);
  __builtin_prefetch(host + address % kPageBytes);
  ForgetOtherFrames(page, host);
  // What is written is soon read. That entry comes first, so that it cannot evict the other.
  // But a kernel that starts at a page's first byte is clearing or copying it for a process.
  if (paging_.privilege() == Privilege::kUser || address % kPageBytes != 0)
    tlb_.Insert(KeyOf(address, Access::kRead), page, host, translation.borrowed);
  tlb_.Insert(KeyOf(address, Access::kWrite), page, host, translation.borrowed);
  return true;
}

template <PagingScheme Paging>
void BasicMmu<Paging>::Read(uint64_t physical, std::span<std::byte> out) const {
  INVARIANT(IsRam(physical, out.size()));
  ram_.Read(physical - Paging::kRamBase, out);
}

template <PagingScheme Paging>
void BasicMmu<Paging>::Write(uint64_t physical, std::span<const std::byte> in) {
  INVARIANT(IsRam(physical, in.size()));
  while (!in.empty()) {
    const uint64_t offset = physical % kPageBytes;
    const uint64_t bytes = std::min(in.size(), kPageBytes - offset);
    std::byte* host = ram_.WritablePage(PageOf(physical));
    NoteWrite(PageOf(physical), host, offset, bytes);
    std::memcpy(host + offset, in.data(), bytes);
    physical += bytes;
    in = in.subspan(bytes);
  }
}

template <PagingScheme Paging>
void BasicMmu<Paging>::SharePageFrom(const PageTree& source, PageIndex from, PageIndex page) {
  ForgetPage(page);
  ram_.ShareFrom(source, from, page);
}

template <PagingScheme Paging>
void BasicMmu<Paging>::SharePageWith(PageTree& target, PageIndex to, PageIndex page) {
  Protect(page);
  target.ShareFrom(ram_, page, to);
}

// In its first half minute Linux reports all its free memory, nearly all of which it never touched.
template <PagingScheme Paging>
void BasicMmu<Paging>::DiscardPages(PageIndex first, uint64_t count) {
  for (uint64_t done = 0; done < count;) {
    const PageIndex page{static_cast<uint64_t>(first) + done};
    const uint64_t hole_pages = PagesOfHoleFrom(ram_, page);
    done += std::max<uint64_t>(hole_pages, 1);
    if (hole_pages != 0) continue;
    ForgetPage(page);
    ram_.Discard(page, 1);
  }
}

template <PagingScheme Paging>
void BasicMmu<Paging>::Protect(PageIndex page) {
  tlb_.ForgetPage(page, [](Access access, const std::byte*) { return access == Access::kWrite; });
}

template <PagingScheme Paging>
void BasicMmu<Paging>::RootChanged(uint64_t old_root) {
  if (paging_.root() == old_root) return;
  // Only a switch between two roots in RAM carries over, so no other root finds any mappings.
  if (spaces_.size() > MaxWatchedTables() || !CarryOverUpperHalf(old_root)) return ForgetAll();
  const SpaceId old_space = space_;
  EnterSpace();
  tlb_.SwitchSpace(old_space, space_);
}

template <PagingScheme Paging>
void BasicMmu<Paging>::EnterSpace() {
  space_ = spaces_.try_emplace(paging_.root(), static_cast<SpaceId>(spaces_.size())).first->second;
}

template <PagingScheme Paging>
void BasicMmu<Paging>::ForgetRetired(uint64_t then, uint64_t now) {
  ++tables_changed_;
  const RetiredFrames& retired = ram_.pool().retired_frames();
  if (!retired.CanTell(then, now)) return ForgetAll();
  const auto gone = [&](const std::byte* frame) { return retired.MayBeGone(frame, then, now); };
  tlb_.ForgetFrames(gone);
  for (Tables& tables : tables_) {
    for (auto& [page, table] : tables) {
      if (gone(table.host)) table.host = ram_.ReadablePage(page);
    }
  }
}

template <PagingScheme Paging>
void BasicMmu<Paging>::ForgetAll() {
  ++tables_changed_;
  tlb_.ForgetAll();
  for (Tables& tables : tables_) tables.clear();
  spaces_.clear();
  EnterSpace();
}

template <PagingScheme Paging>
const std::byte* BasicMmu<Paging>::Watch(PageIndex page, int level, uint64_t address) {
  // A root maps both ends of the address space, so its range is taken to be everything.
  const uint64_t first_address =
      level == kRootLevel ? 0 : address & ~(BytesPerEntry(level + 1) - 1);
  const std::optional<SpaceId> space = address >> 63 ? std::nullopt : std::optional(space_);
  const auto [found, is_new] =
      TablesFor(address).try_emplace(page, Table{nullptr, first_address, space, uint8_t(level)});
  Table& table = found->second;
  if (is_new) {
    Protect(page);
    table.host = ram_.ReadablePage(page);
  }
  table.aliased |= table.first_address != first_address || table.level != level;
  if (table.space != space) table.space.reset();
  table.stores = 0;
  return table.host;
}

// No entry depends on such a root's upper half. It is watched only so that its kin stays true.
template <PagingScheme Paging>
bool BasicMmu<Paging>::IsRootAtRest(const Tables& tables, typename Tables::iterator table) const {
  return &tables == &tables_[1] && table->second.level == kRootLevel && !table->second.aliased &&
         table->first != PageOf(paging_.root());
}

template <PagingScheme Paging>
void BasicMmu<Paging>::Unwatch(Tables& tables, typename Tables::iterator found) {
  const Table& table = found->second;
  ++tables_changed_;
  const bool is_lower_root = &tables == &tables_[0] && table.level == kRootLevel && !table.aliased;
  const std::span entries(table.host, is_lower_root ? kPageBytes / 2 : kPageBytes);
  if (IsRootAtRest(tables, found) || IsEmpty(entries)) return tables.erase(found);
  if (!table.aliased && table.level != kRootLevel) {
    tlb_.ForgetRange(table.first_address, BytesPerEntry(table.level + 1), table.space);
  } else if (&tables == &tables_[0]) {
    tlb_.ForgetLowerHalf(table.space);
  } else {
    tlb_.ForgetAll();
  }
  tables.erase(found);
}

// Entries for a frame that the page has left go, and so do those for its translation.
template <PagingScheme Paging>
void BasicMmu<Paging>::ForgetOtherFrames(PageIndex page, const std::byte* host) {
  tlb_.ForgetPage(page, [host](Access, const std::byte* old_host) { return old_host != host; });
}

// Whether the TLB may have a mapping that depends on this entry of one of `tables`. A kernel
// empties a table before it unlinks it, so the end of a process then needs no long search.
template <PagingScheme Paging>
bool BasicMmu<Paging>::MayBeInUse(const Tables& tables, uint64_t entry, int level) const {
  if (!Paging::IsPresent(entry)) return false;  // Faults are never cached.
  uint64_t inherited = 0;
  const auto step = paging_.Follow(entry, level, Access::kRead, inherited);
  if (step.fault || step.is_leaf) return true;
  if (!IsRam(step.target)) return false;
  const auto below = tables.find(PageOf(step.target));
  return below != tables.end() && !IsEmpty({below->second.host, kPageBytes});
}

// Forgets all that is about to go stale when `bytes` at `offset` of a page, now at `host`, are
// overwritten. Returns whether the page is still watched as a table.
template <PagingScheme Paging>
bool BasicMmu<Paging>::NoteWrite(PageIndex page, const std::byte* host, uint64_t offset,
                                 uint64_t bytes) {
  ForgetOtherFrames(page, host);

  bool watched = false;
  for (Tables& tables : tables_) {
    const auto found = tables.find(page);
    if (found == tables.end()) continue;
    Table& table = found->second;
    const bool has_moved = std::exchange(table.host, host) != host;
    if (table.aliased || bytes > kPageTableEntryBytes || IsRootAtRest(tables, found) ||
        ++table.stores > kMaxStoresWhileWatched) {
      Unwatch(tables, found);
      continue;
    }
    watched = true;
    if (table.level == 0 && !has_moved) {
      LastTableFor(table.first_address) = {};  // So that the next walk resets `stores`.
    } else {
      ++tables_changed_;
    }
    table.kin = 0;
    const uint64_t span = BytesPerEntry(table.level);
    for (uint64_t index = offset / kPageTableEntryBytes;
         index * kPageTableEntryBytes < offset + bytes; ++index) {
      if (!MayBeInUse(tables, EntryAt(host, index), table.level)) continue;
      tlb_.ForgetRange(Canonical(table.first_address + index * span), span, table.space);
    }
  }
  return watched;
}

// A kernel gives all its processes the same upper half. If the new root shows that it has, the
// entries for that half are still true, and only the watch moves.
template <PagingScheme Paging>
bool BasicMmu<Paging>::CarryOverUpperHalf(uint64_t old_root) {
  const uint64_t new_root = paging_.root();
  if (!IsRam(new_root) || !IsRam(old_root)) return false;
  Tables& tables = tables_[1];
  if (tables.size() > MaxWatchedTables()) return false;
  Watch(PageOf(new_root), kRootLevel, ~uint64_t{0});
  const auto found = tables.find(PageOf(old_root));
  if (found == tables.end() || found->second.aliased) return false;

  Table& from = found->second;
  Table& to = tables.at(PageOf(new_root));
  if (from.kin == 0) from.kin = ++last_kin_;
  constexpr uint64_t kHalf = kPageBytes / 2;
  return std::exchange(to.kin, from.kin) == from.kin ||
         std::memcmp(from.host + kHalf, to.host + kHalf, kHalf) == 0;
}

template <PagingScheme Paging>
void BasicMmu<Paging>::ForgetPage(PageIndex page) {
  tlb_.ForgetPage(page, [](Access, const std::byte*) { return true; });
  for (Tables& tables : tables_) {
    if (const auto found = tables.find(page); found != tables.end()) Unwatch(tables, found);
  }
}

}  // namespace coppice
