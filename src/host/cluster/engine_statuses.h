#pragma once

#include <span>
#include <unordered_map>

#include "host/cluster/loaded_cluster.h"

namespace coppice {

// What the engine says of itself, and of some of its clusters.
class ClusterStatuses {
 public:
  explicit ClusterStatuses(engine::Status status) : status_(std::move(status)) {
    for (int i = 0; i < status_.clusters_size(); ++i) places_[status_.clusters(i).cluster()] = i;
  }

  const engine::Status& engine() const { return status_; }
  // Null if the cluster has ended, or was not asked about.
  const engine::ClusterStatus* Find(const LoadedCluster& cluster) const {
    const auto found = places_.find(cluster.engine_id());
    return found != places_.end() && cluster.is_open() ? &status_.clusters(found->second) : nullptr;
  }

 private:
  engine::Status status_;
  std::unordered_map<uint64_t, int> places_;
};

// Suspends the fiber. `request` may ask for more.
inline absl::StatusOr<ClusterStatuses> ReadStatuses(EngineLink& engine,
                                                    std::span<const LoadedClusterPtr> clusters,
                                                    engine::Request request = {}) {
  engine::ReadStatus& read = *request.mutable_read_status();
  for (const LoadedClusterPtr& cluster : clusters) read.add_clusters(cluster->engine_id());
  ASSIGN_OR_RETURN(engine::Reply reply, engine.Call(std::move(request)));
  return ClusterStatuses(std::move(*reply.mutable_status()));
}

}  // namespace coppice
