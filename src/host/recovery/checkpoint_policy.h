#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>

namespace coppice {

// Decides which clusters of a lone host have too much to replay. A checkpoint costs about a second
// of CPU time and most are never read, so one is due only if a recovery would be late without it.
// It neither waits nor reads a clock.
class CheckpointPolicy {
 public:
  struct Cluster {
    uint64_t id = 0;
    double cpu_seconds = 0;  // Along its lineage, since the last cut that was saved.
    bool in_use = false;
  };

  // Takes in all of the host's clusters, as they are `wall_seconds` after the last update.
  void Update(std::span<const Cluster> clusters, double wall_seconds, int cores);

  // How many times over the cluster has passed the point where it should have a checkpoint.
  double Urgency(uint64_t id) const;
  // How long the host would take to replay all the clusters in use, if all were asked for at once.
  double recovery_seconds() const { return recovery_seconds_; }

 private:
  struct Debt {
    Cluster cluster;
    double alone_seconds = 0;  // To replay it on an idle host, where members run in parallel.
  };

  std::unordered_map<uint64_t, Debt> debts_;
  double recovery_seconds_ = 0;
  double most_cpu_seconds_ = 0;  // Of a cluster in use.
};

// A replay ends at the last instant that a client was shown, so it leaves out what a cluster has
// run since its last use. A cluster that is not in use may therefore owe this many times as much.
// The limit matters only between its next use and the save which that brings about.
inline constexpr double kUnusedDebtFactor = 3;

}  // namespace coppice
