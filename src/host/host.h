#pragma once

#include <array>
#include <memory>

#include "host/operations/operations_layer.h"
#include "host/options.h"
#include "host/outside/outside_layer.h"
#include "host/rpc/patience.h"
#include "host/stopping.h"

namespace coppice {

// Builds the daemon's layers (see rpc/layer.h), and starts and stops them. It belongs to the loop,
// and lasts as long as the process.
class Host {
 public:
  Host(HostOptions options, tree::Journal& journal, Peers& peers, std::unique_ptr<Store> store,
       std::unique_ptr<Bucket> objects);

  // Starts the engine and the background work.
  absl::Status Start();
  // Connects every call of the API and of peer.proto to its handler.
  void Serve(RpcServer& server);
  // Follows the journal.
  void OnChanges(std::span<const tree::NodeChange> changes);
  // Records that it is leaving, takes no more clusters, and moves those that it has to other hosts,
  // as far as they have room.
  void HandOver();
  // Checkpoints every cluster, so that the next start needs no replay. After HandOver, it also
  // leaves copies of all that it stores on the hosts that stay.
  Stopped Stop();
  // For a host that is about to end. Waits until no cluster has its last copy in this one's RAM.
  void RescueLastCopies();

  const HostOptions options;
  RpcLayer rpc;
  BlobLayer blobs;
  ClusterLayer cluster;
  OutsideLayer outside;
  TransferLayer transfer;
  RecoveryLayer recovery;
  ColdLayer cold;
  PlacementLayer placement;
  FleetLayer fleet;
  ApiLayer api;
  OperationsLayer operations;

 private:
  void BeginStopping();
  absl::Status TakeLastCheckpoints();
  void AwaitOthersCheckpoints(WallClock::time_point stopping_since);
  // It must be the last step that stores anything.
  Stopped LeaveDisk();
  // An error unless the store is known to have no checkpoint that only this host's leads name.
  absl::Status CheckHoldsNoLead();
  absl::Status StartEngine();
  void OnEngineExit(const absl::Status& why, const tree::ClusterId& culprit);

  const std::array<Layer*, 11> layers_{&rpc,  &blobs,     &cluster, &outside, &transfer,  &recovery,
                                       &cold, &placement, &fleet,   &api,     &operations};
  Jobs jobs_;
  WallClock::time_point engine_started_;
  EtcdPatience etcd_patience_{rpc.journal};
  bool is_leaving_ = false;
  // From the signal until its last checkpoints are made, other hosts wait to exit.
  bool needs_peers_to_stop_ = false;
  Condition needs_peers_no_more_;
};

}  // namespace coppice
