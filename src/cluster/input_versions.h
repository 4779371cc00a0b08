#pragma once

#include "cluster/messages.pb.h"
#include "machine/version.h"

namespace coppice {

// The oldest machine version that understands all of `input`. Clusters of older versions refuse the
// input, because a host that predates it may have to replay their histories.
MachineVersion FirstVersionWith(const Input& input);

}  // namespace coppice
