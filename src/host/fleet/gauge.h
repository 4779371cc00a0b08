#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <unordered_map>

#include "host/clusters/residents.h"
#include "host/fleet/cpu_account.h"
#include "host/fleet/placement.h"

namespace coppice {

// Keeps an account of what each of this host's clusters costs, and of what is promised to those on
// their way. Admission reads it as balance(), and placement as load().
class Gauge {
 public:
  // `overcommit` multiplies the cores that admission may promise.
  Gauge(const tree::Journal& journal, const Residents& residents, double overcommit);

  absl::Status Measure(EngineLink& engine);
  // Opens the account of a cluster that has come to this host, or closes that of one that has gone.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);

  peer::Load load() const;
  peer::Demand excess() const;
  // What a copy of the cluster would take. It goes on with the same work, on pages that it shares.
  peer::Demand DemandOfCopy(const tree::Node& node) const;

  CpuBalance balance() const;
  // Zero if the cluster has no account here.
  double BackgroundCores(const tree::ClusterId& id) const;
  // As Account.cores in the API.
  double Cores(const tree::ClusterId& id) const;
  // What a new live cluster with this background cost will claim, commands included.
  double ExpectedCores(double background_cores, uint32_t machines) const;

  // Counts clusters that the tree does not show yet, for as long as the result lasts.
  [[nodiscard]] auto Promise(const peer::Demand& each, double claimed_cores_each, uint32_t count) {
    Add(promised_, each, count);
    promised_claims_ += claimed_cores_each * count;
    promised_clusters_ += count;
    return absl::Cleanup([this, each, claimed_cores_each, count] {
      Add(promised_, each, -static_cast<double>(count));
      promised_claims_ -= claimed_cores_each * count;
      promised_clusters_ -= count;
      if (promised_clusters_ > 0) return;
      promised_.Clear();  // Of rounding errors.
      promised_claims_ = 0;
    });
  }
  uint64_t promised_clusters() const { return promised_clusters_; }

  // The clusters that were last seen stalled, or too slow to be called live.
  const std::map<tree::ClusterId, engine::ClusterStatus>& troubled() const { return troubled_; }

 private:
  // The engine's totals for a cluster at one measurement.
  struct Totals {
    WallClock::time_point taken;
    uint64_t work_ns = 0;
    uint64_t spun_ns = 0;
    uint64_t instant_ns = 0;
    uint64_t command_windows = 0;
  };
  struct Account {
    CpuAccount cpu;
    bool live = false;
    bool in_use = false;  // And not paused.
    WallClock::time_point opened = WallClock::now();
    std::optional<Totals> totals;
    peer::Demand excess;  // Over the usual, or under it.

    double cores() const { return live ? cpu.cores_at_wall_pace() : cpu.used_cores(); }
    // Placement spreads clusters by the threads that they would occupy if they could.
    double wanted_cores() const { return std::max(cores(), cpu.used_cores()); }
  };

  Account& Open(const tree::Node& node);
  void Update(Account& account, const tree::Node& node, const engine::ClusterStatus& status);

  const tree::Journal& journal_;
  const Residents& residents_;
  const double overcommit_;
  std::unordered_map<tree::ClusterId, Account> accounts_;
  // What live forks in use have cost on this host beyond what they inherited, for each machine.
  DecayingRatio command_cores_;
  std::map<tree::ClusterId, engine::ClusterStatus> troubled_;
  peer::Demand promised_;
  double promised_claims_ = 0;
  uint64_t promised_clusters_ = 0;
};

peer::Demand UsualDemand(const tree::Node& node);

}  // namespace coppice
