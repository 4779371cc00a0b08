#pragma once

#include <list>
#include <set>

#include "host/transfer/remote_cut.h"

namespace coppice {

// The cuts of other hosts' clusters that this host has fetched in case they are forked onto it.
// Each is whole in the store, and its recently used pages are in RAM until something needs the
// room. A cut that is borrowed later finds those pages by their hashes.
class PreloadCache {
 public:
  // How many it keeps depends on the host's memory budget.
  PreloadCache(const tree::Journal& journal, Peers& peers, AsyncStore& storage,
               uint64_t budget_bytes);

  // Replaces any earlier cut of that cluster. RESOURCE_EXHAUSTED if this host is busy with others,
  // or its disk is nearly full.
  absl::StatusOr<peer::Preloaded> Fetch(const std::shared_ptr<EngineLink>& engine,
                                        const std::string& lender,
                                        const peer::PreloadRequest& request,
                                        const std::function<bool()>& still_wanted);
  // Drops the cuts of clusters that have been pruned, and those that have long been unused.
  void Sweep();

  // Says that a cut of the cluster has been borrowed. Returns the manifest of the one that was
  // preloaded, or an empty string.
  std::string Use(const tree::ClusterId& id);
  std::set<std::string> Roots() const;
  size_t size() const { return held_.size(); }

  static constexpr std::chrono::minutes kKeptFor{10};

 private:
  struct Held {
    tree::ClusterId cluster;
    std::shared_ptr<const RemoteCut> cut;
    WallClock::time_point used = WallClock::now();
  };

  const tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  const size_t max_held_;
  std::list<Held> held_;  // The latest to be used comes first.
  int under_way_ = 0;
};

}  // namespace coppice
