#pragma once

#include <string>

#include "base/status.h"

namespace coppice::tree {

// The etcd beside this program, if there is one. Otherwise "etcd", to be found on PATH.
std::string EtcdProgram();

// FailedPrecondition if that program is known to lose writes (tree/etcd_version.h). One that cannot
// be run passes, since the attempt to start it says why.
absl::Status CheckEtcdProgram();

}  // namespace coppice::tree
