#pragma once

#include "environment/environment.h"
#include "host/recovery/first_boot.h"
#include "host/rpc/fiber_locks.h"
#include "host/rpc/rpc_server.h"
#include "tree/checkpoint_index.h"

namespace coppice {

// Each environment's ready cut. It is looked for in the journal, then in the user's cache folder,
// which outlives fleets; only if it is in neither is the environment booted and set up.
class Environments {
 public:
  using Progress = FirstBoot::Progress;

  Environments(tree::CheckpointIndex& journal, AsyncStore& storage, LocalReplicas& copies,
               Replicator& replicator, Recorder& recorder)
      : journal_(journal),
        storage_(storage),
        copies_(copies),
        replicator_(replicator),
        recorder_(recorder) {}

  // Gives up if the call is abandoned. `cache_stages` is for an environment that may be edited.
  absl::StatusOr<tree::Environment> Prepare(const std::shared_ptr<EngineLink>& engine,
                                            const Environment& environment, bool cache_stages,
                                            const Progress& progress, Call& call);

  // Copies the cached cut into the store again, which replaces whatever was damaged there.
  absl::StatusOr<tree::Environment> Restore(
      const std::string& key,
      const environment_cache::KeepWaiting& keep_waiting = environment_cache::ForTenSeconds());

  // Gives an environment that has been found its copies on hosts again, if it is archived.
  absl::StatusOr<tree::Environment> TakeOutOfArchive(tree::Environment record);

 private:
  std::optional<tree::Environment> FindRecorded(const std::string& key,
                                                const Environment& environment);
  absl::StatusOr<tree::Environment> Reuse(tree::Environment record);
  absl::StatusOr<tree::Environment> RestoreIfCurrent(
      const std::string& key, const Environment& environment,
      const environment_cache::KeepWaiting& keep_waiting);
  absl::StatusOr<tree::Environment> RestoreOrBoot(
      const std::string& key, const Environment& environment,
      absl::FunctionRef<absl::StatusOr<tree::Environment>()> boot, const Progress& progress,
      Call& call);

  tree::CheckpointIndex& journal_;
  AsyncStore& storage_;
  LocalReplicas& copies_;
  Replicator& replicator_;
  Recorder& recorder_;
  KeyedMutex turns_;  // By key.
};

}  // namespace coppice
