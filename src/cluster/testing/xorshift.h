#pragma once

#include <cstdint>

#include "machine/testing/runtime/drivers.h"

namespace bare {

// A guest's random choices, seeded from its device.
class Xorshift {
 public:
  Xorshift() { ReadRandom(&state_, sizeof(state_)); }

  void Mix(uint64_t value) { state_ = (state_ ^ value) * 0x9e3779b97f4a7c15 + 1; }

  uint64_t Below(uint64_t limit) {
    state_ ^= state_ << 13;
    state_ ^= state_ >> 7;
    state_ ^= state_ << 17;
    return (state_ >> 8) % limit;
  }

 private:
  uint64_t state_ = 0;
};

}  // namespace bare
