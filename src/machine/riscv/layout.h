#pragma once

// Where the board's parts are. It is the map of QEMU's `virt` board, less what we don't have,
// and with a generation id.

#include <cstdint>

#include "base/units.h"
#include "machine/devices/generation_id.h"
#include "machine/devices/virtio_state.h"
#include "machine/memory/region.h"
#include "machine/riscv/cpu/sv39.h"

namespace coppice::riscv {

// RAM begins at kRamBase.
inline constexpr Region kPlicRegion = {0x0c00'0000, 4_MiB};
inline constexpr Region kUartRegion = {0x1000'0000, 256};
inline constexpr Region kVirtioRegion = {0x1000'1000, kVirtioBytes};  // Data disks follow it.
inline constexpr Region kGenerationIdRegion = {0x1001'0000, GenerationId::kBytes};
inline constexpr uint64_t kKernelAddress = kRamBase + 2_MiB;

inline constexpr unsigned kFirstVirtioInterrupt = 1;
inline constexpr unsigned kUartInterrupt = 10;
inline constexpr unsigned kGenerationIdInterrupt = 11;
inline constexpr unsigned kFirstDataDiskInterrupt = 12;

constexpr unsigned VirtioInterrupt(unsigned slot) {
  return slot < kSlotCount ? kFirstVirtioInterrupt + slot
                           : kFirstDataDiskInterrupt + slot - kSlotCount;
}

}  // namespace coppice::riscv
