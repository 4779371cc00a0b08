#pragma once

// Which builds may serve in one fleet: those with the same protocol number.
//
// A host does not register while one with a lower number is alive, and never once one with a higher
// number has registered. A host with a lower number that joins all the same is evicted.

#include <cstdint>
#include <string>
#include <vector>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// Raise this in a release that adds a machine version, or changes what hosts send each other or
// write to the journal in a way that the last release would misread. Say so in CHANGELOG.md.
inline constexpr uint32_t kProtocol = 6;

// Whether the host `name` may register with this build. Unavailable while it has to wait, and
// FailedPrecondition if the fleet has gone on to a later protocol.
absl::Status CheckMayJoin(Etcd& etcd, const std::string& name);

// The living hosts with a lower number.
std::vector<std::string> OutdatedHosts(const Tree& tree);

// Deposes an outdated host and ends its lease, so that its process exits and its clusters fail
// over. Writes nothing if the host is no longer outdated.
void PlanEviction(const Tree& tree, const std::string& name, Writes& writes);

}  // namespace coppice::tree
