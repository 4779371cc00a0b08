#pragma once

#include "host/blobs/blob_layer.h"
#include "host/cluster/recorder.h"
#include "host/cluster/waiting_clients.h"

namespace coppice {

// The engine, and the recording of what its clusters are given.
class ClusterLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  const uint64_t memory_bytes_;

 public:
  ClusterLayer(RpcLayer& rpc, BlobLayer& blobs, uint64_t memory_bytes);

  void StartJobs(Jobs& jobs) override;
  void AddCounters(Counters& counters) override;

  // Replaced if it crashes, so keep a copy across a wait.
  std::shared_ptr<EngineLink> engine;
  uint64_t engine_exits = 0;
  Recorder recorder{rpc_.journal, blobs_.storage, blobs_.replicator};
  WaitingClients waiting_clients;
};

}  // namespace coppice
