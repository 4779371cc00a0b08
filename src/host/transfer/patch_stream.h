#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "host/cluster/loaded_cut.h"
#include "host/rpc/fiber_locks.h"
#include "host/rpc/step_times.h"
#include "host/transfer/part_log.h"
#include "host/transfer/patch_queue.h"
#include "host/transfer/scouted_places.h"
#include "pages/hash.h"

namespace coppice {

// The pages of one cut as patches (pages/patch.h), in the order in which its siblings will need
// them. Each part has a patch of one machine, and is encoded once for all who read it.
//
// The first parts have what a Scout touched for a shell's command, for which siblings wait. The
// next have what it touched in up to 0.8 s of idling. The rest have the other pages that differ
// from the base's, in a PatchQueue's order.
//
// If a scout has run on a related cut, the stream begins with the places that its command touched,
// and siblings wait only for those. What the new scout finds beyond them follows.
class PatchStream {
 public:
  // It is a cut of `parent`, which has this many machines. Its scout replaces `last_scouted`, which
  // is empty if there has been none.
  PatchStream(LoadedCut cut, tree::ClusterId parent, int machines,
              std::shared_ptr<ScoutedPlaces::ByMachine> last_scouted);

  // No patch is made until this says whether the cut could be hashed, and what the patches are to
  // be made against. The base may be null.
  void NoteHashed(bool is_hashed, std::shared_ptr<const CutHandle> base);

  // Runs the scout and makes the hot parts. It returns soon whatever the guests do. Call it once.
  // With `urgent`, its commands' parts are made ahead of the guests.
  void RunScout(bool urgent);
  // Gives `take` each part as it is made, until that returns false or there are no more.
  void Read(const TakePart& take);
  // Says that a machine on another host is waiting for this blob. It does not wait.
  void NoteFault(const Hash& hash);

 private:
  using Places = std::vector<uint64_t>;
  using Traced = absl::StatusOr<engine::Reply>;  // By one stage of the scout.
  struct Popped {
    PatchQueue::Slice slice;
    PartLog::Part part;  // Until the last reader has gone.
  };

  bool AwaitHashed();
  // False if there are none, or the cut could not be hashed.
  bool AddLastScouted(bool urgent);
  // Adds a part with those of the places that no earlier part has.
  void AddHot(int machine, const Places& places, bool urgent);
  // Adds the parts for each stage of the scout's run, until there is no next. False if it has
  // failed.
  bool AddStages(Traced first, absl::FunctionRef<std::optional<Traced>()> run_next, bool urgent);
  bool AddScouted(Traced ran, bool urgent);
  // Asks the engine about one machine. The reply is empty if that fails.
  engine::Patched Ask(int machine, bool urgent, engine::Patch request) const;
  peer::CutPart Make(int machine, const Places& places, peer::CutPart::Kind kind,
                     bool urgent) const;
  void PlanTheRest();
  void ReadTheRest(const TakePart& take);
  PartLog::Part RestAt(size_t index);  // Null if there is no such part. Ask for them in order.

  const LoadedCut cut_;
  const tree::ClusterId parent_;
  const int machines_;
  const std::shared_ptr<ScoutedPlaces::ByMachine> last_scouted_;
  std::optional<bool> is_hashed_;
  Condition hashed_;
  std::shared_ptr<const CutHandle> base_;

  std::vector<absl::flat_hash_set<uint64_t>> listed_;  // By machine.
  ScoutedPlaces::ByMachine scouted_;                   // By its own scout so far.
  PartLog hot_;
  std::optional<PatchQueue> queue_;
  std::deque<Popped> rest_;
  int readers_ = 0;
  KeyedMutex making_;
  StepTimes times_;  // For the log, until the scout's command has ended.
};

}  // namespace coppice
