#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "coppice/peer.pb.h"
#include "host/cluster/loaded_cut.h"
#include "host/rpc/fiber_locks.h"

namespace coppice {

// The pages of one cut as patches (pages/patch.h), in the order in which its siblings will need
// them. Each part has one patch for each machine, and is encoded once for all who read it.
//
// The first parts are *hot*: they have what a scout touched. The scout is a throwaway sibling that
// is given a trivial command on each machine. Since clusters are deterministic, the others' timers
// and daemons will touch just what the scout's did. While the scout runs, the pages at the places
// that an earlier scout touched are sent as a guess. The other parts have the pages that differ
// from the base's, those that were used last first.
class PatchStream {
 public:
  // What the patches are made against. It waits until the cut has been hashed, and fails if that
  // did. The base may be null.
  using AwaitBase = std::function<absl::StatusOr<std::shared_ptr<const HeldCut>>()>;

  // It is a cut of `parent`, which has this many machines.
  PatchStream(LoadedCut cut, tree::ClusterId parent, int machines, AwaitBase await_base);

  // Runs the scout and makes the hot parts, and returns what its first command touched. It returns
  // soon whatever the guests do. Call it once. With `urgent`, that much is made ahead of the
  // guests.
  peer::HotPlaces Scout(bool urgent, const peer::HotPlaces& guess);
  // Gives `take` each part as it is made, until that returns false or there are no more.
  void Read(const std::function<bool(const peer::CutPart&)>& take);

 private:
  using Places = std::vector<uint64_t>;
  using Part = std::shared_ptr<const peer::CutPart>;
  struct Slice {
    std::vector<Places> places;  // For each machine.
    Part part;                   // Until the last reader has gone.
  };

  void AddGuess(const peer::HotPlaces& guess);
  // Adds the part for what the scout has touched since its last stop, and returns all of that.
  peer::HotPlaces AddScouted(engine::Reply& ran, bool urgent, const peer::HotPlaces& to_tell);
  absl::StatusOr<engine::Reply> RunScoutTo(LoadedCluster& scout, size_t stop) const;
  // Asks the engine about one machine. The reply is empty if that fails.
  engine::Patched Ask(int machine, bool urgent, engine::Patch request) const;
  // The places in a reply that no earlier part has.
  Places Unlisted(int machine, const engine::Patched& listed);
  std::shared_ptr<peer::CutPart> Make(const std::vector<Places>& places, peer::CutPart::Kind kind,
                                      bool urgent) const;
  void PlanTheRest();
  Part RestAt(size_t index);

  const LoadedCut cut_;
  const tree::ClusterId parent_;
  const int machines_;
  const AwaitBase await_base_;
  std::shared_ptr<const HeldCut> base_;

  std::vector<absl::flat_hash_set<uint64_t>> listed_;  // By machine.
  std::deque<Part> hot_;
  bool scouted_ = false;
  std::optional<std::vector<Slice>> rest_;
  int readers_ = 0;
  Condition changed_;
  KeyedMutex making_;
};

}  // namespace coppice
