#pragma once

#include "cluster/cluster.h"
#include "environment/set_up.h"

// Environments without a host: in this process, for tests and benchmarks.
namespace coppice {

// Steps the cluster until these commands have ended.
absl::StatusOr<std::vector<CommandResult>> RunToEnd(Cluster& cluster,
                                                    const std::vector<Input>& starts);

// Builds the image, boots it and sets it up, printing progress.
absl::StatusOr<Cut> SetUpInProcess(Pool& pool, const Environment& environment);

}  // namespace coppice
