// Whether a cluster could be rebuilt without its RAM, and what a host does before it gives that up.

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/patience.h"
#include "store/checkpoints.h"
#include "store/hash_list.h"

namespace coppice {
namespace {

absl::Status WriteExport(BlobStore& store, const Hash& checkpoint,
                         const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(const std::string list, MakeHashList(store, checkpoint));
  RETURN_IF_ERROR(ExportFolder(store, checkpoint, folder));
  RETURN_IF_ERROR(WriteFile(folder / kHashListName, list));
  const FileDescriptor written(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  return syncfs(written.get()) == 0 ? absl::OkStatus() : FileError(errno, "sync", folder);
}

}  // namespace

bool StoreMaintenance::HasMetDamage() const {
  const Store::Usage usage = storage_.store().usage();
  return usage.damaged_blobs + usage.failed_reads > 0;
}

bool StoreMaintenance::MayHaveLastCopy() {
  return HasMetDamage() && !cluster_table_.AllOpen().empty() &&
         !std::ranges::all_of(HeldRoots(), [&](const auto& root) { return storage_.Has(root); });
}

// A host that is down may have been so when the object was made, and never have had it.
StoreMaintenance::Danger StoreMaintenance::DangerToObject(const std::string& root) {
  const Presence presence = storage_.Find(root);
  if (presence.is_found()) return Danger::kNone;
  const std::optional<Hash> hash = HashFromBytes(root);
  if (presence.is_absent() || !hash) return Danger::kDamaged;
  const bool is_spoilt_here =
      (HasMetDamage() && storage_.store().Lists(*hash)) ||
      absl::IsUnavailable(Blocking([&] { return storage_.store().Find(*hash); }));
  return is_spoilt_here ? Danger::kDamaged : Danger::kOutOfReach;
}

absl::StatusOr<StoreMaintenance::Danger> StoreMaintenance::DangerTo(const tree::ClusterId& id,
                                                                    Dangers& of_objects) {
  const absl::StatusOr<tree::ReplayPlan> recipe = WithEtcd([&] { return journal_.RecipeFor(id); });
  if (absl::IsDataLoss(recipe.status())) return Danger::kDamaged;
  if (absl::IsNotFound(recipe.status())) return Danger::kNone;
  RETURN_IF_ERROR(recipe.status());
  std::vector<std::string> roots = tree::RootsOf(recipe->checkpoint);
  for (const tree::ReplayPlan::Segment& segment : recipe->segments) {
    for (const tree::Input& input : segment.inputs) {
      if (!input.blob().empty()) roots.push_back(input.blob());
    }
  }
  Danger worst = Danger::kNone;
  for (const std::string& root : roots) {
    if (worst == Danger::kDamaged) break;
    if (!of_objects.contains(root)) of_objects[root] = DangerToObject(root);
    worst = std::max(worst, of_objects[root]);
  }
  return worst;
}

std::vector<std::pair<tree::ClusterId, StoreMaintenance::Danger>> StoreMaintenance::Endangered(
    Findings& findings) {
  if (std::ranges::all_of(Roots(), [&](const auto& root) { return storage_.Has(root); })) return {};
  std::vector<std::pair<tree::ClusterId, Danger>> endangered;
  Dangers of_objects;
  for (const tree::ClusterId& id : cluster_table_.Hosted()) {
    const absl::StatusOr<Danger> danger = DangerTo(id, of_objects);
    if (absl::IsUnavailable(danger.status())) {
      findings.problems.push_back(fmt::format("the checkpoint of cluster {} was not examined: {}",
                                              id, std::string(danger.status().message())));
      findings.has_unsaved_cluster |= storage_.store().usage().damaged_blobs > 0;
      break;  // The others would wait for etcd as long.
    }
    if (danger.ok() && *danger != Danger::kNone) endangered.emplace_back(id, *danger);
  }
  return endangered;
}

absl::Status StoreMaintenance::RepairAndRecover(std::span<const tree::ClusterId> ids,
                                                const absl::Status& why) {
  RETURN_IF_ERROR(Repair().status());
  Dangers of_objects;
  for (const tree::ClusterId& id : ids) {
    const LoadedClusterPtr cluster = cluster_table_.Find(id);
    if (cluster == nullptr) continue;
    ASSIGN_OR_RETURN(const Danger danger, DangerTo(id, of_objects));
    if (danger == Danger::kNone) cluster->End(why);
  }
  return absl::OkStatus();
}

// Also among other hosts, since those may be drained or down, or have had the same accident.
absl::Status StoreMaintenance::ScrubBeforeStopping() {
  if (has_scrubbed_to_stop_ || cluster_table_.AllOpen().empty()) return absl::OkStatus();
  if (const absl::Status read = Blocking([&] { return storage_.store().Scrub(); }).status();
      !read.ok()) {
    return absl::UnavailableError(
        fmt::format("its clusters may be lost, since its store cannot be read: {}",
                    std::string(read.message())));
  }
  has_scrubbed_to_stop_ = true;
  is_retry_due_ |= !storage_.store().Doubt().ok();
  return absl::OkStatus();
}

absl::Status StoreMaintenance::RepairBeforeStopping() {
  RETURN_IF_ERROR(ScrubBeforeStopping());
  absl::Status saved = WhileJournalAnswers(journal_, [this] { return SaveLastCopies(); });
  const absl::Status health = journal_.Health();
  if (saved.ok() || health.ok()) return saved;
  RefetchIfDamaged();
  if (!MayHaveLastCopy()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "a running cluster may be lost, since the store is damaged, and no new checkpoint can be "
      "recorded: {}",
      std::string(health.message())));
}

void StoreMaintenance::RefetchIfDamaged() {
  if (storage_.store().usage().damaged_blobs == 0) return;
  Findings ignored;  // What stays damaged matters only if a cluster needs it.
  Refetch(HeldRoots(), /*damaged=*/true, ignored);
}

absl::Status StoreMaintenance::SaveLastCopies() {
  { const auto wait = turns_.Take("repair"); }
  if (NeedsRepair()) RETURN_IF_ERROR(Repair().status());
  if (!IsRepairOwed()) return absl::OkStatus();
  const auto turn = turns_.Take("repair");
  RefetchIfDamaged();
  Findings findings;
  for (const auto& [id, danger] : Endangered(findings)) {
    // What this host never had was confirmed on others, which may merely be stopping too.
    if (danger != Danger::kDamaged || cluster_table_.Find(id) == nullptr) continue;
    ReplaceCheckpoint(id, danger, findings);
  }
  NoteOutcome(findings);
  if (findings.problems.empty()) return absl::OkStatus();
  return {
      findings.has_unsaved_cluster ? absl::StatusCode::kUnavailable : absl::StatusCode::kDataLoss,
      "a running cluster may be lost, since " + findings.problems[0]};
}

absl::Status StoreMaintenance::Rescue(const std::filesystem::path& folder) {
  const auto turn = turns_.Take("rescue");
  if (!MayHaveLastCopy()) return absl::OkStatus();
  absl::Status status;
  for (const LoadedClusterPtr& cluster : cluster_table_.AllOpen()) {
    const absl::Status rescued = Rescue(cluster, folder);
    if (rescued.ok() || absl::IsDataLoss(rescued) || !cluster->is_open()) {
      cluster->End(absl::UnavailableError("its host is leaving"));
    } else {
      status.Update(absl::UnavailableError(fmt::format("cluster {} may be lost: {}", cluster->id(),
                                                       std::string(rescued.message()))));
    }
  }
  return status;
}

absl::Status StoreMaintenance::Rescue(const LoadedClusterPtr& cluster,
                                      const std::filesystem::path& folder) {
  const auto is_safe = [&] {
    Dangers of_objects;
    return DangerTo(cluster->id(), of_objects).value_or(Danger::kDamaged) != Danger::kDamaged;
  };
  if (is_safe()) return absl::OkStatus();
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::PAUSE));
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*cluster));
  ASSIGN_OR_RETURN(const tree::Checkpoint saved, Save(cut, /*background=*/false));
  if (is_safe())
    return absl::OkStatus();  // That has mended the checkpoint which the journal names.

  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(saved.manifest()));
  const std::filesystem::path path =
      folder / fmt::format("{}-{}", cluster->id(), cut.position.instant_ns());
  RETURN_IF_ERROR(Blocking([&] { return WriteExport(storage_.fleet(), manifest, path); }));
  spdlog::critical(
      "this host had the last copy of cluster {0}, and may record it no more. It is exported to "
      "{1}, and `coppice import {1}` runs it again",
      cluster->id(), path.string());
  return absl::OkStatus();
}

}  // namespace coppice
