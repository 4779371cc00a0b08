#include "host/api/listing.h"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "host/api/views.h"
#include "host/rpc/loop.h"
#include "tree/keys.h"
#include "tree/tree_walk.h"

namespace coppice::api {
namespace {

// Forks wait while the tree is read, so a longer list is copied a slice at a time, off the loop.
constexpr size_t kMostListedAtOnce = 1024;

struct Row {
  using Age = std::tuple<int64_t, int64_t, uint64_t, std::string, uint32_t>;

  Row(const tree::Tree& tree, const tree::Node& node)
      : age(tree.BirthRevisionOf(node), tree::BirthOrderOf(node), node.generation(),
            node.group_id(), node.index()),
        cluster(Describe(tree, node)) {}

  Age age;
  v1::Cluster cluster;
};

bool IsOfUser(const tree::Node& node, const v1::ListRequest& request) {
  return !request.has_user() || node.settings().user() == request.user();
}

// `find_pruned` gives nothing for a cluster that is live.
void AddPrunedAncestors(std::vector<Row>& rows,
                        absl::FunctionRef<std::optional<Row>(const tree::ClusterId&)> find_pruned) {
  std::set<tree::ClusterId> seen;
  for (size_t i = 0; i < rows.size(); ++i) {
    const tree::ClusterId parent = rows[i].cluster.parent_id();
    if (!seen.insert(parent).second) continue;
    if (std::optional<Row> row = find_pruned(parent)) rows.push_back(*std::move(row));
  }
}

v1::ListReply ToReply(std::vector<Row> rows, const v1::ListRequest& request) {
  if (request.clusters().empty()) std::ranges::sort(rows, {}, &Row::age);
  v1::ListReply reply;
  for (Row& row : rows) *reply.add_clusters() = std::move(row.cluster);
  return reply;
}

// What the mirror has of the answer. If any cluster is cold, it has no pruned ancestors.
struct Mirrored {
  void NoteTree(const tree::Tree& tree) {
    changed = tree.RevisionOf(tree::keys::kChanged);
    has_cold = tree.cold_clusters() > 0;
  }

  std::vector<Row> rows;
  int64_t changed = 0;
  bool has_cold = false;
};

// Nothing if the answer is long.
absl::StatusOr<std::optional<Mirrored>> ListAtOnce(const tree::Tree& tree,
                                                   const v1::ListRequest& request) {
  Mirrored found;
  found.NoteTree(tree);
  std::vector<const tree::Node*> nodes;
  const auto add = [&](const tree::Node& node) {
    const bool is_wanted = !request.clusters().empty() || IsOfUser(node, request);
    if (is_wanted && !node.pruned() && tree::HasLabels(node, request.labels())) {
      nodes.push_back(&node);
    }
    return nodes.size() <= kMostListedAtOnce;
  };
  if (!request.clusters().empty()) {
    for (const tree::ClusterId& id : request.clusters()) {
      const absl::StatusOr<const tree::Node*> node = tree.FindLive(id);
      const bool may_be_cold = found.has_cold && tree.Find(id) == nullptr;
      if ((request.missing_ok() || may_be_cold) && absl::IsNotFound(node.status())) continue;
      RETURN_IF_ERROR(node.status());
      add(**node);
    }
  } else if (!request.labels().empty()) {
    tree.labels().Visit(request.labels(), add);
    if (nodes.size() > kMostListedAtOnce) return std::nullopt;
  } else {
    if (tree.nodes().size() > kMostListedAtOnce) return std::nullopt;
    for (const auto& [id, node] : tree.nodes()) add(node);
  }

  found.rows.reserve(nodes.size());
  for (const tree::Node* node : nodes) found.rows.emplace_back(tree, *node);
  if (!request.with_pruned_ancestors() || found.has_cold) return found;
  AddPrunedAncestors(found.rows, [&](const tree::ClusterId& id) {
    const tree::Node* node = tree.Find(id);
    const bool is_wanted = node != nullptr && node->pruned() && IsOfUser(*node, request);
    return is_wanted ? std::optional(Row(tree, *node)) : std::nullopt;
  });
  return found;
}

Mirrored ListInSlices(const tree::TreeView& journal, const v1::ListRequest& request) {
  Mirrored mirrored;
  std::unordered_map<tree::ClusterId, Row> found;
  tree::TreeWalk walk;
  journal.ReadInSteps([&](const tree::Tree& tree) {
    const tree::TreeWalk::Slice slice = walk.Next(tree);
    if (slice.begins_again) found.clear();
    for (const tree::ClusterId& id : slice.ids) {
      found.erase(id);
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || !IsOfUser(*node, request)) continue;
      if (node->pruned() ? request.with_pruned_ancestors()
                         : tree::HasLabels(*node, request.labels())) {
        found.try_emplace(id, tree, *node);
      }
    }
    mirrored.NoteTree(tree);
    return !slice.is_last;
  });

  std::vector<Row>& rows = mirrored.rows;
  for (auto each = found.begin(); each != found.end();) {
    each->second.cluster.pruned() ? void(++each)
                                  : rows.push_back(std::move(found.extract(each++).mapped()));
  }
  if (mirrored.has_cold) return mirrored;
  AddPrunedAncestors(rows, [&](const tree::ClusterId& id) {
    const auto pruned = found.find(id);
    return pruned != found.end() ? std::optional(pruned->second) : std::nullopt;
  });
  return mirrored;
}

Row RowOf(const tree::TreeView& journal, const tree::Node& node, bool is_cold) {
  Row row = journal.Read([&](const tree::Tree& tree) { return Row(tree, node); });
  row.cluster.set_cold(is_cold);
  return row;
}

// Fills in those of the request's clusters that the mirror lacked, and keeps the request's order.
absl::Status AddNamedCold(tree::ColdStore& journal, const v1::ListRequest& request,
                          int64_t revision, std::vector<Row>& rows) {
  std::unordered_map<tree::ClusterId, Row> found;
  for (Row& row : rows) found.try_emplace(tree::ClusterId(row.cluster.id()), std::move(row));
  std::vector<tree::ClusterId> others;
  std::ranges::copy_if(request.clusters(), std::back_inserter(others),
                       [&](const tree::ClusterId& id) { return !found.contains(id); });
  ASSIGN_OR_RETURN(const std::vector<tree::Node> nodes, journal.ReadNodes(others, revision));
  std::set<tree::ClusterId> live;
  for (const tree::Node& node : nodes) {
    if (node.pruned()) continue;
    live.insert(node.id());
    if (!tree::HasLabels(node, request.labels())) continue;
    found.try_emplace(node.id(), RowOf(journal, node, /*is_cold=*/true));
  }
  rows.clear();
  for (const tree::ClusterId& id : request.clusters()) {
    if (const auto row = found.find(id); row != found.end()) {
      rows.push_back(row->second);
    } else if (!request.missing_ok() && !live.contains(id)) {
      return tree::UnknownOrPruned(id);
    }
  }
  return absl::OkStatus();
}

absl::Status AddPrunedAncestorsFromEtcd(tree::ColdStore& journal, const v1::ListRequest& request,
                                        int64_t revision, std::vector<Row>& rows) {
  std::unordered_set<tree::ClusterId> seen = {""};
  for (const Row& row : rows) seen.insert(row.cluster.id());
  for (size_t next = 0; next < rows.size();) {
    std::vector<tree::ClusterId> parents;
    for (; next < rows.size(); ++next) {
      const tree::ClusterId& parent = rows[next].cluster.parent_id();
      if (seen.insert(parent).second) parents.push_back(parent);
    }
    ASSIGN_OR_RETURN(const std::vector<tree::Node> nodes, journal.ReadNodes(parents, revision));
    for (const tree::Node& node : nodes) {
      if (!node.pruned() || !IsOfUser(node, request)) continue;
      rows.push_back(RowOf(journal, node, /*is_cold=*/false));
    }
  }
  return absl::OkStatus();
}

// Adds the cold clusters as of the same change to the tree, so that none is missed or listed twice.
absl::StatusOr<v1::ListReply> Complete(tree::ColdStore& journal, const v1::ListRequest& request,
                                       Mirrored mirrored) {
  std::vector<Row>& rows = mirrored.rows;
  if (!mirrored.has_cold) return ToReply(std::move(rows), request);
  ASSIGN_OR_RETURN(const int64_t revision, journal.RevisionToRead(mirrored.changed));
  if (!request.clusters().empty()) {
    RETURN_IF_ERROR(AddNamedCold(journal, request, revision, rows));
  } else {
    RETURN_IF_ERROR(journal.VisitCold(request.labels(), revision, [&](const tree::Node& node) {
      if (IsOfUser(node, request)) rows.push_back(RowOf(journal, node, /*is_cold=*/true));
    }));
  }
  if (request.with_pruned_ancestors()) {
    RETURN_IF_ERROR(AddPrunedAncestorsFromEtcd(journal, request, revision, rows));
  }
  return ToReply(std::move(rows), request);
}

}  // namespace

absl::StatusOr<v1::ListReply> ListClusters(tree::ColdStore& journal,
                                           const v1::ListRequest& request) {
  ASSIGN_OR_RETURN(std::optional<Mirrored> mirrored,
                   journal.Read([&](const tree::Tree& tree) { return ListAtOnce(tree, request); }));
  if (mirrored && !mirrored->has_cold) return ToReply(std::move(mirrored->rows), request);
  return WithEtcd([&] {
    return Complete(journal, request,
                    mirrored ? *std::move(mirrored) : ListInSlices(journal, request));
  });
}

}  // namespace coppice::api
