#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>
#include <unordered_set>

#include "base/cpus.h"
#include "host/placement/account.h"
#include "host/placement/admission.h"
#include "host/placement/diagnosis.h"
#include "host/placement/fork_history.h"
#include "host/placement/placement.h"
#include "host/placement/recharges.h"
#include "host/placement/shedding.h"
#include "host/recovery/cluster_table.h"
#include "host/transfer/base_cuts.h"
#include "tree/tree_view.h"

namespace coppice {

// Keeps the Account of each of this host's clusters, and counts what is promised to those on their
// way. Admission reads the sum as headroom(), and placement as load().
class LoadMonitor {
 public:
  // `overcommit` multiplies the cores that admission may promise.
  LoadMonitor(const tree::TreeView& journal, const ClusterTable& clusters,
              const BaseCuts& base_cuts, const Diagnosis& diagnosis, double overcommit);

  // `inherited_bytes` is as in Traffic.
  absl::Status Measure(EngineLink& engine, uint64_t inherited_bytes);
  struct Disk {
    uint64_t free_bytes = 0;  // That the store may still write.
    uint64_t held_bytes = 0;
    uint64_t collections = 0;  // Of garbage, so far.
  };
  void NoteDisk(const Disk& disk);
  // Opens the account of a cluster that has come to this host, or closes that of one that has gone.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);

  // Starts the account of a cluster that has moved here at what its last host measured.
  void CarryOver(const tree::ClusterId& id, double cores, double background_cores);

  peer::Load load() const;
  peer::Headroom headroom() const { return WithPromises(HeadroomWithoutPromises()); }
  peer::Headroom WithPromises(peer::Headroom room) const;
  peer::Headroom HeadroomWithoutPromises() const;
  peer::LoadReport report() const;
  std::optional<Sickness> sickness() const { return diagnosis_.At(WallClock::now()); }
  double stolen_part() const { return steal_.part(); }

  // For rebalancing: the clusters in use, without their kin; and their sum, with what is promised.
  std::vector<ClusterNeed> Needs() const;
  peer::Load NeedOfAll() const;
  // What a live cluster needs for wall pace: its account's figure, or more if it has lately risen.
  double CoresOf(const tree::ClusterId& id) const;

  // What a fork of `parent` is expected to come to. A root's parent has no id.
  tree::Expectation ExpectedOfChild(const tree::Node& parent, const tree::Settings& child) const;
  // Fills in what each of `count` children inherits and is expected to come to. If the fork `waits`
  // for room, each also claims what its family's rollouts do, unless it is paused or a single
  // stepped copy.
  void PriceFork(const tree::Node& parent, uint32_t count, bool waits, tree::Settings& child) const;
  // In a fleet that has users, gives each of `count` new clusters with the machines of `like` its
  // Charge. A fork must have been priced. A single stepped copy is charged nothing until it has
  // been measured. Otherwise one rollout that outgrew a quota would keep all from being scored.
  void SetFirstCharge(const tree::Node& like, uint32_t count, tree::Settings& settings) const;
  const Recharges& recharges() const { return recharges_; }
  // What the cluster would take on another host.
  peer::Demand DemandOfCopy(const tree::Node& node) const;
  // About what another host's disk must take to open a cut of the cluster.
  double CutDiskBytes(const tree::ClusterId& id) const;

  CpuBalance balance() const;
  // Zero if the cluster has no account here.
  double BackgroundCores(const tree::ClusterId& id) const;
  // As of the last measurement. It is empty if the cluster has no account here.
  v1::Account Describe(const tree::ClusterId& id) const;
  std::vector<std::pair<tree::ClusterId, v1::Account>> DescribeAll() const;  // Suspends the fiber.
  // What a new live cluster with this background cost will claim, commands included.
  double ExpectedCores(double background_cores, uint32_t machines) const;

  // Counts clusters that the tree does not show yet, for as long as the result lasts.
  [[nodiscard]] auto Promise(const AdmissionRequest& admission, uint32_t machines_each,
                             uint32_t count) {
    AddPromised(admission, machines_each, count);
    return absl::Cleanup([this, admission, machines_each, count] {
      AddPromised(admission, machines_each, -int64_t{count});
    });
  }
  uint64_t promised_clusters() const { return promised_.clusters; }

  // The clusters that were last seen stalled, or too slow to be called live.
  const std::map<tree::ClusterId, engine::ClusterStatus>& troubled() const { return troubled_; }

 private:
  struct Sums {
    peer::Demand demand;
    peer::Demand growth;
    int64_t machines = 0;          // That are not paused.
    double stored_page_bytes = 0;  // Of the open clusters' stored pages, and what those take there.
    double stored_bytes = 0;

    void Add(const Sums& part, int sign);
  };
  struct Entry {
    tree::ClusterId id;
    Account account;
    std::optional<ForkHistory::Family> family;  // Unless it is a root, or unlike its family.
    peer::Demand least;                         // That placement counts it as.
    double inherited_cores = 0;
    bool paused = false;
    std::string user;
    tree::Charge charge;         // As the journal has it.
    uint64_t running_bytes = 0;  // What the engine reserves for it while it runs.
    WallClock::time_point opened = WallClock::now();
    WallClock::time_point measured = opened;
    double stored_page_bytes = 0;  // As in Sums.
    double stored_bytes = 0;
    Sums counted;  // Its part of `sums_`.
  };
  struct Promised {
    peer::Demand demand;
    double claimed_cores = 0;
    std::map<std::string, double> claimed_cores_by_user;
    int64_t clusters = 0;
    int64_t machines = 0;
  };

  Entry& Open(const tree::Node& node);
  void Close(const tree::ClusterId& id);
  void NoteInHistory(const tree::ClusterId& id, const Entry& entry);
  // Returns the CPU seconds that the cluster has used since the last call.
  double Update(Entry& entry, const tree::Node& node, const LoadedCluster& cluster,
                const engine::ClusterStatus& status);
  void MeasureOverhead(const engine::Status& engine, double cluster_seconds, double wall_seconds);
  // What commands have added to the live forks of its family, or else usually do.
  double CommandCoresOfFamily(const tree::Node& parent) const;
  // Brings the entry's part of the sums up to date.
  void Count(Entry& entry);
  tree::Charge MeasuredCharge(const Entry& entry) const;
  // What the hypervisor and the host's overhead leave of the cores that it may promise.
  double AvailableCores() const;
  // Adds to the user's claim, unless the fleet has no users.
  void AddClaim(peer::Headroom& room, const std::string& user, double cores) const;
  // The same for those in use and the next few others, since they may not be open.
  void RecountSome();
  void ShareFetched(uint64_t bytes);
  void AddPromised(const AdmissionRequest& admission, uint32_t machines_each, int64_t count);

  const tree::TreeView& journal_;
  const ClusterTable& clusters_;
  const BaseCuts& base_cuts_;
  const Diagnosis& diagnosis_;
  const double overcommit_;
  // A host may keep very many, so nothing that recurs goes through them all.
  std::map<tree::ClusterId, Entry> accounts_;
  std::unordered_set<Entry*> in_use_;
  // Those that came from another host, or whose parent is on one, by when they were opened.
  std::set<std::pair<WallClock::time_point, Entry*>> from_afar_;
  Rounds::Place place_;
  tree::ClusterId recounted_to_;
  Sums sums_;
  ForkHistory history_;
  // What live forks in use have cost on this host beyond what they inherited, for each machine.
  DecayingRatio command_cores_;
  CpuOverhead overhead_;
  CpuSteal steal_{static_cast<double>(UsableCpus())};
  CpuTimes cpu_times_ = ReadCpuTimes();
  WallClock::duration daemon_cpu_ = {};  // As of the last measurement.
  WallClock::time_point measured_ = WallClock::now();
  std::map<tree::ClusterId, engine::ClusterStatus> troubled_;
  Promised promised_;
  Recharges recharges_;
  engine::Shares shares_;  // Of all the fleet's users, as of the last measurement.

  engine::Status engine_;  // Without its clusters.
  double stored_ratio_;
  uint64_t inherited_bytes_ = 0;
  Disk disk_;
  // What clusters held on the disk when they left, by Disk::collections at the time.
  std::map<uint64_t, double> garbage_bytes_;
};

// What placement counts a new cluster with these machines as.
peer::Demand DemandOfNew(const tree::Node& like, const tree::Expectation& expected, bool paused);

}  // namespace coppice
