#include "engine/reclaimer.h"

#include "base/fault_point.h"
#include "base/thread_role.h"
#include "base/watchdog.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint16_t kColdAfterTicks = 10;
// A page that has gone unused for this long may be taken, whoever it is charged to.
constexpr uint16_t kStaleAfterTicks = 1200;
constexpr ColdPageScanner::Ages kScannedAges = {.merge_ticks = 50, .compress_ticks = 300};
constexpr WallDuration kIdle = seconds(1);
// A cluster that has run within this long is in use. A stepped one rests while its client thinks.
constexpr WallDuration kInUse = seconds(10);
// With less that is new, a cluster is not worth a write to disk and the copying that follows.
constexpr uint64_t kLeastSpillBytes = 256_KiB;
// Nothing is written until all is hashed, so one with more than this goes a tree at a time.
constexpr uint64_t kLargeSpillBytes = 512_MiB;
// When there is nothing left to spill, all are tried again, but no more often than this. It picks
// up what was too little, and what the disk refused.
constexpr WallDuration kShortestRound = seconds(2);

}  // namespace

Reclaimer::Reclaimer(Pager& pager, Budget& budget, Meter& meter, Roster<ClusterTask>& tasks,
                     Roster<const HeldCut>& cuts)
    : pager_(pager),
      budget_(budget),
      meter_(meter),
      tasks_(tasks),
      cuts_(cuts),
      // Each has some 20 MiB of buffers, in the two processes.
      max_spills_(std::clamp<uint64_t>(budget.limit_bytes() / 512_MiB, 1, 4)),
      spills_(max_spills_, ThreadRole::kBackground),
      compressor_(pager, budget, tasks, {kInUse, kInUse / kTick / 2}, max_spills_),
      scanner_(pager, budget, tasks, kScannedAges, max_spills_),
      thread_([this](const std::stop_token& stop) { Watch(stop); }) {}

void Reclaimer::Watch(const std::stop_token& stop) {
  TakeRole(ThreadRole::kBackground);
  WatchThisThread("reclaimer", SignOfLife::kCpuTime);
  const int64_t step_bytes = budget_.limit_bytes() / 64;
  WallTime ticked = WallClock::now();
  while (!stop.stop_requested()) {
    Heartbeat();
    const WallTime began = WallClock::now();
    if (ticked + kTick <= began || budget_.excess_bytes() > 0) ReadAccounts();
    if (ticked + kTick <= began) CompressIfShort();
    for (; ticked + kTick <= began; ticked += kTick) pager_.Tick();

    const int64_t excess = budget_.excess_bytes();
    if (excess <= 0) {
      budget_.NoteStuck(RetryRefusedSpills());
      std::this_thread::sleep_for(milliseconds(20));
      continue;
    }
    const bool enough = MakeRoom(excess + step_bytes);
    meter_.Measure();
    // A search that finds little has been through every page, and has emptied every TLB.
    if (!enough) std::this_thread::sleep_for(milliseconds(25) + (WallClock::now() - began));
  }
}

void Reclaimer::ReadAccounts() {
  const Lock lock(working_);
  const std::vector<std::shared_ptr<ClusterTask>> active =
      tasks_.Flagged([](const ClusterTask& task) { return task.IsActive(kInUse); });
  uint64_t largest_bytes = 0;
  for (const auto& task : active) {
    largest_bytes = std::max(largest_bytes, task->account().use().private_bytes());
  }
  budget_.NoteLargest(largest_bytes);

  spared_.clear();
  std::vector<AccountId> heavy;
  uint64_t heavy_private_bytes = 0;
  uint64_t heavy_spilled_bytes = 0;
  for (const auto& task : active) {
    const MemoryAccount& account = task->account();
    if (const MemoryUse use = account.use(); budget_.IsHeavy(use)) {
      heavy.push_back(account.pages().id());
      heavy_private_bytes += use.private_bytes();
      heavy_spilled_bytes += use.spilled_bytes;
    } else if (!task->IsAtRest(kInUse)) {
      spared_.insert(account.lineage().begin(), account.lineage().end());
    }
  }
  for (const AccountId id : heavy) spared_.erase(id);
  any_heavy_ = !heavy.empty();
  budget_.NoteHeavy(heavy_private_bytes, heavy_spilled_bytes);
}

void Reclaimer::CompressIfShort() {
  const Lock lock(working_);
  compressor_.StartIfShort();
  if (!compressor_.IsBusy()) scanner_.StartIfShort();
}

bool Reclaimer::MakeRoom(uint64_t bytes) {
  const Lock lock(working_);
  DropIdleCaches();
  uint64_t freed = Take(bytes, From::kHeavyOrResting);

  // While heavy clusters wait for their spills or for the disk, the others give up pages only when
  // they are about to stall, and never enough for a heavy one to go on.
  meter_.Measure();
  const int64_t margin = budget_.margin_bytes();
  const int64_t excess = budget_.excess_for_light_bytes();
  if (open_first_spills_ > 0 || (any_heavy_ && !refusal().ok())) {
    if (excess > margin * 3 / 4) freed += Take(excess - margin / 2, From::kAnyone);
  } else if (freed < bytes && excess > 0) {
    freed += Take(excess + margin / 4, From::kAnyone);
  }

  if (freed >= std::min(bytes, kLeastSpillBytes) || excess <= 0) progressed_ = WallClock::now();
  budget_.NoteStuck(WhyStuck());
  return freed >= bytes;
}

uint64_t Reclaimer::Take(uint64_t bytes, From from) {
  Pager::MayTake may_take;
  if (from == From::kHeavyOrResting) {
    may_take = [this](AccountId user, uint16_t age_ticks) {
      return age_ticks >= kStaleAfterTicks || (user != kNoAccount && !spared_.contains(user));
    };
  }
  uint64_t freed = pager_.Evict(bytes, kColdAfterTicks, may_take);
  const bool spilling = freed < bytes && StartSpills(from);
  if (spilling) progressed_ = WallClock::now();
  // While spills go on, it is better that those over their reservation wait, and so grow cold, than
  // that their working sets go. But those within it must not run out.
  if (freed < bytes && (!spilling || budget_.running_out())) {
    freed += pager_.Evict(bytes - freed, 0, may_take);
  }
  return freed;
}

bool Reclaimer::HasAmpleRoom() const {
  return budget_.excess_bytes() < -static_cast<int64_t>(budget_.limit_bytes() / 8);
}

// A little room does not end a shortage while the disk takes nothing: only a write that succeeds
// does.
absl::Status Reclaimer::RetryRefusedSpills() {
  if (HasAmpleRoom()) {
    const Lock lock(spills_mutex_);
    refusal_ = absl::OkStatus();
  }
  if (refusal().ok()) return absl::OkStatus();
  const Lock lock(working_);
  StartSpills(any_heavy_ ? From::kHeavyOrResting : From::kAnyone);
  return refusal();
}

absl::Status Reclaimer::refusal() {
  const Lock lock(spills_mutex_);
  return WithContext(refusal_, "pages cannot be moved to disk");
}

// It makes the budget refuse forks, so a pause between two spills must not count.
absl::Status Reclaimer::WhyStuck() {
  RETURN_IF_ERROR(refusal());
  if (WallClock::now() - progressed_ < kIdle) return absl::OkStatus();
  return absl::ResourceExhaustedError("no more pages can be moved to disk");
}

void Reclaimer::DropIdleCaches() {
  if (WallClock::now() - caches_dropped_ < kIdle) return;
  for (const auto& task : tasks_.All()) task->HibernateIfIdle(kIdle);
  caches_dropped_ = WallClock::now();
}

// Returns whether any is under way, or was a moment ago.
bool Reclaimer::StartSpills(From from) {
  const int first = from == From::kHeavyOrResting ? 1 : 0;
  bool spilling = open_spills_ > 0;
  while (open_spills_ < max_spills_) {
    Victim victim = ChooseCluster(from);
    if (victim.trees.empty() && from == From::kAnyone) victim = ChooseCut();
    if (victim.trees.empty()) {
      if (spilling || WallClock::now() - round_began_ < kShortestRound) return spilling;
      round_began_ = WallClock::now();
      spilled_cuts_.clear();
      const Lock lock(spills_mutex_);
      spilled_at_bytes_.clear();
      if (!std::exchange(refused_this_round_, false)) refusal_ = absl::OkStatus();
      continue;
    }
    spilling = true;
    ++open_spills_;
    open_first_spills_ += first;
    spills_.Post([this, first, victim = std::move(victim)]() mutable {
      const uint64_t saved_before = pager_.counts().saved_pages;
      absl::Status outcome = Spill(victim);
      NoteSpilled(victim.cluster, std::move(outcome), pager_.counts().saved_pages > saved_before);
      open_first_spills_ -= first;
      --open_spills_;
    });
  }
  return true;
}

// A spill holds on to all that its cluster rewrites meanwhile, so it ends once there is ample room.
absl::Status Reclaimer::Spill(Victim& victim) {
  const auto wanted = [&] { return !victim.owner.expired() && !HasAmpleRoom(); };
  FaultPoint("spill.save");
  absl::Status outcome;
  while (!victim.trees.empty() && (outcome.ok() || absl::IsDataLoss(outcome))) {
    StateFiles files;
    do {
      files.emplace(std::to_string(files.size()), std::move(victim.trees.back()));
      victim.trees.pop_back();
    } while (!victim.trees.empty() && victim.new_bytes < kLargeSpillBytes);
    outcome = pager_.Spill(files, wanted);
  }
  victim.trees.clear();
  victim.throttle.reset();
  return outcome;
}

void Reclaimer::NoteSpilled(uint64_t cluster, absl::Status outcome, bool wrote) {
  const Lock lock(spills_mutex_);
  being_spilled_.erase(cluster);
  if (wrote) refusal_ = absl::OkStatus();
  if (absl::IsCancelled(outcome)) return void(spilled_at_bytes_.erase(cluster));
  // Damage says nothing about room, and a cluster is rebuilt when it needs a page that is lost.
  if (outcome.ok() || absl::IsDataLoss(outcome) || absl::IsAborted(outcome)) return;
  refusal_ = std::move(outcome);
  refused_this_round_ = true;
}

// The one with most that is new. That of one at rest counts for more, since it will stay cold. But
// no cluster at rest goes to disk before it has been compressed, which may make room enough.
Reclaimer::Victim Reclaimer::ChooseCluster(From from) {
  Victim victim;
  std::shared_ptr<ClusterTask> best;
  {
    const Lock lock(spills_mutex_);
    uint64_t best_worth = 0;
    uint64_t best_allocated = 0;
    absl::flat_hash_map<uint64_t, uint64_t> spilled;
    for (const auto& task : tasks_.All()) {
      const uint64_t allocated = task->reservation().allocated_bytes();
      // One that was never spilled may have inherited any amount.
      uint64_t new_bytes = allocated + kLeastSpillBytes;
      if (const auto before = spilled_at_bytes_.find(task->id());
          before != spilled_at_bytes_.end()) {
        new_bytes = allocated - before->second;
        spilled.insert(*before);
      }
      if (new_bytes < kLeastSpillBytes || being_spilled_.contains(task->id())) continue;
      if (from != From::kAnyone && spared_.contains(task->account().pages().id())) continue;
      const uint64_t worth = new_bytes * (task->IsAtRest(kIdle) ? 8 : 1);
      if (worth <= best_worth || compressor_.IsPending(*task)) continue;
      std::tie(best, best_worth, best_allocated) = std::tuple(task, worth, allocated);
      victim = {.owner = task, .cluster = task->id(), .new_bytes = new_bytes};
    }
    spilled_at_bytes_ = std::move(spilled);
    if (!best) return {};
    spilled_at_bytes_[victim.cluster] = best_allocated;
    being_spilled_.insert(victim.cluster);
  }
  victim.trees = ClusterTask::Hold(*best).driver().ClonePages();
  if (budget_.IsHeavy(best->account().use())) {
    victim.throttle = std::make_unique<ClusterTask::Throttle>(best);
  }
  return victim;
}

Reclaimer::Victim Reclaimer::ChooseCut() {
  std::erase_if(spilled_cuts_, [](const auto& cut) { return cut.expired(); });
  for (const auto& held : cuts_.All()) {
    if (!spilled_cuts_.insert(held).second) continue;
    Victim victim{.owner = held};
    for (const PageTree* tree : TreesOf(held->cut)) victim.trees.push_back(*tree);
    return victim;
  }
  return {};
}

}  // namespace coppice
