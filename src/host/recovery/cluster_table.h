#pragma once

#include <functional>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/cpus.h"
#include "host/cluster/engine_statuses.h"
#include "host/recovery/absentees.h"
#include "host/recovery/quarantine.h"
#include "host/recovery/replayer.h"
#include "host/recovery/rounds.h"
#include "host/recovery/unrecorded_clusters.h"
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
               UnrecordedClusters& unrecorded, const std::shared_ptr<EngineLink>& engine,
               BringBack bring_back, std::function<bool()> repair, TakeCheckpoint take_checkpoint)
      : journal_(journal),
        replayer_(replayer),
        quarantine_(quarantine),
        unrecorded_(unrecorded),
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
  // A host may keep very many, so a job that recurs takes NextRound in place of this.
  std::vector<LoadedClusterPtr> AllOpen() const;
  // The open clusters that are awake, and the next few that rest (see Rounds).
  std::vector<LoadedClusterPtr> NextRound(Rounds::Place& place) const;
  // No cluster rests while it has a running task or an undated request.
  std::vector<LoadedClusterPtr> AllAwake() const;
  absl::Status LetStoppedOnesRest();  // Suspends the fiber.
  size_t CountOpen() const;
  size_t resting() const { return rounds_.resting(); }
  // The most that any job had in a round, between the last two calls of LetStoppedOnesRest.
  size_t largest_round() const { return last_largest_round_; }
  // Those that are this host's and are not open, unless they have been unloaded and may stay so.
  const Absentees& absentees() const;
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
  std::vector<tree::ClusterId> NextLongUnused();
  void UnloadIfUnused(const LoadedClusterPtr& cluster);
  void NoteUse(const tree::ClusterId& id);
  bool IsUnloaded(const tree::ClusterId& id) const { return unloaded_.contains(id); }

  // For making an unloaded cluster cold. It is cooling from BeginCooling until it is loaded. Seal
  // says whether it still is, and if so it cannot be loaded until EndCooling.
  bool BeginCooling(const tree::ClusterId& id);
  bool Seal(const tree::ClusterId& id);
  void EndCooling(const tree::ClusterId& id) { cooling_.erase(id); }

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
  // Waits until a call has few enough recoveries under way to begin another, and drops those that
  // have ended.
  absl::Status AwaitRoomToRecover(std::vector<LoadedClusterPtr>& under_way,
                                  const StillWanted& still_wanted);
  absl::Status CheckWorthWaiting(const StillWanted& still_wanted) const;
  absl::Status AwaitSettled(LoadedCluster& cluster, const StillWanted& still_wanted);
  bool StartFromReplica(std::vector<LoadedClusterPtr> clusters, const tree::Node& like);
  void RecoverInFiber(const LoadedClusterPtr& cluster, bool background);
  absl::Status RecoverDespiteLoss(const LoadedClusterPtr& cluster, bool background);
  absl::Status Recover(const LoadedClusterPtr& cluster, bool background);
  absl::Status EndDraft(const tree::Life& life, const LoadedCut& horizon);
  bool IsLongUnused(const tree::ClusterId& id) const;
  // Whether it is kept, and its clock does not move while nobody uses it.
  static bool MayBeUnloaded(const tree::Settings& settings);
  bool NeedsNoLoading(const tree::Node& node);
  // Whether it may turn out to need no loading. Unlike that question, this does not wait.
  static bool MayStayUnloaded(const tree::Tree& tree, const tree::Node& node);
  void RecoverIfNeeded(const tree::ClusterId& id);
  std::vector<LoadedClusterPtr> FindEach(std::span<const tree::ClusterId> ids) const;
  // Brings the rounds and the absentees up to date.
  void FollowChanges() const;
  void NoteWhetherAbsent(const tree::Tree& tree, const tree::ClusterId& id) const;

  tree::InputLog& journal_;
  Replayer& replayer_;
  Quarantine& quarantine_;
  UnrecordedClusters& unrecorded_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  BringBack bring_back_;
  std::function<bool()> repair_;
  TakeCheckpoint take_checkpoint_;

  std::unordered_map<tree::ClusterId, LoadedClusterPtr> table_;
  std::unordered_map<tree::ClusterId, absl::Status> failures_;
  const int cpus_ = UsableCpus();
  std::unordered_map<tree::ClusterId, WallClock::time_point> used_;  // Of those in the table.
  std::unordered_set<tree::ClusterId> unloaded_;
  enum class Cooling { kBegun, kSealed };
  std::unordered_map<tree::ClusterId, Cooling> cooling_;
  Rounds::Place unloading_place_;

  // The clusters whose state on this host has changed since FollowChanges.
  const std::shared_ptr<LoadedCluster::StirList> stirred_ =
      std::make_shared<LoadedCluster::StirList>();
  mutable std::optional<uint64_t> next_change_;  // In Tree::changed_clusters.
  mutable Rounds rounds_;
  mutable Absentees absentees_;
  mutable size_t largest_round_ = 0;
  size_t last_largest_round_ = 0;
};

}  // namespace coppice
