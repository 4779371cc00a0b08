#pragma once

// A machine numbers its commands, so one that is restored uses numbers again. The id that a client
// is given for a task therefore has a tag of the cluster's life, above the command's number.

#include <cstdint>

#include "coppice/task_log.pb.h"
#include "tree/life.h"

namespace coppice::api {

inline constexpr int kLifeTagShift = 32;
inline constexpr uint64_t kLargestLifeTag = (1 << 20) - 1;  // So that a double holds every id.

// In a first life it is just the number.
inline uint64_t TaskIdOf(const tree::Life& life, uint64_t command) {
  const uint64_t tag = life.number == 0 ? 0 : life.number % kLargestLifeTag + 1;
  return tag << kLifeTagShift | command;
}

// A task keeps the id that it was started under, in forks and after restores. `life` is that of the
// cluster that has it now.
inline bool IsIdOf(const TaskRecord& task, tree::Life life, uint64_t task_id) {
  if (task.has_life()) life.number = task.life();
  return (task.inherited() && !task.has_life()) || task_id == TaskIdOf(life, task.command());
}

inline uint64_t CommandOfTaskId(uint64_t task_id) {
  return task_id & ~(kLargestLifeTag << kLifeTagShift);
}

}  // namespace coppice::api
