#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

namespace coppice::tree {

// The hashes of the stored objects that the journal names, and a log of the latest changes to them.
class StoreRoots {
 public:
  // One more record names it, or with a negative sign one fewer.
  void Count(const std::string& root, int sign);
  bool contains(const std::string& root) const { return counts_.contains(root); }

  // The same hashes, to be read without the tree's lock.
  class Copy {
   public:
    // Takes time in proportion to the changes since the last call. Returns the hashes that went.
    std::vector<std::string> CatchUp(const StoreRoots& original);
    const absl::flat_hash_set<std::string>& roots() const { return roots_; }

   private:
    absl::flat_hash_set<std::string> roots_;
    uint64_t changes_seen_ = 0;
  };

 private:
  absl::flat_hash_map<std::string, int> counts_;
  uint64_t changes_ = 0;
  // The hash that came or went in each of the latest changes. A copy that has missed more than
  // these has missed more than there are hashes, so it can afford to read them all.
  std::deque<std::string> changed_;
};

}  // namespace coppice::tree
