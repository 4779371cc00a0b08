#pragma once

#include "environment/environment.h"

namespace coppice {

// Bounds the memory of an environment's steps. A short file can name one large folder or archive
// many times, so no limit on a single input does that.
class StepBudget {
 public:
  // `other_bytes` are held elsewhere for the step's sake.
  absl::Status Charge(const Environment::Step& step, uint64_t other_bytes = 0);

 private:
  uint64_t used_bytes_ = 0;
};

}  // namespace coppice
