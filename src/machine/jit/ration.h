#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "machine/memory/squeeze.h"

namespace coppice::jit {

// A token bucket that guest time fills, by one unit each `kCyclesPerUnit`, up to `kBurst`. When a
// machine has used up a ration, it is interpreted instead, which no guest can tell.
template <uint64_t kBurst, uint64_t kCyclesPerUnit>
class TokenBucket {
 public:
  bool IsLeft(uint64_t now_cycles) const {
    return repaid_at_cycles_ < now_cycles + kBurst * kCyclesPerUnit;
  }

  void Spend(uint64_t units, uint64_t now_cycles) {
    repaid_at_cycles_ =
        std::max(repaid_at_cycles_, now_cycles) + units * kCyclesPerUnit * squeeze.ration_factor;
  }

 private:
  uint64_t repaid_at_cycles_ = 0;
};

// How many more bytes one machine may add to the store of translations. All guests share that
// store, and it is emptied when it fills, so one that writes new code without end would keep the
// others cold. The burst is half as much again as a machine adds while it boots and runs Docker.
// After that it gets 31 MB for each billion cycles, which is over three times what a JVM adds.
using CodeRation = TokenBucket<128_MiB, 32>;

// How much a machine may spend on getting into and out of translated code, counted in the
// instructions that could have been interpreted for the same cost. If that is more than it runs, as
// in a loop of traps or in code that keeps changing, the interpreter is the faster.
using DetourRation = TokenBucket<256 * 1024, 1>;

}  // namespace coppice::jit
