#pragma once

// What differs between the architectures for the programs that run inside machines.

#include <cstdint>

namespace coppice::protocol {

#if defined(__riscv)

inline constexpr bool kIsAmd64 = false;

// It counts from the cluster's first instant, through every reboot, and alike in every member.
[[gnu::always_inline]] inline void ReadTimeRegister(uint64_t& ticks) {
  asm volatile("rdtime %0" : "=r"(ticks));
}

#else

inline constexpr bool kIsAmd64 = true;

inline void ReadTimeRegister(uint64_t& ticks) { ticks = __builtin_ia32_rdtsc(); }

#endif

}  // namespace coppice::protocol
