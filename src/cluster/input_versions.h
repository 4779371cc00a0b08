#pragma once

#include "cluster/messages.pb.h"
#include "machine/version.h"

namespace coppice {

// The oldest machine version that understands all of `input`. Clusters of older versions refuse the
// input, since the inputs that a version takes are part of it.
MachineVersion FirstVersionWith(const Input& input);

}  // namespace coppice
