#include "tree/splice.h"

#include <algorithm>
#include <ranges>

#include "base/fault_point.h"
#include "base/not_found.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

constexpr char kStubSuffix = '+';

}  // namespace

bool IsStub(const Node& node) { return node.id().ends_with(kStubSuffix); }

bool IsRedundant(const Tree& tree, const Node& node, const Needs& needs) {
  const std::set<ClusterId>& children = tree.Children(node.id());
  if (!node.pruned() || node.parent_id().empty() || children.size() != 1) return false;
  const Node& child = *tree.Find(*children.begin());
  if (!child.pruned() || IsStandIn(child)) return false;

  const bool is_replayed = !needs.stretches().empty();
  if (is_replayed && !needs.demand().replays) return false;  // A recipe starts at its checkpoint.
  const Standby* standby = tree.FindStandby(node.id());
  if (standby != nullptr && needs.Covers(KeyOf(standby->cut().position()))) return false;
  if (child.origin().inputs() == node.origin().inputs()) return true;
  if (BugPlanted("journal.splice_needed_inputs")) return true;
  return !is_replayed && std::ranges::none_of(needs.SpareInputs(), &Needs::InputRange::listed);
}

void PutStub(std::span<const Node* const> run, const Node& below, Writes& writes) {
  Node stub = *run.back();
  if (!IsStub(stub)) stub.set_id(stub.id() + kStubSuffix);
  auto& ids = *stub.mutable_spliced_ids();
  ids.Clear();
  for (const Node* node : std::views::reverse(run)) {
    IsStub(*node) ? ids.MergeFrom(node->spliced_ids()) : stub.add_spliced_ids(node->id());
  }
  ids.DeleteSubrange(0, std::max(ids.size() - kMaxSplicedIds, 0));
  writes.Put(keys::Of(keys::kNodes, stub.id()), stub);
  writes.Put(keys::Of(keys::kHorizons, stub.id()), below.origin());
  Node child = below;
  child.set_parent_id(stub.id());
  writes.Put(keys::Of(keys::kNodes, child.id()), child);
}

absl::StatusOr<std::vector<ClusterId>> ResolveSpliced(const Tree& tree,
                                                      std::span<const ClusterId> ids) {
  std::vector<ClusterId> resolved(ids.begin(), ids.end());
  for (ClusterId& id : resolved) {
    if (tree.Find(id) != nullptr) continue;
    const Node* stub = tree.FindStubFor(id);
    if (stub != nullptr && !tree.Children(stub->id()).empty()) {
      id = stub->id();
    } else if (!tree.stubs_list_all()) {
      return ClusterNotFound(fmt::format(
          "Cluster '{}' is unknown, or was pruned so long ago that its descendants, if it has any, "
          "cannot be told. Leave it out, or name a cluster that `coppice tree` shows.",
          id.substr(0, 64)));
    }
  }
  return resolved;
}

}  // namespace coppice::tree
