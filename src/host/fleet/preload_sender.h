#pragma once

#include <map>
#include <set>

#include "host/placement/group_placer.h"
#include "host/recovery/cluster_table.h"
#include "host/transfer/cut_offers.h"
#include "tree/tree_store.h"

namespace coppice {

// Has this host's likely parents preloaded by the hosts that placement would now choose for their
// next group. A cluster is a likely parent once it has been protected, as a winner is, or forked
// across hosts. So is a new root with an idle limit, since it is made to wait for its forks.
// A client can also say that one is.
// One that is both protected and paused goes to every host, up to the limit.
// Nothing is sent while its next group would fit on this host, nor while its clock runs: the fork
// of a running parent sends about as much whatever older cut a host has. Its new pages are
// hashed every second or so instead, as are those of any new root, so that a fork finds few.
class PreloadSender {
 public:
  // A parent is kept warm on at most `max_hosts` others. With zero, only Announce does anything.
  PreloadSender(const tree::TreeView& journal, Peers& peers, CutOffers& offers, LinkScheduler& link,
                ClusterTable& cluster_table, LoadMonitor& load_monitor, GroupPlacer& placer,
                size_t max_hosts)
      : journal_(journal),
        peers_(peers),
        offers_(offers),
        link_(link),
        cluster_table_(cluster_table),
        load_monitor_(load_monitor),
        placer_(placer),
        max_hosts_(max_hosts) {}

  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);
  // The cluster is about to be forked into so many. Zero has it hashed and no more.
  void NoteLikely(const tree::ClusterId& id, uint32_t group_size);
  // Has the other hosts of a new group prepare its cut (CutOffers::PrepareGroup). It does not wait.
  void Announce(const tree::Life& life, const LoadedCut& cut,
                std::span<const tree::ForkRequest::Member> members, bool to_be_checkpointed);

  // Starts the preloads and the hashing that are due, and does not wait for them.
  absl::Status SendDue(EngineLink& engine);
  // The hosts that are thought to hold a cut of the cluster.
  std::set<std::string> HostsOf(const tree::ClusterId& id) const;

  uint64_t sent() const { return sent_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  // All but `copies` start again at each sign that the cluster will be forked.
  struct Parent {
    uint32_t group_size = 0;  // Zero if it is only to be hashed.
    WallClock::time_point since;
    WallClock::time_point next_hashing;
    uint64_t sent_bytes = 0;
    std::map<std::string, WallClock::time_point> shunned_until;  // Hosts that refused, or failed.
    struct Copy {
      tree::PositionKey position;
      WallClock::time_point sent;
    };
    std::map<std::string, Copy> copies;  // By host.
  };

  std::vector<LoadedClusterPtr> LikelyParents() const;  // The latest first.
  std::vector<std::string> DueHosts(const tree::ClusterId& id,
                                    const engine::ClusterStatus& status) const;
  void StartHashingIfDue(const LoadedClusterPtr& cluster);
  void Send(const LoadedClusterPtr& cluster, std::span<const std::string> hosts);
  // Returns the most bytes that one of them fetched.
  uint64_t SendTo(std::span<const std::string> hosts, const tree::Life& life, const LoadedCut& cut);

  const tree::TreeView& journal_;
  Peers& peers_;
  CutOffers& offers_;
  LinkScheduler& link_;
  ClusterTable& cluster_table_;
  LoadMonitor& load_monitor_;
  GroupPlacer& placer_;
  const size_t max_hosts_;

  std::map<tree::ClusterId, Parent> parents_;
  // The size of the group of each of this host's clusters, as far as its members' indexes show.
  std::map<tree::ClusterId, std::shared_ptr<uint32_t>> group_sizes_;
  std::pair<std::string, std::shared_ptr<uint32_t>> latest_group_;
  std::set<tree::ClusterId> under_way_;
  WallClock::time_point rest_until_;
  uint64_t sent_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace coppice
