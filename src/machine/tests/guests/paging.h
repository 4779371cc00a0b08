#pragma once

// The privileged architecture's numbers, and Sv39 page tables. Nothing here ever fences, because
// the machine promises that none is needed.

#include "machine/testing/runtime/runtime.h"

namespace bare {

enum Cause : uint64_t {
  kFetchAccessFault = 1,
  kIllegalInstruction = 2,
  kBreakpoint = 3,
  kLoadMisaligned = 4,
  kLoadAccessFault = 5,
  kStoreMisaligned = 6,
  kStoreAccessFault = 7,
  kUserCall = 8,
  kFetchPageFault = 12,
  kLoadPageFault = 13,
  kStorePageFault = 15,
  kNoTrap = 63,
  kSoftware = uint64_t{1} << 63 | 1,
  kTimer = uint64_t{1} << 63 | 5,
  kExternal = uint64_t{1} << 63 | 9,
};

// The bits of sstatus.
inline constexpr uint64_t kInterruptsOn = 1 << 1, kInterruptsWereOn = 1 << 5;
inline constexpr uint64_t kWasSupervisor = 1 << 8, kFloatState = 3 << 13;
inline constexpr uint64_t kSum = 1 << 18, kMxr = 1 << 19;

// The bits of a page table entry.
inline constexpr uint64_t kValid = 1, kRead = 2, kWrite = 4, kExecute = 8, kUser = 16;
inline constexpr uint64_t kAccessed = 64, kDirty = 128;
inline constexpr uint64_t kAll = kValid | kRead | kWrite | kExecute | kAccessed | kDirty;

inline constexpr uint64_t kPage = 4096, kMegapage = kPage << 9, kGigapage = kMegapage << 9;

constexpr uint64_t Entry(uint64_t physical, uint64_t flags) { return physical >> 12 << 10 | flags; }
constexpr uint64_t PhysicalOf(uint64_t entry) { return entry << 10 >> 20 << 12; }

// A page that nothing else uses, full of zeros.
inline uint64_t NewPage() {
  static uint64_t next = kFreeMemory;
  return (next += kPage) - kPage;
}

// At first it maps RAM and the devices to themselves, for the supervisor, and RAM again at
// kUserAlias, for user mode.
class AddressSpace {
 public:
  static constexpr uint64_t kUserAlias = 3 * kGigapage;

  AddressSpace() {
    Map(0, 0, kAll, 2);
    Map(kRam, kRam, kAll, 2);
    Map(kUserAlias, kRam, kAll | kUser, 2);
  }

  uint64_t satp() const { return uint64_t{8} << 60 | root_ >> 12; }
  void Activate() const { CSR_WRITE(satp, satp()); }

  // The entry for `address` at `level`, where 0 is for the smallest pages. Makes the tables above.
  volatile uint64_t& EntryFor(uint64_t address, int level = 0) {
    const uint64_t table = level == 2 ? root_ : TableBelow(EntryFor(address, level + 1));
    return At<uint64_t>(table + 8 * (address >> (12 + 9 * level) & 511));
  }
  void Map(uint64_t address, uint64_t physical, uint64_t flags, int level = 0) {
    EntryFor(address, level) = Entry(physical, flags);
  }

 private:
  static uint64_t TableBelow(volatile uint64_t& entry) {
    if ((entry & kAll) != kValid) entry = Entry(NewPage(), kValid);
    return PhysicalOf(entry);
  }

  uint64_t root_ = NewPage();
};

}  // namespace bare
