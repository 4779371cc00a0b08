#pragma once

#include "coppice/v1/coppice.pb.h"
#include "host/clusters/resident.h"
#include "host/fleet/gauge.h"

namespace coppice::api {

v1::Activity ActivityOf(const Gauge& gauge, const Resident& cluster,
                        const engine::ClusterStatus& status);

// This walks the cluster's pages, and holds it up meanwhile.
void AddWeight(Resident& cluster, v1::Activity& activity);

}  // namespace coppice::api
