#include "tree/backlog.h"

#include "tree/keys.h"

namespace coppice::tree {

void Backlog::BeforeChange(const Tree& tree, const std::string& key) {
  if (key.starts_with(keys::kNodes)) {
    const Node* node = tree.Find(key.substr(keys::kNodes.size()));
    if (node == nullptr) return;
    CountDemand(*node, -1);
    nodes_.erase({node->generation(), node->id()});
    if (node->pruned())
      postponed_nodes_.erase({FindingsOf(node->id()).pruned_revision, node->id()});
    AddCluster(tree, node->parent_id());
  } else if (key.starts_with(keys::kRequests)) {
    const auto request = tree.requests().find(key.substr(keys::kRequests.size()));
    if (request == tree.requests().end()) return;
    const auto& [request_id, group] = *request;
    requests_.erase(request_id);
    young_requests_.erase({tree.RevisionOf(key), request_id});
    for (ClusterId& id : ClustersKeeping(group)) {
      postponed_requests_.erase({std::move(id), request_id});
    }
  }
}

void Backlog::AfterChange(const Tree& tree, const std::string& key) {
  if (key.starts_with(keys::kNodes)) {
    AfterNodeChange(tree, key.substr(keys::kNodes.size()));
  } else if (key.starts_with(keys::kCheckpoints)) {
    AddCluster(tree, keys::Parse(keys::kCheckpoints, key).id);
  } else if (key.starts_with(keys::kStandbys)) {
    AddCluster(tree, key.substr(keys::kStandbys.size()));
  } else if (key.starts_with(keys::kRequests)) {
    const auto request = tree.requests().find(key.substr(keys::kRequests.size()));
    if (request == tree.requests().end()) return;
    young_requests_.emplace(tree.RevisionOf(key), request->first);
    if (request->second.kind() == Group::INPUT) requests_.insert(request->first);
  }
}

void Backlog::AfterNodeChange(const Tree& tree, const ClusterId& id) {
  AddCluster(tree, id);
  const Node* node = tree.Find(id);
  if (node == nullptr) {
    findings_.erase(id);
  } else {
    CountDemand(*node, +1);
    AddCluster(tree, node->parent_id());
    if (!node->pruned()) return;
    int64_t& pruned_revision = FindingsOf(id).pruned_revision;
    if (pruned_revision == 0) pruned_revision = tree.RevisionOfNode(id);
  }
  auto postponed = postponed_requests_.lower_bound({id, ""});
  while (postponed != postponed_requests_.end() && postponed->first == id) {
    requests_.insert(postponed->second);
    postponed = postponed_requests_.erase(postponed);
  }
}

void Backlog::CountDemand(const Node& node, int sign) {
  if (node.parent_id().empty()) return;
  const auto found = findings_.find(node.id());
  ChildDemands& demands = demands_[node.parent_id()];
  demands.Count(node, found != findings_.end() ? found->second.demand : Findings().demand, sign);
  if (demands.empty()) demands_.erase(node.parent_id());
}

bool Backlog::SetDemand(const Node& node, const Demand& demand) {
  if (FindingsOf(node.id()).demand == demand) return false;
  CountDemand(node, -1);
  FindingsOf(node.id()).demand = demand;
  CountDemand(node, +1);
  return true;
}

const ChildDemands& Backlog::DemandsOn(const ClusterId& parent) const {
  static const ChildDemands kNone;
  const auto found = demands_.find(parent);
  return found != demands_.end() ? found->second : kNone;
}

void Backlog::AddCluster(const Tree& tree, const ClusterId& id) {
  orphans_.erase(id);
  if (const Node* node = tree.Find(id)) {
    nodes_.emplace(node->generation(), id);
  } else if (tree.checkpoints().contains(id) || tree.FindStandby(id) != nullptr) {
    orphans_.insert(id);
  }
}

void Backlog::AddRequest(const Tree& tree, const std::string& request_id) {
  if (tree.requests().contains(request_id)) requests_.insert(request_id);
}

void Backlog::PostponeNode(const ClusterId& id) {
  postponed_nodes_.emplace(FindingsOf(id).pruned_revision, id);
}

void Backlog::PostponeRequest(const std::string& request_id, const ClusterId& until_pruned) {
  postponed_requests_.emplace(until_pruned, request_id);
}

void Backlog::ReleaseNodes(const Tree& tree, int64_t revision) {
  constexpr int kAtOnce = 256;  // The mirror's mutex is held.
  for (int i = 0; i < kAtOnce && !postponed_nodes_.empty(); ++i) {
    if (postponed_nodes_.begin()->first > revision) return;
    AddCluster(tree, postponed_nodes_.extract(postponed_nodes_.begin()).value().second);
  }
}

std::optional<ClusterId> Backlog::TakeCluster() {
  if (!nodes_.empty()) return std::move(nodes_.extract(std::prev(nodes_.end())).value().second);
  if (!orphans_.empty()) return std::move(orphans_.extract(orphans_.begin()).value());
  return std::nullopt;
}

std::optional<std::string> Backlog::TakeRequest(int64_t old_revision) {
  if (!requests_.empty()) return std::move(requests_.extract(requests_.begin()).value());
  if (young_requests_.empty() || young_requests_.begin()->first > old_revision) return std::nullopt;
  return std::move(young_requests_.extract(young_requests_.begin()).value().second);
}

}  // namespace coppice::tree
