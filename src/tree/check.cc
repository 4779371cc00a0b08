#include "tree/check.h"

#include <algorithm>
#include <optional>
#include <set>

#include "tree/keys.h"
#include "tree/needs.h"

namespace coppice::tree {
namespace {

struct Log {
  std::optional<Position> horizon;
  std::set<uint64_t> inputs;
};

// The first way in which the stretches that survivors need of a node cannot be replayed.
std::optional<std::string> FindGap(const Tree& tree, const Needs& needs, const Node& node,
                                   const Log& log) {
  const PositionKey horizon = KeyOf(log.horizon.value_or(node.origin()));
  if (!log.inputs.empty() && *log.inputs.rbegin() >= horizon.second) {
    return "has inputs beyond its horizon";
  }
  for (const Needs::Stretch& stretch : needs.stretches()) {
    const PositionKey to = stretch.to == kForever ? horizon : stretch.to;
    if (to > horizon || stretch.from > horizon) return "has a fork or checkpoint past its horizon";
    if (node.parent_id().empty() && tree.LatestCheckpoint(node.id(), to) == nullptr) {
      return "has lost a checkpoint that it or a descendant needs";
    }
    for (uint64_t sequence = stretch.from.second; sequence < to.second; ++sequence) {
      if (!log.inputs.contains(sequence)) return fmt::format("has lost input {}", sequence);
    }
  }
  return std::nullopt;
}

std::vector<const Node*> DeepestFirst(const Tree& tree) {
  std::vector<const Node*> nodes;
  for (const auto& [id, node] : tree.nodes()) nodes.push_back(&node);
  std::ranges::sort(nodes, std::greater(), &Node::generation);
  return nodes;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> CheckJournal(Etcd& etcd) {
  KeyRange ranges[] = {KeyRange::Under(keys::kMirrored), KeyRange::Under(keys::kHorizons),
                       KeyRange::Under(keys::kInputs)};
  ranges[2].keys_only = true;
  ASSIGN_OR_RETURN(const auto snapshot, etcd.Read(ranges));

  std::vector<std::string> problems;
  const auto report = [&](const ClusterId& id, std::string_view problem) {
    problems.push_back(fmt::format("Cluster {} {}.", id, problem));
  };
  Tree tree;
  std::map<ClusterId, Log> logs;
  for (const KeyValue& record : snapshot.records) {
    const std::string& key = record.key();
    if (key.starts_with(keys::kInputs)) {
      const auto [id, numbers] = keys::Parse(keys::kInputs, key);
      logs[id].inputs.insert(numbers[0]);
    } else if (key.starts_with(keys::kHorizons)) {
      const ClusterId id = keys::Parse(keys::kHorizons, key).id;
      if (!logs[id].horizon.emplace().ParseFromString(record.value())) {
        report(id, "has a damaged horizon");
      }
    } else {
      tree.Put(key, record.value(), record.mod_revision());
      if (key.starts_with(keys::kBlobs)) logs[keys::Parse(keys::kBlobs, key).id];
    }
  }

  for (const auto& [id, log] : logs) {
    if (tree.Find(id) == nullptr) report(id, "is gone, but its log was left behind");
  }
  std::unordered_map<const Node*, Demand> demands;
  for (const Node* next : DeepestFirst(tree)) {
    const Node& node = *next;
    const ClusterId& id = node.id();
    const Needs needs(tree, node, [&](const Node& child) { return demands[&child]; });
    demands[&node] = needs.demand();
    if (!node.parent_id().empty() && tree.Find(node.parent_id()) == nullptr) {
      report(id, "has lost its parent's record");
    }
    if (!node.pruned() && !tree.hosts().contains(node.owner())) {
      report(id, "belongs to an unknown host");
    }
    if (const auto gap = FindGap(tree, needs, node, logs[id])) report(id, *gap);
  }
  return problems;
}

}  // namespace coppice::tree
