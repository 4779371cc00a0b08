#include "engine/reclaimer.h"

#include <malloc.h>

#include "base/fault_point.h"
#include "engine/thread_role.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;

constexpr WallDuration kIdle = std::chrono::seconds(1);
// With less that is new, a cluster is not worth the copying that follows a spill.
constexpr uint64_t kLeastSpillBytes = 256_KiB;

}  // namespace

Reclaimer::Reclaimer(Pager& pager, Budget& budget, Meter& meter, Roster<Tenant>& tenants,
                     Roster<const HeldCut>& cuts)
    : pager_(pager),
      budget_(budget),
      meter_(meter),
      tenants_(tenants),
      cuts_(cuts),
      thread_([this](const std::stop_token& stop) { Watch(stop); }) {}

void Reclaimer::Watch(const std::stop_token& stop) {
  TakeRole(ThreadRole::kBackground);
  while (!stop.stop_requested()) {
    const int64_t excess = budget_.excess_bytes();
    pager_.set_read_ahead(excess > 0 ? 4 : kFanout);
    if (excess <= 0) {
      budget_.NoteStuck(absl::OkStatus());
      std::this_thread::sleep_for(milliseconds(20));
    } else if (MakeRoom(excess + budget_.limit_bytes() / 64)) {
      meter_.Measure();
    } else {
      std::this_thread::sleep_for(milliseconds(100));
    }
  }
}

// False if there is no use in trying again at once.
bool Reclaimer::MakeRoom(uint64_t bytes) {
  Lock lock(working_);
  DropIdleCaches();
  if (pager_.Evict(bytes) >= bytes) return true;

  StateFiles files;
  for (PageTree& tree : ChooseToSpill())
    files.emplace(std::to_string(files.size()), std::move(tree));
  if (files.empty()) {
    budget_.NoteStuck(absl::ResourceExhaustedError("no more pages can be moved to disk"));
    return false;
  }
  FaultPoint("spill.save");
  const absl::Status saved = pager_.Save(files).status();
  budget_.NoteStuck(WithContext(saved, "pages cannot be moved to disk"));
  if (!saved.ok()) spill_failed_ = true;
  return saved.ok();
}

void Reclaimer::DropIdleCaches() {
  if (WallClock::now() - caches_dropped_ < kIdle) return;
  for (const auto& tenant : tenants_.All()) tenant->HibernateIfIdle(kIdle);
  ::malloc_trim(0);
  caches_dropped_ = WallClock::now();
}

// The cluster with most that is new, where that of a paused one counts for more, since it stays
// put.
std::vector<PageTree> Reclaimer::ChooseToSpill() {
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
  if (best) {
    spilled_at_bytes_[best_status.cluster()] = best_status.allocated_bytes();
    return Tenant::Hold(*best).pilot().ClonePages();
  }

  std::erase_if(spilled_cuts_, [](const auto& cut) { return cut.expired(); });
  for (const auto& held : cuts_.All()) {
    if (!spilled_cuts_.insert(held).second) continue;
    std::vector<PageTree> trees;
    for (const PageTree* tree : TreesOf(held->cut)) trees.push_back(*tree);
    return trees;
  }
  if (!std::exchange(spill_failed_, false)) return {};
  // The disk refused some of them, and may have room by now.
  spilled_at_bytes_.clear();
  spilled_cuts_.clear();
  return ChooseToSpill();
}

}  // namespace coppice
