#pragma once

#include <cstdint>

#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86 {

struct CpuidAnswer {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

// The answer to the leaf in eax, and the subleaf in ecx. Nothing in it comes from the host.
CpuidAnswer Cpuid(const CpuState& state, uint32_t gigahertz);

}  // namespace coppice::x86
