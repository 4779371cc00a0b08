#pragma once

// Which stored objects a cluster's replay needs, and whether the fleet has them. All of these work
// for a cluster of any host, and those that take the journal suspend the fiber.

#include <set>
#include <string>

#include "host/blobs/async_store.h"
#include "tree/journal.h"

namespace coppice {

// The plan of a replay to the cluster's horizon.
absl::StatusOr<tree::ReplayPlan> PlanToHorizon(tree::Journal& journal, const tree::ClusterId& id);

// The plan's checkpoint, and its large inputs.
std::set<std::string> ObjectsOf(const tree::ReplayPlan& plan);

// Whether each object that the cluster's replay needs is stored somewhere.
Presence FindDataOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id);
// The same for all the past that the cluster retains.
Presence FindPastOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id);

}  // namespace coppice
