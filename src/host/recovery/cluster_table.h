#pragma once

#include <functional>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/cpus.h"
#include "host/recovery/quarantine.h"
#include "host/recovery/replayer.h"
#include "tree/input_log.h"

namespace coppice {

// This host's clusters. One that the journal says is ours but that is not in the engine is
// recovered when it is first asked for, so a restart, an engine crash and damage are all one case.
class ClusterTable {
 public:
  using TakeCheckpoint = std::function<absl::Status(const tree::Life&, const LoadedCut&)>;
  using BringBack = std::function<absl::StatusOr<bool>(const tree::Life&)>;
  // When a recovery ends as DataLoss, `bring_back` and then `repair` say whether to try again.
  ClusterTable(tree::InputLog& journal, Replayer& replayer, Quarantine& quarantine,
               const std::shared_ptr<EngineLink>& engine, BringBack bring_back,
               std::function<bool()> repair, TakeCheckpoint take_checkpoint)
      : journal_(journal),
        replayer_(replayer),
        quarantine_(quarantine),
        engine_(engine),
        bring_back_(std::move(bring_back)),
        repair_(std::move(repair)),
        take_checkpoint_(std::move(take_checkpoint)) {}

  // Waits until the cluster is open. One that is quarantined is refused. If the caller stops
  // wanting it, this is Cancelled, and the recovery goes on. A caller that cannot say so gets
  // the error of CheckNotStalled.
  using StillWanted = std::function<bool()>;
  absl::StatusOr<LoadedClusterPtr> Get(const tree::ClusterId& id,
                                       const StillWanted& still_wanted = {});
  absl::StatusOr<std::vector<LoadedClusterPtr>> Get(std::span<const tree::ClusterId> ids,
                                                    const StillWanted& still_wanted = {});
  // The same, but one that is pruned, quarantined or lost has an error of its own.
  absl::StatusOr<std::vector<absl::StatusOr<LoadedClusterPtr>>> GetEach(
      std::span<const tree::ClusterId> ids, const StillWanted& still_wanted = {});
  // Null unless it is open now.
  LoadedClusterPtr Find(const tree::ClusterId& id) const;
  std::vector<LoadedClusterPtr> AllOpen() const;
  // All that the journal says are this host's, open or not. Those that should be running come
  // first.
  std::vector<tree::ClusterId> Hosted() const;

  // Starts members of one group that the journal has just given this host, with one request to the
  // engine. If no replica of their cut can be had, each is recovered. It does not wait.
  void StartGroup(std::span<const tree::ClusterId> ids);
  // Makes a place for a cluster. Those who ask for it wait until it is launched or removed.
  LoadedClusterPtr Add(const tree::Life& life);
  // Opens clusters that the journal has and the engine holds, and lets them run unless paused.
  void Launch(std::span<const LoadedClusterPtr> clusters, const tree::Settings& settings,
              const tree::Position& origin);
  void Remove(const tree::ClusterId& id, const absl::Status& why);
  // Removes a cluster that has been pruned, unless a restored one has taken its place already.
  void RemovePruned(const tree::Life& life);
  static absl::Status WasPruned(const tree::ClusterId& id);  // What that ends it with.

  // For UnloadUnused. A cluster that is unloaded stays so until it is asked for.
  std::vector<tree::ClusterId> LongUnused() const;
  void UnloadIfUnused(const LoadedClusterPtr& cluster);
  void NoteUse(const tree::ClusterId& id);
  bool IsUnloaded(const tree::ClusterId& id) const { return unloaded_.contains(id); }

  // Whether it may turn out to need no loading. Unlike that question, this does not wait.
  static bool MayStayUnloaded(const tree::Tree& tree, const tree::Node& node);

  // One round of recovering the clusters that nobody has asked for yet, unless they may stay
  // unloaded. It leaves the cores to those that clients are waiting for.
  void RecoverTheRest();
  // Whether it is not open, for no other known reason than that this host is busy with replays.
  bool AwaitsReplay(const tree::ClusterId& id) const;
  // Unavailable while a recovery makes no progress for want of memory or disk.
  absl::Status CheckNotStalled() const { return replayer_.stalled().CheckRecoveries(); }
  // Why a cluster could not be recovered, the last time that was tried.
  absl::Status LastFailure(const tree::ClusterId& id) const;

 private:
  absl::StatusOr<LoadedClusterPtr> FindOrRecover(const tree::ClusterId& id);
  absl::Status AwaitSettled(LoadedCluster& cluster, const StillWanted& still_wanted);
  bool StartFromReplica(std::vector<LoadedClusterPtr> clusters, const tree::Node& like);
  void RecoverInFiber(const LoadedClusterPtr& cluster, bool background);
  absl::Status RecoverDespiteLoss(const LoadedClusterPtr& cluster, bool background);
  absl::Status Recover(const LoadedClusterPtr& cluster, bool background);
  absl::Status EndDraft(const tree::Life& life, const LoadedCut& horizon);
  bool IsLongUnused(const tree::ClusterId& id) const;
  bool NeedsNoLoading(const tree::Node& node);

  tree::InputLog& journal_;
  Replayer& replayer_;
  Quarantine& quarantine_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  BringBack bring_back_;
  std::function<bool()> repair_;
  TakeCheckpoint take_checkpoint_;

  std::unordered_map<tree::ClusterId, LoadedClusterPtr> table_;
  std::unordered_map<tree::ClusterId, absl::Status> failures_;
  const int cpus_ = UsableCpus();
  std::unordered_map<tree::ClusterId, WallClock::time_point> used_;  // Of those in the table.
  std::unordered_set<tree::ClusterId> unloaded_;
};

}  // namespace coppice
