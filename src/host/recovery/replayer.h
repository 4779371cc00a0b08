#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "host/blobs/async_store.h"
#include "host/cluster/loaded_cut.h"
#include "host/cluster/recorder.h"
#include "host/recovery/recorded_frames.h"
#include "host/recovery/replay_queue.h"
#include "host/recovery/stalled_replays.h"
#include "host/rpc/fiber_locks.h"
#include "host/transfer/cut_replicas.h"
#include "tree/input_log.h"

namespace coppice {

// The cluster's own, and not an ancestor's.
std::optional<tree::Checkpoint> LatestCheckpoint(const tree::TreeView& journal,
                                                 const tree::ClusterId& id);

// Recomputes any recorded point of the tree: the nearest checkpoint or standby, then the inputs
// along the lineage, checking each fingerprint and each digest of pages on the way.
//
// It takes a cut wherever a child left the history that it is replaying, and keeps those cuts until
// Forget. So a family replays its common past once, and shares its pages again afterwards.
class Replayer {
 public:
  // It is asked several times a second, even while the engine has stalled the replay, and must not
  // wait. Once it returns false the replay is Cancelled, and its memory is freed.
  using StillWanted = std::function<bool()>;

  struct Goal {
    tree::Life life;
    std::optional<tree::Position> until;  // By default, as far as the journal goes.
    bool background = false;              // It can wait, unless a client asks for the cluster.
    bool overdue = false;                 // As in engine::Replay.
    bool roughly = false;                 // As in engine::Replay.
    bool as_draft = false;                // Likewise. A recovery tries it by itself.
    bool saves_progress = true;           // Not if it may be replaying by the wrong rules.
    // If set, the replay is to recover the cluster, and takes turns in the ReplayQueue.
    StillWanted recovery;
    StillWanted still_wanted;  // For any other replay.
    // Otherwise the replay ends as NotFound when the cluster is pruned.
    bool for_descendants = false;
    // Its requests and results are not wanted, so a cut that its owner lends will do for `until`.
    bool machines_only = false;
    // One of the cluster's own, from up to `until`. It is checked, unless the journal has a nearer.
    std::optional<tree::PagesDigest> digest;
  };

  Replayer(tree::InputLog& journal, AsyncStore& storage, CutReplicas& replicas, Recorder& recorder,
           RecordedFrames& frames);

  // DataLoss if the store is damaged, or if the replay differs from what was recorded. Any replay
  // but a recovery is BUDGET_EXCEEDED if it stays stalled.
  absl::StatusOr<LoadedCut> Reach(const std::shared_ptr<EngineLink>& engine, const Goal& goal);
  // The cut that siblings of one group were forked at, from a replica. Nothing if there is none, or
  // if one of them has left that cut. `like` is any of them.
  std::optional<LoadedCut> ReachOrigin(const std::shared_ptr<EngineLink>& engine,
                                       const tree::Node& like,
                                       std::span<const tree::ClusterId> siblings);
  // Before that, if they have just been forked. See CutReplicas::AwaitPrepare.
  void AwaitPreparedOrigin(const tree::Node& like) {
    replicas_.AwaitPrepare(like.parent_id(), like.origin());
  }
  // Reach, for a point that a client names. InvalidArgument unless the cluster was there, and
  // that part of its history is still kept.
  absl::StatusOr<LoadedCut> Revisit(LoadedCluster& cluster, const tree::Position& moment,
                                    const StillWanted& still_wanted);
  // Reach, for a point that was retained a moment ago. InvalidArgument if it has been collected.
  absl::StatusOr<LoadedCut> ReachRetained(LoadedCluster& cluster, const tree::Position& moment,
                                          const StillWanted& still_wanted);
  // The outcome of a replay to or from `moment`, but InvalidArgument in place of DataLoss if the
  // cluster no longer retains that. Nothing keeps a replay's inputs from being collected.
  absl::Status UnlessCollected(const tree::ClusterId& id, const tree::Position& moment,
                               const absl::Status& outcome);
  // If the disk has damaged tasks' output, recomputes as much of it as the history can. The replay
  // is in a copy, so the cluster comes to no harm if its checkpoint is damaged too.
  absl::Status MendOutput(const LoadedClusterPtr& cluster, const StillWanted& still_wanted);
  // Plays these inputs again in a copy that is then dropped, and passes on each of the engine's
  // replies, with the frames that `tap` saw. An error from `hear` ends it.
  using Hear = std::function<absl::Status(const engine::Reply&)>;
  absl::Status Listen(const Goal& goal, const LoadedCut& from, std::span<const tree::Input> inputs,
                      const engine::Tap& tap, const Hear& hear);
  absl::StatusOr<LoadedCut> Load(const std::shared_ptr<EngineLink>& engine,
                                 const tree::Checkpoint& checkpoint, uint64_t replay_cost_ns = 0,
                                 const tree::ClusterId& on_behalf_of = "");
  // The same, for a checkpoint that a client has sent, and which may be of any size. It is
  // ResourceExhausted if its log of tasks would hold over half of the host's budget.
  absl::StatusOr<LoadedCut> LoadFromClient(const std::shared_ptr<EngineLink>& engine,
                                           const tree::Checkpoint& checkpoint);
  // What a host has saved needs no limit: it took as much memory before.
  absl::StatusOr<TaskLog::Snapshot> LoadTasks(const tree::Checkpoint& checkpoint,
                                              uint64_t limit_bytes = UINT64_MAX);

  // Replays the cluster's own inputs from one of its cuts to a later point that the journal has.
  absl::StatusOr<LoadedCut> PlayOn(const tree::Life& life, LoadedCut from,
                                   const tree::Position& until, const StillWanted& still_wanted);
  // While the result lasts, the cluster's next recovery starts at this cut of its own. The journal
  // must have the cut's position.
  using Bookmark = std::shared_ptr<const LoadedCut>;
  [[nodiscard]] Bookmark SetBookmark(const tree::Life& life, LoadedCut cut);

  ReplayQueue& queue() { return queue_; }
  const StalledReplays& stalled() const { return stalled_; }
  // A recovery that takes long passes `save` a cut every few seconds, with the cluster whose
  // history it is in, so that the next need not begin again. `save` must not wait.
  using SaveProgress = std::function<void(const tree::Life&, LoadedCut)>;
  void OnProgress(SaveProgress save) { save_progress_ = std::move(save); }

  // While the result lasts, Forget spares the cuts that replays reach from now on.
  [[nodiscard]] auto Retain() {
    under_way_.insert(++begun_);
    return absl::Cleanup([this, number = begun_] { under_way_.erase(number); });
  }
  // Lets go of the cuts. While replays are under way, it keeps those that recent ones have used.
  void Forget();
  // Lets go of the cuts that were reached before then, however recently they have been used.
  void ForgetReachedBefore(WallClock::time_point time);
  void ForgetCluster(const tree::Life& life) {
    reached_.erase(life);
    bookmarks_.erase(life);
  }

 private:
  // Starting from a standby, or from where an earlier replay got to.
  struct Shortcuts {
    bool allowed = true;
    bool taken = false;
    // The tree::ContentsOf checkpoints that are whole in the store, and yet do not load.
    std::set<std::string> unloadable;
  };
  // Reach, but what it returns may be of another life if the goal's has ended.
  absl::StatusOr<LoadedCut> ReachById(const std::shared_ptr<EngineLink>& engine, const Goal& goal);
  absl::StatusOr<LoadedCut> Replay(const std::shared_ptr<EngineLink>& engine, const Goal& goal,
                                   Shortcuts& shortcuts);

  using Segment = tree::ReplayPlan::Segment;
  struct Reached {
    LoadedCut loaded;
    uint64_t used = 0;  // How many replays had begun by its last use.
    WallClock::time_point at = WallClock::now();
  };
  using ReachedCuts = std::map<tree::PositionKey, Reached>;

  // The caller must have a hold.
  absl::StatusOr<LoadedCut> LoadWith(const TaskLog::Snapshot& tasks,
                                     const std::shared_ptr<EngineLink>& engine,
                                     const tree::Checkpoint& checkpoint, uint64_t replay_cost_ns,
                                     const tree::ClusterId& on_behalf_of);
  absl::Status CheckWasThere(const LoadedCluster& cluster, const tree::Position& moment);
  // The point as another host still holds it, if one does.
  std::optional<LoadedCut> Shortcut(const std::shared_ptr<EngineLink>& engine, const Goal& goal);
  std::optional<LoadedCut> FromBookmark(const std::shared_ptr<EngineLink>& engine,
                                        const Goal& goal);
  absl::StatusOr<tree::ReplayPlan> SoundPlan(const Goal& goal, std::set<std::string> damaged = {});
  // The plan from a checkpoint that cannot be read, if a standby can take its place. Else `loss`.
  absl::StatusOr<tree::ReplayPlan> PlanDespiteLoss(const Goal& goal, const absl::Status& loss);
  // Makes the plan begin at the latest standby on its way that can be had, if there is one.
  // Returns the replay cost of what that skips.
  uint64_t SkipToStandby(tree::ReplayPlan& plan);
  bool CanRead(const tree::Standby& standby);
  // The latest point of the cluster's own history that has been reached, up to `limit`.
  const LoadedCut* Nearest(const std::shared_ptr<EngineLink>& engine, const tree::Life& life,
                           const tree::Position& limit);
  void Remember(const tree::Life& life, const LoadedCut& loaded);
  // `end_ns` is the instant at which the last segment ends.
  absl::StatusOr<LoadedCut> Play(const Segment& segment, LoadedCut from, const Goal& goal,
                                 uint64_t end_ns);
  // The same, as the released machine version 3 or as its draft.
  absl::StatusOr<LoadedCut> PlayEitherWay(const Segment& segment, const LoadedCut& from,
                                          const Goal& goal, uint64_t end_ns);
  // The same, with the members in parallel wherever a recovery has `frames`.
  absl::StatusOr<LoadedCut> PlayWith(const FrameChunks& frames, const Segment& segment,
                                     LoadedCut from, const Goal& goal, uint64_t end_ns);
  // Runs to `stop` in parts that each take a moment, and waits for its turn before each. Returns
  // the guest time that was replayed in parallel.
  absl::StatusOr<uint64_t> RunInTurns(LoadedCluster& scratch, const Segment& segment,
                                      const FrameChunks& frames, tree::Position at,
                                      const tree::Position& stop, const Goal& goal,
                                      uint64_t end_ns);
  std::vector<tree::Position> Stops(const Segment& segment, const tree::Position& from) const;
  // `manner` is the engine's request, less its cluster, inputs and end.
  absl::StatusOr<tree::Position> RunTo(LoadedCluster& cluster, std::span<const tree::Input> inputs,
                                       const tree::Position& stop, const engine::Replay& manner,
                                       const Hear& hear = {});

  tree::InputLog& journal_;
  AsyncStore& storage_;
  CutReplicas& replicas_;
  Recorder& recorder_;
  RecordedFrames& frames_;

  std::map<tree::Life, ReachedCuts> reached_;
  std::map<tree::Life, std::weak_ptr<const LoadedCut>> bookmarks_;
  KeyedMutex turns_;    // By cluster.
  KeyedMutex mending_;  // Likewise.
  ReplayQueue queue_;
  StalledReplays stalled_{storage_.fleet()};
  SaveProgress save_progress_;
  uint64_t begun_ = 0;
  std::set<uint64_t> under_way_;  // Each one's value of `begun_`.
};

}  // namespace coppice
