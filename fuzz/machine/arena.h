#pragma once

// The first pages of a fuzzed guest's RAM, and the views through which it sees them. They are few,
// so that a program's random stores, mappings and transfers keep running into each other.

#include <array>

#include "machine/state.h"
#include "machine/tests/dice.h"

namespace coppice::riscv::arena {

// Pages. The trap handler is on the first.
inline constexpr uint64_t kCode = 1;
inline constexpr uint64_t kData = 6;
inline constexpr uint64_t kStack = 10;
inline constexpr uint64_t kRoots = 12;    // One for each address space.
inline constexpr uint64_t kMiddles = 15;  // Likewise, and then one for the upper half.
inline constexpr uint64_t kLeaves = 19;   // Likewise.
inline constexpr uint64_t kOtherCode = 23;
inline constexpr uint64_t kOtherData = 28;
inline constexpr uint64_t kRings = 36;
inline constexpr uint64_t kHeaders = 38;
inline constexpr uint64_t kOnlyRunnable = 40;  // Where it is mapped by a page of its own.
inline constexpr uint64_t kPages = 41;
inline constexpr uint64_t kSpaces = 3;
inline constexpr uint64_t kCodePages = kData - kCode;
inline constexpr uint64_t kDataPages = kStack - kData;
inline constexpr uint64_t kDiskPages = 64;  // It starts as a copy of the arena.

// Where the arena appears. The handler runs in the first, which is true with paging off too.
inline constexpr uint64_t kHome = kRamBase;
inline constexpr uint64_t kUser = 0;             // Its data differs from one space to the next.
inline constexpr uint64_t kSharedUser = 32_MiB;  // It competes with that for the TLB's slots.
inline constexpr uint64_t kKernel = 0xffff'ffc0'0000'0000;
inline constexpr uint64_t kKernelHuge = kKernel + 2_MiB;
inline constexpr uint64_t kKernelLow = 2_MiB;  // Through the same last table as kKernel.
inline constexpr std::array kViews = {kHome, kUser, kSharedUser, kKernel, kKernelHuge, kKernelLow};
// Where physical address zero appears, and so the devices.
inline constexpr uint64_t kDevices = 1_GiB;

// What the handler needs of a program: it may lose these two registers at any time, and whatever
// happens is to be mixed into the third, so that no difference fades.
inline constexpr uint32_t kHandlers1 = 31, kHandlers2 = 30, kChecksum = 27;

// Bits of a page table entry.
inline constexpr uint64_t kBranch = 0x01;
inline constexpr uint64_t kLeaf = 0xcf;
inline constexpr uint64_t kForUser = 0x10;
constexpr uint64_t EntryFor(uint64_t page, uint64_t bits) {
  return (kRamBase / kPageBytes + page) << 10 | bits;
}
constexpr uint64_t SatpFor(uint64_t root) {
  return uint64_t{8} << 60 | (kRamBase / kPageBytes + root);
}

template <typename T>
void Put(MachineState& state, uint64_t offset, const T& value) {
  state.memory.Write(offset, std::as_bytes(std::span(&value, 1)));
}

// A machine with all of the above but the code, about to run at `start` with paging on. Its
// handler steps over what faults, goes home if it cannot fetch or on an ecall, and starts afresh
// if it is lost.
MachineState Make(Pool& pool, uint64_t start, Dice& dice);

}  // namespace coppice::riscv::arena
