#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "coppice/engine.pb.h"

namespace coppice {

// The order in which a stream sends a cut's changed pages. Each machine's are in slices, by when
// they were last used, and the machines take turns. But pages that were last used together tend to
// be needed together. So when a sibling has had to fetch one, its slice goes next, and then the
// others of its machine. Nothing here waits.
class PatchQueue {
 public:
  static constexpr int kPlacesInSlice = 1536;

  struct Slice {
    int machine = 0;
    std::vector<uint64_t> places;  // Each is a NodePlace.
  };

  // Both are by machine. `sent` has the places of the stream's earlier parts.
  PatchQueue(const std::vector<engine::Patched>& changed,
             std::vector<absl::flat_hash_set<uint64_t>> sent);

  // A sibling has waited for the node with this HashPrefix, which need not be of this cut.
  void NoteFault(uint32_t hash_prefix);
  // The next slice, with the branches above its pages that have yet to be sent.
  std::optional<Slice> Pop();

 private:
  struct Queued {
    Slice slice;                          // It has no places once it is popped.
    std::vector<uint32_t> hash_prefixes;  // Sorted.
    int faults = 0;
  };

  std::vector<Queued> queued_;
  std::vector<absl::flat_hash_set<uint64_t>> sent_;
  std::vector<double> recent_faults_;  // By machine.
};

}  // namespace coppice
