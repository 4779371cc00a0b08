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

// The arguments for AsyncStore::ListUnverified. An environment's pages are left out. Every host
// stores them, and keeps them open in its engine for as long as any cluster runs on them.
struct ObjectsToVerify {
  std::vector<std::string> roots;
  std::string base;
  std::vector<std::string> likely;
};
ObjectsToVerify ListObjectsToVerify(tree::Journal& journal, const tree::ClusterId& id,
                                    const tree::ReplayPlan& plan);

// Whether each object that the cluster's replay needs is stored somewhere.
Presence FindDataOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id);
// The same, but it is found only once it has been read. A host that has just started knows of no
// damage to its pages, so only this may decide that a cluster needs no other copy.
Presence VerifyDataOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id);
// Like FindDataOf, for all the past that the cluster retains.
Presence FindPastOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id);

}  // namespace coppice
