#pragma once

// Brings back, under their own ids, clusters whose replay needs an object that no host has. That
// happens when etcd goes back to a journal which names freed checkpoints, and when a host is
// deposed while its memory has a cluster's last copy. Hosts then have *leads*
// (tree/journal_notes.h).
//
// Say that the journal has cluster A's checkpoint a1 and 20 inputs, and that a1 has been freed.
// A's owner fails to recover it, proves that a1 is absent, and reads the leads of every host.
// - A lead to a checkpoint after 15 inputs is recorded again, and A replays the other 5.
// - A lead to one after 30 inputs makes A go forward to that state. The inputs between are lost, so
//   A retains no earlier past.
// - With no checkpoint, and a lead that A had been pruned, A is pruned again.
// - Otherwise A stays listed, as DATA_LOSS.
// If A had been pruned, the heirs in its family come back first, each as a root at the latest
// checkpoint on its lineage. No lead counts if A has gone on since the lead's history was given up.
//
// Only the owner decides, and only in a recovery that has failed. So no state that a client can
// still use is replaced. A host that does not answer makes the owner wait.

#include <set>

#include "host/recovery/cluster_table.h"
#include "host/recovery/notes_file.h"

namespace coppice {

// Every call suspends the fiber.
class LostClusters {
 public:
  LostClusters(tree::Journal& journal, Peers& peers, AsyncStore& storage, Replicator& replicator,
               Replayer& replayer, ClusterTable& cluster_table, NotesFile& notes)
      : journal_(journal),
        peers_(peers),
        storage_(storage),
        replicator_(replicator),
        replayer_(replayer),
        cluster_table_(cluster_table),
        notes_(notes) {}

  // For a cluster of this host whose recovery has just ended as DataLoss. Returns whether a lead
  // has changed its records. Unavailable if a host that may have a lead does not answer.
  absl::StatusOr<bool> BringBack(const tree::Life& life);

  // Returns once every host has compared its notes with the journal. Unavailable if one has not.
  absl::Status AwaitEveryHostsLeads() { return ReadEveryHostsLeads({}).status(); }

  // Has the owners recover this host's suspects, even those that no client asks for, and drops the
  // leads of each that is whole or gone. An error says why one could not be examined.
  absl::Status FollowLeads();
  // Recovers just the suspects that had been pruned, so that a lone host never lists those.
  void RepeatPrunes();

 private:
  absl::StatusOr<tree::Leads> ReadEveryHostsLeads(const tree::ReplayPlan& plan);
  absl::Status DropLeadsOfOtherHistories(const tree::ReplayPlan& plan, tree::Leads& leads);
  // Whether the checkpoint is stored, with each large input of the plan that comes after it.
  Presence FindDataFrom(const tree::Checkpoint& checkpoint, tree::ReplayPlan plan);
  absl::Status Record(const tree::NotedCheckpoint& lead, const tree::ReplayPlan& plan);
  absl::Status RestoreHeirs(const tree::Leads& leads);
  absl::Status RestoreHeir(tree::Node node, tree::Checkpoint checkpoint);
  // Returns whether the suspect needs its leads no more.
  absl::StatusOr<bool> Examine(const tree::Life& suspect);
  absl::Status HaveOwnerRecover(const tree::Node& node);

  tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  Replicator& replicator_;
  Replayer& replayer_;
  ClusterTable& cluster_table_;
  NotesFile& notes_;

  // The suspects whose owners have tried them with this host's leads. A recovery that fails reads
  // the owner's whole store, so none is asked for twice.
  std::set<tree::Life> tried_;
  KeyedMutex restoring_;  // By heir.
};

}  // namespace coppice
