// Whether a cluster could be rebuilt without its RAM, and what a host does before it gives that up.

#include <spdlog/spdlog.h>

#include "host/recovery/replay_data.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/patience.h"
#include "tree/needs.h"
#include "tree/replay_plan.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kSecureAgainAfter{1};

// The contents of the checkpoint that the cluster's replay starts from, or else an empty string.
std::string StartOf(const tree::Tree& tree, const tree::Node* node) {
  for (tree::PositionKey limit = tree::kForever; node != nullptr;
       node = tree.Find(node->parent_id())) {
    if (const auto* found = tree.LatestCheckpoint(node->id(), limit))
      return tree::ContentsOf(*found);
    limit = tree::KeyOf(node->origin());
  }
  return "";
}

// Enough of the cluster's living descendants on other hosts to need all that any of those may share
// with it. Of those that start from one checkpoint, the last to leave it needs most of its inputs.
std::vector<tree::ClusterId> FarDescendants(const tree::Tree& tree, const tree::ClusterId& id,
                                            const std::string& self) {
  std::map<std::string, std::pair<tree::PositionKey, tree::ClusterId>> last_by_start;
  for (const tree::ClusterId& child : tree.Children(id)) {
    const tree::PositionKey cut = tree::KeyOf(tree.Find(child)->origin());
    for (const tree::Node* node : tree.Subtree(child)) {
      if (node->pruned() || node->owner() == self) continue;
      auto& last = last_by_start[StartOf(tree, node)];
      last = std::max(last, {cut, node->id()});
    }
  }
  std::vector<tree::ClusterId> ids;
  ids.reserve(last_by_start.size());
  for (const auto& [start, last] : last_by_start) ids.push_back(last.second);
  return ids;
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
  const absl::StatusOr<tree::ReplayPlan> recipe = PlanToHorizon(journal_, id);
  if (absl::IsDataLoss(recipe.status())) return Danger::kDamaged;
  if (absl::IsNotFound(recipe.status())) return Danger::kNone;
  RETURN_IF_ERROR(recipe.status());
  Danger worst = Danger::kNone;
  for (const std::string& root : ObjectsOf(*recipe)) {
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
    // To look for an archived checkpoint is to fetch it, and only RAM could mend it.
    const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, id);
    if (latest && latest->is_archived() && cluster_table_.IsUnloaded(id)) continue;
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

absl::Status StoreMaintenance::SecureStoredCopies(const tree::ClusterId& id) {
  return MendStoredCopies(id).status();
}

absl::StatusOr<bool> StoreMaintenance::MendStoredCopies(const tree::ClusterId& id) {
  const absl::StatusOr<tree::ReplayPlan> recipe = PlanToHorizon(journal_, id);
  if (absl::IsNotFound(recipe.status())) return true;
  if (absl::IsDataLoss(recipe.status())) return false;
  RETURN_IF_ERROR(recipe.status());
  ObjectsToVerify objects = ListObjectsToVerify(journal_, id, *recipe);
  if (has_scrubbed_to_stop_) {
    std::erase_if(objects.roots, [&](const std::string& root) { return storage_.Has(root); });
  }

  bool is_whole = true;
  for (const auto& root : storage_.ListUnverified(objects.roots, objects.base, objects.likely)) {
    // A verification ends at the first damaged blob, and a pull trusts those that are unread.
    Blocking([&] { return storage_.store().ScrubIfSuspect(); }).IgnoreError();
    const absl::Status mended = storage_.Pull(root, {.falls_back_on_ram = true}).status();
    is_whole &= mended.ok();
    if (mended.ok() || IsBlobUnheld(mended)) continue;  // Then RAM has no more pages to give.
    return absl::UnavailableError(
        fmt::format("this host's memory may have the last copy of a page of cluster {}: {}", id,
                    std::string(mended.message())));
  }
  return is_whole;
}

absl::Status StoreMaintenance::SaveOriginOfForks(const Remains& remains) {
  LoadedCut cut{.cut = std::make_shared<CutHandle>(remains.engine, remains.life.id),
                .tasks = remains.tasks.Inherited()};
  engine::Request request;
  request.mutable_take_cut()->set_cluster(remains.engine_id);
  request.mutable_take_cut()->set_cut(cut.cut->id());
  const absl::StatusOr<engine::Reply> reply = remains.engine->Call(std::move(request));
  if (!reply.ok()) return absl::OkStatus();  // The engine has it no more.
  cut.position = ToRecord(reply->cut_taken().position());
  const bool is_an_origin = journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::any_of(tree.Children(remains.life.id), [&](const tree::ClusterId& child) {
      return IsAt(cut, tree.Find(child)->origin());
    });
  });
  if (!is_an_origin) return absl::OkStatus();
  const absl::Status saved = checkpointer_.TakeLastCopyAt(remains.life, cut);
  return absl::IsUnavailable(saved) || absl::IsResourceExhausted(saved) ? saved : absl::OkStatus();
}

void StoreMaintenance::SecureDescendants(LoadedCluster& pruned, const absl::Status& why) {
  const auto list = [this, id = pruned.id()] {
    return journal_.Read(
        [&](const tree::Tree& tree) { return FarDescendants(tree, id, journal_.host().name()); });
  };
  if (list().empty()) return;
  const Remains remains{pruned.life(), pruned.engine(), pruned.engine_id(), pruned.tasks().Snap()};
  Spawn([this, list, remains, pages = pruned.EndButKeepPages(why)] {
    for (bool has_warned = false;; Sleep(kSecureAgainAfter)) {
      absl::Status status;
      bool are_all_whole = true;
      bool are_all_alive = true;  // One that was pruned meanwhile did not stand for its siblings.
      for (const tree::ClusterId& id : list()) {
        const auto turn = turns_.Take("secure descendants");
        const absl::StatusOr<bool> is_whole = MendStoredCopies(id);
        status.Update(is_whole.status());
        are_all_whole &= is_whole.value_or(true);
        are_all_alive &= journal_.Get(id).ok();
      }
      // Memory has pages, but no manifest or input that is lost. A new checkpoint needs neither.
      if (!are_all_whole) status.Update(SaveOriginOfForks(remains));
      if (status.ok() && are_all_alive) return NoteGarbage();
      if (status.ok() || std::exchange(has_warned, true)) continue;
      spdlog::warn("a pruned cluster's pages stay for now: {}", std::string(status.message()));
    }
  });
}

absl::Status StoreMaintenance::RepairBeforeMoving(const tree::ClusterId& id) {
  { const auto wait = turns_.Take("repair"); }
  if (NeedsRepair()) Repair().IgnoreError();  // What follows says whether it matters.
  Dangers of_objects;
  ASSIGN_OR_RETURN(const Danger danger, DangerTo(id, of_objects));
  if (danger != Danger::kDamaged) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("cluster {} stays, since its host's memory may have the last copy of it", id));
}

// Also among other hosts, since those may be drained or down, or have had the same accident.
absl::Status StoreMaintenance::ScrubBeforeStopping() {
  if (has_scrubbed_to_stop_ || cluster_table_.AllOpen().empty()) return absl::OkStatus();
  const bool is_alone =
      journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; });
  absl::Status read = Blocking([&] { return storage_.store().Scrub(); }).status();
  // A scrub passes over packs that fail to read. Another host's copy then counts only once read.
  if (read.ok() && !is_alone && MayHaveLastCopy()) read = storage_.store().Doubt();
  if (!read.ok()) {
    is_retry_due_ = true;
    const auto is_secured = [&](const LoadedClusterPtr& cluster) {
      return SecureStoredCopies(cluster->id()).ok();
    };
    if (!is_alone && std::ranges::all_of(cluster_table_.AllOpen(), is_secured)) {
      return absl::OkStatus();
    }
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
  // A store that cannot be repaired matters only to the clusters that no other host can rebuild.
  if (NeedsRepair() && !Repair().ok()) is_retry_due_ = true;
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

absl::Status StoreMaintenance::Rescue() {
  const auto turn = turns_.Take("rescue");
  if (!MayHaveLastCopy()) return absl::OkStatus();
  absl::Status status;
  for (const LoadedClusterPtr& cluster : cluster_table_.AllOpen()) {
    const absl::Status rescued = Rescue(cluster);
    if (rescued.ok() || absl::IsDataLoss(rescued) || !cluster->is_open()) {
      cluster->End(absl::UnavailableError("its host is leaving"));
    } else {
      status.Update(absl::UnavailableError(fmt::format("cluster {} may be lost: {}", cluster->id(),
                                                       std::string(rescued.message()))));
    }
  }
  return status;
}

absl::Status StoreMaintenance::Rescue(const LoadedClusterPtr& cluster) {
  const auto is_safe = [&] {
    Dangers of_objects;
    return DangerTo(cluster->id(), of_objects).value_or(Danger::kDamaged) != Danger::kDamaged;
  };
  if (is_safe()) return absl::OkStatus();
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::PAUSE));
  const AsyncStore::Hold hold = storage_.TakeHold();
  // No replay can recompute it, since the cluster's history is what is damaged.
  if (cluster->tasks().HasDamagedOutput()) cluster->tasks().GiveUpDamagedOutput();
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*cluster));
  ASSIGN_OR_RETURN(tree::Checkpoint saved, Save(cut, /*background=*/false));
  // That may have mended the checkpoint which the journal names.
  if (is_safe()) return absl::OkStatus();

  RETURN_IF_ERROR(SaveTasks(storage_, cut, saved));
  // A save takes the store's word for the pages that it has.
  for (const std::string& root : storage_.ListUnverified(tree::RootsOf(saved), "", {})) {
    Blocking([&] { return storage_.store().ScrubIfSuspect(); }).IgnoreError();
    RETURN_IF_ERROR(storage_.Pull(root, {.falls_back_on_ram = true}).status());
  }
  RETURN_IF_ERROR(notes_.AddLead(cluster->life(), saved));
  spdlog::critical(
      "this host had the last copy of cluster {}, and may record it no more. It has saved it, and "
      "the cluster comes back once this host serves again",
      cluster->id());
  return absl::OkStatus();
}

}  // namespace coppice
