#pragma once

#include "host/placement/fork_admission.h"
#include "host/recovery/recovery_layer.h"

namespace coppice {

// How loaded the hosts are, and where new clusters go.
class PlacementLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;
  RecoveryLayer& recovery_;
  const std::filesystem::path store_dir_;
  const double overcommit_;

 public:
  PlacementLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, RecoveryLayer& recovery,
                 std::filesystem::path store_dir, double overcommit);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  // Follows the journal, and does not wait.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);

  LoadMonitor load_monitor{rpc_.journal, recovery_.cluster_table, overcommit_};
  Reservations reservations{rpc_.journal, cluster_.engine, rpc_.router, recovery_.cluster_table,
                            load_monitor};
  PeerLoads peer_loads{rpc_.journal, rpc_.peers};
  GroupPlacer placer{rpc_.journal, rpc_.peers, rpc_.router, load_monitor, peer_loads, reservations};
  ForkQueue fork_queue{rpc_.journal, rpc_.peers};
  ForkAdmission fork_admission{fork_queue, placer};
  uint64_t disk_free_bytes = 0;  // As of a moment ago, since asking may block.

 private:
  absl::Status MeasureDisk();
};

}  // namespace coppice
