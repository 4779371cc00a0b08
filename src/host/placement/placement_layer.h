#pragma once

#include "host/placement/checkups.h"
#include "host/placement/fork_admission.h"
#include "host/recovery/recovery_layer.h"

namespace coppice {

struct PlacementOptions {
  std::filesystem::path dir;  // The host's.
  double overcommit = 1;
  bool checkups = false;
  // Its last process began to serve within the last minute, and did not stop cleanly.
  bool has_just_crashed = false;
};

// How loaded the hosts are, and where new clusters go.
class PlacementLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;
  TransferLayer& transfer_;
  RecoveryLayer& recovery_;
  const PlacementOptions options_;
  Diagnosis diagnosis_;

 public:
  PlacementLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, TransferLayer& transfer,
                 RecoveryLayer& recovery, PlacementOptions options);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  // Follows the journal, and does not wait.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);

  LoadMonitor load_monitor{rpc_.journal, recovery_.cluster_table, transfer_.base_cuts, diagnosis_,
                           options_.overcommit};
  Reservations reservations{rpc_.journal, cluster_.engine, rpc_.router, recovery_.cluster_table,
                            load_monitor};
  PeerLoads peer_loads{rpc_.journal, rpc_.peers};
  GroupPlacer placer{rpc_.journal, rpc_.peers, rpc_.router, load_monitor, peer_loads, reservations};
  ForkQueue fork_queue{rpc_.journal, rpc_.peers};
  ForkBursts fork_bursts{transfer_.clock, SurroundingsOfBursts()};
  ForkAdmission fork_admission{fork_queue, fork_bursts, placer, transfer_.base_cuts};
  uint64_t disk_free_bytes = 0;  // As of a moment ago, since asking may block.

 private:
  absl::Status MeasureDisk();
  absl::Status Recharge();
  void ShareDiagnosis();
  ForkBursts::Surroundings SurroundingsOfBursts();
  Checkups::Surroundings SurroundingsOfCheckups();

  Checkups checkups_{transfer_.clock, diagnosis_, SurroundingsOfCheckups()};
  std::optional<Sickness> logged_sickness_;
};

}  // namespace coppice
