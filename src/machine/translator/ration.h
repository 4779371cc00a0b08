#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace coppice::translator {

// How much more one machine may add to the store of translations. All guests share that store, and
// it is emptied when it fills, so one that writes new code without end would keep the others cold.
// Beyond its ration, a machine's new code is interpreted, which no guest can tell.
class Ration {
 public:
  // Half as much again as a machine adds while it boots and runs Docker.
  static constexpr uint64_t kBurstBytes = 128_MiB;
  // After that, about 2 MB a second of guest time.
  static constexpr uint64_t kNsPerByte = 512;

  bool IsLeft(uint64_t now_ns) const { return repaid_at_ns_ < now_ns + kBurstBytes * kNsPerByte; }

  void Spend(uint64_t bytes, uint64_t now_ns) {
    repaid_at_ns_ = std::max(repaid_at_ns_, now_ns) + bytes * kNsPerByte;
  }

 private:
  uint64_t repaid_at_ns_ = 0;
};

}  // namespace coppice::translator
