#pragma once

#include <map>
#include <span>
#include <vector>

#include "host/placement/capacity_search.h"
#include "host/placement/peer_loads.h"
#include "host/placement/reservations.h"
#include "tree/tree_store.h"

namespace coppice {

// Finds hosts for new clusters, and reserves room on them. It plans from what the tree shows, and
// what its neighbours last said, and learns the rest from the hosts that it asks.
class GroupPlacer : private CapacitySearch::Hosts {
 public:
  using Block = CapacitySearch::Block;

  struct PlacementRequest {
    // The parent, or what stands for a root: its machines, memory and version, and no id.
    tree::Node like;
    uint32_t count = 1;
    std::string user;  // Whose they are, if they are new.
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
    bool is_in_ram_here = false;       // It is a new root, whose memory this host has just read.
    // If they are to run at once: their environment, as in BaseCuts::NumberFor.
    std::optional<uint64_t> base;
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
    GroupReservation(GroupPlacer& placer, std::vector<Block> blocks)
        : placer_(placer), blocks_(std::move(blocks)) {}

    GroupPlacer& placer_;
    std::vector<Block> blocks_;
  };

  GroupPlacer(const tree::TreeView& journal, Peers& peers, Router& router,
              LoadMonitor& load_monitor, PeerLoads& peer_loads, Reservations& reservations)
      : journal_(journal),
        peers_(peers),
        router_(router),
        load_monitor_(load_monitor),
        peer_loads_(peer_loads),
        reservations_(reservations) {}

  // For all or none. BudgetExceeded or Overloaded only if every host that could take some has said
  // how many, now or within the last second. Those two come with a Retry.
  absl::StatusOr<GroupReservation> Find(const PlacementRequest& request);
  // The hosts that Find would ask first as things stand, those with the largest shares first. It
  // asks nobody, and does not wait.
  std::vector<std::string> Predict(const PlacementRequest& request) const;
  // What the whole group is expected to need.
  double CoresFor(const PlacementRequest& request) const;
  bool WouldAllStay(const PlacementRequest& request) const {
    return Predict(request) == std::vector{journal_.host().name()};
  }
  // Whether this host is not shunned, and its CPUs and disk admit the whole group now.
  bool AdmitsAllHere(const PlacementRequest& request) const;
  std::set<std::string> BusyHosts() const { return peer_loads_.Busy(); }

 private:
  void Reserve(std::span<CapacitySearch::Question> questions, WallClock::duration limit,
               absl::FunctionRef<bool(bool late)> suffices) override;
  void Release(const Block& block) override;
  std::optional<CapacitySearch::Report> ReportOf(const std::string& host,
                                                 WallClock::duration age) override;
  absl::Status Refresh(std::span<const std::string> hosts, WallClock::duration age) override;

  absl::StatusOr<GroupReservation> FindAmongKnownHosts(const PlacementRequest& request);
  std::set<std::string> ShunnedFor(const PlacementRequest& request) const;
  CapacitySearch::Group GroupOf(const PlacementRequest& request) const;
  std::vector<Candidate> Survey(const PlacementRequest& request, const peer::Demand& each) const;
  bool WasSlowLately(const std::string& host) const;
  absl::StatusOr<peer::ReserveReply> ReserveOn(const std::string& host,
                                               const peer::ReserveRequest& request,
                                               WallClock::duration limit);
  int64_t AskedMachines(const std::string& host) const;

  const tree::TreeView& journal_;
  Peers& peers_;
  Router& router_;
  LoadMonitor& load_monitor_;
  PeerLoads& peer_loads_;
  Reservations& reservations_;
  // The running machines that this host has asked for, and that the tree does not show yet. Forks
  // come in bursts, and would otherwise all choose the same hosts. By host and first cluster.
  std::map<std::pair<std::string, tree::ClusterId>, int64_t> asked_;
  peer::Demand unasked_own_;  // Planned for this host, by fibers that have yet to run.
};

}  // namespace coppice
