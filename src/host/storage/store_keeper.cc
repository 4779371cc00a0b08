#include "host/storage/store_keeper.h"

#include <spdlog/spdlog.h>

#include "base/thread_role.h"
#include "base/units.h"
#include "engine/wall_clock.h"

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

// Like Blocking, for work that keeps a CPU busy. Spare threads run ahead of guests, and this must
// not.
absl::Status BlockingInBackground(absl::FunctionRef<absl::Status()> work) {
  const auto in_background = [work] {
    TakeRole(ThreadRole::kBackground);
    return work();
  };
  return Blocking([&] { return std::async(std::launch::async, in_background).get(); });
}

}  // namespace

std::set<std::string> StoreKeeper::Roots() const {
  return journal_.Read([](const tree::Tree& tree) { return tree.ListStoreRoots(); });
}

Copies::Summary StoreKeeper::SummarizeRoots() {
  Copies::Summary roots = copies_.Summarize();
  roots.unnamed.merge(borrower_.Roots());
  return roots;
}

absl::Status StoreKeeper::CollectIfDue(const std::shared_ptr<EngineLink>& engine) {
  const uint64_t disk_bytes = storage_.store().usage().disk_bytes;
  const Copies::Summary roots = SummarizeRoots();
  // The rest grows with the store, and the store with the rest. This keeps the two from spiralling.
  const bool pressing =
      disk_bytes > kSmallStoreBytes &&
      (disk_bytes > collected_disk_bytes_ * 3 / 2 || roots.size() < collected_roots_.size() / 2);
  most_clusters_ = std::max(most_clusters_, residents_.AllOpen().size());
  const bool was_full = collections_ < hurried_until_;
  if (!pressing && !was_full && IsResting(disk_bytes)) return absl::OkStatus();
  // On a full disk nothing grows, so there is no sign of the pages that running clusters let go.
  const bool due = MayHaveGarbage(roots) || IsDiskFull();
  return due ? Collect(engine) : absl::OkStatus();
}

bool StoreKeeper::IsResting(uint64_t disk_bytes) const {
  const bool grew_a_little =
      disk_bytes > collected_disk_bytes_ && disk_bytes < collected_disk_bytes_ * 3 / 2;
  const bool many_left = residents_.AllOpen().size() <= most_clusters_ / 2;
  // Admission takes garbage for room that is in use, so little may be left where room is short.
  const bool is_steady = grew_a_little && !many_left &&
                         Blocking([&] { return storage_.store().FreeBytes(); }) > disk_bytes;
  const int factor = is_steady ? kRestFactorInSteadyUse : kRestFactor;
  return WallClock::now() < collected_at_ + collection_cpu_ * factor;
}

bool StoreKeeper::MayHaveGarbage(const Copies::Summary& roots) const {
  return collections_since_garbage_ < kQuietCollections || roots != collected_roots_ ||
         storage_.store().usage().disk_bytes != collected_disk_bytes_;
}

absl::Status StoreKeeper::MakeRoom(const std::shared_ptr<EngineLink>& engine) {
  // Those who wait together share collections.
  const uint64_t enough = collections_ + kQuietCollections + 1;
  while (IsDiskFull()) {
    const auto turn = turns_.Take("make room");
    if (collections_ >= enough || !MayHaveGarbage(SummarizeRoots())) break;
    Sleep(next_urgent_collection_ - WallClock::now());
    // The journal names a pruned cluster's checkpoints until it is collected too.
    Blocking([&] { return journal_.Collect(); }).IgnoreError();
    RETURN_IF_ERROR(Collect(engine));
    hurried_until_ = collections_ + kQuietCollections;
  }
  return absl::OkStatus();
}

void StoreKeeper::AwaitRoom(std::shared_ptr<EngineLink> engine) {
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

bool StoreKeeper::IsDiskFull() {
  return Blocking([&] { return storage_.store().IsFull(); });
}

absl::Status StoreKeeper::Collect(const std::shared_ptr<EngineLink>& engine) {
  const uint64_t disk_bytes_before = storage_.store().usage().disk_bytes;
  ++collections_since_garbage_;
  const auto find_roots = [&]() -> absl::StatusOr<std::vector<Hash>> {
    Copies::Summary summary;
    ASSIGN_OR_RETURN(std::vector<Hash> roots, copies_.Roots(summary));
    // What is below a branch can only be found once that is in the store.
    Blocking([&] { return storage_.fleet().Flush(); }).IgnoreError();
    engine::Request request;
    request.mutable_keep_stored();
    RETURN_IF_ERROR(engine->Call(std::move(request)).status());
    for (const std::string& root : borrower_.Roots()) {
      ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(root));
      summary.unnamed.insert(root);
    }
    collected_roots_ = std::move(summary);
    return roots;
  };
  WallDuration cpu;
  absl::Status status = BlockingInBackground([&] {
    const WallDuration before = ThreadCpuTime();
    absl::Status collected = storage_.store().Collect([&] { return OnLoop(find_roots); });
    cpu = ThreadCpuTime() - before;
    return collected;
  });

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

void StoreKeeper::Recheck() {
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

std::vector<std::string> StoreKeeper::HeldRoots() {
  std::vector<std::string> held;
  for (const std::string& root : Roots()) {
    const std::optional<Hash> hash = HashFromBytes(root);
    if (hash && storage_.store().Lists(*hash) && !copies_.IsSurplus(root)) held.push_back(root);
  }
  return held;
}

absl::StatusOr<StoreKeeper::Findings> StoreKeeper::Scrub() {
  const auto turn = turns_.Take("scrub");
  const std::vector<std::string> held = HeldRoots();
  ASSIGN_OR_RETURN(const uint64_t damaged, Blocking([&] { return storage_.store().Scrub(); }));

  Findings findings;
  uint64_t mended_bytes = 0;
  for (const std::string& root : held) mended_bytes += copies_.Take(root, "").value_or(0);
  if (mended_bytes > 0 && (damaged > 0 || NeedsRepair())) {
    findings.repaired.push_back(
        fmt::format("the store was damaged, and {} bytes were fetched again", mended_bytes));
  }
  for (const auto& [key, environment] :
       journal_.Read([](const tree::Tree& tree) { return tree.environments(); })) {
    const std::string& manifest = environment.checkpoint().manifest();
    if (storage_.Find(manifest).ok()) continue;
    // A page that comes back before its branch would otherwise be collected as garbage.
    const Storage::Hold hold = storage_.TakeHold();
    if (environments_.Restore(key).ok() && storage_.Find(manifest).ok()) {
      findings.repaired.push_back(fmt::format(
          "environment {} was damaged, and was copied from the cache", environment.name()));
    } else {
      findings.problems.push_back(fmt::format(
          "environment {} is damaged. Creating it again will boot it afresh", environment.name()));
    }
  }
  return findings;
}

absl::StatusOr<StoreKeeper::Findings> StoreKeeper::Repair() {
  const auto turn = turns_.Take("repair");
  ASSIGN_OR_RETURN(Findings findings, Scrub());
  repaired_damage_ = storage_.store().usage().damaged_blobs;
  if (const absl::Status doubt = storage_.store().Doubt(); !doubt.ok()) {
    findings.problems.push_back(fmt::format("reads of the store are failing, so test its disk: {}",
                                            std::string(doubt.message())));
  }

  for (const tree::ClusterId& id : Endangered()) {
    const absl::Status status = checkpointer_.TakeDespiteDamage(id, engine::Control::RUN_UNCHANGED);
    if (status.ok()) {
      findings.repaired.push_back(fmt::format("cluster {} has a new checkpoint", id));
    } else if (!absl::IsNotFound(status)) {
      findings.problems.push_back(fmt::format("the checkpoint of cluster {} is damaged: {}", id,
                                              std::string(status.message())));
    }
  }
  for (const std::string& line : findings.repaired) spdlog::warn("{}", line);
  // A host that is alone has said all that there is to say.
  if (journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() > 1; })) {
    const Replicator::Survey survey = replicator_.Repair();
    std::ranges::copy(survey.repaired, std::back_inserter(findings.repaired));
    std::ranges::copy(survey.problems, std::back_inserter(findings.problems));
  }
  for (const std::string& line : findings.problems) spdlog::error("{}", line);
  if (storage_.store().usage().damaged_packs > 0) {
    if (findings.problems.empty() && CanWriteOffDamage()) {
      Blocking([&, damage = repaired_damage_] { return storage_.store().WriteOffDamage(damage); });
    }
    NoteGarbage();
  }
  return findings;
}

// On a host that is alone, every cluster has just been seen to be whole, so what is lost is only a
// part of some cluster's past. Other hosts' clusters may need anything.
bool StoreKeeper::CanWriteOffDamage() {
  const bool alone = journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; });
  return std::ranges::all_of(Roots(), [&](const std::string& root) {
    const absl::Status found = storage_.Find(root);
    return found.ok() || (alone && absl::IsDataLoss(found));
  });
}

absl::Status StoreKeeper::RepairIfNeeded() {
  { const auto wait = turns_.Take("repair"); }
  return NeedsRepair() ? Repair().status() : absl::OkStatus();
}

bool StoreKeeper::NeedsRepair() const {
  return storage_.store().usage().damaged_blobs != repaired_damage_;
}

bool StoreKeeper::IsLostOrUnreadable(const std::string& root) {
  const absl::Status found = storage_.Find(root);
  if (found.ok() || absl::IsDataLoss(found)) return !found.ok();
  const std::optional<Hash> hash = HashFromBytes(root);
  return hash && absl::IsUnavailable(Blocking([&] { return storage_.store().Find(*hash); }));
}

std::vector<tree::ClusterId> StoreKeeper::Endangered() {
  std::map<std::string, bool> lost = {{"", false}};
  const auto is_lost = [&](const std::string& root) {
    if (!lost.contains(root)) lost[root] = IsLostOrUnreadable(root);
    return lost[root];
  };
  std::vector<tree::ClusterId> endangered;
  if (std::ranges::all_of(Roots(), [&](const auto& root) { return storage_.Has(root); })) return {};

  for (const tree::ClusterId& id : residents_.Hosted()) {
    const absl::StatusOr<tree::Recipe> recipe = Blocking([&] { return journal_.RecipeFor(id); });
    bool whole = recipe.ok() ? !is_lost(recipe->checkpoint.manifest()) &&
                                   !is_lost(recipe->checkpoint.tasks())
                             : !absl::IsDataLoss(recipe.status());
    for (size_t i = 0; whole && recipe.ok() && i < recipe->segments.size(); ++i) {
      for (const tree::Input& input : recipe->segments[i].inputs) {
        whole = whole && !is_lost(input.blob());
      }
    }
    if (!whole) endangered.push_back(id);
  }
  return endangered;
}

}  // namespace coppice
