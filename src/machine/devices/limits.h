#pragma once

#include <cstdint>

#include "base/units.h"

namespace coppice {

inline constexpr uint64_t kMinMemoryBytes = 4_MiB;
inline constexpr uint64_t kMaxMemoryBytes = 64_GiB;
inline constexpr uint64_t kMaxDiskBytes = 1024_GiB;
// Linux reads the frequency of a RISC-V hart's clock from 32 bits of the device tree.
inline constexpr uint64_t kMaxCpuGigahertz = 4;

}  // namespace coppice
