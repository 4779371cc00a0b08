#pragma once

// A machine numbers its commands, so one that is restored uses numbers again. The id that a client
// is given for a task therefore has a tag of the cluster's life, above the command's number.

#include <cstdint>

#include "tree/life.h"

namespace coppice::api {

inline constexpr int kLifeTagShift = 32;
inline constexpr uint64_t kLargestLifeTag = (1 << 20) - 1;  // So that a double holds every id.

// In a first life it is just the number.
inline uint64_t TaskIdOf(const tree::Life& life, uint64_t command) {
  const uint64_t tag = life.number == 0 ? 0 : life.number % kLargestLifeTag + 1;
  return tag << kLifeTagShift | command;
}

inline uint64_t CommandOfTaskId(uint64_t task_id) {
  return task_id & ~(kLargestLifeTag << kLifeTagShift);
}

}  // namespace coppice::api
