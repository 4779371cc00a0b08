#pragma once

#include <functional>
#include <map>
#include <string>

#include "host/blobs/local_replicas.h"
#include "tree/tree_view.h"

namespace coppice {

// Fetches an environment that is in use before this host needs it, since nearly every cut that it
// will be asked to run shares most of its pages with one. The others are left to the three hosts
// that the Replicator chooses.
//
// One that came with the package is copied from there. For any other the hosts form a binary tree,
// and each waits for the one above it. So a host feeds two others at most, and all of them have it
// after as many transfers as the tree is deep.
class EnvironmentSpreader {
 public:
  EnvironmentSpreader(const tree::TreeView& journal, AsyncStore& storage, LocalReplicas& copies)
      : journal_(journal), storage_(storage), copies_(copies) {}

  // Fetches those whose turn has come.
  absl::Status FetchDue();
  size_t held() const { return held_; }

  std::function<void()> on_fetched = [] {};  // Called when it has got one. It must not wait.

 private:
  // Whether this host's own package had it.
  bool Unbundle(const tree::Environment& environment);
  // Empty for the host at the top.
  std::string HostAbove(const std::string& manifest) const;

  const tree::TreeView& journal_;
  AsyncStore& storage_;
  LocalReplicas& copies_;

  std::map<std::string, WallClock::time_point> missed_since_;  // By manifest.
  size_t held_ = 0;
};

}  // namespace coppice
