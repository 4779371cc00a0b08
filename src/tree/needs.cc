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

void ChildDemands::Count(const Node& child, const Demand& demand, int sign) {
  const auto count = [sign](auto& counts, const auto& key) {
    const auto entry = counts.try_emplace(key).first;
    entry->second += sign;
    if (entry->second == 0) counts.erase(entry);
  };
  const PositionKey cut = KeyOf(child.origin());
  if (demand.replays) count(replayed_cuts_, cut);
  if (demand.first_listed >= cut.second) return;
  count(first_listed_, demand.first_listed);
  count(listed_ends_, cut.second);
}

Needs::Needs(const Tree& tree, const Node& node, const ChildDemands& children)
    : origin_inputs_(node.origin().inputs()) {
  if (IsStandIn(node) && !BugPlanted("cold.needs_nothing")) {
    demand_ = {node.stands_for().replays(), node.stands_for().first_listed()};
  }
  if (!node.pruned()) AddOwn(tree, node);
  const bool forget_replays = node.pruned() && BugPlanted("journal.collect_early");
  // Of the cuts whose replays start at one checkpoint, the last needs all that the others do.
  const auto& cuts = children.replayed_cuts_;
  for (auto end = cuts.end(); end != cuts.begin() && !forget_replays;) {
    const PositionKey cut = std::prev(end)->first;
    AddReplay(tree, node, cut, cut);
    const Checkpoint* start = tree.LatestCheckpoint(node.id(), cut);
    end = start != nullptr ? cuts.lower_bound(KeyOf(start->position())) : cuts.begin();
  }
  if (!children.first_listed_.empty()) {
    AddListed(children.first_listed_.begin()->first, children.listed_ends_.rbegin()->first);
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
  const auto alone = [&](const Node& it) { return Needs(tree, it, {}); };
  if (position < KeyOf(node.origin())) return false;
  if (alone(node).Covers(position)) return true;

  // It looks at the children whose replay, if they have one, goes through the position.
  bool is_needed = false;
  std::vector<const Node*> unneeding;
  const auto look_below = [&](const Node& parent, PositionKey from, const Checkpoint* start) {
    tree.BroodOf(parent.id()).VisitFrom(from, [&](const Node& child) {
      if (tree.LatestCheckpoint(parent.id(), KeyOf(child.origin())) != start) return false;
      is_needed = alone(child).demand().replays;
      unneeding.push_back(&child);
      return !is_needed;
    });
  };
  look_below(node, position, tree.LatestCheckpoint(node.id(), position));
  while (!is_needed && !unneeding.empty()) {
    const Node& descendant = *unneeding.back();
    unneeding.pop_back();
    look_below(descendant, {}, nullptr);
  }
  return is_needed;
}

}  // namespace coppice::tree
