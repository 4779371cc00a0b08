#include "tree/replay_plan.h"

#include <algorithm>

#include "tree/keys.h"

namespace coppice::tree {
namespace {

const Checkpoint* LatestSound(const Tree& tree, const ClusterId& id, PositionKey limit,
                              const std::set<std::string>& damaged) {
  const auto all = tree.checkpoints().find(id);
  if (all == tree.checkpoints().end()) return nullptr;
  const Checkpoint* latest = nullptr;
  for (const auto& [position, checkpoint] : all->second) {
    const bool may_be_sound =
        !damaged.contains(ContentsOf(checkpoint)) ||
        (checkpoint.has_replaced() && !damaged.contains(ContentsOf(checkpoint.replaced())));
    if (position <= limit && may_be_sound) latest = &checkpoint;
  }
  return latest;
}

absl::StatusOr<std::vector<KeyValue>> ReadAll(Etcd& etcd, std::span<const KeyRange> ranges) {
  std::vector<KeyValue> records;
  while (!ranges.empty()) {
    const size_t count = std::min(ranges.size(), Etcd::kMaxRanges);
    ASSIGN_OR_RETURN(auto snapshot, etcd.Read(ranges.first(count)));
    std::ranges::move(snapshot.records, std::back_inserter(records));
    ranges = ranges.subspan(count);
  }
  return records;
}

}  // namespace

std::string ContentsOf(const Checkpoint& checkpoint) {
  return checkpoint.manifest() + checkpoint.tasks();
}

absl::StatusOr<ReplayPlan> Outline(const Tree& tree, const ClusterId& id, const Position& end,
                                   const std::set<std::string>& damaged) {
  ReplayPlan plan;
  const Position* to = &end;
  for (const Node* node = tree.Find(id); node != nullptr; node = tree.Find(node->parent_id())) {
    if (KeyOf(*to) < KeyOf(node->origin())) continue;
    plan.segments.push_back({.life = LifeOf(*node), .end = *to});
    if (const Checkpoint* checkpoint = LatestSound(tree, node->id(), KeyOf(*to), damaged)) {
      plan.checkpoint = *checkpoint;
      std::ranges::reverse(plan.segments);
      return plan;
    }
    to = &node->origin();
  }
  return absl::DataLossError(
      fmt::format("Cluster {} cannot be rebuilt at {} ns: no sound checkpoint from before then is "
                  "left. Test the disks that held it, and put back any files that were moved. If "
                  "`coppice check` still names it then, prune it and fork another.",
                  id, end.instant_ns()));
}

absl::Status FetchInputs(Etcd& etcd, ReplayPlan& plan) {
  std::vector<KeyRange> ranges;
  uint64_t sequence = plan.checkpoint.position().inputs();
  for (const ReplayPlan::Segment& segment : plan.segments) {
    const uint64_t begin = std::exchange(sequence, segment.end.inputs());
    if (begin >= sequence) continue;
    ranges.push_back({keys::Numbered(keys::kInputs, segment.life.id, begin),
                      keys::Numbered(keys::kInputs, segment.life.id, sequence)});
  }
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, ReadAll(etcd, ranges));

  auto record = records.begin();
  sequence = plan.checkpoint.position().inputs();
  for (ReplayPlan::Segment& segment : plan.segments) {
    for (; sequence < segment.end.inputs(); ++sequence, ++record) {
      if (record == records.end() ||
          record->key() != keys::Numbered(keys::kInputs, segment.life.id, sequence) ||
          !segment.inputs.emplace_back().ParseFromString(record->value())) {
        return absl::DataLossError(
            fmt::format("Cluster {} cannot be rebuilt: input {} of {} is no longer kept.",
                        plan.segments.back().life.id, sequence, segment.life.id));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status FetchDigests(Etcd& etcd, ReplayPlan& plan) {
  std::vector<KeyRange> ranges;
  ranges.reserve(2 * plan.segments.size());
  for (const ReplayPlan::Segment& segment : plan.segments) {
    ranges.push_back({keys::Of(keys::kOrigins, segment.life.id)});
    ranges.push_back({keys::Of(keys::kHorizons, segment.life.id)});
  }
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, ReadAll(etcd, ranges));

  auto record = records.begin();
  const auto take = [&](std::string_view prefix, const ClusterId& id, auto& message) {
    return record != records.end() && record->key() == keys::Of(prefix, id) &&
           message.ParseFromString((record++)->value());
  };
  for (ReplayPlan::Segment& segment : plan.segments) {
    if (PagesDigest origin; take(keys::kOrigins, segment.life.id, origin)) segment.digest = origin;
    if (Position horizon; take(keys::kHorizons, segment.life.id, horizon) && horizon.has_digest()) {
      segment.digest = horizon.digest();
    }
  }
  return absl::OkStatus();
}

std::vector<KeyRange> InputRanges(const Tree& tree, const ClusterId& id, uint64_t first,
                                  uint64_t end) {
  std::vector<KeyRange> ranges;
  for (const Node* node = tree.Find(id); node != nullptr && first < end;
       node = tree.Find(node->parent_id())) {
    const uint64_t begin = std::max(first, node->origin().inputs());
    if (begin >= end) continue;
    ranges.push_back({keys::Numbered(keys::kInputs, node->id(), begin),
                      keys::Numbered(keys::kInputs, node->id(), end)});
    end = begin;
  }
  std::ranges::reverse(ranges);
  return ranges;
}

absl::StatusOr<std::vector<GivenInput>> FetchKept(Etcd& etcd, std::span<const KeyRange> ranges,
                                                  uint64_t end) {
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, ReadAll(etcd, ranges));
  std::vector<GivenInput> kept;
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    GivenInput given{keys::Parse(keys::kInputs, record->key()).id};
    if (!given.input.ParseFromString(record->value()) || given.input.sequence() != --end) break;
    kept.push_back(std::move(given));
  }
  std::ranges::reverse(kept);
  return kept;
}

}  // namespace coppice::tree
