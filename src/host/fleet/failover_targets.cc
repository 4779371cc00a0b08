#include "host/fleet/failover_targets.h"

#include <algorithm>
#include <tuple>

#include "host/blobs/racks.h"
#include "tree/processors.h"

namespace coppice {

FailoverTargets::FailoverTargets(const tree::Tree& tree, const std::string& owner,
                                 const std::set<std::string>& shunned,
                                 const std::set<std::string>& busy)
    : tree_(tree) {
  const Racks racks(tree);
  for (const auto& [name, host] : tree.hosts()) {
    if (name == owner || shunned.contains(name)) continue;
    if (!tree.IsAlive(name) || tree.IsDrained(name)) continue;
    heirs_[name] = {.busy = busy.contains(name), .shares_rack = racks.Shares(name, {&owner, 1})};
  }
  if (heirs_.empty()) return;

  std::set<tree::ClusterId> parents;
  for (const tree::Node* node : tree.OwnedBy(owner)) {
    parents.insert(node->parent_id());
    if (const tree::Standby* standby = StandbyOf(*node)) Give(*node, heirs_[standby->host()]);
  }
  for (const tree::ClusterId& parent : parents) {
    for (const tree::ClusterId& id : tree.Children(parent)) {
      const tree::Node& sibling = *tree.Find(id);
      const auto heir = heirs_.find(sibling.owner());
      if (!sibling.pruned() && heir != heirs_.end()) heir->second.origins.insert(OriginOf(sibling));
    }
  }
  even_share_ = (tree.OwnedBy(owner).size() + heirs_.size() - 1) / heirs_.size();
}

const tree::Standby* FailoverTargets::StandbyOf(const tree::Node& node) const {
  const tree::Standby* standby = tree_.FindStandby(node.id());
  if (standby == nullptr || !CanInherit(standby->host(), node)) return nullptr;
  const tree::Checkpoint* latest = tree_.LatestCheckpoint(node.id());
  const bool is_overtaken = latest != nullptr && tree::KeyOf(latest->position()) >=
                                                     tree::KeyOf(standby->cut().position());
  return is_overtaken ? nullptr : standby;
}

std::optional<std::string> FailoverTargets::Choose(const tree::Node& node,
                                                   const std::string& replaying) {
  const tree::Standby* standby = StandbyOf(node);
  if (CanInherit(replaying, node)) {
    if (standby == nullptr) Give(node, heirs_[replaying]);
    return replaying;
  }
  if (standby != nullptr) return standby->host();
  if (heirs_.empty()) return std::nullopt;

  const auto merit = [&](const std::pair<const std::string, Heir>& entry) {
    const auto& [name, heir] = entry;
    const tree::Host& host = tree_.hosts().at(name);
    // More heirs with fewer each would answer no sooner (journal/parallel-replay.md).
    const size_t at_once = std::max<size_t>(host.cores() / 2, even_share_);
    return std::tuple(tree::CanRun(host, node), heir.clusters < at_once, !heir.shares_rack,
                      heir.origins.contains(OriginOf(node)), !heir.busy,
                      -static_cast<int64_t>(heir.clusters),
                      std::hash<std::string>()(node.parent_id() + name));
  };
  auto& [name, heir] = *std::ranges::max_element(heirs_, {}, merit);
  if (!CanInherit(name, node)) return std::nullopt;
  Give(node, heir);
  return name;
}

bool FailoverTargets::CanInherit(const std::string& host, const tree::Node& node) const {
  return heirs_.contains(host) && tree::CanRun(tree_.hosts().at(host), node);
}

FailoverTargets::Origin FailoverTargets::OriginOf(const tree::Node& node) {
  return {node.parent_id(), tree::KeyOf(node.origin())};
}

void FailoverTargets::Give(const tree::Node& node, Heir& heir) {
  ++heir.clusters;
  heir.origins.insert(OriginOf(node));
}

std::vector<const tree::Node*> OrphansInOrder(const tree::Tree& tree, const std::string& owner) {
  std::vector orphans(tree.OwnedBy(owner).begin(), tree.OwnedBy(owner).end());
  std::ranges::sort(orphans, {}, [](const tree::Node* node) {
    return std::tuple<bool, const std::string&, const std::string&, const std::string&>(
        node->settings().paused(), node->parent_id(), node->group_id(), node->id());
  });
  return orphans;
}

}  // namespace coppice
