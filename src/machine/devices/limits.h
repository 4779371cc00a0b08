#pragma once

#include <cstdint>

#include "base/units.h"

namespace coppice {

inline constexpr uint64_t kMinMemoryBytes = 4_MiB;
inline constexpr uint64_t kMaxMemoryBytes = 64_GiB;
inline constexpr uint64_t kMaxDiskBytes = 1024_GiB;
// Linux reads the frequency of a RISC-V hart's clock from 32 bits of the device tree.
inline constexpr uint64_t kMaxCpuGigahertz = 4;

// Of an amd64 machine, from version 7. They take turns, and a slice is the mean length of a turn.
inline constexpr uint64_t kMaxCpus = 8;
inline constexpr GuestDuration kMinCpuSlice = std::chrono::microseconds(1);
inline constexpr GuestDuration kDefaultCpuSlice = std::chrono::microseconds(20);
inline constexpr GuestDuration kMaxCpuSlice = std::chrono::milliseconds(1);

}  // namespace coppice
