#pragma once

#include <cstdint>

// Where a random program's parts are, as offsets from its first instruction.
namespace coppice::user_layout {

// High enough that an address cut to 32 bits is wrong.
inline constexpr uint64_t kVirtualBase = 0x20'ffc0'0000;
inline constexpr uint64_t kPhysicalBase = 0x8100'0000;

inline constexpr uint64_t kConstants = 4 << 20;
inline constexpr uint64_t kScratch = 8 << 20;           // For its random loads and stores.
inline constexpr uint64_t kLog = kScratch + (1 << 20);  // Where it records each result.
inline constexpr uint64_t kEnd = 24 << 20;

}  // namespace coppice::user_layout
