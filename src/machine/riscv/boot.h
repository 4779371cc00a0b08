#pragma once

#include <vector>

#include "base/status.h"
#include "machine/riscv/registers.h"

namespace coppice::riscv {

// Fills in `plan`, and returns the contents of its files, in order.
absl::StatusOr<std::vector<PageTree>> PlanBoot(const BootRequest& request, BootPlan& plan);

// A kernel that PlanBoot would load as `pages`. It loads the file as it is.
inline PageTree KernelFileOf(const BootPlan& /*plan*/, const PageTree& pages) { return pages; }

}  // namespace coppice::riscv
