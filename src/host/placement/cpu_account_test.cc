#include "host/placement/cpu_account.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

void AddSeconds(CpuAccount& account, int count, const CpuAccount::Interval& each) {
  for (int i = 0; i < count; ++i) account.Add(each);
}

TEST(CpuAccount, AStarvedClusterCostsWhatItWouldNeedForWallPace) {
  CpuAccount account(0, 0);
  AddSeconds(account, 600, {.cpu_seconds = 0.05, .guest_seconds = 0.1, .wall_seconds = 1});
  EXPECT_NEAR(account.cores_at_wall_pace(), 0.5, 0.01);
  EXPECT_NEAR(account.used_cores(), 0.05, 0.001);
}

TEST(CpuAccount, AChildDoesNotInheritTheCostOfCommandsThatHaveEnded) {
  CpuAccount account(0.1, 0);
  AddSeconds(account, 60, {1, 1, 1, /*ran_a_command=*/true});
  EXPECT_GT(account.cores_at_wall_pace(), 0.9);
  EXPECT_NEAR(account.background_cores(), 0.1, 0.001);
}

TEST(CpuAccount, AChildDoesNotInheritTheCostOfItsRootsColdStart) {
  CpuAccount root(0, 0);
  AddSeconds(root, 3, {1.3, 1, 1});
  AddSeconds(root, 17, {0.08, 1, 1});
  EXPECT_LT(root.background_cores(), 0.105);
}

TEST(CpuAccount, AChildStartsAtItsParentsCostAndARootSoonShowsItsOwn) {
  EXPECT_DOUBLE_EQ(CpuAccount(1.5, 0.1).cores_at_wall_pace(), 1.6);
  CpuAccount root(0, 0);
  AddSeconds(root, 4, {1, 1, 1});
  EXPECT_GT(root.background_cores(), 0.8);
}

TEST(CpuAccount, AStoppedClockKeepsItsCost) {
  CpuAccount account(0.3, 0);
  AddSeconds(account, 600, {.cpu_seconds = 0.001, .wall_seconds = 1});
  EXPECT_DOUBLE_EQ(account.background_cores(), 0.3);
}

TEST(CpuAccount, AStarvedSteppedClusterCostsWhatItWouldHaveOnAnEmptyHost) {
  CpuAccount account(0, 0);
  account.ExpectStepped(0.1);
  EXPECT_DOUBLE_EQ(account.stepped_cores(), 0.1);
  AddSeconds(account, 600, {.cpu_seconds = 0.05, .wall_seconds = 1, .queued_seconds = 0.8});
  EXPECT_NEAR(account.stepped_cores(), 0.25, 0.001);
  AddSeconds(account, 60, {.wall_seconds = 1});
  EXPECT_NEAR(account.stepped_cores(), 0, 0.001);
}

TEST(CpuBalance, AWaitingGroupOfAnySizeFitsOnHostsThatAreHalfEmpty) {
  const CpuBalance nearly_half_full{.capacity_cores = 8, .claimed_cores = 3.99};
  for (const uint32_t count : {2, 7, 48, 512}) {
    for (const uint32_t hosts : {1, 3, 30}) {
      const double each = CoresToFind(5, count, hosts, 8);
      EXPECT_GE(hosts * nearly_half_full.Admits(count, each), count);
    }
  }
  EXPECT_DOUBLE_EQ(CoresToFind(0.25, 48, 30, 8), 0.25);
}

TEST(CpuBalance, AdmitsWhatTheSpareCoresKeepAtPace) {
  const CpuBalance balance{.capacity_cores = 8, .claimed_cores = 6};
  EXPECT_EQ(balance.Admits(48, 0.25), 8);
  EXPECT_EQ(balance.Admits(3, 0.25), 3);
  EXPECT_EQ(balance.Admits(48, 0), 48);
  EXPECT_EQ((CpuBalance{.capacity_cores = 8, .claimed_cores = 9}.Admits(1, 0)), 0);
}

double OverheadAfterAMinute(double spare_cores, double cluster_cores, double other_cores) {
  CpuOverhead overhead(/*capacity_cores=*/8, spare_cores);
  for (int i = 0; i < 60; ++i) overhead.Add(cluster_cores + other_cores, cluster_cores, 1);
  return overhead.ratio();
}

TEST(CpuOverhead, IsASurchargeOnEveryClaim) {
  const double overhead = OverheadAfterAMinute(0, 6, 2);
  EXPECT_NEAR(overhead, 1.0 / 3, 0.01);
  const CpuBalance balance{.capacity_cores = 8, .claimed_cores = 4.9, .overhead = overhead};
  EXPECT_EQ(balance.Admits(48, 0.25), 4);
}

TEST(CpuOverhead, CountsLittleOnAnIdleHostAndNotAtAllOnSpareCpus) {
  EXPECT_LT(OverheadAfterAMinute(0, 0.05, 0.1), 0.03);
  EXPECT_EQ(OverheadAfterAMinute(2, 6, 2), 0);
  EXPECT_LE(OverheadAfterAMinute(0, 0, 8), 0.5) << "a first boot must not close the host";
}

TEST(CpuClaims, AClusterThatLagsClaimsAWholeCoreOnlyOnABusyHost) {
  CpuAccount account(0.25, 0);
  for (int second = 0; second < 60; ++second) {
    account.Add({.cpu_seconds = 0.2,
                 .guest_seconds = 0.8,
                 .wall_seconds = 1,
                 .lagging = true,
                 .queued_seconds = 0.8});
  }
  CpuClaims claims;
  for (int i = 0; i < 10; ++i) claims.Add(account.cores_at_wall_pace(), account);
  EXPECT_NEAR(claims.Total(/*capacity_cores=*/2.6), 10, 1e-6);
  EXPECT_NEAR(claims.Total(/*capacity_cores=*/7.3), 2.5, 1e-6);

  account.Add({.cpu_seconds = 0.25, .guest_seconds = 1, .wall_seconds = 1});
  CpuClaims caught_up;
  for (int i = 0; i < 10; ++i) caught_up.Add(account.cores_at_wall_pace(), account);
  EXPECT_NEAR(caught_up.Total(/*capacity_cores=*/2.6), 2.5, 1e-6);
}

TEST(CpuClaims, ALagThatIsAClustersOwnDoingClaimsNothingMore) {
  CpuAccount account(0.25, 0);
  AddSeconds(account, 60, {.cpu_seconds = 0.25, .guest_seconds = 1, .wall_seconds = 1});
  account.Add({.cpu_seconds = 0.9,
               .guest_seconds = 0.6,
               .wall_seconds = 1,
               .lagging = true,
               .queued_seconds = 0.1});
  CpuClaims claims;
  const double usual = claims.Add(account.cores_at_wall_pace(), account);
  EXPECT_DOUBLE_EQ(claims.Total(/*capacity_cores=*/0.4), usual);
}

TEST(CpuSteal, IsAPartOfWhatABusyMachineWanted) {
  const auto part = [](double busy_cores, double stolen_cores) {
    CpuSteal steal(/*cpus=*/8);
    for (int i = 0; i < 200; ++i) steal.Add(busy_cores, stolen_cores, 1);
    return steal.part();
  };
  EXPECT_NEAR(part(4, 2), 1.0 / 3, 0.01);
  EXPECT_LT(part(0.1, 0.1), 0.03);
  EXPECT_EQ(part(6, 0.05), 0);
}

TEST(CpuBalance, ALargerHostKeepsBackASmallerPartOfItsCores) {
  EXPECT_DOUBLE_EQ(CoresToPromise(1), 0.75);
  EXPECT_DOUBLE_EQ(CoresToPromise(16), 15);
  EXPECT_DOUBLE_EQ(CoresToPromise(64), 62);
}

TEST(CpuBalance, TheWaitGrowsWithWhatIsLacking) {
  const CpuBalance balance{.capacity_cores = 8, .claimed_cores = 8, .mean_age_seconds = 40};
  EXPECT_DOUBLE_EQ(balance.SecondsUntilRoom(1), 10);
  EXPECT_DOUBLE_EQ(balance.SecondsUntilRoom(4), 40);
  EXPECT_DOUBLE_EQ((CpuBalance{.capacity_cores = 8}.SecondsUntilRoom(100)), 60);
}

}  // namespace
}  // namespace coppice
