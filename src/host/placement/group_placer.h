#pragma once

#include <map>
#include <span>
#include <vector>

#include "host/placement/capacity_search.h"
#include "host/placement/peer_loads.h"
#include "host/placement/reservations.h"

namespace coppice {

// Finds hosts for new clusters, and reserves room on them. It plans from what the tree shows, and
// what its neighbours last said, and learns the rest from the hosts that it asks.
class GroupPlacer : private CapacitySearch::Hosts {
 public:
  struct PlacementRequest {
    // The parent, or what stands for a root: its machines, memory and version, and no id.
    tree::Node like;
    uint32_t count = 1;
    bool paused = false;
    std::vector<std::string> hosts;       // If any, it is shared evenly among exactly these.
    std::set<std::string> avoided_hosts;  // Otherwise it may go to any but these.
    bool moving = false;                  // The one cluster is `like` itself.
    // The background cost of each, if they are new and will run on a live clock. Hosts then refuse
    // those that they cannot keep at wall pace. A cluster that moves was admitted before.
    std::optional<double> live_cores;
    // What each is expected to come to, if they are new.
    std::optional<tree::Expectation> expected;
    // A host takes none that would put the pressure of its clusters in use above this.
    std::optional<double> ceiling;
    bool need_disk = false;  // Hosts refuse those that their disks are not expected to hold.
    std::set<std::string> warm_hosts;  // That have preloaded the parent.
  };

  // Room on some hosts. Unless it is kept, it is given back when this goes.
  class GroupReservation {
   public:
    GroupReservation(GroupReservation&&) = default;
    GroupReservation& operator=(GroupReservation&&) = delete;
    ~GroupReservation();

    std::vector<tree::ForkRequest::Member> members() const;
    // This host's share, which the caller must start in its next request to the engine.
    std::vector<tree::ClusterId> TakeOwn();
    // The journal has them. Other hosts now start theirs.
    void Keep();
    // Keeps the room on other hosts from lapsing, while the result lasts.
    [[nodiscard]] std::shared_ptr<const void> Prolong() const;

   private:
    friend class GroupPlacer;
    using Block = CapacitySearch::Block;
    GroupReservation(GroupPlacer& seating, std::vector<Block> blocks)
        : seating_(seating), blocks_(std::move(blocks)) {}

    GroupPlacer& seating_;
    std::vector<Block> blocks_;
  };

  GroupPlacer(const tree::Journal& journal, Peers& peers, Router& router, LoadMonitor& gauge,
              PeerLoads& neighbours, Reservations& reservations)
      : journal_(journal),
        peers_(peers),
        router_(router),
        gauge_(gauge),
        neighbours_(neighbours),
        reservations_(reservations) {}

  // For all or none. BudgetExceeded or Overloaded only if every host that could take some has said
  // how many, now or within the last second. Those two come with a Retry.
  absl::StatusOr<GroupReservation> Find(const PlacementRequest& wish);
  // The hosts that Find would ask first as things stand, those with the largest shares first. It
  // asks nobody, and does not wait.
  std::vector<std::string> Predict(const PlacementRequest& wish) const;
  std::set<std::string> BusyHosts() const { return neighbours_.Busy(); }

 private:
  // When a host last failed to answer in time.
  struct Silence {
    WallClock::time_point at;
    uint64_t epoch = 0;  // It says nothing of the host's next process.
  };

  void Reserve(std::span<CapacitySearch::Question> questions, WallClock::duration limit) override;
  const peer::Headroom* HeadroomOf(const std::string& host, WallClock::duration age) override;
  absl::Status Refresh(std::span<const Candidate> hosts, WallClock::duration age) override;

  absl::StatusOr<GroupReservation> FindAmongKnownHosts(const PlacementRequest& wish);
  CapacitySearch::Group GroupOf(const PlacementRequest& wish) const;
  std::vector<Candidate> Survey(const PlacementRequest& wish, const peer::Demand& each) const;
  uint64_t EpochOf(const std::string& host) const;
  bool WasSlowLately(const std::string& host) const;
  absl::StatusOr<peer::ReserveReply> ReserveOn(const std::string& host,
                                               const peer::ReserveRequest& request,
                                               WallClock::duration limit);
  void Release(const std::string& host, const tree::ClusterId& first);

  const tree::Journal& journal_;
  Peers& peers_;
  Router& router_;
  LoadMonitor& gauge_;
  PeerLoads& neighbours_;
  Reservations& reservations_;
  std::map<std::string, Silence> silences_;
  peer::Headroom own_headroom_;  // As HeadroomOf last gave it.
};

}  // namespace coppice
