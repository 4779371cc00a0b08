#pragma once

#include <algorithm>
#include <cstdint>

#include "base/status.h"

namespace coppice::tree {

// How full etcd is, and the rules that keep it from its quota, at which it refuses every write.
struct EtcdSpace {
  // What forks and inputs may fill. The last quarter is for prunes, failover and checkpoints.
  uint64_t limit_bytes() const { return quota_bytes / 4 * 3; }
  uint64_t room_bytes() const {
    return limit_bytes() > used_bytes ? limit_bytes() - used_bytes : 0;
  }
  // What one cluster's inputs may hold. It shrinks as the room does, so N greedy clusters stop at
  // N / (N + 32) of the limit, and others still have a share of what is left.
  uint64_t share_bytes() const { return room_bytes() / 32; }
  // What all claims on request ids may hold. Those that begin with one cluster have its share.
  uint64_t claims_limit_bytes() const { return limit_bytes() / 4; }
  // What the records of all clusters may hold.
  uint64_t nodes_limit_bytes() const { return quota_bytes / 4; }
  // Worthless keys, which make room when they are deleted (see SpaceKeeper).
  uint64_t ballast_bytes() const { return std::min<uint64_t>(quota_bytes / 8, 256 << 20); }
  // Old revisions should then be compacted as soon as possible.
  bool is_tight() const { return used_bytes > quota_bytes / 2; }
  // ResourceExhausted, with a message for the user, unless there is room.
  absl::Status CheckRoom() const;
  // The same for a new claim, given what all hold, and what those of its first cluster do.
  absl::Status CheckRoomToClaim(uint64_t all_bytes, uint64_t cluster_bytes) const;
  // The same for new clusters or labels, given what the records of all clusters would then hold,
  // and what those of that family would. A family may hold as much as it leaves for the others.
  absl::Status CheckRoomForNodes(uint64_t all_bytes, uint64_t family_bytes) const;

  uint64_t quota_bytes = uint64_t{2} << 30;  // etcd's default, until it has told its own.
  uint64_t used_bytes = 0;                   // With the revisions that are not yet compacted.
  bool alarm = false;                        // A member's file has reached the quota.
};

// What one cluster's inputs take of etcd.
struct InputAccount {
  // Inputs of any size but the smallest should then go to the store, and leave only their hash.
  bool should_spill() const { return held_bytes > space.share_bytes() / 4; }
  bool needs_checkpoint() const {
    return releasable_bytes > 0 && releasable_bytes >= space.share_bytes() / 4;
  }
  // ResourceExhausted, with a message for the user, if the cluster should take no more. An input
  // that only ends work has an allowance beyond the share.
  absl::Status CheckRoom(const std::string& cluster, bool ends_work) const;

  EtcdSpace space;
  uint64_t held_bytes = 0;
  uint64_t releasable_bytes = 0;  // By a checkpoint that was taken now.
};

}  // namespace coppice::tree
