#pragma once

#include <functional>

#include "host/blobs/environment_cache.h"
#include "host/cluster/loaded_cut.h"
#include "host/cluster/recorder.h"
#include "host/rpc/rpc_server.h"

namespace coppice {

// Makes an environment's ready cut, by running the steps that follow its latest cached stage. A
// cluster is a function of its cut and its inputs, so the result is the same from any stage.
class FirstBoot {
 public:
  using Progress = std::function<void(const std::string& line)>;

  // It gives up if the call is abandoned. The caller must have a hold on the store.
  FirstBoot(std::shared_ptr<EngineLink> engine, AsyncStore& storage, Recorder& recorder,
            const tree::TreeView& journal, const Environment& environment, const Progress& progress,
            Call& call)
      : engine_(std::move(engine)),
        storage_(storage),
        recorder_(recorder),
        journal_(journal),
        environment_(environment),
        progress_(progress),
        call_(call) {}

  // It caches the last cut, whose lock the caller must hold, or else every one.
  absl::StatusOr<tree::Environment> Run(bool cache_stages);

 private:
  using Stage = environment_cache::Stage;

  // Removes the stages that the cluster has been through already. The last always stays.
  absl::StatusOr<LoadedClusterPtr> StartFromLatest(std::span<const Stage>& stages);
  absl::StatusOr<LoadedClusterPtr> PowerOn();
  absl::Status RunStage(const LoadedClusterPtr& cluster, const Stage& stage);

  const std::shared_ptr<EngineLink> engine_;
  AsyncStore& storage_;
  Recorder& recorder_;
  const tree::TreeView& journal_;
  const Environment& environment_;
  const Progress& progress_;
  Call& call_;
  size_t steps_done_ = 0;
  tree::Environment record_;
};

// Waits for the cache until the call is abandoned, and tells the client why. Use it within
// Blocking.
environment_cache::KeepWaiting WhileClientWaits(const FirstBoot::Progress& progress, Call& call);

}  // namespace coppice
