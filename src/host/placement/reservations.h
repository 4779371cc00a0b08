#pragma once

#include <map>
#include <unordered_set>

#include "host/placement/load_monitor.h"
#include "host/rpc/router.h"
#include "tree/tree_view.h"

namespace coppice {

// Room on this host for clusters that are about to be recorded as its own. Each host decides for
// itself how many it takes, so planners who all choose it at once cannot overfill it.
//
// Nothing depends on a reservation but admission: a cluster that comes after its reservation has
// lapsed is recovered like any other.
class Reservations {
 public:
  Reservations(const tree::TreeView& journal, const std::shared_ptr<EngineLink>& engine,
               Router& router, ClusterTable& clusters, LoadMonitor& load_monitor)
      : journal_(journal),
        engine_(engine),
        router_(router),
        clusters_(clusters),
        load_monitor_(load_monitor) {}

  // Takes as many as fit, from the first on, and starts those that the journal then gives this
  // host. Unless it is asked carefully, it answers from what it knows now.
  absl::StatusOr<peer::ReserveReply> Reserve(const peer::ReserveRequest& request);
  // Frees the memory for the engine's next request, which must be the one that starts them.
  void Vacate(const tree::ClusterId& first);
  void Release(const tree::ClusterId& first);
  // Starts the time after which the reservation lapses afresh.
  void Prolong(const tree::ClusterId& first);
  bool Awaits(const tree::ClusterId& id) const;
  // The host is stopping, so later requests are Unavailable.
  void Close() { closed_ = true; }
  // The journal has given this host a cluster.
  void NoteArrival() { changed_.Notify(); }

 private:
  struct Reservation;

  absl::StatusOr<peer::ReserveReply> OutlastRivals(const peer::ReserveRequest& request);
  absl::StatusOr<peer::ReserveReply> TryToReserve(const peer::ReserveRequest& request);
  void AwaitArrival(Reservation& reservation);
  // What the clusters that the journal gives this host will reserve once they have been recovered.
  // The engine cannot refuse them that, and knows nothing of it until then.
  uint64_t OwedBytes() const;

  const tree::TreeView& journal_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  Router& router_;
  ClusterTable& clusters_;
  LoadMonitor& load_monitor_;

  std::map<tree::ClusterId, std::shared_ptr<Reservation>> awaited_;  // By the first cluster.
  std::unordered_multiset<tree::ClusterId> covered_;  // By reservations, until they have started.
  uint64_t releases_ = 0;
  bool closed_ = false;
  Condition changed_;
};

}  // namespace coppice
