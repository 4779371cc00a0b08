#pragma once

#include <algorithm>
#include <cstdint>

#include "coppice/tree.pb.h"

namespace coppice::tree {

// What some clusters are charged together, or a change in that.
struct Usage {
  int64_t clusters = 0;
  int64_t millicores = 0;
  int64_t memory_bytes = 0;

  void Add(const Usage& other, int64_t times = 1) {
    clusters += times * other.clusters;
    millicores += times * other.millicores;
    memory_bytes += times * other.memory_bytes;
  }
  bool operator==(const Usage&) const = default;
};

// Of `count` clusters with these settings.
inline Usage UsageOf(const Settings& settings, int64_t count = 1) {
  constexpr uint64_t kMostBytes = uint64_t{1} << 42;  // An edited backup cannot overflow a sum.
  const Charge& charge = settings.charge();
  const uint64_t least_bytes = settings.paused() ? 0 : charge.least_running_bytes();
  const uint64_t bytes = std::min(std::max(charge.memory_bytes(), least_bytes), kMostBytes);
  return {.clusters = count,
          .millicores = settings.paused() ? 0 : count * charge.millicores(),
          .memory_bytes = count * static_cast<int64_t>(bytes)};
}

}  // namespace coppice::tree
