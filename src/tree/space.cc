#include "tree/space.h"

#include "base/size.h"

namespace coppice::tree {

absl::Status EtcdSpace::CheckRoom() const {
  if (share_bytes() > 0) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "etcd holds {} of its quota of {}, and the rest is kept for prunes and failover. Prune "
      "clusters, or raise etcd's quota",
      FormatSize(used_bytes), FormatSize(quota_bytes)));
}

absl::Status EtcdSpace::CheckRoomToClaim(uint64_t all_bytes, uint64_t cluster_bytes) const {
  RETURN_IF_ERROR(CheckRoom());
  const bool has_share = cluster_bytes < share_bytes();
  if (has_share && all_bytes < claims_limit_bytes()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the request ids that were chosen for {} in the last ten minutes take {} of etcd, and may "
      "have {}. Let the client draw its ids, wait, or raise etcd's quota",
      has_share ? "all clusters" : "these clusters",
      FormatSize(has_share ? all_bytes : cluster_bytes),
      FormatSize(has_share ? claims_limit_bytes() : share_bytes())));
}

absl::Status EtcdSpace::CheckRoomForNodes(uint64_t all_bytes, uint64_t family_bytes) const {
  if (all_bytes + family_bytes <= nodes_limit_bytes()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the records of clusters would take {} of the {} that they may have of etcd, and those from "
      "the same root {}, which is more than they would leave. Prune clusters, use fewer labels, or "
      "raise etcd's quota",
      FormatSize(all_bytes), FormatSize(nodes_limit_bytes()), FormatSize(family_bytes)));
}

absl::Status InputAccount::CheckRoom(const std::string& cluster, bool ends_work) const {
  // Whoever was within the share when it was largest can still end all that they have started.
  const uint64_t largest_share = EtcdSpace{space.quota_bytes}.share_bytes();
  if (held_bytes < (ends_work ? 2 * largest_share : space.share_bytes())) return absl::OkStatus();
  RETURN_IF_ERROR(space.CheckRoom());
  return absl::ResourceExhaustedError(fmt::format(
      "the inputs of cluster {} take {} of etcd, and one cluster may have {} of the {} that are "
      "left. Wait for {}, prune clusters, or raise etcd's quota",
      cluster, FormatSize(held_bytes), FormatSize(space.share_bytes()),
      FormatSize(space.room_bytes()), releasable_bytes > 0 ? "its next checkpoint" : "room"));
}

}  // namespace coppice::tree
