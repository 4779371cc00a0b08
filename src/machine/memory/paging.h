#pragma once

#include <concepts>
#include <cstdint>
#include <optional>

#include "machine/memory/access.h"
#include "machine/memory/region.h"
#include "pages/page.h"

namespace coppice {

// A page table is one page of 512 entries. The last is at level 0.
inline constexpr uint64_t kPageTableEntryBytes = 8;
constexpr uint64_t BytesPerEntry(int level) { return kPageBytes << 9 * level; }

// In place of a root's address, while virtual addresses are physical.
inline constexpr uint64_t kNotPaging = UINT64_MAX;

// Where one entry of a page table leads.
template <typename Fault>
struct WalkStep {
  std::optional<Fault> fault;
  uint64_t target = 0;  // The physical address of the next table, or of a leaf's first byte.
  bool is_leaf = false;
  bool borrowed = false;  // See Tlb::Insert.
};

// What an Mmu needs to know of an architecture. An object of it is a view of the CPU's registers.
template <typename T>
concept PagingScheme =
    requires(const T paging, uint64_t entry, int level, Access access, uint64_t& inherited) {
      { T::kRootLevel } -> std::convertible_to<int>;
      // RAM starts at kRamBase. Any part of it that lies in kDeviceHole cannot be reached.
      { T::kRamBase } -> std::convertible_to<uint64_t>;
      { T::kDeviceHole } -> std::convertible_to<Region>;
      { T::NotCanonical(access) } -> std::same_as<typename T::Fault>;
      { T::TableOutsideRam(access) } -> std::same_as<typename T::Fault>;
      // False only for an entry that every walk faults on.
      { T::IsPresent(entry) } -> std::same_as<bool>;

      { paging.root() } -> std::same_as<uint64_t>;
      { paging.privilege() } -> std::same_as<Privilege>;
      { paging.may_borrow() } -> std::same_as<bool>;
      // At level 0 it must give a leaf or a fault. `inherited` starts as zero, and carries what
      // upper entries forbid. Walks share their upper steps, so neither that nor a step to another
      // table may depend on the access or the privilege.
      {
        paging.Follow(entry, level, access, inherited)
      } -> std::same_as<WalkStep<typename T::Fault>>;
    };

}  // namespace coppice
