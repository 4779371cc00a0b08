#pragma once

#include <vector>

#include "host/placement/group_placer.h"

namespace coppice {

// Siblings on their way into the tree. Hosts have room for them, and this one's engine may hold its
// share, paused, but nobody can see them. Unless they are launched, they vanish with this object.
class PendingGroup {
 public:
  // Call StartFrom next, with no wait between.
  PendingGroup(ClusterTable& residents, GroupPlacer::GroupReservation seats,
               tree::Settings settings);
  PendingGroup(const PendingGroup&) = delete;
  PendingGroup& operator=(const PendingGroup&) = delete;
  ~PendingGroup();

  const std::vector<tree::ForkRequest::Member>& members() const { return members_; }
  bool spans_hosts() const { return own_.size() < members_.size(); }
  size_t CountHosts() const;

  // Has the engine make this host's share, from a cut that it holds or from one that it takes now.
  absl::Status StartFrom(const LoadedCut& from);
  absl::StatusOr<LoadedCut> StartFrom(LoadedCluster& parent);

  // Lets them run, if they are the group that the journal recorded: a retry may have been first.
  void Launch(const tree::Group& recorded);

 private:
  engine::Start StartRequest() const;
  void BeginAt(const LoadedCut& from);

  ClusterTable& residents_;
  GroupPlacer::GroupReservation seats_;
  const std::vector<tree::ForkRequest::Member> members_;
  tree::Settings settings_;
  tree::Position origin_;
  std::vector<LoadedClusterPtr> own_;
};

}  // namespace coppice
