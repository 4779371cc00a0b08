#include "tree/cold_store.h"

#include <algorithm>

#include "tree/archive_plans.h"
#include "tree/cold_plans.h"
#include "tree/history_hold.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"
#include "tree/paged_read.h"
#include "tree/splice.h"

namespace coppice::tree {
namespace {

// About as many as one transaction takes.
constexpr size_t kClustersAtOnce = 64;

absl::Status ParseRecord(const KeyValue& record, google::protobuf::Message& message) {
  if (message.ParseFromString(record.value())) return absl::OkStatus();
  return absl::DataLossError(fmt::format("The record {} in etcd is damaged.", record.key()));
}

// Of a key that ends in one.
ClusterId IndexedId(const KeyValue& record) {
  return record.key().substr(record.key().rfind('/') + 1);
}

// An id that a client gave may be of any length.
std::vector<KeyRange> RangesOf(std::string_view prefix, std::span<const ClusterId> ids,
                               int64_t revision) {
  constexpr size_t kLongestId = 64;
  std::vector<KeyRange> ranges;
  for (const ClusterId& id : std::set(ids.begin(), ids.end())) {
    if (id.size() > kLongestId) continue;
    ranges.push_back({.begin = keys::Of(prefix, id), .revision = revision});
  }
  return ranges;
}

// The clusters at or below these that have stand-ins for children.
std::vector<ClusterId> ListParentsOfCold(const Tree& tree, std::span<const ClusterId> ids) {
  std::set<ClusterId> parents;
  for (const ClusterId& id : ids) {
    const Node* top = tree.Find(id) != nullptr ? tree.Find(id) : tree.FindStubFor(id);
    if (top == nullptr) parents.insert(id);  // It may be cold itself.
    if (top == nullptr || IsStandIn(*top)) continue;
    for (const Node* node : tree.Subtree(top->id())) {
      if (IsStandIn(*node)) parents.insert(node->parent_id());
    }
  }
  return {parents.begin(), parents.end()};
}

}  // namespace

absl::StatusOr<std::vector<ColdCluster>> ColdStore::ReadCold(std::span<const ClusterId> ids,
                                                             int64_t revision) {
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records,
                   parts_->ReadRanges(RangesOf(keys::kColdClusters, ids, revision)));
  std::vector<ColdCluster> clusters;
  for (const KeyValue& record : records) {
    RETURN_IF_ERROR(ParseRecord(record, clusters.emplace_back()));
  }
  return clusters;
}

absl::StatusOr<std::vector<ColdLog>> ColdStore::ReadLogs(std::span<const ClusterId> ids) {
  RETURN_IF_ERROR(parts_->writer->Sync());
  // One read shows which have inputs. Each log may be long, so each of those has a read of its own.
  std::vector<KeyRange> ranges;
  std::map<ClusterId, ColdLog> by_id;
  for (const ClusterId& id : ids) {
    ranges.push_back({keys::Of(keys::kHorizons, id)});
    ranges.push_back({keys::Of(keys::kOrigins, id)});
    ranges.emplace_back(KeyRange::Under(keys::Of(keys::kInputs, id + "/"))).limit = 1;
  }
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, parts_->ReadRanges(ranges));
  for (const KeyValue& record : records) {
    const std::string& key = record.key();
    if (key.starts_with(keys::kHorizons)) {
      ColdLog& log = by_id[IndexedId(record)];
      RETURN_IF_ERROR(ParseRecord(record, *log.mutable_horizon()));
      log.set_horizon_revision(record.mod_revision());
    } else if (key.starts_with(keys::kOrigins)) {
      RETURN_IF_ERROR(ParseRecord(record, *by_id[IndexedId(record)].mutable_origin()));
    } else {
      const ClusterId id = keys::Parse(keys::kInputs, key).id;
      const KeyRange all = KeyRange::Under(keys::Of(keys::kInputs, id + "/"));
      ASSIGN_OR_RETURN(const std::vector<KeyValue> inputs, parts_->ReadRanges({&all, 1}));
      for (const KeyValue& input : inputs)
        RETURN_IF_ERROR(ParseRecord(input, *by_id[id].add_inputs()));
    }
  }
  std::vector<ColdLog> logs;
  logs.reserve(ids.size());
  for (const ClusterId& id : ids) logs.push_back(std::move(by_id[id]));
  return logs;
}

absl::StatusOr<size_t> ColdStore::Freeze(std::span<const Freezing> clusters) {
  size_t all_frozen = 0;
  while (!clusters.empty()) {
    const std::span batch = clusters.first(std::min(clusters.size(), kClustersAtOnce));
    ArchivedObjects archived;
    const auto read = [&]() -> absl::StatusOr<bool> {
      std::vector<std::string> roots;
      Read([&](const Tree& tree) {
        for (const Freezing& each : batch) {
          std::ranges::copy(HeldBy(tree, each.id), std::back_inserter(roots));
        }
      });
      ASSIGN_OR_RETURN(archived, ReadArchived(*parts_, roots));
      return true;
    };
    size_t taken = 0;
    size_t frozen = 0;
    RETURN_IF_ERROR(parts_->CommitUnderColdGuard(read, [&](Planner planner) {
      ColdPlan plan(planner);
      for (taken = frozen = 0; taken < batch.size() && !plan.is_full(); ++taken) {
        if (plan.Freeze(batch[taken], archived)) ++frozen;
      }
      plan.Finish();
      return absl::OkStatus();
    }));
    all_frozen += frozen;
    clusters = clusters.subspan(taken);
  }
  return all_frozen;
}

absl::StatusOr<std::vector<ColdCluster>> ColdStore::FindColdLineages(
    std::span<const ClusterId> ids) {
  std::vector<ColdCluster> found;
  std::set<ClusterId> seen(ids.begin(), ids.end());
  for (std::vector<ClusterId> next(seen.begin(), seen.end()); !next.empty();) {
    ASSIGN_OR_RETURN(std::vector<ColdCluster> records, ReadCold(std::exchange(next, {})));
    for (ColdCluster& record : records) {
      const ClusterId& parent = found.emplace_back(std::move(record)).node().parent_id();
      if (!parent.empty() && seen.insert(parent).second) next.push_back(parent);
    }
  }
  std::ranges::sort(found, {}, [](const ColdCluster& each) { return each.node().generation(); });
  return found;
}

absl::StatusOr<std::vector<ColdCluster>> ColdStore::FindColdDescendants(
    std::span<const ClusterId> ids, size_t most) {
  std::vector<ColdCluster> found;
  size_t live = 0;
  auto parents = Read([&](const Tree& tree) { return ListParentsOfCold(tree, ids); });
  for (size_t i = 0; i < parents.size(); ++i) {
    KeyRange range = KeyRange::Under(ColdChildrenPrefix(parents[i]));
    range.limit = static_cast<int64_t>(most) + 1;  // Each is live, or has a live descendant.
    ASSIGN_OR_RETURN(const std::vector<KeyValue> index, parts_->ReadRanges({&range, 1}));
    std::vector<ClusterId> children;
    std::ranges::transform(index, std::back_inserter(children), IndexedId);
    ASSIGN_OR_RETURN(std::vector<ColdCluster> records, ReadCold(children));
    for (ColdCluster& record : records) {
      if (!record.node().pruned()) ++live;
      if (!record.stand_ins().empty()) parents.push_back(record.node().id());
      found.push_back(std::move(record));
    }
    if (live <= most && children.size() <= most) continue;
    return absl::InvalidArgumentError(fmt::format(
        "The request changes more than {} cold clusters, which is the limit. Split it.", most));
  }
  return found;
}

absl::Status ColdStore::Thaw(std::span<const Thawing> clusters) {
  int inputs_written = 0;  // Of the first.
  while (!clusters.empty()) {
    const std::span batch = clusters.first(std::min(clusters.size(), kClustersAtOnce));
    std::map<ClusterId, uint64_t> epochs;  // Each thaw ends one.
    const auto read = [&]() -> absl::StatusOr<bool> {
      std::vector<ClusterId> ids;
      for (const Thawing& each : batch) ids.push_back(each.record.node().id());
      ASSIGN_OR_RETURN(const std::vector<ColdCluster> records, ReadCold(ids));
      epochs.clear();
      for (const ColdCluster& each : records) epochs[each.node().id()] = each.node().epoch();
      return !epochs.empty();
    };
    size_t taken = batch.size();
    int inputs_planned = 0;
    RETURN_IF_ERROR(parts_->CommitUnderColdGuard(read, [&](Planner planner) {
      ColdPlan plan(planner);
      inputs_planned = 0;
      for (taken = 0; taken < batch.size() && !plan.is_full(); ++taken) {
        const Thawing& each = batch[taken];
        const Node& node = each.record.node();
        if (epochs[node.id()] != node.epoch() || !plan.CanThaw(each.record)) continue;
        const int written = plan.Thaw(each, taken == 0 ? inputs_written : 0);
        if (written == each.log.inputs_size()) continue;
        inputs_planned = written;
        break;
      }
      plan.Finish();
      return absl::OkStatus();
    }));
    inputs_written = inputs_planned;
    clusters = clusters.subspan(taken);
  }
  return absl::OkStatus();
}

// The revision of a change that was long ago has been compacted.
absl::StatusOr<int64_t> ColdStore::RevisionToRead(int64_t changed) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot now,
                   parts_->Patiently([&] { return parts_->etcd.Read(KeyRange{keys::kChanged}); }));
  return !now.records.empty() && now.records[0].mod_revision() == changed ? now.revision : changed;
}

// It reads the labels' indexes in step, and stops at the end of the shortest.
absl::StatusOr<std::vector<ClusterId>> ColdStore::ListByLabel(const LabelIndex::Labels& labels,
                                                              int64_t revision) {
  std::vector<std::pair<KeyRange, std::vector<ClusterId>>> indexes;
  for (const auto& [key, value] : labels) {
    indexes.emplace_back().first = KeyRange::Under(ColdLabelPrefix(key, value));
  }
  HistoryHold hold(parts_->etcd);
  for (int64_t limit = 256;; limit = std::min<int64_t>(2 * limit, kRecordsInPage)) {
    for (auto& [range, ids] : indexes) {
      hold.Keep(revision);
      range.limit = limit;
      range.revision = revision;
      ASSIGN_OR_RETURN(const std::vector<KeyValue> page, parts_->ReadRanges({&range, 1}));
      std::ranges::transform(page, std::back_inserter(ids), IndexedId);
      if (std::ssize(page) < limit) return std::move(ids);
      range.begin = page.back().key() + '\0';
    }
  }
}

absl::Status ColdStore::VisitCold(const LabelIndex::Labels& labels, int64_t revision,
                                  absl::FunctionRef<void(const Node&)> visit) {
  if (labels.empty()) return VisitColdBetween("", "", revision, visit);
  HistoryHold hold(parts_->etcd);
  ASSIGN_OR_RETURN(const std::vector<ClusterId> ids, ListByLabel(labels, revision));
  for (std::span rest(ids); !rest.empty();) {
    const std::span page = rest.first(std::min<size_t>(rest.size(), kRecordsInPage));
    rest = rest.subspan(page.size());
    hold.Keep(revision);
    ASSIGN_OR_RETURN(const std::vector<ColdCluster> records, ReadCold(page, revision));
    for (const ColdCluster& cold : records) {
      if (!cold.node().pruned() && HasLabels(cold.node(), labels)) visit(cold.node());
    }
  }
  return absl::OkStatus();
}

absl::Status ColdStore::VisitColdBetween(const ClusterId& after, const ClusterId& through,
                                         int64_t revision,
                                         absl::FunctionRef<void(const Node&)> visit) {
  KeyRange all = KeyRange::Under(keys::kColdClusters);
  all.begin = keys::Of(keys::kColdClusters, after) + '\0';
  if (!through.empty()) all.end = keys::Of(keys::kColdClusters, through) + '\0';
  all.revision = revision;
  absl::Status parsed;
  const auto take = [&](const std::vector<KeyValue>& page) {
    for (const KeyValue& record : page) {
      ColdCluster cold;
      parsed.Update(ParseRecord(record, cold));
      if (!cold.node().pruned()) visit(cold.node());
    }
  };
  RETURN_IF_ERROR(ReadInPages(parts_->etcd, all, take).status());
  return parsed;
}

absl::StatusOr<std::vector<Node>> ColdStore::ReadNodes(std::span<const ClusterId> ids,
                                                       int64_t revision) {
  std::vector<Node> nodes;
  ASSIGN_OR_RETURN(const std::vector<KeyValue> mirrored,
                   parts_->ReadRanges(RangesOf(keys::kNodes, ids, revision)));
  for (const KeyValue& record : mirrored) {
    RETURN_IF_ERROR(ParseRecord(record, nodes.emplace_back()));
    Node& node = nodes.back();
    if (node.birth_revision() == 0) node.set_birth_revision(record.create_revision());
  }
  ASSIGN_OR_RETURN(std::vector<ColdCluster> records, ReadCold(ids, revision));
  for (ColdCluster& cold : records) nodes.push_back(std::move(*cold.mutable_node()));
  return nodes;
}

}  // namespace coppice::tree
