#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <unordered_map>

#include "host/clusters/residents.h"
#include "host/fleet/placement.h"

namespace coppice {

// Knows how full this host is: what its clusters would usually need, how much more or less they are
// seen to use, and what is promised to those on their way.
class Gauge {
 public:
  Gauge(const tree::Journal& journal, const Residents& residents)
      : journal_(journal), residents_(residents) {}

  absl::Status Measure(EngineLink& engine);

  peer::Load load() const;
  peer::Demand excess() const;
  // What a copy of the cluster would take. It goes on with the same work, on pages that it shares.
  peer::Demand DemandOfCopy(const tree::Node& node) const;

  // Counts clusters that the tree does not show yet, for as long as the result lasts.
  [[nodiscard]] auto Promise(const peer::Demand& each, uint32_t count) {
    Add(promised_, each, count);
    promised_clusters_ += count;
    return absl::Cleanup([this, each, count] {
      Add(promised_, each, -static_cast<double>(count));
      promised_clusters_ -= count;
      if (promised_clusters_ == 0) promised_.Clear();  // Of rounding errors.
    });
  }
  uint64_t promised_clusters() const { return promised_clusters_; }

  // The clusters that were last seen stalled, or too slow to be called live.
  const std::map<tree::ClusterId, engine::ClusterStatus>& troubled() const { return troubled_; }

 private:
  struct Reading {
    WallClock::time_point first_taken = WallClock::now();
    uint64_t cpu_ns = 0;
    double cores = 0;     // That it has lately used, or would have if it could.
    peer::Demand excess;  // Over the usual, or under it.
  };

  const tree::Journal& journal_;
  const Residents& residents_;
  std::unordered_map<tree::ClusterId, Reading> readings_;
  std::map<tree::ClusterId, engine::ClusterStatus> troubled_;
  WallClock::time_point measured_at_;
  peer::Demand promised_;
  uint64_t promised_clusters_ = 0;
};

peer::Demand UsualDemand(const tree::Node& node);

}  // namespace coppice
