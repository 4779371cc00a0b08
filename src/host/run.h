#pragma once

#include "base/status.h"
#include "host/options.h"

namespace coppice {

// Makes this process a host. On SIGINT it checkpoints every cluster and exits. On SIGTERM it first
// hands over those that other hosts have room for. So this returns only if the host cannot start.
// stopping.h has its exit codes. Call it before starting any thread.
absl::Status RunHost(const HostOptions& options);

}  // namespace coppice
