#pragma once

// BasicMmu::Audit, which checks each mapping of the TLB against the page tables.

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "machine/memory/mmu.h"

namespace coppice {

template <PagingScheme Paging>
std::string BasicMmu<Paging>::Audit() {
  std::string found;
  tlb_.ForEach([&](const Tlb::Key& key, PageIndex page, const std::byte* host) {
    const std::string_view flaw = FlawOf(key, page, host);
    if (!flaw.empty()) found = fmt::format("a mapping of {:#x} {}", key.address, flaw);
  });
  return found;
}

template <PagingScheme Paging>
std::string_view BasicMmu<Paging>::FlawOf(const Tlb::Key& key, PageIndex page,
                                          const std::byte* host) {
  if (key.access != Access::kTranslated &&
      std::memcmp(host, ram_.ReadablePage(page), kPageBytes) != 0) {
    return "leads to other bytes than its page has";
  }
  if (key.access == Access::kWrite && (tables_[0].contains(page) || tables_[1].contains(page))) {
    return "lets a watched table be written";
  }

  const SpaceId space = key.address >> 63 ? space_ : key.space;
  const auto root = std::ranges::find(spaces_, space, [](const auto& it) { return it.second; });
  if (root == spaces_.end()) return "is in no address space";
  if (root->first == kNotPaging) return PageOf(key.address) == page ? "" : "leads to another page";

  uint64_t target = root->first, inherited = 0;
  for (int level = kRootLevel;; --level) {
    if (!IsRam(target) || !TablesFor(key.address).contains(PageOf(target))) {
      return "depends on a table that is not watched";
    }
    const uint64_t span = BytesPerEntry(level);
    const uint64_t entry = EntryAt(ram_.ReadablePage(PageOf(target)), key.address / span % 512);
    if (!Paging::IsPresent(entry)) return "has no entry";
    const auto step = paging_.Follow(entry, level, std::min(key.access, Access::kFetch), inherited);
    // A leaf's permissions can be judged only as the CPU is now.
    const bool is_as_filled = key.privilege == paging_.privilege() &&
                              (key.privilege == Privilege::kUser || paging_.may_borrow());
    if (step.fault) return is_as_filled ? "should fault" : "";
    if (step.is_leaf) {
      return PageOf(step.target + key.address % span) == page ? "" : "leads to another page";
    }
    target = step.target;
  }
}

}  // namespace coppice
