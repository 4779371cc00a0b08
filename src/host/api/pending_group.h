#pragma once

#include <optional>
#include <vector>

#include "host/placement/group_placer.h"
#include "tree/tree_store.h"

namespace coppice {

// Siblings on their way into the tree. Hosts have room for them, and this one's engine may hold its
// share, paused, but nobody can see them. Unless they are launched, they vanish with this object.
class PendingGroup {
 public:
  PendingGroup(ClusterTable& cluster_table, tree::Settings settings)
      : cluster_table_(cluster_table), settings_(std::move(settings)) {}
  PendingGroup(const PendingGroup&) = delete;
  PendingGroup& operator=(const PendingGroup&) = delete;
  ~PendingGroup();

  const std::vector<tree::ForkRequest::Member>& members() const { return members_; }
  const tree::Settings& settings() const { return settings_; }
  bool spans_hosts() const { return own_.size() < members_.size(); }
  size_t CountHosts() const;

  // Takes over the room, and has the engine make this host's share: from a cut that it holds, or
  // from one that it takes now. Call one of them, once.
  absl::Status StartFrom(GroupPlacer::GroupReservation room, const LoadedCut& from);
  absl::StatusOr<LoadedCut> StartFrom(GroupPlacer::GroupReservation room, LoadedCluster& parent);

  // Lets them run, if they are the group that the journal recorded: a retry may have been first.
  void Launch(const tree::Group& recorded);

 private:
  void Occupy(GroupPlacer::GroupReservation room);
  engine::Start StartRequest() const;
  void BeginAt(const LoadedCut& from);

  ClusterTable& cluster_table_;
  std::optional<GroupPlacer::GroupReservation> room_;
  std::vector<tree::ForkRequest::Member> members_;
  tree::Settings settings_;
  tree::Position origin_;
  std::vector<LoadedClusterPtr> own_;
};

}  // namespace coppice
