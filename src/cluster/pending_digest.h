#pragma once

#include <span>
#include <vector>

#include "machine/state.h"
#include "pages/hash.h"

namespace coppice {

// The digest of a cluster's memories and disks at one instant, before it has been worked out.
//
// Suppose that one machine of 64 has run since the last digest, and has written only to its memory.
// The other 127 trees still know their hashes, so this keeps 127 hashes and a copy of one tree.
class PendingDigest {
 public:
  struct Value {
    bool operator==(const Value&) const = default;

    Hash memory;
    Hash disks;
  };

  // Whether the machine has written nothing since it was last hashed.
  static bool IsHashed(const MachineState& machine);
  // Adds the next member. The state of a machine that can run must be a clone, unless it IsHashed.
  void Add(const MachineState& machine);

  // The copies. Threads may share out the hashing of these before one of them calls Finish.
  std::span<const PageTree> unhashed() const { return unhashed_; }
  Value Finish() const;

 private:
  std::vector<Hash> roots_;  // Each member's memory, and then its disk.
  std::vector<PageTree> unhashed_;
  std::vector<size_t> places_;  // Where the hash of each of those belongs in `roots_`.
};

}  // namespace coppice
