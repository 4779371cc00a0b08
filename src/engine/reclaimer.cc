#include "engine/reclaimer.h"

#include "base/fault_point.h"
#include "engine/thread_role.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr WallDuration kTick = milliseconds(100);
constexpr uint16_t kColdAfterTicks = 10;
constexpr WallDuration kIdle = seconds(1);
// With less that is new, a cluster is not worth a write to disk and the copying that follows.
constexpr uint64_t kLeastSpillBytes = 256_KiB;
// When there is nothing left to spill, all are tried again, but no more often than this. It picks
// up what was too little, and what the disk refused.
constexpr WallDuration kShortestRound = seconds(2);

}  // namespace

Reclaimer::Reclaimer(Pager& pager, Budget& budget, Meter& meter, Roster<Tenant>& tenants,
                     Roster<const HeldCut>& cuts)
    : pager_(pager),
      budget_(budget),
      meter_(meter),
      tenants_(tenants),
      cuts_(cuts),
      // Each has some 20 MiB of buffers, in the two processes.
      max_spills_(std::clamp<uint64_t>(budget.limit_bytes() / 512_MiB, 1, 4)),
      spills_(max_spills_, ThreadRole::kBackground),
      thread_([this](const std::stop_token& stop) { Watch(stop); }) {}

void Reclaimer::Watch(const std::stop_token& stop) {
  TakeRole(ThreadRole::kBackground);
  const int64_t step_bytes = budget_.limit_bytes() / 64;
  WallTime ticked = WallClock::now();
  while (!stop.stop_requested()) {
    const WallTime began = WallClock::now();
    for (; ticked + kTick <= began; ticked += kTick) pager_.Tick();

    const int64_t excess = budget_.excess_bytes();
    if (excess <= 0) {
      budget_.NoteStuck(absl::OkStatus());
      std::this_thread::sleep_for(milliseconds(20));
      continue;
    }
    const bool enough = MakeRoom(excess + step_bytes);
    meter_.Measure();
    // A search that finds little has been through every page, and has emptied every TLB.
    if (!enough) std::this_thread::sleep_for(milliseconds(25) + (WallClock::now() - began));
  }
}

bool Reclaimer::MakeRoom(uint64_t bytes) {
  const Lock lock(working_);
  DropIdleCaches();
  uint64_t freed = pager_.Evict(bytes, kColdAfterTicks);
  const bool spilling = freed < bytes && StartSpills();
  // While spills go on, it is better that those over their reservation wait, and so grow cold, than
  // that everyone's working set goes. But those within it must not run out.
  if (freed < bytes && (!spilling || budget_.running_out())) freed += pager_.Evict(bytes - freed);

  if (spilling || freed >= kLeastSpillBytes) progressed_ = WallClock::now();
  budget_.NoteStuck(freed >= bytes ? absl::OkStatus() : WhyStuck());
  return freed >= bytes;
}

// It makes the budget refuse forks, so a pause between two spills must not count.
absl::Status Reclaimer::WhyStuck() {
  const Lock lock(spills_mutex_);
  RETURN_IF_ERROR(WithContext(last_spill_, "pages cannot be moved to disk"));
  if (WallClock::now() - progressed_ < kIdle) return absl::OkStatus();
  return absl::ResourceExhaustedError("no more pages can be moved to disk");
}

void Reclaimer::DropIdleCaches() {
  if (WallClock::now() - caches_dropped_ < kIdle) return;
  for (const auto& tenant : tenants_.All()) tenant->HibernateIfIdle(kIdle);
  caches_dropped_ = WallClock::now();
}

// Returns whether any is under way, or was a moment ago.
bool Reclaimer::StartSpills() {
  bool spilling = open_spills_ > 0;
  while (open_spills_ < max_spills_) {
    Victim victim = ChooseCluster();
    if (victim.trees.empty()) victim = ChooseCut();
    if (victim.trees.empty()) {
      if (spilling || WallClock::now() - round_began_ < kShortestRound) return spilling;
      round_began_ = WallClock::now();
      spilled_at_bytes_.clear();
      spilled_cuts_.clear();
      continue;
    }
    spilling = true;
    ++open_spills_;
    spills_.Post([this, victim = std::move(victim)]() mutable {
      Spill(std::move(victim));
      --open_spills_;
    });
  }
  return true;
}

void Reclaimer::Spill(Victim victim) {
  StateFiles files;
  for (PageTree& tree : victim.trees) files.emplace(std::to_string(files.size()), std::move(tree));
  FaultPoint("spill.save");
  absl::Status saved = pager_.Spill(files, [&] { return !victim.owner.expired(); });
  // Damage says nothing about room, and a cluster is rebuilt when it needs a page that is lost.
  if (absl::IsDataLoss(saved) || absl::IsAborted(saved) || absl::IsCancelled(saved)) return;
  const Lock lock(spills_mutex_);
  last_spill_ = std::move(saved);
}

// The one with most that is new. That of a paused one counts for more, since it will stay cold.
Reclaimer::Victim Reclaimer::ChooseCluster() {
  std::shared_ptr<Tenant> best;
  engine::ClusterStatus best_status;
  uint64_t best_worth = 0;
  absl::flat_hash_map<uint64_t, uint64_t> spilled;
  for (const auto& tenant : tenants_.All()) {
    engine::ClusterStatus status = tenant->status();
    // One that was never spilled may have inherited any amount.
    uint64_t new_bytes = status.allocated_bytes() + kLeastSpillBytes;
    if (const auto before = spilled_at_bytes_.find(status.cluster());
        before != spilled_at_bytes_.end()) {
      new_bytes = status.allocated_bytes() - before->second;
      spilled.insert(*before);
    }
    const uint64_t worth = new_bytes * (status.paused() ? 8 : 1);
    if (new_bytes < kLeastSpillBytes || worth <= best_worth) continue;
    best = tenant;
    best_status = std::move(status);
    best_worth = worth;
  }
  spilled_at_bytes_ = std::move(spilled);
  if (!best) return {};
  spilled_at_bytes_[best_status.cluster()] = best_status.allocated_bytes();
  return {Tenant::Hold(*best).pilot().ClonePages(), best};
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
