#pragma once

#include "host/recovery/checkpointer.h"
#include "host/recovery/cluster_table.h"
#include "host/recovery/store_maintenance.h"
#include "tree/tree_view.h"

namespace coppice {

// Takes out of the engine each protected cluster that stands still and that nobody has asked for in
// a long time. To the cluster that is an engine crash just after a checkpoint, so it loses nothing,
// and the next request for it recovers it without a replay.
//
// A cluster stays in the engine unless another living host confirms that it has the checkpoint,
// or `archive` says that the object store does. RAM would otherwise be the only source from which a
// damaged checkpoint could be repaired.
//
// One call takes one round (see Rounds). It returns whether so many left that more are likely due.
using ArchiveCluster = std::function<bool(const tree::ClusterId&)>;
absl::StatusOr<bool> UnloadUnused(const tree::TreeView& journal, ClusterTable& cluster_table,
                                  Checkpointer& checkpointer, AsyncStore& storage,
                                  StoreMaintenance& maintenance, const ArchiveCluster& archive);

}  // namespace coppice
