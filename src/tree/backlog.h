#pragma once

#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>

#include "tree/needs.h"
#include "tree/tree.h"

namespace coppice::tree {

// The records that the collector has yet to examine, and what it found out about the others. The
// mirror reports every change here, and the mirror's mutex guards it. It has entries only for
// records that are in the tree, so it stays bounded on a host that never collects.
//
// Invariant: if neither a node nor any of its descendants is waiting, its remembered demand is
// exact. Nodes are handed out deepest first, so the children of each have exact demands.
class Backlog {
 public:
  // Called on either side of each change to a key of the tree.
  void BeforeChange(const Tree& tree, const std::string& key);
  void AfterChange(const Tree& tree, const std::string& key);

  // What the last examination of a node found. Before the first, it is taken to need everything.
  struct Findings {
    Demand demand{.replays = true, .first_listed = 0};  // Only SetDemand may change it.
    Needs::InputRanges deleted_inputs;  // Inputs are not mirrored. Forgetting these is harmless.
    bool could_be_spliced = false;
    // When it was first seen pruned, or zero. A splice above it rewrites its record, but not this.
    int64_t pruned_revision = 0;
  };
  Findings& FindingsOf(const ClusterId& id) { return findings_[id]; }
  // Returns whether that is a change.
  bool SetDemand(const Node& node, const Demand& demand);
  const ChildDemands& DemandsOn(const ClusterId& parent) const;

  // Has a cluster examined again, or if its node is gone, whatever records of it are left.
  void AddCluster(const Tree& tree, const ClusterId& id);
  void AddRequest(const Tree& tree, const std::string& request_id);
  // The same, but only once ReleaseNodes is given its `pruned_revision`.
  void PostponeNode(const ClusterId& id);
  // The same, but only once that cluster has been pruned.
  void PostponeRequest(const std::string& request_id, const ClusterId& until_pruned);
  // Adds the postponed nodes that were pruned at or before the revision.
  void ReleaseNodes(const Tree& tree, int64_t revision);

  // These hand out the next to be examined, if there is one. Each request is handed out once its
  // record is no later than `old_revision`, and a claim also when it is new.
  std::optional<ClusterId> TakeCluster();
  std::optional<std::string> TakeRequest(int64_t old_revision);

 private:
  using ByRevision = std::set<std::pair<int64_t, std::string>>;

  void CountDemand(const Node& node, int sign);
  void AfterNodeChange(const Tree& tree, const ClusterId& id);

  std::set<std::pair<uint64_t, ClusterId>> nodes_;  // By generation.
  std::set<ClusterId> orphans_;                     // Checkpoints or a standby, but no node.
  ByRevision postponed_nodes_;
  std::unordered_map<ClusterId, Findings> findings_;
  std::unordered_map<ClusterId, ChildDemands> demands_;  // By parent.

  std::set<std::string> requests_;
  ByRevision young_requests_;
  std::set<std::pair<ClusterId, std::string>> postponed_requests_;
};

}  // namespace coppice::tree
