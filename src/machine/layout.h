#pragma once

// Where the board's parts are. It is the map of QEMU's `virt` board, less what we don't have.

#include <cstdint>

#include "base/units.h"
#include "machine/memory/mmu.h"

namespace coppice {

struct Region {
  uint64_t base;
  uint64_t bytes;

  constexpr bool Contains(uint64_t address) const { return address - base < bytes; }
};

enum VirtioSlot : unsigned { kBlockSlot, kNetSlot, kRngSlot, kBalloonSlot, kAgentSlot, kSlotCount };

inline constexpr uint64_t kVirtioSlotBytes = 4_KiB;
inline constexpr Region kPlicRegion = {0x0c00'0000, 4_MiB};
inline constexpr Region kUartRegion = {0x1000'0000, 256};
inline constexpr Region kVirtioRegion = {0x1000'1000, kSlotCount* kVirtioSlotBytes};
inline constexpr uint64_t kKernelAddress = kRamBase + 2_MiB;

inline constexpr unsigned kFirstVirtioInterrupt = 1;
inline constexpr unsigned kUartInterrupt = 10;

inline constexpr uint64_t kMinMemoryBytes = 4_MiB;
inline constexpr uint64_t kMaxMemoryBytes = 64_GiB;
inline constexpr uint64_t kMaxDiskBytes = 1024_GiB;
// Linux reads the frequency of the hart's clock from 32 bits of the device tree.
inline constexpr uint64_t kMaxCpuGigahertz = 4;

}  // namespace coppice
