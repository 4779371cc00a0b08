#pragma once

// Makes the host's processor seem to be another vendor's: wherever the manuals leave one of its
// results undefined, that result becomes random. No guest may be able to tell.

#include <cstdint>
#include <random>

#include "base/fault_point.h"

namespace coppice::x86 {

// It is a planted bug of the processor's, so it is always false in the release.
inline bool IsScrambling() { return BugPlanted("x86.scramble"); }

// Likewise. The host's floating-point units get every result wrong, to show what depends on them.
inline bool IsMiscomputing() { return BugPlanted("x86.miscompute"); }

inline uint64_t ScrambledBits() {
  thread_local std::mt19937_64 stream(__builtin_ia32_rdtsc());
  return stream();
}

}  // namespace coppice::x86
