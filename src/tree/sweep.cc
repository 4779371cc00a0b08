#include "tree/sweep.h"

#include <algorithm>

#include "tree/keys.h"
#include "tree/splice.h"

namespace coppice::tree {
namespace {

// Forks wait for the mirror's mutex while a sweep is planned, and for etcd while it is applied.
constexpr size_t kMaxVisits = 256;
constexpr size_t kMaxOperations = 200;

}  // namespace

Sweep::Sweep(const Tree& tree, Backlog& backlog, OldRevisions old)
    : tree_(tree), backlog_(backlog), old_(old) {
  for (bool found = true; found && !IsFull();) {
    const std::optional<std::string> request_id = backlog_.TakeRequest(old_.requests);
    if (request_id) ExamineRequest(*request_id);
    std::optional<ClusterId> id = backlog_.TakeCluster();
    if (!id) {
      backlog_.ReleaseNodes(tree_, old_.ancestors);
      id = backlog_.TakeCluster();
    }
    if (id) ExamineCluster(*id);
    found = request_id || id;
  }
  leaves_work_ = IsFull() || !spliced_.empty();
}

void Sweep::NoteCommitted() {
  for (auto& [id, ranges] : deleted_inputs_) {
    if (tree_.Find(id) != nullptr) backlog_.FindingsOf(id).deleted_inputs = std::move(ranges);
  }
}

void Sweep::NoteFailed() {
  for (const ClusterId& id : examined_clusters_) backlog_.AddCluster(tree_, id);
  for (const std::string& id : examined_requests_) backlog_.AddRequest(tree_, id);
}

bool Sweep::IsFull() const {
  return visits_ >= kMaxVisits || writes_.operations() >= kMaxOperations;
}

bool Sweep::IsWritten(const ClusterId& id) const {
  return removed_.contains(id) || spliced_.contains(id);
}

Needs Sweep::NeedsOf(const Node& node) {
  ++visits_;
  return {tree_, node, backlog_.DemandsOn(node.id())};
}

void Sweep::ExamineCluster(const ClusterId& id) {
  examined_clusters_.push_back(id);
  const Node* node = tree_.Find(id);
  if (node == nullptr) return RemoveCheckpoints(id);

  const Needs needs = NeedsOf(*node);
  if (backlog_.SetDemand(*node, needs.demand())) backlog_.AddCluster(tree_, node->parent_id());
  if (IsWritten(id) || IsStandIn(*node)) return;
  if (RemoveIfChildless(*node) || SpliceIfRedundant(*node, needs) || IsStub(*node)) return;
  TrimCheckpoints(*node, needs);
  TrimInputs(*node, needs);
  // One node with many children may have more garbage than a transaction can delete.
  if (writes_.operations() >= kMaxOperations) backlog_.AddCluster(tree_, id);
}

// A node never goes before its children.
bool Sweep::RemoveIfChildless(const Node& node) {
  const auto is_gone = [&](const ClusterId& id) {
    return removed_.contains(id) && !spliced_.contains(id);
  };
  if (!node.pruned() || !std::ranges::all_of(tree_.Children(node.id()), is_gone)) return false;
  Remove(node.id());
  backlog_.AddCluster(tree_, node.parent_id());
  return true;
}

// Splices out the node together with the redundant ancestors just above it, if there are any.
// One that names stored objects waits until they are trimmed.
bool Sweep::SpliceIfRedundant(const Node& node, const Needs& needs) {
  const auto is_old = [&](const Node& it) {
    return (IsStub(it) && old_.ancestors != 0) ||
           backlog_.FindingsOf(it.id()).pruned_revision <= old_.ancestors;
  };
  const bool is_redundant = IsRedundant(tree_, node, needs) && !tree_.NamesStoreRoots(node.id());
  const bool is_ready = is_redundant && is_old(node);
  if (is_redundant && !is_ready) backlog_.PostponeNode(node.id());
  const bool was_ready = std::exchange(backlog_.FindingsOf(node.id()).could_be_spliced, is_ready);
  if (!is_ready) return false;
  const Node& below = *tree_.Find(*tree_.Children(node.id()).begin());
  // The write to that child will have this node examined again.
  if (IsWritten(below.id())) return false;

  std::vector<const Node*> run = {&node};
  constexpr size_t kLongestRun = kMaxOperations / 4;
  for (Demand demand = needs.demand(); run.size() < kLongestRun;) {
    const Node* parent = tree_.Find(run.back()->parent_id());
    if (parent == nullptr || tree_.Children(parent->id()).size() != 1) break;
    if (IsWritten(parent->id()) || tree_.NamesStoreRoots(parent->id())) break;
    ChildDemands of_only_child;
    of_only_child.Count(*run.back(), demand, +1);
    const Needs above(tree_, *parent, of_only_child);
    if (!IsRedundant(tree_, *parent, above) || !is_old(*parent)) break;
    run.push_back(parent);
    demand = above.demand();
  }
  if (run.size() == 1) {
    // The child may be redundant too, and have been waiting for this node.
    if (!was_ready) backlog_.AddCluster(tree_, below.id());
    return false;
  }

  PutStub(run, below, writes_);
  spliced_.insert(below.id());
  for (const Node* each : run) {
    spliced_.insert(each->id());
    if (each != run.back() || !IsStub(*each)) Remove(each->id());
  }
  return true;
}

void Sweep::Remove(const ClusterId& id) {
  removed_.insert(id);
  writes_.deletes.push_back({keys::Of(keys::kNodes, id)});
  writes_.deletes.push_back({keys::Of(keys::kHorizons, id)});
  writes_.deletes.push_back({keys::Of(keys::kOrigins, id)});
  writes_.deletes.push_back({keys::Of(keys::kPendingStandbys, id)});
  DeleteInputs(id, Needs::InputRange());
  RemoveCheckpoints(id);
}

void Sweep::RemoveCheckpoints(const ClusterId& id) {
  if (tree_.checkpoints().contains(id)) {
    writes_.deletes.push_back(KeyRange::Under(keys::Of(keys::kCheckpoints, id + "/")));
  }
  if (tree_.FindStandby(id) != nullptr) writes_.deletes.push_back({keys::Of(keys::kStandbys, id)});
}

void Sweep::TrimCheckpoints(const Node& node, const Needs& needs) {
  // If this deletes a newer one that has just taken its place, the owner sends another.
  const Standby* standby = tree_.FindStandby(node.id());
  if (standby != nullptr && !needs.Covers(KeyOf(standby->cut().position()))) {
    writes_.deletes.push_back({keys::Of(keys::kStandbys, node.id())});
  }
  const auto checkpoints = tree_.checkpoints().find(node.id());
  if (checkpoints == tree_.checkpoints().end()) return;
  for (const auto& [position, checkpoint] : checkpoints->second) {
    if (writes_.operations() >= kMaxOperations) return;
    if (needs.NeedsCheckpointAt(position)) continue;
    writes_.deletes.push_back({keys::Checkpoint(node.id(), position)});
  }
}

void Sweep::TrimInputs(const Node& node, const Needs& needs) {
  const Needs::InputRanges spare = needs.SpareInputs();
  const auto planned = deleted_inputs_.find(node.id());
  const Needs::InputRanges& earlier = planned != deleted_inputs_.end()
                                          ? planned->second
                                          : backlog_.FindingsOf(node.id()).deleted_inputs;
  if (spare == earlier) return;
  Needs::InputRanges deleted;
  for (const Needs::InputRange& range : spare) {
    if (!std::ranges::binary_search(earlier, range)) {
      if (writes_.operations() >= kMaxOperations) continue;
      DeleteInputs(node.id(), range);
    }
    deleted.push_back(range);
  }
  deleted_inputs_[node.id()] = std::move(deleted);
}

void Sweep::DeleteInputs(const ClusterId& id, const Needs::InputRange& range) {
  const auto [from, to, listed] = range;
  if (!listed) {
    writes_.deletes.push_back(
        {keys::Numbered(keys::kInputs, id, from), keys::Numbered(keys::kInputs, id, to)});
  }
  const KeyRange blobs{keys::Numbered(keys::kBlobs, id, from),
                       keys::Numbered(keys::kBlobs, id, to)};
  const auto first = tree_.blobs().lower_bound(blobs.begin);
  if (first != tree_.blobs().end() && first->first < blobs.end) writes_.deletes.push_back(blobs);
}

// A claim goes when it is old or its clusters are gone, and a refusal when it is old. Any other
// request must be both.
void Sweep::ExamineRequest(const std::string& request_id) {
  ++visits_;
  examined_requests_.push_back(request_id);
  const Group& group = tree_.requests().at(request_id);
  const std::string key = keys::Of(keys::kRequests, request_id);
  const bool is_old = tree_.RevisionOf(key) <= old_.requests;
  if (group.cold_members() > 0) return;  // A thaw rewrites the record.
  const std::vector<ClusterId> clusters = ClustersKeeping(group);
  const auto live = std::ranges::find_if(clusters, [&](const ClusterId& id) {
    const Node* node = tree_.Find(id);
    return node != nullptr && !node->pruned();
  });
  const bool has_live = live != clusters.end();
  const bool has_lapsed = !has_live && group.refused_attempts() == 0;
  if (group.kind() == Group::INPUT ? is_old || has_lapsed : is_old && !has_live) {
    writes_.deletes.push_back({key});
    if (group.kind() == Group::INPUT) return;  // Its clusters account for it themselves.
    int64_t& latest = (*forgotten_.mutable_revisions())[group.kind()];
    latest = std::max(latest, tree_.RevisionOf(key));
    writes_.Put(keys::kForgotten, forgotten_);
  } else if (has_live) {
    backlog_.PostponeRequest(request_id, *live);
  }
}

}  // namespace coppice::tree
