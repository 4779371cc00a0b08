#include "host/recovery/checkpoint_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace coppice {
namespace {

using Cluster = CheckpointPolicy::Cluster;

// Runs the clusters for an hour, each on `cores_each`, and saves whichever is due.
struct Simulation {
  Simulation(size_t count, double cores_each, int cores, bool in_use = true) {
    constexpr double kStepSeconds = 0.5;
    std::vector<Cluster> clusters;
    for (uint64_t id = 0; id < count; ++id) clusters.push_back({.id = id, .in_use = in_use});
    CheckpointPolicy debts;
    int checkpoints = 0;
    for (int step = 0; step < 3600 / kStepSeconds; ++step) {
      for (Cluster& cluster : clusters) cluster.cpu_seconds += cores_each * kStepSeconds;
      for (debts.Update(clusters, kStepSeconds, cores);; debts.Update(clusters, 0, cores)) {
        const auto due = std::ranges::find_if(
            clusters, [&](const Cluster& cluster) { return debts.Urgency(cluster.id) >= 1; });
        if (due == clusters.end()) break;
        due->cpu_seconds = 0;
        ++checkpoints;
      }
      slowest_recovery_seconds = std::max(slowest_recovery_seconds, debts.recovery_seconds());
    }
    cpu_seconds_apart = 3600 * cores_each * count / checkpoints;
  }

  double cpu_seconds_apart = 0;  // For each checkpoint.
  double slowest_recovery_seconds = 0;
};

TEST(CheckpointPolicy, AReplayThatCannotBeSharedAmongCoresIsBoundedOnAnyHost) {
  EXPECT_NEAR(Simulation(1, 0.5, 64).cpu_seconds_apart, 15, 0.5);
}

TEST(CheckpointPolicy, MembersThatRanInParallelReplayInParallel) {
  EXPECT_NEAR(Simulation(1, 2, 16).cpu_seconds_apart, 30, 1);
}

TEST(CheckpointPolicy, TheFullerTheHostTheSoonerAClusterIsSaved) {
  const Simulation light(8, 0.25, 16), full(48, 0.25, 16);
  EXPECT_LT(light.slowest_recovery_seconds, 15);
  EXPECT_GT(light.cpu_seconds_apart, full.cpu_seconds_apart + 4);
}

TEST(CheckpointPolicy, AHostThatCannotRecoverInTimeDoesNotSpendItselfOnCheckpoints) {
  EXPECT_NEAR(Simulation(200, 0.05, 8).cpu_seconds_apart, 10, 0.3);
}

TEST(CheckpointPolicy, ClustersThatAreNotInUseAreSavedSeldomHoweverMany) {
  const Simulation waiting(200, 0.1, 8, /*in_use=*/false);
  EXPECT_NEAR(waiting.cpu_seconds_apart, 30, 3);
  EXPECT_EQ(waiting.slowest_recovery_seconds, 0);
}

TEST(CheckpointPolicy, AClusterThatIsUsedAgainIsDueAtOnce) {
  CheckpointPolicy debts;
  debts.Update({{{.id = 7, .cpu_seconds = 20}}}, 200, 16);
  EXPECT_LT(debts.Urgency(7), 1);
  debts.Update({{{.id = 7, .cpu_seconds = 20, .in_use = true}}}, 0.5, 16);
  EXPECT_GE(debts.Urgency(7), 1);
}

}  // namespace
}  // namespace coppice
