#pragma once

#include <map>
#include <memory>
#include <string>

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

 private:
  struct Base {
    LoadedCut loaded;  // Its cut is null if it failed to load.
    bool is_warmed = false;
    WallClock::time_point used;
  };

  void WarmOnce(const std::string& manifest);

  const tree::TreeView& journal_;
  AsyncStore& storage_;
  std::map<std::string, Base> bases_;  // By manifest.
  KeyedMutex opening_;                 // Likewise.
};

}  // namespace coppice
