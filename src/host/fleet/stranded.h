#pragma once

#include "host/placement/group_placer.h"

namespace coppice {

// Moves clusters off living hosts that are too old to run them. A host has such clusters if it was
// rolled back, or if a host that knows nothing of machine versions planned a failover.
//
// Every host calls this, and only the first of the newest hosts acts. Clusters that find no room
// are left for the next call.
absl::Status MoveStrandedClusters(tree::Journal& journal, GroupPlacer& seating);

}  // namespace coppice
