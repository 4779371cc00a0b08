#include "tree/splice.h"

#include <algorithm>

#include "base/fault_point.h"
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
  if (!child.pruned()) return false;

  const bool is_replayed = !needs.stretches().empty();
  if (is_replayed && !needs.demand().replays) return false;  // A recipe starts at its checkpoint.
  const Standby* standby = tree.FindStandby(node.id());
  if (standby != nullptr && needs.Covers(KeyOf(standby->cut().position()))) return false;
  if (child.origin().inputs() == node.origin().inputs()) return true;
  if (BugPlanted("journal.splice_needed_inputs")) return true;
  return !is_replayed && std::ranges::none_of(needs.SpareInputs(), &Needs::InputRange::listed);
}

void PutStub(const Node& top, const Node& below, Writes& writes) {
  Node stub = top;
  if (!IsStub(top)) {
    stub.set_id(top.id() + kStubSuffix);
    writes.Put(keys::Of(keys::kNodes, stub.id()), stub);
  }
  writes.Put(keys::Of(keys::kHorizons, stub.id()), below.origin());
  Node child = below;
  child.set_parent_id(stub.id());
  writes.Put(keys::Of(keys::kNodes, child.id()), child);
}

}  // namespace coppice::tree
