#pragma once

#include <set>
#include <thread>

#include "engine/budget.h"
#include "engine/meter.h"
#include "engine/roster.h"
#include "engine/tenant.h"
#include "pages/pager.h"

namespace coppice {

// Makes room when the budget runs short, by the cheapest means that is left: it drops the caches of
// idle clusters, then pages that the store has, and then it merges and spills one cluster's pages
// after another. It never ends a cluster. If it falls behind, the Budget stalls some.
class Reclaimer {
 public:
  Reclaimer(Pager& pager, Budget& budget, Meter& meter, Roster<Tenant>& tenants,
            Roster<const HeldCut>& cuts);

  // It does not touch the pool while this is held.
  Mutex& working() { return working_; }

 private:
  void Watch(const std::stop_token& stop);
  bool MakeRoom(uint64_t bytes);
  void DropIdleCaches();
  std::vector<PageTree> ChooseToSpill();

  Pager& pager_;
  Budget& budget_;
  Meter& meter_;
  Roster<Tenant>& tenants_;
  Roster<const HeldCut>& cuts_;

  Mutex working_;
  WallTime caches_dropped_;
  // What each cluster had allocated when it was last spilled.
  absl::flat_hash_map<uint64_t, uint64_t> spilled_at_bytes_;
  std::set<std::weak_ptr<const HeldCut>, std::owner_less<>> spilled_cuts_;
  bool spill_failed_ = false;
  std::jthread thread_;
};

}  // namespace coppice
