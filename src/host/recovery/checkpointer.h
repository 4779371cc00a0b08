#pragma once

#include <deque>
#include <set>

#include "base/cpus.h"
#include "host/recovery/checkpoint_policy.h"
#include "host/recovery/cluster_table.h"
#include "tree/journal.h"

namespace coppice {

// Writes checkpoints. No fork or command waits for one: they only bound how long a recovery takes,
// and let the journal forget the inputs before them. Each is recorded once it has all its copies.
class Checkpointer {
 public:
  using Need = Replicator::Need;

  Checkpointer(tree::Journal& journal, AsyncStore& storage, Replicator& replicator,
               Recorder& recorder, Replayer& replayer, ClusterTable& cluster_table,
               const CutReplicas& replicas)
      : journal_(journal),
        storage_(storage),
        replicator_(replicator),
        recorder_(recorder),
        replayer_(replayer),
        cluster_table_(cluster_table),
        replicas_(replicas) {}

  absl::StatusOr<tree::Checkpoint> Take(const LoadedClusterPtr& cluster, bool background,
                                        Need need = Need::kAllCopies);
  // The same, but it is enough that this host's store has it. The caller must have a
  // AsyncStore::Hold.
  absl::StatusOr<tree::Checkpoint> TakeForReading(const LoadedClusterPtr& cluster);

  // Of a cut that the cluster has reached, whether or not it is open.
  absl::Status TakeAt(const tree::Life& life, const LoadedCut& cut);
  // The same, in place of a history that is lost, so one copy will do.
  absl::Status TakeLastCopyAt(const tree::Life& life, const LoadedCut& cut);

  // If the past that a new group shares is costly to replay, its cut gets one for all of them.
  static bool IsWorthOne(uint64_t replay_cost_ns, bool paused, size_t hosts);
  void TakeSoon(const tree::Life& parent, const LoadedCut& cut);
  // Until that is saved, each of its children seems to have a costly past of its own.
  bool HasForkCutOf(const tree::ClusterId& parent) const;

  // Takes the one that is most needed, and says whether any was. If many kept clusters that stand
  // still need one, it takes some of theirs along.
  absl::StatusOr<bool> TakeMostDue(EngineLink& engine);
  // Takes one after applying `run`. If that meets damage in the store, it goes on: what was lost is
  // written again, from RAM or after a replay.
  absl::Status TakeDespiteDamage(const tree::ClusterId& id, engine::Control::Run run, Need need);
  // Stops every cluster where it is, and takes one of each. If too few hosts take copies, as when
  // they have stopped already, it is recorded as short of copies.
  absl::Status StopAndTakeAll();

  // Recomputes the output that the disk has damaged, or else gives it up, so that a new cut of the
  // cluster can be saved. It fails if a later try may do better.
  absl::Status MendOutput(const LoadedClusterPtr& cluster);

  // The earlier cuts along a cluster's lineage that this host has, from the nearest to that of its
  // environment. A host that has one too can be sent the cut at `position` compressed against it.
  std::vector<std::string> BasesFor(const tree::ClusterId& id,
                                    const tree::Position& position) const;

  uint64_t taken() const { return taken_; }
  uint64_t sent_bytes() const { return sent_bytes_; }
  // Whether its latest checkpoint is of the latest point that it is known to have reached.
  bool IsCurrent(const LoadedCluster& cluster) const;

  // Gives this host's checkpoints that are short of copies the rest, and records that, so that the
  // history before them may go.
  absl::Status CompleteShortOnes();

 private:
  struct ForkCut {
    tree::Life parent;
    LoadedCut cut;
    WallClock::time_point due;
  };

  absl::StatusOr<tree::Checkpoint> CutAndWrite(const LoadedClusterPtr& cluster, bool background);
  absl::StatusOr<tree::Checkpoint> CutAndWriteOnce(const LoadedClusterPtr& cluster,
                                                   bool background);
  absl::StatusOr<tree::Checkpoint> Write(const LoadedCut& cut, bool background);
  absl::Status Record(const tree::Life& life, tree::Checkpoint& checkpoint,
                      Need need = Need::kAllCopies);
  absl::Status VerifyIfSoleCopy(const std::vector<std::string>& roots,
                                const std::vector<std::string>& bases, Need need);
  absl::StatusOr<Replicator::Spread> Replicate(const std::vector<std::string>& roots,
                                               const std::vector<std::string>& preferred,
                                               std::vector<std::string> bases, Need need);
  bool IsNeeded(const ForkCut& fork) const;
  absl::Status TakeAtFork(const ForkCut& fork);
  // The most due comes first.
  absl::StatusOr<std::vector<LoadedClusterPtr>> ListDue(EngineLink& engine);
  bool IsProtected(const tree::ClusterId& id) const;
  // How many times over it has passed the point where it should have one.
  double Urgency(const LoadedCluster& cluster, uint64_t replay_cost_ns) const;

  tree::Journal& journal_;
  AsyncStore& storage_;
  Replicator& replicator_;
  Recorder& recorder_;
  Replayer& replayer_;
  ClusterTable& cluster_table_;
  const CutReplicas& replicas_;

  KeyedMutex turns_;  // By cluster.
  std::deque<ForkCut> fork_cuts_;
  // Their last was saved but not recorded, and the engine counts their replay cost from it.
  std::set<tree::ClusterId> owed_;
  const int cpus_ = UsableCpus();
  Rounds::Place place_;
  CheckpointPolicy debts_;
  WallClock::time_point debts_updated_;
  uint64_t taken_ = 0;
  uint64_t sent_bytes_ = 0;
};

// Writes a cut to the store, and describes it for the journal. The caller must have a
// AsyncStore::Hold.
absl::StatusOr<tree::Checkpoint> Save(const LoadedCut& cut, bool background);
// Likewise for what the cut must remember of requests and results, which it adds to `checkpoint`.
// Unavailable if it meets damaged output: see Checkpointer::MendOutput.
absl::Status SaveTasks(AsyncStore& storage, const LoadedCut& cut, tree::Checkpoint& checkpoint);

}  // namespace coppice
