#pragma once

// What the loops of the program `slow_loops` share. Each is an attempt to cost the host as much as
// possible for each nanosecond of guest time. It prepares, prints "go", and never ends.

#include "machine/tests/guests/cases.h"
#include "machine/tests/guests/paging.h"

// Runs copies of `code` for ever. The other arguments are its input operands.
#define REPEAT_FOR_EVER(code, ...) \
  Print("go");                     \
  asm volatile("9:\n.rept 64\n" code "\n.endr\nj 9b" ::__VA_ARGS__ : "t0", "t1", "memory")

namespace bare {

inline constexpr uint32_t kNop = 0x13, kReturn = 0x8067;

// `jal x0, distance`
constexpr uint32_t Jump(int32_t distance) {
  const auto bits = static_cast<uint32_t>(distance);
  return 0x6f | (bits & 0xff000) | (bits >> 11 & 1) << 20 | (bits & 0x7fe) << 20 | bits >> 20 << 31;
}

inline void Call(uint64_t address) {
  asm volatile("fence.i" ::: "memory");
  reinterpret_cast<void (*)()>(address)();
}

// The loops that range over much memory use this many pages, a power of two, from kSpread on.
inline uint64_t SpreadPages() { return NumberArgument("pages"); }
inline constexpr uint64_t kSpread = kRam + (32 << 20);

}  // namespace bare
