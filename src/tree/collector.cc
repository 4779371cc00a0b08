#include "tree/collector.h"

#include <algorithm>

#include "base/fault_point.h"
#include "tree/keys.h"
#include "tree/plans.h"

namespace coppice::tree {
namespace {

void DeleteInputs(const Tree& tree, const ClusterId& id, const Needs::InputRange& range,
                  Writes& writes) {
  const auto [from, to, listed] = range;
  if (!listed) {
    writes.deletes.push_back(
        {keys::Numbered(keys::kInputs, id, from), keys::Numbered(keys::kInputs, id, to)});
  }
  KeyRange blobs{keys::Numbered(keys::kBlobs, id, from), keys::Numbered(keys::kBlobs, id, to)};
  const auto first = tree.blobs().lower_bound(blobs.begin);
  if (first != tree.blobs().end() && first->first < blobs.end) writes.deletes.push_back(blobs);
}

}  // namespace

absl::Status Collector::Collect() {
  Lock lock(mutex_);
  while (true) {
    Sweep sweep;
    {
      Lock tree_lock(mirror_.mutex());
      const Tree& tree = mirror_.tree();
      std::erase_if(trimmed_, [&](const auto& entry) { return !tree.Find(entry.first); });
      sweep = Survey(tree);
    }
    if (sweep.writes.deletes.empty()) return absl::OkStatus();

    FaultPoint("journal.before_collect");
    const absl::Status status = writer_.Commit([&](const Tree& tree, Writes& writes) {
      if (tree.RevisionOf(keys::kGuard) != sweep.guard_revision) return absl::AbortedError("");
      writes = sweep.writes;
      Guard(tree, writes);
      return absl::OkStatus();
    });
    if (absl::IsAborted(status)) continue;
    RETURN_IF_ERROR(status);
    for (auto& [id, ranges] : sweep.trimmed) trimmed_[id] = std::move(ranges);
    if (!sweep.full()) return absl::OkStatus();
  }
}

Collector::Sweep Collector::Survey(const Tree& tree) {
  Sweep sweep{.guard_revision = tree.RevisionOf(keys::kGuard)};
  SweepNodes(tree, sweep);
  SweepHistory(tree, sweep);
  SweepRequests(tree, sweep);
  return sweep;
}

// Counts references down from the pruned leaves, so a node never goes before its children.
void Collector::SweepNodes(const Tree& tree, Sweep& sweep) {
  std::unordered_map<const Node*, size_t> released;
  for (const auto& [id, leaf] : tree.nodes()) {
    if (!leaf.pruned() || !tree.Children(id).empty()) continue;
    for (const Node* node = &leaf; !sweep.full();) {
      sweep.writes.deletes.push_back({keys::Of(keys::kNodes, node->id())});
      sweep.writes.deletes.push_back({keys::Of(keys::kHorizons, node->id())});
      DeleteInputs(tree, node->id(), Needs::InputRange(), sweep.writes);
      sweep.removed.insert(node->id());
      node = tree.Find(node->parent_id());
      if (node == nullptr || !node->pruned()) break;
      if (++released[node] < tree.Children(node->id()).size()) break;
    }
  }
}

void Collector::SweepHistory(const Tree& tree, Sweep& sweep) const {
  const Needs needs(tree);
  for (const auto& [id, checkpoints] : tree.checkpoints()) {
    const std::vector<Needs::Stretch>& stretches = needs.Of(id);
    for (const auto& [position, checkpoint] : checkpoints) {
      if (sweep.full()) return;
      if (std::ranges::binary_search(stretches, position, {}, &Needs::Stretch::from)) continue;
      sweep.writes.deletes.push_back({keys::Checkpoint(id, position)});
    }
  }
  // If this deletes a newer one that has just taken its place, the owner sends another.
  for (const auto& [id, standby] : tree.standbys()) {
    if (sweep.full()) return;
    if (needs.Covers(id, KeyOf(standby.cut().position()))) continue;
    sweep.writes.deletes.push_back({keys::Of(keys::kStandbys, id)});
  }
  for (const auto& [id, node] : tree.nodes()) {
    if (sweep.full()) return;
    if (sweep.removed.contains(id)) continue;
    const Needs::InputRanges spare = needs.SpareInputs(node);
    const auto done = trimmed_.find(id);
    if (spare.empty() || (done != trimmed_.end() && done->second == spare)) continue;
    // One node with many children may have more ranges than a transaction can delete.
    Needs::InputRanges& trimmed = sweep.trimmed[id];
    for (const auto& range : spare) {
      if (done == trimmed_.end() || !std::ranges::binary_search(done->second, range)) {
        if (sweep.full()) continue;
        DeleteInputs(tree, id, range, sweep.writes);
      }
      trimmed.push_back(range);
    }
  }
}

// Ages are measured here, from first sight, since wall clocks differ and jump.
void Collector::SweepRequests(const Tree& tree, Sweep& sweep) {
  const Clock::time_point now = Clock::now();
  sightings_.try_emplace(now, tree.RevisionOf(keys::kChanged));
  while (sightings_.size() > 1 &&
         std::next(sightings_.begin())->first + remember_requests_ <= now) {
    sightings_.erase(sightings_.begin());
  }
  const auto [seen_at, seen_revision] = *sightings_.begin();
  const int64_t old_revision = seen_at + remember_requests_ > now ? 0 : seen_revision;
  const auto remains = [&](const ClusterId& id) {
    const Node* node = tree.Find(id);
    return node != nullptr && !node->pruned();
  };
  for (const auto& [request_id, group] : tree.requests()) {
    if (sweep.full()) return;
    const bool has_lapsed = group.kind() == Group::INPUT && !tree.FindRequest(request_id);
    if (!has_lapsed && tree.RevisionOf(keys::Of(keys::kRequests, request_id)) > old_revision)
      continue;
    const bool made_them = group.kind() == Group::CREATE || group.kind() == Group::FORK;
    if (made_them && std::ranges::any_of(group.members(), remains)) continue;
    sweep.writes.deletes.push_back({keys::Of(keys::kRequests, request_id)});
  }
}

}  // namespace coppice::tree
