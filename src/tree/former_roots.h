#pragma once

// A *former root* is a stored object that no recipe needs any more, but that a member of etcd which
// is behind may still name. If the other members' disks are lost, the fleet goes on from that
// member's journal (`--accept-loss`), and its clusters need these objects.
//
// Each has a record in the journal, so hosts keep and copy it like any other root, whatever happens
// to them. The record goes once no member can name the object, or with its cluster's node. A member
// that stands still, and is sent no more, can name only what was recorded before it was found so.
// It therefore costs a fixed amount for each cluster that it knew, however long it stays away.
//
// A node that takes stored objects with it leaves a record as a *former cluster*, for as long as a
// member may list it. It keeps no object: hosts use it to repeat the prune (lost_prunes.h).

#include <set>
#include <string>
#include <vector>

#include "tree/etcd.h"
#include "tree/etcd_attendance.h"
#include "tree/life.h"
#include "tree/tree.h"

namespace coppice::tree {

// For writes that delete or replace the record `key` of a cluster, which names `roots`.
void RetireRoots(const Tree& tree, const ClusterId& id, const std::string& key,
                 const std::vector<std::string>& roots, Writes& writes);

// For writes that delete a pruned node, which has no descendant left.
void RetireCluster(const Tree& tree, const Node& node, Writes& writes);
std::set<Life> ListFormerClusters(const Tree& tree);

// Whether PlanRelease could write anything.
bool AwaitsMembers(const Tree& tree);

// One transaction that records who is behind, and deletes the former roots and clusters that no
// member can name. It has no operation once nothing is left to do.
Writes PlanRelease(const Tree& tree, const Attendance& attendance);

}  // namespace coppice::tree
