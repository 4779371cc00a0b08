#include "tree/needs.h"

#include <algorithm>
#include <array>
#include <unordered_set>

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
  return std::ranges::max(AtMilestones(tree, node, 1));
}

Needs::Needs(const Tree& tree) {
  std::unordered_set<const Node*> reached_origin;
  const bool forget_pruned = BugPlanted("journal.collect_early");
  const bool forget_the_past = BugPlanted("journal.retain_nothing");
  // What leads to `start`, and all that the survivor has done since.
  const auto add = [&](const Node& survivor, PositionKey start) {
    PositionKey to = kForever;
    for (const Node* node = &survivor; node != nullptr; node = tree.Find(node->parent_id())) {
      if (forget_pruned && node->pruned()) break;
      const Checkpoint* checkpoint = tree.LatestCheckpoint(node->id(), start);
      const PositionKey from = KeyOf(checkpoint ? checkpoint->position() : node->origin());
      stretches_[node->id()].push_back({from, to});
      if (checkpoint != nullptr || !reached_origin.insert(node).second) break;
      start = to = from;
    }
  };
  for (const auto& [id, survivor] : tree.nodes()) {
    if (survivor.pruned()) continue;
    add(survivor, kForever);
    if (survivor.settings().history_ns() == 0 || forget_the_past) continue;
    List(tree, survivor);
    if (!tree.checkpoints().contains(id)) continue;
    const PositionKey earliest = RetainedFrom(tree, survivor);
    add(survivor, earliest);
    for (const PositionKey& next : AtMilestones(tree, survivor, 0)) {
      if (next > earliest) add(survivor, next);
    }
  }
  for (auto& [id, stretches] : stretches_) std::ranges::sort(stretches, {}, &Stretch::from);
}

// It starts at a milestone, which relatives share, so that few of them walk far.
void Needs::List(const Tree& tree, const Node& survivor) {
  const Checkpoint* latest = tree.LatestCheckpoint(survivor.id());
  const uint64_t inputs = (latest ? latest->position() : survivor.origin()).inputs();
  const uint64_t first = FirstListed(inputs);
  uint64_t end = kForever.second;
  for (const Node* node = &survivor; node != nullptr && first < end;
       node = tree.Find(node->parent_id())) {
    const auto [range, is_new] = listed_.try_emplace(node, InputRange{first, end});
    range->second.end = std::max(range->second.end, end);
    if (!is_new && range->second.first <= first) break;
    range->second.first = first;
    end = node->origin().inputs();
  }
}

const std::vector<Needs::Stretch>& Needs::Of(const ClusterId& id) const {
  static const std::vector<Stretch> kNone;
  const auto found = stretches_.find(id);
  return found != stretches_.end() ? found->second : kNone;
}

bool Needs::Covers(const ClusterId& id, PositionKey position) const {
  return std::ranges::any_of(Of(id), [&](const Stretch& stretch) {
    return stretch.from <= position && position <= stretch.to;
  });
}

Needs::InputRanges Needs::SpareInputs(const Node& node) const {
  const auto found = listed_.find(&node);
  const InputRange listed = found != listed_.end() ? found->second : InputRange{0, 0};
  InputRanges spare;
  const auto add = [&](uint64_t first, uint64_t end) {
    for (const InputRange& part : {InputRange{first, std::min(end, listed.first)},
                                   {std::max(first, listed.first), std::min(end, listed.end), true},
                                   {std::max(first, listed.end), end}}) {
      if (part.first < part.end) spare.push_back(part);
    }
  };
  uint64_t next = node.origin().inputs();
  for (const Stretch& stretch : Of(node.id())) {
    add(next, stretch.from.second);
    next = std::max(next, stretch.to.second);
  }
  add(next, kForever.second);
  return spare;
}

}  // namespace coppice::tree
