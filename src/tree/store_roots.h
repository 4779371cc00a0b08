#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <utility>
#include <vector>

#include "tree/change_log.h"

namespace coppice::tree {

// The hashes of the stored objects that the journal names, and the clusters whose records name
// them.
class StoreRoots {
 public:
  // One more record names it, or with a negative sign one fewer. An environment's has no cluster.
  void Count(const std::string& root, const std::string& cluster, int sign);
  bool contains(const std::string& root) const;
  size_t size() const { return size_; }
  // The first few clusters that name it, or all of them.
  std::vector<std::string> ListNamers(const std::string& root, size_t most = SIZE_MAX) const;

  // Appends the next few that follow the last of `roots`, in order. Returns whether there are more.
  bool AppendSlice(std::vector<std::string>& roots) const;
  // The hashes that have stopped being named. One may have been named again since.
  const ChangeLog& released() const { return released_; }

 private:
  absl::btree_map<std::pair<std::string, std::string>, int> counts_;  // By root and cluster.
  size_t size_ = 0;
  ChangeLog released_;
};

}  // namespace coppice::tree
