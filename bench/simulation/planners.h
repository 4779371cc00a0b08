#pragma once

#include "host/placement/capacity_search.h"
#include "simulation/fleet.h"

namespace coppice::simulation {

// Each host's part in placing forks, as GroupPlacer, PeerLoads and Reservations play it, around
// the daemon's CapacitySearch, ShareOut and Admit. Calls take no time, so two planners never race.
class Planners : private CapacitySearch::Hosts {
 public:
  explicit Planners(Fleet& fleet);

  // The host of each child, or nothing if the fork is refused.
  std::vector<int> Place(const Cluster& parent, uint32_t count);

 private:
  struct Heard {
    double at = 0;
    peer::LoadReport report;
  };

  void Reserve(std::span<CapacitySearch::Question> questions, CapacitySearch::Duration limit,
               absl::FunctionRef<bool(bool late)> suffices) override;
  void Release(const CapacitySearch::Block& block) override;
  std::optional<CapacitySearch::Report> ReportOf(const std::string& name,
                                                 CapacitySearch::Duration age) override;
  absl::Status Refresh(std::span<const std::string> hosts, CapacitySearch::Duration age) override;

  void Call(int host);
  void HearNeighbours();
  const peer::LoadReport* Recall(int host, std::chrono::duration<double> age) const;
  std::vector<Candidate> Survey(const Cluster& parent) const;
  CapacitySearch::Group NewGroup(uint32_t count) const;
  uint32_t RoomInFleet() const;

  Fleet& fleet_;
  peer::Demand each_;
  std::vector<std::unordered_map<int, Heard>> heard_;  // By each host.
  int planner_ = 0;
  int calls_ = 0;
};

}  // namespace coppice::simulation
