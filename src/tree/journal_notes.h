#pragma once

// A host frees a checkpoint as soon as the journal stops naming it. If etcd then goes back to an
// earlier state, as after `--accept-loss`, the journal names that checkpoint again. So before a
// host frees anything it takes notes of the journal, and at its next start it compares the two.
//
//     revision 10   Cluster A has checkpoint a1, and B has b1. A member of etcd goes down.
//     revision 20   a2 replaces a1, and B is pruned. A host takes notes, and frees a1 and b1.
//     revision 10   The fleet goes on from that member.
//
// The records of a1, b1 and B are older than the notes, and yet the notes lack them. That cannot be
// unless the journal has gone back. The comparison gives the host its *leads*: A and B are
// *suspects*, B was pruned, and A has a checkpoint a2. If B had been forked before it was pruned,
// each live descendant is an *heir*: all that is left of B's line of work.
//
// A lead is of a history that has been given up. It holds only for a cluster that has not gone on
// since the two histories parted, so it says where that was (authors.h). LostClusters
// (src/host/recovery) follows the leads.

#include <optional>
#include <set>

#include "tree/life.h"
#include "tree/tree.h"
#include "tree/tree_walk.h"

namespace coppice::tree {

// A serialized NotedCluster. Empty if the cluster has gone.
std::string NoteOf(const Tree& tree, const ClusterId& id);

// Takes notes of a tree a slice at a time. After the first notes, it notes only what has changed.
class NoteTaker {
 public:
  // Adds to `notes`, which must be empty at the first step. Returns false once they are those of
  // the tree as it is now, and otherwise it must be called again.
  bool Step(const Tree& tree, JournalNotes& notes);
  // Whether the last notes are of the whole tree, and so replace all earlier ones.
  bool are_whole() const { return are_whole_; }

 private:
  TreeWalk walk_;
  bool is_under_way_ = false;
  bool are_whole_ = false;
};

// Compares notes with the present tree, one node at a time.
class NotesComparison {
 public:
  // The notes must outlive it. `cold_changes` are as ColdNotesMerger gives them (cold_notes.h).
  NotesComparison(const JournalNotes& notes, const Authors& present,
                  std::set<ClusterId> cold_changes = {});

  void Compare(const Tree& tree, const Node& node);
  // The leads that the notes carry, and those that follow from the nodes that were compared. There
  // is no new one if the tree has only gone on since the notes were taken, and it is then quick.
  Leads FindLeads(const Tree& tree) const;

 private:
  std::optional<NotedCluster> FindNoted(const ClusterId& id) const;
  // For a cluster that the notes lack.
  bool MayHaveBeenCold(const Tree& tree, const Node& node) const;
  bool HadBeenPruned(const Tree& tree, const Node& node) const;
  void AddCheckpointsAndHeirs(const Tree& tree, Leads& leads) const;

  const JournalNotes& notes_;
  const std::set<ClusterId> cold_changes_;
  const int64_t shared_revision_;
  const int64_t covered_revision_;  // The notes knew of each of the tree's records up to this one.
  std::set<ClusterId> went_back_;
};

// The root that a known cluster descends from.
const ClusterId& RootOf(const Tree& tree, const ClusterId& id);

// Removes the suspects that are not live, and the heirs and checkpoints that no suspect needs.
void DropStaleLeads(const Tree& tree, Leads& leads);

inline Life LifeOf(const NotedCheckpoint& noted) { return {noted.cluster(), noted.life()}; }
inline Life LifeOf(const Leads::Suspect& suspect) { return {suspect.cluster(), suspect.life()}; }

}  // namespace coppice::tree
