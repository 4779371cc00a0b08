#pragma once

#include <cstdint>

namespace coppice {

enum class Power : uint16_t { kOn, kOff, kPanicked };

// What a guest has asked of its board. It is obeyed as soon as the instruction is over.
enum class PowerRequest { kNone, kOff, kReboot, kPanic };

// The cycle at which a CPU wakes, if only something from outside can wake it.
inline constexpr uint64_t kNever = INT64_MAX;

}  // namespace coppice
