#pragma once

#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "tree/backlog.h"
#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// One transaction's worth of garbage, found by examining a bounded part of the backlog. All of it
// is decided on one revision of the tree. Every method requires the mirror's mutex.
class Sweep {
 public:
  // Requests that were last written, and ancestors that were pruned, at or before these revisions
  // are old enough to go. Zero for none.
  struct OldRevisions {
    int64_t requests = 0;
    int64_t ancestors = 0;
  };

  Sweep(const Tree& tree, Backlog& backlog, OldRevisions old);

  const Writes& writes() const { return writes_; }
  // Whether another sweep may find more, even if nothing else changes the tree.
  bool leaves_work() const { return leaves_work_; }

  // One of these must be called. The second also serves if the outcome is unknown.
  void NoteCommitted();
  void NoteFailed();

 private:
  bool IsFull() const;
  bool IsWritten(const ClusterId& id) const;  // Its node is deleted, or part of a splice.
  Needs NeedsOf(const Node& node);
  void ExamineCluster(const ClusterId& id);
  bool RemoveIfChildless(const Node& node);
  bool SpliceIfRedundant(const Node& node, const Needs& needs);
  void Remove(const ClusterId& id);
  void RemoveCheckpoints(const ClusterId& id);
  void TrimCheckpoints(const Node& node, const Needs& needs);
  void TrimInputs(const Node& node, const Needs& needs);
  void DeleteInputs(const ClusterId& id, const Needs::InputRange& range);
  void ExamineRequest(const std::string& request_id);

  const Tree& tree_;
  Backlog& backlog_;
  const OldRevisions old_;

  Writes writes_;
  ForgottenRequests forgotten_ = tree_.forgotten_requests();
  size_t visits_ = 0;
  bool leaves_work_ = false;
  std::unordered_set<ClusterId> removed_;
  std::unordered_set<ClusterId> spliced_;  // Removed by a splice, or at either end of one.
  std::map<ClusterId, Needs::InputRanges> deleted_inputs_;
  std::vector<ClusterId> examined_clusters_;
  std::vector<std::string> examined_requests_;
};

}  // namespace coppice::tree
