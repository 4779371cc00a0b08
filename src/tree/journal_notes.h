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
// *suspects*, B was pruned, and A has a checkpoint a2. If B had been forked before it was pruned, a
// fork with a checkpoint of its own is an *heir*: all that is left of B's line of work.
// LostClusters (src/host/recovery) follows the leads.

#include <set>

#include "tree/life.h"
#include "tree/tree.h"

namespace coppice::tree {

// The result has no leads. It takes time in proportion to the tree.
JournalNotes TakeNotes(const Tree& tree);

// The leads that the notes carry, and those that follow from comparing them with the tree. There is
// no new one if the tree has only gone on since the notes were taken.
Leads FindLeads(const Tree& tree, const JournalNotes& notes);

// The root that a known cluster descends from.
const ClusterId& RootOf(const Tree& tree, const ClusterId& id);

// Removes the suspects that are not live, and the heirs and checkpoints that no suspect needs.
void DropStaleLeads(const Tree& tree, Leads& leads);

inline Life LifeOf(const NotedCheckpoint& noted) { return {noted.cluster(), noted.life()}; }
inline Life LifeOf(const Leads::Suspect& suspect) { return {suspect.cluster(), suspect.life()}; }

}  // namespace coppice::tree
