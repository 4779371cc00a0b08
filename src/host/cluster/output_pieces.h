#pragma once

// A TaskLog joins small pieces of a task's output, but only those that end in the same block of it.
// Which of those it has joined differs after a replay, so no input may depend on that.

#include <cstdint>

#include "base/units.h"
#include "coppice/task_log.pb.h"

namespace coppice {

// In both streams together.
inline uint64_t EndOf(const Output::Data& data) { return data.offset() + data.bytes().size(); }

inline bool EndInSameBlock(const Output::Data& one, const Output::Data& other) {
  constexpr uint64_t kBlockBytes = 4_KiB;
  return EndOf(one) / kBlockBytes == EndOf(other) / kBlockBytes;
}

}  // namespace coppice
