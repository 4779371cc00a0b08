// A saved cluster comes back as a root of the tree. A restore gives it its own id again.

#include "base/fault_point.h"
#include "cluster/shape.h"
#include "host/api/backup.h"
#include "host/api/outside_state.h"
#include "host/api/views.h"
#include "host/blobs/replicator.h"
#include "host/placement/group_placer.h"
#include "host/recovery/checkpointer.h"
#include "host/recovery/replay_data.h"
#include "host/rpc/errors.h"
#include "machine/version.h"
#include "tree/backup_marks.h"
#include "tree/keys.h"
#include "tree/plans.h"
#include "tree/processors.h"
#include "tree/tree_store.h"
#include "tree/versions.h"

namespace coppice::api {
namespace {

// Whether its numbers and its size are such as a fleet records. A NaN fails its comparisons.
bool IsWithinLimits(const tree::RestoreRequest& record) {
  constexpr float kMostCores = 1e6;
  constexpr size_t kMostRecordBytes = 32_KiB;
  const tree::Settings& settings = record.node.settings();
  const tree::Position& position = record.checkpoint.position();
  return settings.inherited_cores() >= 0 && settings.inherited_cores() <= kMostCores &&
         settings.history_ns() <= ToNs(kEndOfTime) && settings.idle_limit_us() <= kLongestWaitUs &&
         record.node.created_unix_ms() >= 0 && record.node.created_unix_ms() < INT64_MAX / 1000 &&
         position.inputs() < INT64_MAX && position.held_inputs() == 0 && !position.has_timers() &&
         !record.checkpoint.is_diff() &&
         record.node.ByteSizeLong() + record.checkpoint.ByteSizeLong() <= kMostRecordBytes;
}

bool DescribesCut(const tree::RestoreRequest& record, const LoadedCut& cut) {
  const auto has_its_machine = [&](const auto& each) {
    return tree::MachineVersionOf(each) == cut.machine_version &&
           each.architecture() == cut.architecture;
  };
  return KeyOf(cut.position) == KeyOf(record.checkpoint.position()) &&
         std::ranges::equal(cut.machines, record.node.machines()) && has_its_machine(record.node) &&
         has_its_machine(record.checkpoint);
}

bool CanKeep(const tree::Tree& tree, const tree::Host& host, const tree::Node& node) {
  return tree.IsAlive(host.name()) && !tree.IsDrained(host.name()) && tree::CanRun(host, node);
}

// InvalidArgument unless this fleet could run the cluster.
absl::StatusOr<tree::RestoreRequest> ParseSaved(const CreateParts& host,
                                                const v1::SavedCluster& saved) {
  tree::RestoreRequest record{.idle = saved.idle()};
  const auto is_hash = [](const std::string& root) { return HashFromBytes(root).has_value(); };
  if (!record.node.ParseFromString(saved.node()) || !tree::IsClusterId(record.node.id()) ||
      !record.checkpoint.ParseFromString(saved.checkpoint()) ||
      !is_hash(record.checkpoint.manifest()) ||
      !std::ranges::all_of(tree::RootsOf(record.checkpoint), is_hash) || !IsWithinLimits(record)) {
    return Refuse(v1::Error::INVALID_REQUEST, "that is not a cluster as Save described it");
  }
  absl::Status status = CheckMachineVersion(tree::MachineVersionOf(record.checkpoint));
  status.Update(host.journal.Read([&](const tree::Tree& tree) {
    const auto can_run = [&](const auto& each) { return CanKeep(tree, each.second, record.node); };
    // Nothing of its past is replayed, so like an import it can begin again on other processors.
    if (std::ranges::none_of(tree.hosts(), can_run)) record.node.clear_amd64_signature();
    if (std::ranges::any_of(tree.hosts(), can_run)) return absl::OkStatus();
    return tree::CheckCanRun(host.journal.host(), record.node);
  }));
  RETURN_IF_ERROR(WithContext(status, "cannot restore cluster " + record.node.id()));
  return record;
}

bool HasBlobsOf(const CreateParts& host, const tree::RestoreRequest& record) {
  return std::ranges::all_of(tree::RootsOf(record.checkpoint),
                             [&](const std::string& root) { return host.storage.Has(root); });
}

// Loads the checkpoint, which checks it, and leaves it only the tasks that a fork would inherit.
// The rest is about requests to another fleet.
absl::Status AdoptCheckpoint(const CreateParts& host, tree::RestoreRequest& record) {
  ASSIGN_OR_RETURN(LoadedCut cut,
                   host.replayer.LoadFromClient(std::shared_ptr(host.engine), record.checkpoint));
  if (!DescribesCut(record, cut)) {
    return Refuse(v1::Error::INVALID_REQUEST, "the record of cluster {} does not fit its state",
                  record.node.id());
  }
  record.node.set_memory_bytes(cut.memory_bytes);
  cut.tasks = cut.tasks.Inherited();
  record.checkpoint.clear_tasks();
  return SaveTasks(host.storage, cut, record.checkpoint);
}

absl::Status AdoptWithinBudget(const CreateParts& host, tree::RestoreRequest& record) {
  const absl::StatusOr<uint64_t> bytes = CheckMayOpen(host, tree::RootsOf(record.checkpoint));
  RETURN_IF_ERROR(WithContext(bytes.status(), "cannot restore cluster " + record.node.id()));
  if (*bytes <= kSmallImportBytes) return AdoptCheckpoint(host, record);
  const auto slot = host.large_imports.Take();
  return AdoptCheckpoint(host, record);
}

// A cluster whose clock stands still stays on disk, so it needs no room in memory.
std::string ChooseKeeper(const tree::Tree& tree, const tree::RestoreRequest& record) {
  std::set<std::tuple<bool, size_t, std::string>> ranked;
  for (const auto& [name, each] : tree.hosts()) {
    if (!CanKeep(tree, each, record.node)) continue;
    const bool lacks_it = std::ranges::count(record.checkpoint.hosts(), name) == 0;
    ranked.emplace(lacks_it, tree.OwnedBy(name).size(), name);
  }
  return ranked.empty() ? "" : std::get<std::string>(*ranked.begin());
}

// Gives the cluster an owner, and pauses it if no host has room for it to run. Keep the result
// until it is recorded. From then on the owner counts the cluster itself.
absl::StatusOr<std::optional<GroupPlacer::GroupReservation>> PlaceRestored(
    const CreateParts& host, tree::RestoreRequest& record) {
  tree::Settings& settings = *record.node.mutable_settings();
  if (!settings.paused() && !settings.stepped() && !record.idle) {
    tree::Node like = record.node;
    like.clear_id();
    like.clear_parent_id();
    auto room = host.placer.Find(PlacementRequestFor(like, 1, {}, settings));
    if (room.ok()) record.node.set_owner(room->members()[0].owner);
    if (room.ok()) return std::optional(*std::move(room));
    if (!absl::IsResourceExhausted(room.status())) return room.status();
    settings.set_paused(true);
  }
  record.node.set_owner(
      host.journal.Read([&](const tree::Tree& tree) { return ChooseKeeper(tree, record); }));
  return std::nullopt;
}

bool IsRestored(const tree::Node& node, const tree::RestoreRequest& saved, bool may_be_resaved) {
  return tree::WasRestoredFrom(node, saved) ||
         (may_be_resaved && node.settings().restored() && tree::IsSameLife(node, saved.node));
}

absl::Status BeyondMending(const tree::ClusterId& id) {
  return Refuse(
      v1::Error::DATA_LOSS,
      "cluster {} has gone on since it was restored, and the hosts have lost data that "
      "it needs. Prune the clusters that `coppice check` names, and run the restore again",
      id);
}

// Takes out of `restored` the clusters that may lack the backup's own checkpoint, so that they are
// sent again. It refuses if one has lost a later checkpoint, which the backup would not mend.
absl::Status RemoveLost(const CreateParts& host,
                        const std::map<tree::ClusterId, tree::RestoreRequest>& records,
                        google::protobuf::RepeatedPtrField<std::string>& restored) {
  google::protobuf::RepeatedPtrField<std::string> kept;
  for (const tree::ClusterId& id : restored) {
    const Presence data = FindDataOf(host.journal, host.storage, id);
    const absl::StatusOr<tree::Node> node = host.journal.Get(id);
    const std::optional<tree::Checkpoint> latest = LatestCheckpoint(host.journal, id);
    const tree::RestoreRequest& saved = records.at(id);
    if (!data.is_found() && node.ok() && tree::WasRestoredFrom(*node, saved) && latest &&
        latest->manifest() == saved.checkpoint.manifest()) {
      continue;
    }
    if (data.is_absent() && node.ok()) return BeyondMending(id);
    *kept.Add() = id;
  }
  restored.Swap(&kept);
  return absl::OkStatus();
}

// Visits the live clusters, cold or not, whose ids the request's page answers for.
absl::Status VisitPage(tree::Journal& journal, const v1::PlanRestoreRequest& page,
                       absl::FunctionRef<void(const tree::Node&)> visit) {
  const std::optional<int64_t> changed = journal.Read([&](const tree::Tree& tree) {
    const auto is_in_page = [&](const tree::Node* node) {
      return page.through().empty() || node->id() <= page.through();
    };
    for (auto slice = tree.SliceAfter(page.after()); !slice.empty() && is_in_page(slice[0]);
         slice = tree.SliceAfter(slice.back()->id())) {
      for (const tree::Node* node : slice) {
        if (is_in_page(node) && !node->pruned()) visit(*node);
      }
    }
    return tree.cold_clusters() > 0 ? std::optional(tree.RevisionOf(tree::keys::kChanged))
                                    : std::nullopt;
  });
  if (!changed) return absl::OkStatus();
  return WithEtcd([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const int64_t revision, journal.RevisionToRead(*changed));
    return journal.VisitColdBetween(page.after(), page.through(), revision, visit);
  });
}

}  // namespace

absl::StatusOr<tree::Environment> FromSaved(const CreateParts& host, const std::string& bytes) {
  v1::SavedCluster saved;
  if (!saved.ParseFromString(bytes)) saved.Clear();  // ParseSaved refuses an empty one.
  ASSIGN_OR_RETURN(tree::RestoreRequest record, ParseSaved(host, saved));
  record.checkpoint.clear_replaced();
  record.checkpoint.clear_is_short_of_copies();
  record.checkpoint.clear_is_archived();
  if (!HasBlobsOf(host, record)) {
    return Refuse(v1::Error::NOT_FOUND, "this host lacks some pages of the saved cluster");
  }
  RETURN_IF_ERROR(AdoptWithinBudget(host, record));
  tree::Environment source;
  source.set_name(record.node.environment());
  *source.mutable_machines() = record.node.machines();
  *source.mutable_checkpoint() = record.checkpoint;
  return source;
}

absl::StatusOr<v1::PlanRestoreReply> PlanRestore(const CreateParts& host,
                                                 const v1::PlanRestoreRequest& request) {
  for (const std::string& bound : {request.after(), request.through()}) {
    if (bound.empty() || tree::IsClusterId(bound)) continue;
    return Refuse(v1::Error::INVALID_REQUEST, "a page must begin and end at clusters' ids");
  }
  RETURN_IF_ERROR(host.router.CatchUp());
  std::map<tree::ClusterId, tree::RestoreRequest> records;
  for (const v1::SavedCluster& saved : request.saved()) {
    ASSIGN_OR_RETURN(const tree::RestoreRequest record, ParseSaved(host, saved));
    records[record.node.id()] = record;
  }
  // The ids of clusters that have just been pruned are free once their records have gone.
  RETURN_IF_ERROR(WithEtcd([&] { return host.journal.Collect(); }));
  const std::set of_other_series(request.of_other_series().begin(),
                                 request.of_other_series().end());
  v1::PlanRestoreReply reply;
  size_t others = 0;
  tree::ClusterId other;
  RETURN_IF_ERROR(VisitPage(host.journal, request, [&](const tree::Node& node) {
    const auto record = records.find(node.id());
    const bool may_be_resaved = request.has_resaved() && !of_other_series.contains(node.id());
    if (record != records.end() && IsRestored(node, record->second, may_be_resaved)) {
      reply.add_restored(node.id());
    } else if (others++ == 0) {
      other = node.id();
    }
  }));
  if (others > 0) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "the fleet is not empty: {}{} of its clusters, such as {}, did not come from this "
        "backup. Restore into a new fleet, or prune them",
        request.through().empty() ? "" : "at least ", others, other);
  }
  host.journal.Read([&](const tree::Tree& tree) {
    for (const auto& [name, each] : tree.hosts()) {
      if (tree.IsAlive(name) && !tree.IsDrained(name)) reply.add_addresses(each.address());
    }
  });
  if (request.through().empty()) {
    // Whatever the client is, a backup must not take what has yet to come back for given up.
    const std::string begun = tree::kRestoreBegunMark;
    RETURN_IF_ERROR(WithEtcd([&] { return host.journal.SetBackupMarks({&begun, 1}); }).status());
  }
  RETURN_IF_ERROR(RemoveLost(host, records, *reply.mutable_restored()));
  return reply;
}

absl::StatusOr<v1::RestoreReply> Restore(const CreateParts& host, const v1::RestoreRequest& request,
                                         const tree::Attempt& attempt) {
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(tree::RestoreRequest record, ParseSaved(host, request.saved()));
  const AsyncStore::Hold hold = host.storage.TakeHoldToWrite();
  v1::RestoreReply reply;
  if (!HasBlobsOf(host, record)) return reply;
  RETURN_IF_ERROR(AdoptWithinBudget(host, record));
  ASSIGN_OR_RETURN(
      const Replicator::Spread spread,
      host.replicator.Replicate(tree::RootsOf(record.checkpoint), Replicator::Need::kMostCopies));
  record.checkpoint.mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());

  tree::Settings& settings = *record.node.mutable_settings();
  settings.set_paused(settings.paused() || request.paused());
  settings.clear_reseeded();  // It has had its entropy.
  settings.clear_expected();
  settings.clear_unrecorded();
  settings.set_may_move(true);
  SetTimeToLive(settings, 0);  // That was by another fleet's clock.
  settings.set_restored(true);
  ASSIGN_OR_RETURN(const auto room, PlaceRestored(host, record));

  const bool was_present = host.journal.Get(record.node.id()).ok();
  RETURN_IF_ERROR(WithEtcd([&] { return host.journal.Restore(record, attempt); }));
  if (was_present && FindDataOf(host.journal, host.storage, record.node.id()).is_absent()) {
    return BeyondMending(record.node.id());
  }
  FaultPoint("restore.recorded");
  *reply.mutable_cluster() =
      host.journal.Read([&](const tree::Tree& tree) { return Describe(tree, record.node.id()); });
  return reply;
}

}  // namespace coppice::api
