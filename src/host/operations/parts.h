#pragma once

#include "host/api/parts.h"
#include "host/operations/cluster_series.h"

namespace coppice {

// The parts of the daemon that the web page and the metrics use. The layers own them.
struct SiteParts : api::ReportParts {
  const api::StateParts& for_state;
  ClusterSeries& cluster_series;
  Semaphore& pages;  // Bounds the spare threads that format replies.
};

}  // namespace coppice
