#include "host/placement/shedding.h"

#include <absl/random/random.h>
#include <gtest/gtest.h>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "base/units.h"
#include "host/placement/placement.h"

namespace coppice {
namespace {

constexpr double kCores = 10;
constexpr double kBytes = 10_GiB;

peer::Load LoadOf(double cores, double bytes = 0) {
  peer::Load load;
  load.mutable_capacity()->set_cores(kCores);
  load.mutable_capacity()->set_bytes(kBytes);
  load.mutable_demand()->set_cores(cores);
  load.mutable_demand()->set_bytes(bytes);
  return load;
}

ClusterNeed Needing(std::string id, double cores, double bytes = 100_MiB) {
  return {.id = std::move(id),
          .need = LoadOf(cores, bytes).demand(),
          .move_bytes = bytes,
          .may_move = true};
}

std::vector<std::string> Plan(const peer::Load& own, const std::vector<ClusterNeed>& clusters,
                              std::vector<Receiver> receivers, size_t most = 100) {
  std::mt19937_64 random(TestSeed());
  std::vector<std::string> moves;
  for (const auto& [id, host] : PlanMoves(own, clusters, std::move(receivers), most, random)) {
    moves.push_back(id + ">" + host);
  }
  return moves;
}

using Moves = std::vector<std::string>;

TEST(Shedding, TakesTheMostReliefForEachByteAndNoMoreThanIsNeeded) {
  const std::vector clusters = {Needing("large", 1, 1_GiB), Needing("light", 0.1),
                                Needing("best", 1), Needing("next", 1, 200_MiB)};
  EXPECT_EQ(Plan(LoadOf(11), clusters, {{"b", LoadOf(0)}}), (Moves{"best>b", "next>b"}));
  EXPECT_EQ(Plan(LoadOf(11), clusters, {{"b", LoadOf(0)}}, 1), Moves{"best>b"});
  EXPECT_EQ(Plan(LoadOf(8.9), clusters, {{"b", LoadOf(0)}}), Moves{});
}

TEST(Shedding, RelievesWhatIsShort) {
  std::vector clusters = {Needing("busy", 2, 0), Needing("large", 0, 3_GiB)};
  EXPECT_EQ(Plan(LoadOf(5, 11_GiB), clusters, {{"b", LoadOf(0)}}), Moves{"large>b"});
  clusters[1].may_move = false;
  EXPECT_EQ(Plan(LoadOf(5, 11_GiB), clusters, {{"b", LoadOf(0)}}), Moves{});
}

TEST(Shedding, PassesOverAHostThatCannotRunTheCluster) {
  std::vector clusters = {Needing("x", 2)};
  clusters[0].kin = clusters[0].unsuited = {"b"};
  EXPECT_EQ(Plan(LoadOf(11), clusters, {{"b", LoadOf(0)}, {"c", LoadOf(5)}}), Moves{"x>c"});
  EXPECT_EQ(Plan(LoadOf(11), clusters, {{"b", LoadOf(0)}}), Moves{});
}

TEST(Shedding, PrefersKinUntilTheyAreFull) {
  std::vector clusters = {Needing("x", 1), Needing("y", 1, 200_MiB)};
  for (ClusterNeed& cluster : clusters) cluster.kin = {"kin"};
  EXPECT_EQ(Plan(LoadOf(12), clusters, {{"empty", LoadOf(0)}, {"kin", LoadOf(7.5)}}),
            (Moves{"x>kin", "y>empty"}));
}

TEST(Shedding, MovesNothingInAFullFleet) {
  const std::vector<Receiver> full = {{"cpu", LoadOf(8.5)}, {"memory", LoadOf(0, 9_GiB)}};
  EXPECT_EQ(Plan(LoadOf(30), {Needing("x", 1)}, full), Moves{});
  const PlantedBug bug("rebalance.ignore_room");
  EXPECT_NE(Plan(LoadOf(30), {Needing("x", 1)}, full), Moves{});
}

// Whatever the costs, as long as they stay as they are.
TEST(Shedding, NoClusterMovesTwice) {
  std::mt19937_64 random(TestSeed());
  std::map<std::string, std::vector<ClusterNeed>> hosts;
  for (int i = 0; i < 200; ++i) {
    const int host = std::min(absl::Uniform(random, 0, 12), absl::Uniform(random, 0, 12));
    hosts[std::to_string(host)].push_back(
        Needing(std::to_string(i), absl::Uniform(random, 0.0, 1.0)));
  }
  const auto load_of = [&](const std::string& name) {
    peer::Load load = LoadOf(0);
    for (const ClusterNeed& cluster : hosts[name]) Add(*load.mutable_demand(), cluster.need);
    return load;
  };
  std::set<std::string> moved;
  for (int round = 0; round < 50; ++round) {
    for (auto& [name, clusters] : hosts) {
      if (Pressure(load_of(name)) <= 1) continue;
      std::vector<Receiver> others;
      for (const auto& [other, theirs] : hosts) {
        if (other != name) others.push_back({other, load_of(other)});
      }
      for (const auto& [id, host] : PlanMoves(load_of(name), clusters, others, 4, random)) {
        EXPECT_TRUE(moved.insert(id).second);
        const auto cluster = std::ranges::find(clusters, id, &ClusterNeed::id);
        hosts[host].push_back(*cluster);
        clusters.erase(cluster);
      }
    }
  }
}

TEST(OverloadDetector, IgnoresBurstsAndLagsThatHaveAnotherCause) {
  OverloadDetector detector;
  for (int second = 0; second < 20; ++second) {
    EXPECT_FALSE(detector.Update(second % 2 == 0 ? 3 : 0.95, /*any_suffers=*/true, 1));
  }
  EXPECT_FALSE(detector.Update(3, /*any_suffers=*/false, 100));
  EXPECT_FALSE(detector.Update(0.5, /*any_suffers=*/true, 100));
}

TEST(OverloadDetector, EndsAtALowerPressureThanItBegins) {
  OverloadDetector detector;
  EXPECT_TRUE(detector.Update(1.1, true, 2));
  EXPECT_TRUE(detector.Update(0.95, true, 1));
  EXPECT_FALSE(detector.Update(0.85, true, 1));
  EXPECT_FALSE(detector.Update(0.95, true, 100));
}

}  // namespace
}  // namespace coppice
