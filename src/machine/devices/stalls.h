#pragma once

#include <cstdint>

namespace coppice {

// For how long the CPU stalls after work that costs the host far more than an instruction does.
// This keeps a guest's hold on a host thread in proportion to its own clock. Only what the guest
// itself decides can be charged for: never a miss in the TLB, or the copying of a shared page.
struct Stalls {
  static constexpr Stalls Of(uint32_t machine_version) {
    if (machine_version == 2) return {};
    return {.slow_instruction_cycles = 16, .descriptor_cycles = 8, .reported_page_cycles = 32};
  }

  // A trap or an interrupt; sret, wfi or an SBI call; a write of satp, or one that clears
  // sstatus.MXR; and a load or store that reaches a device.
  uint64_t slow_instruction_cycles = 0;
  // Each virtio descriptor that a notification has the device read.
  uint64_t descriptor_cycles = 0;
  // Each page that is reported free, since the host must clear it again when it is next written.
  uint64_t reported_page_cycles = 0;
};

}  // namespace coppice
