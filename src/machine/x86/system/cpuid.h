#pragma once

#include <cstdint>

#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86 {

struct CpuidAnswer {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

// The answer to the leaf in eax, and the subleaf in ecx. Nothing in it comes from the host.
// The CPU is the core `id` of one socket that has `cores`.
CpuidAnswer Cpuid(const CpuState& state, uint32_t gigahertz, uint32_t id, uint32_t cores);

}  // namespace coppice::x86
