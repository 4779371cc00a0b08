#pragma once

#include <cstdint>
#include <vector>

#include "coppice/peer.pb.h"

namespace coppice {

// Chunks of one cluster's recorded frames, in order of guest time. There may be gaps between them.
class FrameChunks {
 public:
  // An owner may have run on past the point from which its heir went on, and the later history is
  // the heir's. So a chunk replaces all that follows its start, unless that is of a later epoch.
  void Add(peer::FrameChunk chunk);
  void DropUpTo(uint64_t instant_ns);

  // Those that have any of the time between the two instants.
  std::vector<const peer::FrameChunk*> Between(uint64_t from_ns, uint64_t to_ns) const;
  // How far they reach from `from_ns` without a gap, stopping once their cost has passed `cpu_ns`
  // or a few mebibytes. It is `from_ns` if they do not have that instant.
  uint64_t ReachFrom(uint64_t from_ns, uint64_t cpu_ns) const;

  bool empty() const { return chunks_.empty(); }
  uint64_t bytes() const { return bytes_; }

 private:
  std::vector<peer::FrameChunk> chunks_;
  uint64_t bytes_ = 0;
};

}  // namespace coppice
