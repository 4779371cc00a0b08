#pragma once

#include <set>
#include <string>
#include <vector>

#include "host/recovery/checkpointer.h"
#include "host/recovery/environments.h"
#include "host/recovery/notes_file.h"

namespace coppice {

// Keeps the store in step with the journal: what it holds is whole, and is needed.
class StoreMaintenance {
 public:
  struct Findings {
    std::vector<std::string> problems;
    std::vector<std::string> repaired;
    bool has_unsaved_cluster = false;  // One that is whole in RAM, and may be nowhere else.
  };

  // Replays a cluster up to a position, and writes its state there to the store.
  using Recompute = std::function<absl::Status(const tree::ClusterId&, const tree::Position&)>;

  StoreMaintenance(tree::Journal& journal, AsyncStore& storage, LocalReplicas& copies,
                   Replicator& replicator, CutReplicas& replicas, Environments& environments,
                   Checkpointer& checkpointer, ClusterTable& cluster_table, NotesFile& notes,
                   Recompute recompute)
      : journal_(journal),
        storage_(storage),
        copies_(copies),
        replicator_(replicator),
        replicas_(replicas),
        environments_(environments),
        checkpointer_(checkpointer),
        cluster_table_(cluster_table),
        notes_(notes),
        recompute_(std::move(recompute)) {}

  // Collects garbage if there may be some. It keeps to its share of the time, unless there is much.
  absl::Status CollectIfDue(const std::shared_ptr<EngineLink>& engine);
  // If the disk is full, collects at once, until there is room or no garbage is left.
  absl::Status MakeRoom(const std::shared_ptr<EngineLink>& engine);
  // The same, but it returns as soon as there is room, while the collection goes on.
  void AwaitRoom(std::shared_ptr<EngineLink> engine);
  absl::Status Collect(const std::shared_ptr<EngineLink>& engine);
  // A cluster that was dropped may have had pages spilled.
  void NoteGarbage() { collections_since_garbage_ = 0; }
  uint64_t collections() const { return collections_; }  // That have ended well.

  // Reads again what the store has failed to read.
  void Recheck();
  // Reads the whole store, and mends what is damaged from peers, or from the user's cache.
  absl::StatusOr<Findings> Scrub();
  // Scrubs, and then replaces each other damaged checkpoint: with a new one if the cluster is
  // running, or else by recomputing it. What neither can mend is a problem, as are missing copies.
  absl::StatusOr<Findings> Repair();
  // Waits for a Repair that is under way, and makes one if the store has met damage since.
  // Otherwise it tries again, now and then, whatever is still owed.
  absl::Status RepairIfNeeded();
  // The same, with no delay. It fails if a cluster is left that exists only in this host's RAM:
  // as Unavailable if another try may save it, and as DataLoss if that copy is not whole either.
  absl::Status RepairBeforeStopping();
  uint64_t repairs_owed() const { return owed_.size(); }
  // For clusters that may lack a page. Repairs, and then ends those that can be rebuilt, with
  // `why`.
  absl::Status RepairAndRecover(std::span<const tree::ClusterId> ids, const absl::Status& why);
  // Call it before letting go of RAM that has a cluster's pages. It has one copy read of each
  // object that the cluster's replay needs, and mends from that RAM any that is sound nowhere. It
  // fails only if another try may save more. The cluster may be another host's.
  absl::Status SecureStoredCopies(const tree::ClusterId& id);
  // The same for the descendants that a pruned cluster has on other hosts. If there are any, it
  // ends the cluster with `why`, and keeps its pages in the engine meanwhile. It does not wait.
  void SecureDescendants(LoadedCluster& pruned, const absl::Status& why);
  // For a cluster that is about to leave RAM. Waits until any damage that has been met is repaired.
  // Unavailable if what its replay needs is still damaged.
  absl::Status RepairBeforeMoving(const tree::ClusterId& id);
  // For a host that is leaving, and can record no more. If a cluster's last copy is in RAM, this
  // mends its stored data from there, or else saves it as a lead. Unavailable until it has.
  absl::Status Rescue();
  // Whether any read of the store has failed since the host started. It does not wait.
  bool HasMetDamage() const;

 private:
  bool IsResting(uint64_t disk_bytes) const;
  bool MayHaveGarbage(const LocalReplicas::Summary& roots) const;
  bool IsDiskFull();
  bool NeedsRepair() const;
  // Whether all that the journal names can do without this host's damaged blobs.
  bool CanWriteOffDamage();
  std::vector<std::string> Roots() const;  // In order. It suspends the fiber.
  bool IsNamed(const std::string& root) const;
  LocalReplicas::Summary SummarizeRoots();  // With loans, and the output of tasks.
  // Those that this host has some of, even if only the top.
  std::vector<std::string> HeldRoots();
  // Lets collections take what the store had at the start, once nothing unseen can lead to that.
  void UnpinIfAccountedFor();

  // To a stored object, or to a cluster whose replay needs it. From best to worst.
  enum class Danger {
    kNone,        // A host that answers has it whole.
    kOutOfReach,  // It was confirmed on hosts that do not answer.
    kDamaged,     // It is absent, or this host's copy is spoilt and no other is known.
  };
  using Dangers = std::map<std::string, Danger>;
  Danger DangerToObject(const std::string& root);
  // `of_objects` keeps the answers for the next call.
  absl::StatusOr<Danger> DangerTo(const tree::ClusterId& id, Dangers& of_objects);
  // The hosted clusters that cannot now be rebuilt from the checkpoint that they should be.
  std::vector<std::pair<tree::ClusterId, Danger>> Endangered(Findings& findings);
  // The same question, as far as it can be answered without etcd.
  bool MayHaveLastCopy();
  // As SecureStoredCopies, and says whether all that the replay needs is then stored.
  absl::StatusOr<bool> MendStoredCopies(const tree::ClusterId& id);
  // A pruned cluster that is still in the engine, paused.
  struct Remains {
    tree::Life life;
    std::shared_ptr<EngineLink> engine;
    uint64_t engine_id = 0;
    TaskLog::Snapshot tasks;
  };
  // Takes a checkpoint of it, if it stands where one of its forks began. It fails only if another
  // try may do better.
  absl::Status SaveOriginOfForks(const Remains& remains);
  // Mends what it can from peers and from the user's cache.
  void Refetch(const std::vector<std::string>& held, bool damaged, Findings& findings);
  void RefetchIfDamaged();
  void ReplaceCheckpoint(const tree::ClusterId& id, Danger danger, Findings& findings);
  // Recomputes the lost checkpoints that clusters' pasts need, and reports what is still lost.
  void MendHistory(Findings& findings);
  absl::StatusOr<Findings> ScrubAndRepair();
  bool IsRepairOwed() const;
  // Reads the whole store, once, while RAM can still mend it.
  absl::Status ScrubBeforeStopping();
  absl::Status SaveLastCopies();
  absl::Status Rescue(const LoadedClusterPtr& cluster);
  void RetryRepair();
  // Logs them, and keeps the problems as what is owed.
  void NoteOutcome(const Findings& findings);

  tree::Journal& journal_;
  AsyncStore& storage_;
  LocalReplicas& copies_;
  Replicator& replicator_;
  CutReplicas& replicas_;
  Environments& environments_;
  Checkpointer& checkpointer_;
  ClusterTable& cluster_table_;
  NotesFile& notes_;
  const Recompute recompute_;

  // It starts at zero, since the last process may have died halfway through a checkpoint.
  int collections_since_garbage_ = 0;
  LocalReplicas::Summary collected_roots_;
  uint64_t collected_disk_bytes_ = 0;
  WallClock::time_point collected_at_;
  WallClock::duration collection_cpu_{};
  size_t most_clusters_ = 0;  // Since the last collection.
  WallClock::time_point next_urgent_collection_;
  uint64_t collections_ = 0;
  // The first room on a full disk may be only a little of it, so a few more follow with no rest.
  uint64_t hurried_until_ = 0;

  // The named objects that, since the start, no host has been seen to have whole, and this one has
  // not had every branch of. Unset at first.
  std::optional<std::vector<std::string>> unaccounted_;

  uint64_t repairs_begun_ = 0;
  absl::StatusOr<Findings> last_repair_;
  uint64_t repaired_damage_ = 0;
  std::vector<std::string> owed_;  // The problems that the last attempt at a repair left.
  bool is_retry_due_ = false;      // Even though it left none.
  bool has_scrubbed_to_stop_ = false;
  WallClock::time_point next_retry_;
  WallClock::duration retry_rest_{};
  KeyedMutex turns_;
};

}  // namespace coppice
