#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace coppice {

// What the budget reserves for one cluster. `memory_bytes` is that of all its machines. A running
// machine needs 2 MiB for its TLB before it has written a page.
constexpr uint64_t ReservedBytes(uint64_t machines, uint64_t memory_bytes, bool paused) {
  return paused ? machines * 64_KiB : std::max(memory_bytes / 512, machines * 3_MiB);
}

// The least that a cluster keeps of its room to run while it rests. That bounds what waking them
// all can ask.
constexpr uint64_t LeastRestingBytes(uint64_t running_bytes) { return running_bytes / 4; }

}  // namespace coppice
