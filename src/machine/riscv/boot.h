#pragma once

#include <vector>

#include "base/status.h"
#include "machine/riscv/registers.h"

namespace coppice::riscv {

// Fills in `plan`, and returns the contents of its files, in order.
absl::StatusOr<std::vector<PageTree>> PlanBoot(const BootRequest& request, BootPlan& plan);

}  // namespace coppice::riscv
