#pragma once

#include "base/status.h"
#include "coppice/v1/coppice.pb.h"

namespace coppice::cli {

// A host that runs only machine version 2 reports a cluster of a later version as lost or damaged.
// If `error` is such a report, this returns the error that is true: Unavailable if the cluster is
// the host's own, since it will be moved, and otherwise InvalidArgument.
absl::Status CheckNotFromOldHost(const v1::Error& error);

}  // namespace coppice::cli
