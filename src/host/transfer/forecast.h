#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>

#include "host/cluster/loaded_cut.h"
#include "host/rpc/fiber_locks.h"
#include "pages/hash.h"

namespace coppice {

// Finds out which blobs of a cut its siblings will need first, by running one. That sibling, the
// scout, is given a trivial command on each machine, and is then thrown away. Since clusters are
// deterministic, the others' timers and daemons will touch just what the scout's did.
class Forecast {
 public:
  // It is a cut of `parent`, which has this many machines.
  Forecast(LoadedCut cut, const tree::ClusterId& parent, int machines)
      : cut_(std::move(cut)), parent_(parent), machines_(machines) {}

  // Runs the scout, and returns when it has ended, which is soon whatever its guests do. Call it
  // once. `await_shared` waits until the cut has been shared, and says whether that succeeded.
  void Run(const std::function<bool()>& await_shared);

  // Gives `take` each list of hashes as it is made, until that returns false. No blob is in two.
  void Follow(const std::function<bool(const std::string&)>& take);
  // After the scout has ended: what it, the parent or any sibling here has used within a minute.
  const std::string& RecentlyUsed();

 private:
  absl::Status RunTo(LoadedCluster& scout, std::chrono::nanoseconds stop,
                     engine::ListHot& list) const;
  void AddList(const std::string& hashes);

  const LoadedCut cut_;
  const tree::ClusterId parent_;
  const int machines_;

  std::deque<std::string> lists_;
  absl::flat_hash_set<Hash> listed_;
  bool ended_ = false;
  Condition changed_;
  KeyedMutex turns_;
  std::optional<std::string> recently_used_;
};

// The hashes of the blobs of a shared cut that were used last. Empty if the engine has ended.
std::string ListHot(const LoadedCut& cut, uint32_t max_blobs, WallClock::duration period);

}  // namespace coppice
