#include "tree/needs.h"

#include <algorithm>
#include <array>

#include "base/fault_point.h"

namespace coppice::tree {
namespace {

// Milestones lie on two grids, one of guest time and one of inputs. These are the last checkpoints,
// or else the origin, that are `back` milestones or more behind the latest. Retention starts one
// back, so it moves only from a checkpoint to one that was kept for being zero back.
std::array<PositionKey, 2> AtMilestones(const Tree& tree, const Node& node, uint64_t back) {
  std::array found = {KeyOf(node.origin()), KeyOf(node.origin())};
  const auto checkpoints = tree.checkpoints().find(node.id());
  if (checkpoints == tree.checkpoints().end() || checkpoints->second.empty()) return found;
  const PositionKey latest = checkpoints->second.rbegin()->first;
  if (node.settings().history_ns() == 0) return {latest, latest};

  const auto is_behind = [back](uint64_t value, uint64_t of, uint64_t step) {
    return value + back * step <= of - of % step;
  };
  for (const auto& [at, checkpoint] : checkpoints->second) {
    if (is_behind(at.first, latest.first, node.settings().history_ns())) found[0] = at;
    if (is_behind(at.second, latest.second, kRetainedInputs)) found[1] = at;
  }
  return found;
}

}  // namespace

uint64_t FirstListed(uint64_t inputs) {
  return (std::max<uint64_t>(inputs / kRetainedInputs, 1) - 1) * kRetainedInputs;
}

PositionKey RetainedFrom(const Tree& tree, const Node& node) {
  return std::max(std::ranges::max(AtMilestones(tree, node, 1)), KeyOf(node.past_lost_before()));
}

Needs::Needs(const Tree& tree, const Node& node,
             absl::FunctionRef<Demand(const Node& child)> demand_of)
    : origin_inputs_(node.origin().inputs()) {
  if (!node.pruned()) AddOwn(tree, node);
  const bool forget_replays = node.pruned() && BugPlanted("journal.collect_early");
  for (const ClusterId& id : tree.Children(node.id())) {
    const Node& child = *tree.Find(id);
    const Demand demand = demand_of(child);
    const PositionKey cut = KeyOf(child.origin());
    if (demand.replays && !forget_replays) AddReplay(tree, node, cut, cut);
    AddListed(demand.first_listed, cut.second);
  }
  std::ranges::sort(stretches_, {}, &Stretch::from);
}

void Needs::AddOwn(const Tree& tree, const Node& node) {
  AddReplay(tree, node, kForever, kForever);
  if (node.settings().history_ns() == 0 || BugPlanted("journal.retain_nothing")) return;
  const Checkpoint* latest = tree.LatestCheckpoint(node.id());
  AddListed(FirstListed((latest ? latest->position() : node.origin()).inputs()), kForever.second);
  if (latest == nullptr) return;
  const PositionKey earliest = RetainedFrom(tree, node);
  AddReplay(tree, node, earliest, kForever);
  for (const PositionKey& next : AtMilestones(tree, node, 0)) {
    if (next > earliest) AddReplay(tree, node, next, kForever);
  }
}

// What leads to `start`, and all that follows it up to `to`.
void Needs::AddReplay(const Tree& tree, const Node& node, PositionKey start, PositionKey to) {
  const Checkpoint* checkpoint = tree.LatestCheckpoint(node.id(), start);
  while (checkpoint != nullptr && checkpoint->is_short_of_copies()) {
    const auto& all = tree.checkpoints().at(node.id());
    const auto at = all.find(KeyOf(checkpoint->position()));
    stretches_.push_back({at->first, to});
    checkpoint = at == all.begin() ? nullptr : &std::prev(at)->second;
  }
  stretches_.push_back({KeyOf(checkpoint ? checkpoint->position() : node.origin()), to});
  if (checkpoint == nullptr) demand_.replays = true;
}

void Needs::AddListed(uint64_t first, uint64_t end) {
  if (first >= end) return;
  listed_ = {std::min(listed_.first, first), std::max(listed_.end, end)};
  if (listed_.first < origin_inputs_) demand_.first_listed = listed_.first;
}

bool Needs::Covers(PositionKey position) const {
  return std::ranges::any_of(stretches_, [&](const Stretch& stretch) {
    return stretch.from <= position && position <= stretch.to;
  });
}

bool Needs::NeedsCheckpointAt(PositionKey position) const {
  return std::ranges::binary_search(stretches_, position, {}, &Stretch::from);
}

Needs::InputRanges Needs::SpareInputs() const {
  const InputRange listed = listed_.first < listed_.end ? listed_ : InputRange{0, 0};
  InputRanges spare;
  const auto add = [&](uint64_t first, uint64_t end) {
    for (const InputRange& part : {InputRange{first, std::min(end, listed.first)},
                                   {std::max(first, listed.first), std::min(end, listed.end), true},
                                   {std::max(first, listed.end), end}}) {
      if (part.first < part.end) spare.push_back(part);
    }
  };
  uint64_t next = origin_inputs_;
  for (const Stretch& stretch : stretches_) {
    add(next, stretch.from.second);
    next = std::max(next, stretch.to.second);
  }
  add(next, kForever.second);
  return spare;
}

bool IsNeeded(const Tree& tree, const Node& node, PositionKey position) {
  const auto alone = [&](const Node& it) {
    return Needs(tree, it, [](const Node&) { return Demand(); });
  };
  if (position < KeyOf(node.origin())) return false;
  if (alone(node).Covers(position)) return true;

  // Those whose replay, if they have one, goes through the position.
  std::vector<const Node*> candidates;
  const auto add_children = [&](const Node& parent, PositionKey from, const Checkpoint* start) {
    for (const ClusterId& id : tree.Children(parent.id())) {
      const Node* child = tree.Find(id);
      const PositionKey cut = KeyOf(child->origin());
      if (cut < from || tree.LatestCheckpoint(parent.id(), cut) != start) continue;
      candidates.push_back(child);
    }
  };
  add_children(node, position, tree.LatestCheckpoint(node.id(), position));
  while (!candidates.empty()) {
    const Node& descendant = *candidates.back();
    candidates.pop_back();
    if (alone(descendant).demand().replays) return true;
    add_children(descendant, {}, nullptr);
  }
  return false;
}

}  // namespace coppice::tree
