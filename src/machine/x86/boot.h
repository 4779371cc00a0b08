#pragma once

// The firmware, which enters Linux by its 64-bit boot protocol.

#include <vector>

#include "base/status.h"
#include "machine/x86/system/registers.h"

namespace coppice::x86 {

// Fills in `plan`, and returns the contents of its files, in order.
absl::StatusOr<std::vector<PageTree>> PlanBoot(const BootRequest& request, BootPlan& plan);

// A kernel that PlanBoot would load as `plan` loads `pages`.
PageTree KernelFileOf(const BootPlan& plan, const PageTree& pages);

// Whether a plan that was loaded has the firmware's tables where PlanBoot puts them.
bool HasWholeTables(const BootPlan& plan);

// Sets up registers that have just been reset.
void EnterKernel(const BootPlan& plan, CpuState& cpu, SystemState& system);

}  // namespace coppice::x86
