#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "cluster/messages.pb.h"
#include "environment/environment.h"

namespace coppice {

struct CommandResult {
  Output::Ended ended;
  std::string output;  // Both streams.
  uint64_t ended_ns = 0;
};

// Gives a stepped cluster these Start inputs at one instant, and returns, in the same order, how
// each ended. It may run elsewhere: set-up uses no thread of its own.
using RunCommands = std::function<absl::StatusOr<std::vector<CommandResult>>(std::vector<Input>)>;

// Takes a cluster that was powered on with `environment.config` through its steps, or through
// `only` those, which are the next that it is due. `progress` is told of each before it starts. An
// error names the step's line and machine, and quotes its output.
absl::Status SetUp(const Environment& environment, const RunCommands& run,
                   const std::function<void(const std::string&)>& progress,
                   std::span<const Environment::Step> only = {});

}  // namespace coppice
