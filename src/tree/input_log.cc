#include "tree/input_log.h"

#include "base/not_found.h"
#include "tree/cold_plans.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"
#include "tree/replay_plan.h"

namespace coppice::tree {

using Company = Writer::Company;

InputAccount InputLog::AccountOf(const ClusterId& id) {
  InputAccount account = parts_->logs->AccountOf(id);
  account.space = space();
  return account;
}

absl::Status InputLog::Append(const Life& life, Input input) {
  if (input.ByteSizeLong() > kMaxPayloadBytes + 1_KiB) {
    return absl::InternalError(
        fmt::format("An input of {} bytes must go by blob.", input.ByteSizeLong()));
  }
  return parts_->logs->Append(life, std::move(input));
}

absl::Status InputLog::Reveal(const Life& life, GuestTime instant) {
  return parts_->logs->Reveal(life, ToNs(instant), nullptr);
}

absl::Status InputLog::Reveal(const Life& life, const Position& position) {
  return parts_->Reveal(life, position);
}

absl::Status InputLog::RecordDigest(const Life& life, const PagesDigest& digest) {
  return parts_->logs->RecordDigest(life, digest);
}

absl::Status InputLog::RecordOrigins(std::span<const OriginDigest> origins) {
  while (!origins.empty()) {
    const std::span batch = origins.first(std::min<size_t>(origins.size(), kMaxGroupSize));
    const auto plan = [&](Planner planner) {
      planner.RecordOrigins(batch);
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(parts_->Commit(plan, Company::kChore));
    origins = origins.subspan(batch.size());
  }
  return absl::OkStatus();
}

absl::Status InputLog::RecordTimers(const Life& life, const Timers& timers) {
  return parts_->logs->RecordTimers(life, timers);
}

absl::StatusOr<Timers> InputLog::TimersOf(const ClusterId& id) {
  return parts_->Patiently([&] { return parts_->logs->TimersOf(id); });
}

absl::Status InputLog::Sync() { return parts_->writer->Sync(); }

absl::StatusOr<Position> InputLog::Horizon(const ClusterId& id) {
  return parts_->Patiently([&] { return parts_->logs->Horizon(id); });
}

absl::StatusOr<Position> InputLog::RecordedHorizon(const ClusterId& id) {
  ASSIGN_OR_RETURN(const Node node, Get(id));
  return parts_->Patiently([&] { return ReadHorizon(parts_->etcd, node); });
}

absl::StatusOr<int64_t> InputLog::RevisionOfHistory(const ClusterId& id) {
  const KeyRange ranges[] = {{keys::Of(keys::kHorizons, id)}, {keys::Of(keys::kNodes, id)}};
  ASSIGN_OR_RETURN(const auto now, parts_->Patiently([&] { return parts_->etcd.Read(ranges); }));
  if (now.records.empty()) return ClusterNotFound(fmt::format("Cluster {} was pruned.", id));
  const KeyValue& first = now.records[0];
  Node node;
  Position horizon;
  const bool has_horizon = first.key() == ranges[0].begin;
  if (!node.ParseFromString(now.records.back().value()) ||
      (has_horizon && !horizon.ParseFromString(first.value()))) {
    return absl::DataLossError(fmt::format("A record of cluster {} is damaged.", id));
  }
  // A thaw writes both records again, and adds nothing to the history.
  if (!has_horizon)
    return node.birth_revision() != 0 ? node.birth_revision() : first.create_revision();
  return EndsWhereItWentCold(node, horizon) ? node.cold_at().revision() : first.mod_revision();
}

absl::StatusOr<ReplayPlan> InputLog::PlanReplay(const ClusterId& id, std::optional<Position> until,
                                                const std::set<std::string>& damaged) {
  // An input may be missing because it is still queued, or because the collector has seen a
  // checkpoint that we have not. An empty change to the tree cures both.
  for (int attempts_left = 5;; --attempts_left) {
    Position end;
    ASSIGN_OR_RETURN(end, until ? *until : Horizon(id));
    auto recipe = parts_->Patiently([&]() -> absl::StatusOr<ReplayPlan> {
      ASSIGN_OR_RETURN(ReplayPlan found,
                       Read([&](const Tree& tree) { return Outline(tree, id, end, damaged); }));
      RETURN_IF_ERROR(FetchInputs(parts_->etcd, found));
      RETURN_IF_ERROR(FetchDigests(parts_->etcd, found));
      return found;
    });
    if (!absl::IsDataLoss(recipe.status()) || attempts_left == 0) return recipe;
    RETURN_IF_ERROR(parts_->Commit([](Planner planner) {
      planner.writes.puts[keys::kChanged];
      return absl::OkStatus();
    }));
  }
}

absl::StatusOr<std::vector<GivenInput>> InputLog::ReadInputs(const ClusterId& id, uint64_t first,
                                                             uint64_t end) {
  const auto ranges = Read([&](const Tree& tree) { return InputRanges(tree, id, first, end); });
  return parts_->Patiently([&] { return FetchKept(parts_->etcd, ranges, end); });
}

}  // namespace coppice::tree
