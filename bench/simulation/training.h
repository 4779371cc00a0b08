#pragma once

#include <deque>
#include <map>

#include "simulation/planners.h"

namespace coppice::simulation {

// The steps of training.py: they arrive at random, some in bursts. Each forks a recent winner into
// 48, and once the slowest rollout has ended keeps two and prunes the rest.
class Training {
 public:
  explicit Training(Fleet& fleet);

  void Step();

 private:
  void Fork();
  void End(const std::vector<Cluster*>& group);
  void Checkpoint(Cluster& cluster, int copies_sent);

  Fleet& fleet_;
  Planners planners_{fleet_};
  double next_arrival_ = 0;
  std::deque<Cluster*> parents_;                       // Newest first.
  std::multimap<double, std::vector<Cluster*>> ends_;  // Of groups.
};

}  // namespace coppice::simulation
