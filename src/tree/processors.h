#pragma once

// Which hosts may run a cluster. Any runs riscv64. An amd64 guest's instructions run on the host's
// own processor, so its whole lineage stays on hosts with the signature of its root's first one
// (machine/self_check.h).

#include "base/architecture.h"
#include "base/status.h"
#include "coppice/tree.pb.h"
#include "tree/tree.h"

namespace coppice::tree {

// For a Node or a Checkpoint.
template <typename Record>
Architecture ArchitectureOf(const Record& record) {
  return static_cast<Architecture>(record.architecture());
}

// A node with no signature stands for a new root, which any host that runs amd64 may take.
bool CanRun(const Host& host, const Node& node);
// The same, as InvalidArgument with the reason.
absl::Status CheckCanRun(const Host& host, const Node& node);
// InvalidArgument, with what to do, unless the cluster's owner can run it or could hand it to a
// host that can. A host that is down counts, since it may be restarting.
absl::Status CheckSomeHostCanRun(const Tree& tree, const Node& node);
// If the cluster's owner is down, and the hosts that are up run amd64 only on other processors,
// says so, and what to do. Else empty.
std::string ExplainIfStranded(const Tree& tree, const Node& node);

}  // namespace coppice::tree
