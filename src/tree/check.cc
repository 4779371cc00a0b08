#include "tree/check.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

#include "tree/keys.h"
#include "tree/needs.h"
#include "tree/paged_read.h"

namespace coppice::tree {
namespace {

struct Log {
  std::optional<Position> horizon;
  std::set<uint64_t> inputs;
};

// What the cold clusters' records add up to. It keeps none of them.
class ColdCensus {
 public:
  void Take(const KeyValue& record, std::vector<std::string>& problems) {
    ColdCluster cold;
    const ClusterId id = record.key().substr(keys::kColdClusters.size());
    ids_.insert(id);
    if (!cold.ParseFromString(record.value()) || cold.node().id() != id) {
      return problems.push_back(fmt::format("Cluster {} has a damaged cold record.", id));
    }
    if (!cold.node().pruned()) ++live_;
    if (!cold.stand_in_id().empty()) --uncounted_[cold.stand_in_id()];
    for (const Node& stand_in : cold.stand_ins()) Count(stand_in);
  }
  void Count(const Node& stand_in) {
    uncounted_[stand_in.id()] += static_cast<int64_t>(stand_in.stands_for().count());
  }
  bool contains(const ClusterId& id) const { return ids_.contains(id); }

  void Report(const Tree& tree, std::vector<std::string>& problems) const {
    for (const auto& [id, count] : uncounted_) {
      if (count == 0) continue;
      problems.push_back(fmt::format("Stand-in {} miscounts its cold clusters by {}.", id, count));
    }
    if (live_ == tree.cold_clusters()) return;
    problems.push_back(
        fmt::format("The journal counts {} cold clusters, and has the records of {}.",
                    tree.cold_clusters(), live_));
  }

 private:
  absl::flat_hash_set<ClusterId> ids_;
  absl::flat_hash_map<ClusterId, int64_t> uncounted_;  // By stand-in.
  uint64_t live_ = 0;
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
  std::vector<std::string> problems;
  const auto report = [&](const ClusterId& id, std::string_view problem) {
    problems.push_back(fmt::format("Cluster {} {}.", id, problem));
  };
  Tree tree;
  std::map<ClusterId, Log> logs;
  const auto take = [&](const KeyValue& record) {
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
  };
  std::deque<std::vector<KeyValue>> pages;
  int64_t revision = 0;
  for (const std::string_view prefix : {keys::kMirrored, keys::kHorizons, keys::kInputs}) {
    KeyRange range = KeyRange::Under(prefix);
    range.keys_only = prefix == keys::kInputs;
    range.revision = revision;
    // A revision is soon compacted, so the records are decoded only once all have been read.
    ASSIGN_OR_RETURN(revision, ReadInPages(etcd, range, [&](std::vector<KeyValue> page) {
                       pages.push_back(std::move(page));
                     }));
  }
  ColdCensus cold;
  KeyRange cold_records = KeyRange::Under(keys::kColdClusters);
  cold_records.revision = revision;
  const auto take_cold = [&](const std::vector<KeyValue>& page) {
    for (const KeyValue& record : page) cold.Take(record, problems);
  };
  RETURN_IF_ERROR(ReadInPages(etcd, cold_records, take_cold).status());
  for (; !pages.empty(); pages.pop_front()) std::ranges::for_each(pages.front(), take);

  for (const auto& [id, log] : logs) {
    // A thaw writes a long log ahead of the cluster's record.
    if (tree.Find(id) == nullptr && !cold.contains(id))
      report(id, "is gone, but its log was left behind");
  }
  std::unordered_map<ClusterId, ChildDemands> demands;  // By parent.
  for (const Node* next : DeepestFirst(tree)) {
    const Node& node = *next;
    const ClusterId& id = node.id();
    if (IsStandIn(node)) cold.Count(node);
    if (cold.contains(id)) report(id, "is both in use and cold");
    const Needs needs(tree, node, demands[id]);
    demands[node.parent_id()].Count(node, needs.demand(), +1);
    if (!node.parent_id().empty() && tree.Find(node.parent_id()) == nullptr) {
      report(id, "has lost its parent's record");
    }
    if (!node.pruned() && !tree.hosts().contains(node.owner())) {
      report(id, "belongs to an unknown host");
    }
    if (const auto gap = FindGap(tree, needs, node, logs[id])) report(id, *gap);
  }
  cold.Report(tree, problems);
  return problems;
}

}  // namespace coppice::tree
