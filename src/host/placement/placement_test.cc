#include "host/placement/placement.h"

#include <absl/random/random.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "base/test_seed.h"

namespace coppice {
namespace {

using testing::ElementsAre;

peer::Demand Of(double cores, double bytes) {
  peer::Demand demand;
  demand.set_cores(cores);
  demand.set_bytes(bytes);
  return demand;
}

class Placement : public testing::Test {
 protected:
  // Each has 60 seats when it is empty.
  void AddHost(double cores_taken, double bytes_taken, Candidate::Locality locality = {}) {
    Candidate& host = hosts.emplace_back();
    *host.load.mutable_capacity() = Of(30, 60);
    *host.load.mutable_demand() = Of(cores_taken, bytes_taken);
    host.locality = locality;
  }
  Plan Share(uint32_t count) { return ShareOut(count, Of(0.5, 1), hosts, random); }
  Plan Spread(uint32_t count) {
    return ShareOut(count, Of(0.5, 1), hosts, random, Packing::kSpread);
  }

  std::vector<Candidate> hosts;
  std::mt19937_64 random{TestSeed()};
};

TEST_F(Placement, FillsTheParentsHostAndThenOneOther) {
  AddHost(0, 40);
  AddHost(0, 50, Candidate::kCut);
  AddHost(0, 0);
  EXPECT_THAT(Share(48).counts, ElementsAre(0, 10, 38));
}

TEST_F(Placement, EndsWhenAskedForMoreThanTheHostsCanEverSeat) {
  AddHost(0, 0);
  EXPECT_THAT(Spread(600).counts, ElementsAre(512));
  AddHost(0, 0);
  hosts[1].room = 10;
  EXPECT_THAT(Share(600).counts, ElementsAre(300, 300));
}

TEST_F(Placement, FreeMemoryIsNoUseWithoutCpus) {
  AddHost(30, 0, Candidate::kCut);
  AddHost(28, 0);
  AddHost(0, 56);
  EXPECT_THAT(Share(8).counts, ElementsAre(0, 4, 4));
}

TEST_F(Placement, NoCeilingSendsAHostMoreThanItHasRoomFor) {
  AddHost(0, 0, Candidate::kCut);
  AddHost(90, 0);
  AddHost(90, 0);
  hosts[0].room = 3;
  hosts[1].room = 0;
  for (const Packing packing : {Packing::kLevel, Packing::kSpread}) {
    EXPECT_THAT(ShareOut(48, Of(0.5, 1), hosts, random, packing).counts, ElementsAre(3, 0, 45));
  }
  hosts[2].room = 0;
  EXPECT_FALSE(Share(48).within_room);
  EXPECT_THAT(Share(48).counts, ElementsAre(48, 0, 0)) << "the host has the last word";
}

TEST_F(Placement, AHostWhoseDiskIsFillingTakesFewer) {
  AddHost(0, 0, Candidate::kCut);
  AddHost(0, 0);
  hosts[0].load.mutable_capacity()->set_disk_bytes(100);
  hosts[0].load.mutable_demand()->set_disk_bytes(80);
  peer::Demand each = Of(0.5, 1);
  each.set_disk_bytes(2);
  EXPECT_THAT(ShareOut(48, each, hosts, random).counts, ElementsAre(10, 38));
}

TEST_F(Placement, AHostThatWinsTiesLosesToOneThatIsClearlyEmptier) {
  for (int i = 0; i < 3; ++i) AddHost(0, 0);
  hosts[1].wins_ties = true;
  for (int i = 0; i < 100; ++i) ASSERT_THAT(Share(1).counts, ElementsAre(0, 1, 0));
  *hosts[1].load.mutable_demand() = Of(0, 14);
  for (int i = 0; i < 100; ++i) ASSERT_EQ(Share(1).counts[1], 0);
}

TEST_F(Placement, PrefersTheNearestKin) {
  AddHost(0, 0);
  AddHost(0, 10, Candidate::kGrandparent);
  AddHost(0, 12, Candidate::kParent);
  EXPECT_THAT(Share(48).counts, ElementsAre(0, 0, 48));
}

TEST_F(Placement, AGroupStaysOnItsParentsHostWhileThatHasCpusToSpare) {
  AddHost(3, 0, Candidate::kCut);
  AddHost(0, 0, Candidate::kParent);
  EXPECT_THAT(Spread(24).counts, ElementsAre(24, 0));
}

TEST_F(Placement, AGroupThatWouldFillOneHostIsSpreadOverAFewOfTheLeastBusy) {
  AddHost(12, 0, Candidate::kCut);
  AddHost(27, 0, Candidate::kParent);
  for (int i = 0; i < 8; ++i) AddHost(12, 0);
  const std::vector<uint32_t> counts = Spread(48).counts;
  EXPECT_THAT(counts, testing::Contains(12).Times(4));
  EXPECT_EQ(counts[0], 12);
  EXPECT_EQ(counts[1], 0);
}

TEST_F(Placement, AGroupThatLeavesAnywayGivesEachHostOneWaveOfFirstCommands) {
  const auto spread_light_clusters = [&](uint32_t count) {
    for (Candidate& host : hosts) host.load.mutable_capacity()->set_cores(8);
    return ShareOut(count, Of(0.1, 0), hosts, random, Packing::kSpread).counts;
  };
  AddHost(0, 0, Candidate::kCut);
  AddHost(0, 0);
  EXPECT_THAT(spread_light_clusters(30), ElementsAre(30, 0)) << "it need not leave";
  AddHost(0, 0);
  EXPECT_THAT(spread_light_clusters(60), ElementsAre(20, 20, 20));
  for (int i = 0; i < 7; ++i) AddHost(0, 0);
  EXPECT_THAT(spread_light_clusters(60), testing::Contains(10).Times(6));
  for (size_t i = 3; i < hosts.size(); ++i) hosts[i].load.mutable_demand()->set_cores(7);
  EXPECT_THAT(spread_light_clusters(60), testing::Contains(20).Times(3)) << "the rest are busy";
}

TEST_F(Placement, AHostThatTwoPlannersChooseDoesNotTakeBothShares) {
  for (int i = 0; i < 6; ++i) AddHost(0, 0);
  const Plan plan = Spread(48);
  const uint32_t share = std::ranges::max(plan.counts);
  EXPECT_LT(CountWithin(hosts[0].load, Of(0.5, 1), plan.ceiling), 2 * share);
}

TEST_F(Placement, AGroupIsSpreadOverKinFirst) {
  AddHost(12, 0, Candidate::kCut);
  for (int i = 0; i < 3; ++i) AddHost(12, 0);
  for (int i = 0; i < 3; ++i) AddHost(12, 0, Candidate::kParent);
  EXPECT_THAT(Spread(48).counts, ElementsAre(12, 0, 0, 0, 12, 12, 12));
}

TEST_F(Placement, AHostWithIdleCpusAndOneSeatDoesNotEndTheSpreading) {
  AddHost(6, 0, Candidate::kCut);
  AddHost(0, 59);
  AddHost(6, 0);
  EXPECT_THAT(Spread(48).counts, ElementsAre(24, 0, 24));
}

TEST_F(Placement, OneCheapCopyStaysBesideItsParentOnABusyHost) {
  AddHost(28, 0, Candidate::kCut);
  AddHost(0, 0);
  EXPECT_THAT(Spread(1).counts, ElementsAre(1, 0));
}

TEST_F(Placement, NoiseInTheLoadsDoesNotDecideATie) {
  for (const double noise : {-0.05, 0.0, 0.05}) {
    hosts.clear();
    AddHost(16 + noise, 0, Candidate::kCut);
    AddHost(12, 0, Candidate::kParent);
    EXPECT_THAT(ShareOut(2, Of(4, 1), hosts, random, Packing::kSpread).counts, ElementsAre(1, 1))
        << "the second copy is the fifth on either host, with noise of " << noise;
  }
}

TEST_F(Placement, LocalityIsNoReasonToOverloadAHostMuch) {
  AddHost(60, 0, Candidate::kCut);
  AddHost(26, 0, Candidate::kParent);
  AddHost(15, 0);
  EXPECT_THAT(Spread(48).counts, ElementsAre(0, 13, 35));
}

TEST_F(Placement, InAnOverloadAHostThatSeatsTheWholeGroupGoesBeforeKin) {
  AddHost(30, 0, Candidate::kParent);
  AddHost(28, 0);
  EXPECT_THAT(Spread(10).counts, ElementsAre(0, 10));
}

TEST_F(Placement, HostsThatMustBeOverloadedAreOverloadedAlike) {
  AddHost(30, 0, Candidate::kCut);
  AddHost(30, 0);
  EXPECT_THAT(Share(48).counts, ElementsAre(24, 24));
}

TEST_F(Placement, AGroupStaysWithItsPagesWhenTheOtherHostsAreAboutAsOverloaded) {
  AddHost(60, 0, Candidate::kCut);
  for (int i = 0; i < 3; ++i) AddHost(56, 0);
  EXPECT_THAT(Spread(16).counts, ElementsAre(16, 0, 0, 0));
  hosts[0].room = 15;
  EXPECT_LT(Spread(16).counts[0], 15) << "it cannot stay whole, so it is levelled";
}

TEST_F(Placement, ItLeavesIfTheyAreClearlyLessSoOrIfItWouldSpill) {
  AddHost(60, 0, Candidate::kCut);
  AddHost(40, 0);
  EXPECT_THAT(Spread(16).counts, ElementsAre(0, 16));
  hosts.clear();
  AddHost(0, 70, Candidate::kCut);
  AddHost(0, 70);
  EXPECT_THAT(Spread(16).counts, ElementsAre(8, 8));
}

TEST_F(Placement, AColdHostGetsCopiesOnlyIfTheOthersWouldBeOverloaded) {
  AddHost(12, 0, Candidate::kCut);
  AddHost(12, 0);
  AddHost(0, 0);
  hosts[2].is_cold = true;
  EXPECT_THAT(Spread(72).counts, ElementsAre(36, 36, 0));
  EXPECT_GT(Spread(73).counts[2], 0);
}

TEST_F(Placement, PlannersSpreadOverDifferentHosts) {
  AddHost(12, 0, Candidate::kCut);
  for (int i = 0; i < 8; ++i) AddHost(12, 0);
  std::set<std::vector<uint32_t>> plans;
  for (int i = 0; i < 100; ++i) plans.insert(Spread(30).counts);
  EXPECT_GE(plans.size(), 5);
}

TEST_F(Placement, PlannersWhoCannotSeeEachOtherChooseDifferently) {
  for (int i = 0; i < 10; ++i) AddHost(0, i / 4.0);
  std::set<std::vector<uint32_t>> plans;
  for (int i = 0; i < 100; ++i) plans.insert(Share(48).counts);
  EXPECT_GE(plans.size(), 5);
}

TEST_F(Placement, PlacesEveryoneAndOverloadsNoHostWhileAnotherHasRoom) {
  for (int trial = 0; trial < 1000; ++trial) {
    hosts.clear();
    for (int left = absl::Uniform(random, 1, 12); left > 0; --left) {
      AddHost(absl::Uniform(random, 0.0, 40.0), absl::Uniform(random, 0.0, 80.0),
              Candidate::Locality(absl::Uniform(random, 0, 4)));
    }
    const uint32_t count = absl::Uniform(random, 1, 513);
    uint32_t easy_places = 0;
    for (const Candidate& host : hosts) easy_places += CountWithin(host.load, Of(0.5, 1), 1);
    const Plan level = Share(count), spread = Spread(count);
    ASSERT_EQ(level.ceiling == 1, easy_places >= count);
    ASSERT_EQ(spread.ceiling <= 1, easy_places >= count);

    for (const Plan& plan : {level, spread}) {
      ASSERT_EQ(std::reduce(plan.counts.begin(), plan.counts.end()), count);
      for (size_t i = 0; i < hosts.size(); ++i) {
        peer::Load load = hosts[i].load;
        Add(*load.mutable_demand(), Of(0.5, 1), plan.counts[i]);
        ASSERT_TRUE(plan.counts[i] == 0 || Pressure(load) <= plan.ceiling + 1e-6);
      }
    }
  }
}

}  // namespace
}  // namespace coppice
