#pragma once

#include "host/fleet/failover.h"
#include "host/fleet/failure_detector.h"
#include "host/fleet/migration_target.h"
#include "host/fleet/preload_sender.h"
#include "host/fleet/rebalancer.h"
#include "host/fleet/standbys.h"
#include "host/placement/placement_layer.h"

namespace coppice {

// HostOptions describes these.
struct FleetOptions {
  size_t warm_hosts = 0;
  bool rebalance = false;
  double standby_every_cpu_seconds = 0;
};

// What moves clusters between hosts: failover, standbys, moves and warming.
class FleetLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;
  TransferLayer& transfer_;
  RecoveryLayer& recovery_;
  PlacementLayer& placement_;
  const FleetOptions options_;

 public:
  FleetLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, TransferLayer& transfer,
             RecoveryLayer& recovery, PlacementLayer& placement, FleetOptions options);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  // Follows the journal, and does not wait.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);

  Standbys standbys{rpc_.journal,         rpc_.peers.health(),     blobs_.storage,
                    blobs_.replicator,    transfer_.blob_service,  transfer_.base_cuts,
                    cluster_.recorder,    recovery_.cluster_table, recovery_.checkpointer,
                    placement_.peer_loads};
  PreloadSender preload_sender{rpc_.journal,
                               rpc_.peers,
                               transfer_.offers,
                               blobs_.storage.link(),
                               recovery_.cluster_table,
                               placement_.load_monitor,
                               placement_.placer,
                               options_.warm_hosts};
  MigrationTarget migration_target{
      rpc_.journal,           cluster_.engine,         rpc_.router,
      recovery_.replayer,     recovery_.cluster_table, placement_.load_monitor,
      placement_.reservations};
  MigrationSource migration_source{rpc_.journal,
                                   rpc_.peers,
                                   cluster_.recorder,
                                   recovery_.replayer,
                                   recovery_.cluster_table,
                                   placement_.load_monitor,
                                   placement_.placer,
                                   standbys,
                                   recovery_.maintenance};
  Rebalancer rebalancer{rpc_.journal, rpc_.peers, placement_.load_monitor, placement_.peer_loads,
                        migration_source};
  SpeculativeReplay speculation{rpc_.journal, rpc_.peers, recovery_.replayer,
                                recovery_.cluster_table, cluster_.engine};
  FailureDetector failure_detector{rpc_.journal, rpc_.peers, rpc_.router, placement_.peer_loads,
                                   speculation};
  Failover failover{rpc_.journal, rpc_.peers, placement_.placer, speculation};
};

}  // namespace coppice
