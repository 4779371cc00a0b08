#pragma once

#include <map>
#include <memory>

#include "host/placement/reservations.h"
#include "tree/tree_view.h"

namespace coppice {

// The receiving side of a move (see MigrationSource). It replays a cluster that still runs on
// another host, so that almost nothing is left to replay when the journal gives that cluster to
// this one.
//
// All that it holds is a cache of the journal. Without it, the cluster is recovered like any other.
class MigrationTarget {
 public:
  MigrationTarget(const tree::TreeView& journal, const std::shared_ptr<EngineLink>& engine,
                  Router& router, Replayer& replayer, ClusterTable& cluster_table,
                  LoadMonitor& load_monitor, const Reservations& reservations)
      : journal_(journal),
        engine_(engine),
        router_(router),
        replayer_(replayer),
        cluster_table_(cluster_table),
        load_monitor_(load_monitor),
        reservations_(reservations) {}

  // The owner's call. It returns once this host holds the cluster's cut at `request.until`.
  absl::StatusOr<peer::Done> Follow(const peer::FollowRequest& request, const Call& call);
  // Starts a cluster that the journal has given to this host, if it was being followed.
  void NoteArrival(const tree::ClusterId& id, const std::string& from);
  // Forgets the clusters whose moves have been given up.
  void Sweep();

  uint64_t arrived() const { return arrived_; }

 private:
  struct Followed {
    Replayer::Bookmark cut;
    peer::FollowRequest request;  // The latest.
    WallClock::time_point received;
  };

  absl::StatusOr<LoadedCut> OpenFirstCut(const peer::FollowRequest& request);
  void Start(const Followed& followed);

  const tree::TreeView& journal_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  Router& router_;
  Replayer& replayer_;
  ClusterTable& cluster_table_;
  LoadMonitor& load_monitor_;
  const Reservations& reservations_;

  std::map<tree::ClusterId, Followed> followed_;
  uint64_t arrived_ = 0;
};

}  // namespace coppice
