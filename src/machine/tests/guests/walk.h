#pragma once

#include "machine/tests/guests/paging.h"

namespace bare {

enum class Access { kFetch, kLoad, kStore };

struct Translation {
  uint64_t cause;  // kNoTrap if `physical` is the answer.
  uint64_t physical;
};

// The manual's page table walk, step by step, on a machine that has nothing but 64 MiB of RAM.
// `status` is as for Attempt.
inline Translation Walk(uint64_t address, Access access, uint64_t status) {
  constexpr Cause kPageFaults[] = {kFetchPageFault, kLoadPageFault, kStorePageFault};
  constexpr Cause kAccessFaults[] = {kFetchAccessFault, kLoadAccessFault, kStoreAccessFault};
  const Translation page_fault = {kPageFaults[int(access)]};
  const Translation access_fault = {kAccessFaults[int(access)]};
  const auto in_ram = [](uint64_t physical) { return physical - kRam < 64 << 20; };

  if (uint64_t(int64_t(address << 25) >> 25) != address) return page_fault;
  uint64_t table = CSR_READ(satp) << 20 >> 8;
  for (int shift = 30; shift >= 12; shift -= 9) {
    if (!in_ram(table)) return access_fault;
    const uint64_t entry = At<uint64_t>(table + 8 * (address >> shift & 511));
    const auto has = [&](uint64_t bit) { return (entry & bit) != 0; };
    if (!has(kValid) || (has(kWrite) && !has(kRead)) || entry >> 54 != 0) return page_fault;
    table = PhysicalOf(entry);
    if (!has(kRead | kExecute)) {
      if (has(kUser | kAccessed | kDirty)) return page_fault;
      continue;
    }

    const bool may_enter = !(status & kWasSupervisor)
                               ? has(kUser)
                               : !has(kUser) || ((status & kSum) && access != Access::kFetch);
    const bool may_access = access == Access::kFetch   ? has(kExecute)
                            : access == Access::kStore ? has(kWrite) && has(kDirty)
                                                       : has(kRead) || (status & kMxr);
    const uint64_t within = (uint64_t{1} << shift) - 1;
    if (!may_enter || !may_access || !has(kAccessed) || (table & within)) return page_fault;
    const uint64_t physical = table | (address & within);
    return in_ram(physical) ? Translation{kNoTrap, physical} : access_fault;
  }
  return page_fault;
}

}  // namespace bare
