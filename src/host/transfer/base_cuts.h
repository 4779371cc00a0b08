#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "host/blobs/async_store.h"
#include "host/cluster/loaded_cut.h"
#include "tree/tree_view.h"

namespace coppice {

// Keeps environments' cuts open in the engine, as the bases of patches. Every host has them, so one
// patch serves all of a group's hosts. Their pages also stay in RAM from one group to the next,
// until something needs the room.
class BaseCuts {
 public:
  BaseCuts(const tree::TreeView& journal, AsyncStore& storage)
      : journal_(journal), storage_(storage) {}

  // Of the environment that the cluster descends from. Empty unless this host's store has it.
  std::string ManifestFor(const tree::ClusterId& id) const;
  // Null if the manifest is empty, or cannot be loaded. It may suspend the fiber.
  std::shared_ptr<const CutHandle> Open(const std::shared_ptr<EngineLink>& engine,
                                        const std::string& manifest);
  // Opens and warms the bases of the clusters that run anywhere in a fleet of several hosts, since
  // any may be forked to this one. Closes those that have long been unused, and those of
  // environments that have no cluster left.
  void Tend(const std::shared_ptr<EngineLink>& engine);
  // Returns once Tend has a new base to open, or else when it should look for old ones to close.
  void AwaitWork();
  // These two end that wait, and do not wait themselves.
  void NoteRunning(const std::string& environment);
  void NoteFetched() { Wake(); }

  // A number for the base of this cluster, which is the same on every host. Empty if it has none.
  std::optional<uint64_t> NumberFor(const tree::ClusterId& id) const;
  // The numbers of the bases that Tend has finished with. A sibling that has any other would wait
  // for its pages to be fetched or read, and for its code to be translated.
  std::vector<uint64_t> Warmed() const;

 private:
  enum class Warmth { kCold, kWarming, kWarm };
  struct Base {
    LoadedCut loaded;  // Its cut is null if it failed to load.
    Warmth warmth = Warmth::kCold;
    WallClock::time_point used;
  };

  void Wake();
  void WarmOnce(const std::string& manifest);

  const tree::TreeView& journal_;
  AsyncStore& storage_;
  std::map<std::string, Base> bases_;  // By manifest.
  KeyedMutex opening_;                 // Likewise.
  std::set<std::string> running_;      // The environments that are known to have a running cluster.
  bool has_work_ = false;
  Condition work_came_;
};

}  // namespace coppice
