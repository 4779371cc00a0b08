#pragma once

#include "host/fleet/migration_source.h"
#include "host/rpc/patience.h"
#include "tree/tree_view.h"

namespace coppice {

// Whether some other host is neither drained nor leaving. It may be down.
bool MayHandOver(const tree::TreeView& journal);

// Moves the clusters of a host that is about to stop to the other hosts, while it still serves
// them. The host must already be refusing reservations.
//
// It returns when no more can be moved. It begins no move after a minute, and waits for no other
// host's replay after two. A cluster stays if no other host has room for it, as when the whole
// fleet is stopping. It waits out an election of etcd, and a lapse of the other hosts' leases. It
// suspends the fiber.
void HandOverClusters(tree::TreeView& journal, EtcdPatience& etcd, Router& router,
                      const ClusterTable& clusters, const LoadMonitor& load,
                      MigrationSource& migration_source);

// Those of this host's clusters that it cannot run, since it has started on another processor.
std::vector<tree::ClusterId> UnsuitedClusters(const tree::TreeView& journal);
// Gives them to hosts that can, which recover them from the journal. An error says why one stays.
absl::Status HandOverUnsuited(const tree::TreeView& journal, MigrationSource& migration_source);

}  // namespace coppice
