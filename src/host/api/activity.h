#pragma once

#include "coppice/v1/coppice.pb.h"
#include "host/cluster/loaded_cluster.h"
#include "host/placement/load_monitor.h"

namespace coppice::api {

v1::Activity ActivityOf(const LoadMonitor& load_monitor, const LoadedCluster& cluster,
                        const engine::ClusterStatus& status);

// This walks the cluster's pages, and holds it up meanwhile.
void AddWeight(LoadedCluster& cluster, v1::Activity& activity);

}  // namespace coppice::api
