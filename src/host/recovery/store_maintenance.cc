#include "host/recovery/store_maintenance.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "engine/wall_clock.h"
#include "host/blobs/holders.h"
#include "host/rpc/background.h"

namespace coppice {
namespace {

// After a collection, the next waits this many times the CPU time that it took. Most of its wall
// time is spent waiting for saves, which is just when the disk fills fastest.
constexpr int kRestFactor = 20;
// A store in steady use always has a little garbage, which costs as much to collect as a lot does.
constexpr int kRestFactorInSteadyUse = 60;
// With less on the disk than this, garbage can wait.
constexpr uint64_t kSmallStoreBytes = 1_GiB;
// The engine frees a dropped cluster's pages a little later, so one collection may come too soon.
constexpr int kQuietCollections = 3;
// On a full disk, collections are this far apart, or as far as the CPU time that they take.
constexpr std::chrono::milliseconds kUrgentRest{100};
constexpr std::chrono::milliseconds kLookForRoomEvery{5};
// The rest before a failed repair is tried again doubles from the first of these to the second.
constexpr WallClock::duration kShortestRetryRest = std::chrono::seconds(1);
constexpr WallClock::duration kLongestRetryRest = std::chrono::seconds(16);
// While the packs that were found at the start are pinned, collections are at most this far apart.
constexpr std::chrono::seconds kTryToUnpinEvery{5};

bool IsAlone(const tree::Tree& tree) { return tree.hosts().size() == 1; }

std::optional<std::pair<tree::ClusterId, tree::Position>> FindCheckpoint(const tree::Tree& tree,
                                                                         const std::string& root) {
  for (const tree::ClusterId& id : tree.store_roots().ListNamers(root)) {
    const auto own = tree.checkpoints().find(id);
    if (own == tree.checkpoints().end()) continue;
    for (const auto& [key, checkpoint] : own->second) {
      if (checkpoint.manifest() != root && checkpoint.tasks() != root) continue;
      return std::pair(id, checkpoint.position());
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> StoreMaintenance::Roots() const { return journal_.ListStoreRoots(Sleep); }

bool StoreMaintenance::IsNamed(const std::string& root) const {
  return journal_.Read([&](const tree::Tree& tree) { return tree.store_roots().contains(root); });
}

LocalReplicas::Summary StoreMaintenance::SummarizeRoots() {
  LocalReplicas::Summary roots = copies_.Summarize();
  roots.unnamed.merge(replicas_.Roots());
  roots.unnamed.merge(notes_.Roots());
  roots.unnamed.merge(HeldOutput::OfThisProcess().Roots());
  return roots;
}

absl::Status StoreMaintenance::CollectIfDue(const std::shared_ptr<EngineLink>& engine) {
  const uint64_t disk_bytes = storage_.store().usage().disk_bytes;
  const LocalReplicas::Summary roots = SummarizeRoots();
  // The rest grows with the store, and the store with the rest. This keeps the two from spiralling.
  const bool pressing =
      disk_bytes > kSmallStoreBytes &&
      (disk_bytes > collected_disk_bytes_ * 3 / 2 || roots.size() < collected_roots_.size() / 2);
  most_clusters_ = std::max(most_clusters_, cluster_table_.CountOpen());
  const bool was_full = collections_ < hurried_until_;
  if (!pressing && !was_full && IsResting(disk_bytes)) return absl::OkStatus();
  // On a full disk nothing grows, so there is no sign of the pages that running clusters let go.
  const bool due = MayHaveGarbage(roots) || IsDiskFull();
  return due ? Collect(engine) : absl::OkStatus();
}

bool StoreMaintenance::IsResting(uint64_t disk_bytes) const {
  const bool grew_a_little =
      disk_bytes > collected_disk_bytes_ && disk_bytes < collected_disk_bytes_ * 3 / 2;
  const bool many_left = cluster_table_.CountOpen() <= most_clusters_ / 2;
  // Admission takes garbage for room that is in use, so little may be left where room is short.
  const bool is_steady = grew_a_little && !many_left &&
                         Blocking([&] { return storage_.store().FreeBytes(); }) > disk_bytes;
  const int factor = is_steady ? kRestFactorInSteadyUse : kRestFactor;
  return WallClock::now() < collected_at_ + collection_cpu_ * factor;
}

bool StoreMaintenance::MayHaveGarbage(const LocalReplicas::Summary& roots) const {
  if (storage_.store().found_packs_pinned() &&
      WallClock::now() > collected_at_ + kTryToUnpinEvery) {
    return true;
  }
  return collections_since_garbage_ < kQuietCollections || roots != collected_roots_ ||
         storage_.store().usage().disk_bytes != collected_disk_bytes_;
}

absl::Status StoreMaintenance::MakeRoom(const std::shared_ptr<EngineLink>& engine) {
  // Those who wait together share collections.
  const uint64_t enough = collections_ + kQuietCollections + 1;
  while (IsDiskFull()) {
    const auto turn = turns_.Take("make room");
    if (collections_ >= enough || !MayHaveGarbage(SummarizeRoots())) break;
    Sleep(next_urgent_collection_ - WallClock::now());
    // The journal names a pruned cluster's checkpoints until it is collected too.
    WithEtcd([&] { return journal_.Collect(); }).IgnoreError();
    RETURN_IF_ERROR(Collect(engine));
    hurried_until_ = collections_ + kQuietCollections;
  }
  return absl::OkStatus();
}

void StoreMaintenance::AwaitRoom(std::shared_ptr<EngineLink> engine) {
  if (!IsDiskFull()) return;
  const auto ended = std::make_shared<bool>(false);
  Spawn([this, engine = std::move(engine), ended] {
    MakeRoom(engine).IgnoreError();
    *ended = true;
  });
  do {
    Sleep(kLookForRoomEvery);
  } while (!*ended && IsDiskFull());
}

bool StoreMaintenance::IsDiskFull() {
  return Blocking([&] { return storage_.store().IsFull(); });
}

absl::Status StoreMaintenance::Collect(const std::shared_ptr<EngineLink>& engine) {
  // Waiting for the store's lock would hold a spare thread, and a collection needs more of those.
  const auto turn = turns_.Take("collect");
  const uint64_t disk_bytes_before = storage_.store().usage().disk_bytes;
  ++collections_since_garbage_;
  const auto find_roots = [&]() -> absl::StatusOr<std::vector<Hash>> {
    const std::string state_of_hosts = journal_.Read(holders::StateOfHosts);
    LocalReplicas::Summary summary;
    ASSIGN_OR_RETURN(std::vector<Hash> roots, copies_.Roots(summary));
    // A full disk takes the notes only after the collection.
    const absl::Status noted = notes_.Save();
    if (!absl::IsResourceExhausted(noted)) RETURN_IF_ERROR(noted);
    UnpinIfAccountedFor();
    // What is below a branch can only be found once that is in the store.
    Blocking([&] { return storage_.fleet().Flush(); }).IgnoreError();
    engine::Request request;
    request.mutable_keep_stored();
    RETURN_IF_ERROR(engine->Call(std::move(request)).status());
    std::set<std::string> unnamed = replicas_.Roots();
    unnamed.merge(notes_.Roots());
    unnamed.merge(HeldOutput::OfThisProcess().Roots());
    for (const std::string& root : unnamed) {
      ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(root));
      summary.unnamed.insert(root);
    }
    // A copy that was surplus before those waits may be the last one now.
    if (journal_.Read(holders::StateOfHosts) != state_of_hosts) {
      for (const std::string& root : Roots()) {
        ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(root));
      }
    }
    collected_roots_ = std::move(summary);
    return roots;
  };
  WallDuration cpu;
  const auto collect = [&] {
    const WallDuration before = ThreadCpuTime();
    absl::Status collected = storage_.store().Collect([&] { return OnLoop(find_roots); });
    cpu = ThreadCpuTime() - before;
    return collected;
  };
  absl::Status status = Blocking([&] { return InBackground(collect); });

  // What was held or not yet freed this time may be garbage the next, so go on until none is found.
  collected_disk_bytes_ = storage_.store().usage().disk_bytes;
  if (!status.ok() || collected_disk_bytes_ != disk_bytes_before) NoteGarbage();
  collected_at_ = WallClock::now();
  collection_cpu_ = cpu;
  most_clusters_ = 0;
  next_urgent_collection_ = WallClock::now() + std::max<WallDuration>(cpu, kUrgentRest);
  if (status.ok()) ++collections_;
  if (disk_bytes_before > kSmallStoreBytes) {
    spdlog::info("collected the store from {} to {} MiB, with {:.3f} s of CPU time",
                 disk_bytes_before / 1_MiB, collected_disk_bytes_ / 1_MiB,
                 std::chrono::duration<double>(cpu).count());
  }
  return status;
}

// An object that is whole nowhere may have its top in a pack that is missing, and the rest here.
void StoreMaintenance::UnpinIfAccountedFor() {
  if (!storage_.store().found_packs_pinned()) return;
  const bool is_first_look = !unaccounted_;
  std::vector<std::string> roots = is_first_look ? Roots() : *unaccounted_;
  if (!is_first_look) std::erase_if(roots, [&](const std::string& root) { return !IsNamed(root); });
  // Even a store that starts empty may have packs put back, the top of an object last.
  roots = replicator_.FindUnheld(roots);
  // In a fleet, the hosts that have it are most likely still starting, and surveys report it.
  is_retry_due_ |= !roots.empty() && is_first_look && journal_.Read(IsAlone);
  // What is left of one that lacks only pages is kept by marking.
  std::erase_if(roots, [&](const std::string& root) {
    const std::optional<Hash> hash = HashFromBytes(root);
    return hash && storage_.store().Lists(*hash) &&
           Blocking([&] { return storage_.store().CanReadAllBranches(*hash); });
  });
  unaccounted_ = std::move(roots);
  if (unaccounted_->empty() && copies_.KnowsAllClaims()) {
    storage_.store().UnpinFoundPacks();
    NoteGarbage();
  }
}

void StoreMaintenance::Recheck() {
  const Store::Usage before = storage_.store().usage();
  if (before.packs_in_doubt + before.damaged_packs == 0) return;
  const Store::Usage after = Blocking([&] {
    storage_.store().Recheck();
    return storage_.store().usage();
  });
  // Collections have passed over these packs.
  if (after.packs_in_doubt < before.packs_in_doubt || after.damaged_packs < before.damaged_packs) {
    NoteGarbage();
  }
}

std::vector<std::string> StoreMaintenance::HeldRoots() {
  std::vector<std::string> held;
  for (const std::string& root : Roots()) {
    const std::optional<Hash> hash = HashFromBytes(root);
    if (hash && storage_.store().Lists(*hash) && !copies_.IsSurplus(root)) held.push_back(root);
  }
  return held;
}

absl::StatusOr<StoreMaintenance::Findings> StoreMaintenance::Scrub() {
  const auto turn = turns_.Take("scrub");
  const std::vector<std::string> held = HeldRoots();
  ASSIGN_OR_RETURN(const uint64_t damaged, Blocking([&] { return storage_.store().Scrub(); }));

  Findings findings;
  Refetch(held, damaged > 0 || NeedsRepair(), findings);
  return findings;
}

void StoreMaintenance::Refetch(const std::vector<std::string>& held, bool damaged,
                               Findings& findings) {
  uint64_t mended_bytes = 0;
  for (const std::string& root : held) mended_bytes += copies_.Take(root, "").value_or(0);
  if (mended_bytes > 0 && damaged) {
    findings.repaired.push_back(
        fmt::format("the store was damaged, and {} bytes were fetched again", mended_bytes));
  }
  for (const auto& [key, environment] :
       journal_.Read([](const tree::Tree& tree) { return tree.environments(); })) {
    const std::string& manifest = environment.checkpoint().manifest();
    if (environment.checkpoint().is_archived() || storage_.Find(manifest).is_found()) continue;
    // A page that comes back before its branch would otherwise be collected as garbage.
    const AsyncStore::Hold hold = storage_.TakeHold();
    if (environments_.Restore(key).ok() && storage_.Find(manifest).is_found()) {
      findings.repaired.push_back(fmt::format(
          "environment {} was damaged, and was copied from the cache", environment.name()));
    } else {
      findings.problems.push_back(fmt::format(
          "environment {} is damaged. Creating it again will boot it afresh", environment.name()));
    }
  }
}

absl::StatusOr<StoreMaintenance::Findings> StoreMaintenance::Repair() {
  const uint64_t begun_before = repairs_begun_;
  const auto turn = turns_.Take("repair");
  // Those who wait together share the first that begins after their calls.
  if (repairs_begun_ == begun_before) {
    ++repairs_begun_;
    last_repair_ = ScrubAndRepair();
  }
  return last_repair_;
}

absl::StatusOr<StoreMaintenance::Findings> StoreMaintenance::ScrubAndRepair() {
  ASSIGN_OR_RETURN(Findings findings, Scrub());
  repaired_damage_ = storage_.store().usage().damaged_blobs;
  is_retry_due_ = false;
  if (const absl::Status doubt = storage_.store().Doubt(); !doubt.ok()) {
    findings.problems.push_back(fmt::format("reads of the store are failing, so test its disk: {}",
                                            std::string(doubt.message())));
  }

  for (const auto& [id, danger] : Endangered(findings)) {
    if (danger == Danger::kDamaged) ReplaceCheckpoint(id, danger, findings);
  }
  MendHistory(findings);
  retry_rest_ = {};
  NoteOutcome(findings);
  // A host that is alone has said all that there is to say.
  if (!journal_.Read(IsAlone)) {
    const Replicator::Survey survey = replicator_.Repair();
    std::ranges::copy(survey.repaired, std::back_inserter(findings.repaired));
    std::ranges::copy(survey.problems, std::back_inserter(findings.problems));
    for (const std::string& line : survey.problems) spdlog::error("{}", line);
  }
  if (storage_.store().usage().damaged_packs > 0) {
    if (findings.problems.empty() && CanWriteOffDamage()) {
      Blocking([&, damage = repaired_damage_] { return storage_.store().WriteOffDamage(damage); });
    }
    NoteGarbage();
  }
  return findings;
}

// A new checkpoint lets the journal drop the old. So one that may have all its copies, on hosts
// that do not answer, gives way only to another that has as many.
void StoreMaintenance::ReplaceCheckpoint(const tree::ClusterId& id, Danger danger,
                                         Findings& findings) {
  using enum Replicator::Need;
  const absl::Status status = checkpointer_.TakeDespiteDamage(
      id, engine::Control::RUN_UNCHANGED, danger == Danger::kDamaged ? kAnyCopy : kAllCopies);
  if (status.ok()) {
    findings.repaired.push_back(fmt::format("cluster {} has a new checkpoint", id));
  } else if (!absl::IsNotFound(status)) {
    findings.has_unsaved_cluster |= !absl::IsDataLoss(status);
    findings.problems.push_back(fmt::format("the checkpoint of cluster {} is damaged: {}", id,
                                            std::string(status.message())));
  }
}

// A replay gives the same pages, so saving them mends a manifest under its old name.
void StoreMaintenance::MendHistory(Findings& findings) {
  const auto find_unheld = [&] { return replicator_.FindUnheld(holders::InCareOf(journal_)); };
  if (find_unheld().empty()) return;
  // The journal may still name what a prune, or a new checkpoint, has made garbage.
  WithEtcd([&] { return journal_.Collect(); }).IgnoreError();
  for (const std::string& root : find_unheld()) {
    const auto [name, place] = journal_.Read([&](const tree::Tree& tree) {
      return std::pair(holders::Describe(tree, root), FindCheckpoint(tree, root));
    });
    if (place && storage_.Find(root).is_absent() && recompute_(place->first, place->second).ok() &&
        (storage_.Has(root) || !IsNamed(root))) {
      findings.repaired.push_back(name + " was damaged, and was recomputed");
    } else if (journal_.Read(IsAlone) && IsNamed(root) && !storage_.Has(root)) {
      findings.problems.push_back(
          name + " is damaged or missing. What may be left of it is kept until it is not needed");
    }
  }
}

void StoreMaintenance::NoteOutcome(const Findings& findings) {
  for (const std::string& line : findings.repaired) spdlog::warn("{}", line);
  for (const std::string& line : findings.problems) {
    if (std::ranges::count(owed_, line) == 0) spdlog::error("{}", line);
  }
  owed_ = findings.problems;
  retry_rest_ = std::clamp(2 * retry_rest_, kShortestRetryRest, kLongestRetryRest);
  next_retry_ = WallClock::now() + retry_rest_;
}

// A disk that gave wrong bytes may give the right ones later, so not even a part of some cluster's
// past is given up.
bool StoreMaintenance::CanWriteOffDamage() {
  return std::ranges::all_of(
      Roots(), [&](const std::string& root) { return storage_.Find(root).is_found(); });
}

absl::Status StoreMaintenance::RepairIfNeeded() {
  { const auto wait = turns_.Take("repair"); }
  if (NeedsRepair()) return Repair().status();
  if (!IsRepairOwed()) {
    retry_rest_ = {};
  } else if (WallClock::now() >= next_retry_) {
    RetryRepair();
  }
  return absl::OkStatus();
}

bool StoreMaintenance::IsRepairOwed() const {
  return is_retry_due_ || !owed_.empty() || replicator_.HasUnheldObject();
}

// It reads no more of the store than it must, and leaves a cluster that is lost to be asked for.
void StoreMaintenance::RetryRepair() {
  const auto turn = turns_.Take("repair");
  is_retry_due_ = false;
  Findings findings;
  if (storage_.store().usage().damaged_blobs > 0 || journal_.Read(IsAlone)) {
    Refetch(HeldRoots(), /*damaged=*/true, findings);
  }
  for (const auto& [id, danger] : Endangered(findings)) {
    if (cluster_table_.Find(id) != nullptr) {
      ReplaceCheckpoint(id, danger, findings);
    } else {
      findings.problems.push_back(fmt::format("cluster {} has no checkpoint that can be read", id));
    }
  }
  MendHistory(findings);
  NoteOutcome(findings);
}

bool StoreMaintenance::NeedsRepair() const {
  return storage_.store().usage().damaged_blobs != repaired_damage_;
}

}  // namespace coppice
