#pragma once

#include "host/blobs/environment_spreader.h"
#include "host/blobs/leaver.h"
#include "host/blobs/replicator.h"
#include "host/rpc/rpc_layer.h"

namespace coppice {

// The host's store, and the copies of its contents on other hosts.
// `await_room` collects garbage, and is called when the disk is full.
class BlobLayer final : public Layer {
  RpcLayer& rpc_;

 public:
  BlobLayer(RpcLayer& rpc, std::unique_ptr<Store> store, std::function<void()> await_room);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  AsyncStore storage;
  LocalReplicas copies{rpc_.journal, rpc_.peers, storage};
  Replicator replicator{rpc_.journal, rpc_.peers, storage, copies};
  Leaver leaver{rpc_.journal, storage, copies, replicator};
  EnvironmentSpreader spreader{rpc_.journal, storage, copies};
};

}  // namespace coppice
