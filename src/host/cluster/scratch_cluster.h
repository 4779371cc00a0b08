#pragma once

#include <vector>

#include "environment/set_up.h"
#include "host/cluster/recorder.h"
#include "host/rpc/rpc_server.h"

// Clusters that a host runs for its own ends. They are in no tree and no journal, and last only as
// long as they are held.
namespace coppice {

// It is stepped, and the budget may refuse it. Its CPU time counts as that of `user`.
absl::StatusOr<LoadedClusterPtr> StartUnrecorded(const CutHandle& cut, const std::string& user);

// Gives it these Start inputs at one instant, and returns how each ended, in the same order.
absl::StatusOr<std::vector<CommandResult>> RunAll(Recorder& recorder,
                                                  const LoadedClusterPtr& cluster,
                                                  std::vector<Input> starts, Call& call);

}  // namespace coppice
