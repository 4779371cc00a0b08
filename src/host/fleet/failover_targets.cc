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

  const auto count_standby = [&](const tree::Node* node) {
    if (node == nullptr || node->pruned() || node->owner() != owner) return;
    if (const tree::Standby* standby = StandbyOf(*node)) Give(*node, heirs_[standby->host()]);
  };
  // A host may keep very many clusters, and a large fleet may have very many standbys.
  if (tree.OwnedBy(owner).size() <= tree.standbys().size()) {
    std::ranges::for_each(tree.OwnedBy(owner), count_standby);
  } else {
    for (const auto& [id, standby] : tree.standbys()) count_standby(tree.Find(id));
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
    const bool has_sibling =
        heir.origins.contains(OriginOf(node)) ||
        tree_.BroodOf(node.parent_id()).HasOwnerAt(name, tree::KeyOf(node.origin()));
    return std::tuple(tree::CanRun(host, node), heir.clusters < at_once, !heir.shares_rack,
                      has_sibling, !heir.busy, -static_cast<int64_t>(heir.clusters),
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

}  // namespace coppice
