#pragma once

#include "host/cluster/cluster_layer.h"
#include "host/transfer/blob_service.h"
#include "host/transfer/offer_surroundings.h"
#include "host/transfer/replica_surroundings.h"

namespace coppice {

// Cuts that this host lends to others, and those that it borrows.
class TransferLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;

 public:
  TransferLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, uint64_t memory_bytes,
                OfferSurroundings::FindBases bases_for, ReplicaSurroundings::Replay recompute);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;
  // Follows the journal, and does not wait.
  void OnChange(const std::optional<tree::Node>& after);

  Clock clock;
  BaseCuts base_cuts{rpc_.journal, blobs_.storage};
  OfferSurroundings offer_surroundings;
  CutOffers offers{clock, offer_surroundings};
  ReplicaSurroundings replica_surroundings;
  CutReplicas replicas;
  BlobService blob_service{blobs_.storage, cluster_.engine, offers, replicas};
};

}  // namespace coppice
