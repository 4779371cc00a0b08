#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <thread>

#include "engine/budget.h"
#include "engine/cluster_task.h"
#include "engine/cold_page_scanner.h"
#include "engine/compressor.h"
#include "engine/meter.h"
#include "engine/roster.h"
#include "engine/work_queue.h"
#include "pages/pager.h"

namespace coppice {

// Makes room when the budget runs short. Before that, it has the Compressor shrink the clusters
// that rest, and the ColdPageScanner those that run. If that is not enough, it takes first from the
// clusters that are heavy or at rest, and from the others, and the pages that clusters share, only
// if they would otherwise stall.
//
// From each of the two it takes by the cheapest means that is left: it drops cold pages that the
// store has; then it merges and spills the clusters with most that is new, so that their pages can
// be dropped in turn; and only last does it take pages that are in use. It never ends a cluster. If
// it falls behind, the Budget stalls some.
class Reclaimer {
 public:
  // Pages age by this much at a time.
  static constexpr WallDuration kTick = std::chrono::milliseconds(100);

  Reclaimer(Pager& pager, Budget& budget, Meter& meter, Roster<ClusterTask>& tasks,
            Roster<const HeldCut>& cuts);

  // If so much cannot be reserved, takes back the room that clusters at rest are not using.
  void PrepareToReserve(uint64_t bytes) {
    if (bytes > budget_.reservable_bytes()) compressor_.ShrinkReservations();
  }

  // The reclaimer does not touch the pool while one of these exists.
  class Halt {
   public:
    explicit Halt(Reclaimer& reclaimer) : lock_(reclaimer.working_) {
      reclaimer.compressor_.Drain();
      reclaimer.scanner_.Drain();
      reclaimer.spills_.Drain();
    }

   private:
    const std::lock_guard<Mutex> lock_;
  };

 private:
  enum class From { kHeavyOrResting, kAnyone };
  struct Victim {
    std::vector<PageTree> trees;
    std::weak_ptr<const void> owner;  // A cluster or cut. If it goes, so does the need to spill.
    uint64_t cluster = 0;
    uint64_t new_bytes = 0;
    std::unique_ptr<ClusterTask::Throttle> throttle;  // If it is a heavy cluster.
  };

  void Watch(const std::stop_token& stop);
  void ReadAccounts();
  void CompressIfShort();
  bool MakeRoom(uint64_t bytes);
  uint64_t Take(uint64_t bytes, From from);
  void DropIdleCaches();
  bool HasAmpleRoom() const;
  absl::Status RetryRefusedSpills();
  absl::Status refusal();
  absl::Status WhyStuck();
  bool StartSpills(From from);
  absl::Status Spill(Victim& victim);
  void NoteSpilled(uint64_t cluster, absl::Status outcome, bool wrote);
  Victim ChooseCluster(From from);
  Victim ChooseCut();

  Pager& pager_;
  Budget& budget_;
  Meter& meter_;
  Roster<ClusterTask>& tasks_;
  Roster<const HeldCut>& cuts_;
  const int max_spills_;

  Mutex working_;
  // Of the clusters that are in use and not heavy, and of those from which they inherited pages.
  absl::flat_hash_set<AccountId> spared_;
  bool any_heavy_ = false;
  WallTime caches_dropped_;
  WallTime progressed_;
  // `spilled_cuts_` and `spilled_at_bytes_`, which is what each cluster had allocated when it was
  // spilled, go back this far.
  WallTime round_began_;
  std::set<std::weak_ptr<const HeldCut>, std::owner_less<>> spilled_cuts_;

  Mutex spills_mutex_;
  // The disk's, until it takes a write, a whole round has needed none, or there is ample room.
  absl::Status refusal_ ABSL_GUARDED_BY(spills_mutex_);
  bool refused_this_round_ ABSL_GUARDED_BY(spills_mutex_) = false;
  absl::flat_hash_map<uint64_t, uint64_t> spilled_at_bytes_ ABSL_GUARDED_BY(spills_mutex_);
  std::set<uint64_t> being_spilled_ ABSL_GUARDED_BY(spills_mutex_);
  std::atomic<int> open_spills_ = 0;
  std::atomic<int> open_first_spills_ = 0;  // Of those, the ones From::kHeavyOrResting.
  WorkQueue spills_;
  Compressor compressor_;
  ColdPageScanner scanner_;
  std::jthread thread_;
};

}  // namespace coppice
