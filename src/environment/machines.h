#pragma once

#include "cluster/messages.pb.h"
#include "environment/table.h"

namespace coppice {

// Reads an environment.toml's machines and their network. `config` must have its architecture.
absl::Status ReadMachines(const Table& top, ClusterConfig& config);

}  // namespace coppice
