#pragma once

// A machine numbers its commands, so its forks and restored copies use the same numbers for others.
// The id that a client is given for a task therefore has a tag of the cluster that started it, and
// of that one's life, above the command's number.

#include <cstdint>

#include "coppice/task_log.pb.h"
#include "tree/life.h"

namespace coppice::api {

inline constexpr int kLifeTagShift = 32;
inline constexpr uint64_t kLargestLifeTag = (1 << 20) - 1;  // So that a double holds every id.

inline uint64_t TaggedId(uint64_t origin, uint64_t command) {
  const uint64_t tag = origin == 0 ? 0 : origin % kLargestLifeTag + 1;
  return tag << kLifeTagShift | command;
}

// A task keeps the id that it was started under, in forks and after restores. `life` is that of the
// cluster that has it now.
inline uint64_t TaskIdOf(const TaskRecord& task, const tree::Life& life) {
  return TaggedId((task.has_life() ? task.life() : life.number) + task.cluster_hash(),
                  task.command());
}

// A client may still hold an id from before an upgrade, whose tag is of the life alone.
inline bool IsIdOf(const TaskRecord& task, const tree::Life& life, uint64_t task_id) {
  return (task.inherited() && !task.has_life()) || task_id == TaskIdOf(task, life) ||
         task_id == TaggedId(task.has_life() ? task.life() : life.number, task.command());
}

inline uint64_t CommandOfTaskId(uint64_t task_id) {
  return task_id & ~(kLargestLifeTag << kLifeTagShift);
}

}  // namespace coppice::api
