#pragma once

// Machine versions (machine/version.h) in the journal's records: which one a cluster has, and which
// hosts can run it. Also the version of the journal itself.

#include <cstdint>
#include <string>

#include "tree/tree.h"

namespace coppice::tree {

// The text that stands for a version in a record's `machine_version`.
std::string VersionTag(uint32_t machine_version);
uint32_t VersionInTag(const std::string& tag);

// For a Node, a Checkpoint or a Loan.
template <typename Record>
uint32_t MachineVersionOf(const Record& record) {
  return VersionInTag(record.machine_version());
}

uint32_t NewestMachineVersionOf(const Host& host);
bool CanRun(const Host& host, uint32_t machine_version);
// Whether the cluster's owner, as it last registered, cannot run it.
bool IsStranded(const Tree& tree, const Node& node);
// Unavailable if so, since a host that can run the cluster will take it.
absl::Status CheckNotStranded(const Tree& tree, const ClusterId& id);

// Whether the host serves Move, Follow and Prolong.
bool KnowsMoves(const Tree& tree, const std::string& host);

// The version that new clusters get: the newest that every host can run, so that any host can
// adopt them. A host that is down counts, unless it is drained.
uint32_t FleetMachineVersion(const Tree& tree);

// Hosts of this version of the journal expect stubs (splice.h), and that a host's record may be
// deleted. Earlier ones say zero. They read such a tree rightly, but announce each stub as a fork.
inline constexpr uint32_t kJournalVersion = 1;
// Whether a living host has an earlier version.
bool HasEarlierJournal(const Tree& tree);

}  // namespace coppice::tree
