#include "host/placement/account.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "base/units.h"
#include "host/placement/fork_history.h"
#include "host/placement/placement.h"
#include "pages/page.h"

namespace coppice {
namespace {

peer::Demand Of(double cores, double bytes, double disk_bytes) {
  peer::Demand demand;
  demand.set_cores(cores);
  demand.set_bytes(bytes);
  demand.set_disk_bytes(disk_bytes);
  return demand;
}

// A live cluster of five machines, whose meters a test moves on.
class AccountTest : public testing::Test {
 protected:
  struct Second {
    double cores = 0;
    uint64_t allocated_bytes = 0;
    bool ran_a_command = false;
  };

  void Open(const peer::Demand& expected) {
    account = Account(5, /*live=*/true, Account::State::kInUse, CpuAccount(0, 0), expected);
    account.Update(meters, 0);
  }
  void SetUp() override { Open({}); }
  void Run(int seconds, const Second& each) {
    for (int i = 0; i < seconds; ++i) {
      meters.instant_ns += 1'000'000'000;
      meters.work_ns += static_cast<uint64_t>(each.cores * 1e9);
      meters.resident_bytes += each.allocated_bytes;
      meters.command_windows += each.ran_a_command ? 1 : 0;
      account.Update(meters, 1);
    }
  }
  // The pages compress to a quarter.
  void Store(uint64_t page_bytes) {
    meters.stored_pages += page_bytes / kPageBytes;
    meters.stored_page_bytes += page_bytes / 4;
    Run(1, {});
  }

  Account::Meters meters;
  Account account{5, true, Account::State::kInUse, CpuAccount(0, 0), {}};
};

TEST_F(AccountTest, ACopyOfABusyClusterIsAsBusyAndOneOfAnIdleClusterIsNot) {
  Run(60, {.cores = 0.08});
  EXPECT_NEAR(account.ExpectedOfChild({}).cores(), 0.08, 0.01);
  Run(120, {.cores = 3});
  EXPECT_NEAR(account.Demand().cores(), 3, 0.05);
  EXPECT_NEAR(account.ExpectedOfChild({}).cores(), 3, 0.05);
  EXPECT_NEAR(account.ExpectedOfChild(Of(0.2, 0, 0)).cores(), 3, 0.05) << "whatever others cost";
}

TEST_F(AccountTest, ABusyHostTakesFewerCopiesThanItsMemoryWouldHold) {
  const auto copies_beside_the_parent = [&] {
    std::vector<Candidate> hosts(3);
    for (Candidate& host : hosts) *host.load.mutable_capacity() = Of(8, 8_GiB, 0);
    *hosts[0].load.mutable_demand() = account.Demand();
    hosts[0].locality = Candidate::kCut;
    std::mt19937_64 random(TestSeed());
    return ShareOut(5, account.ExpectedOfChild({}), hosts, random).counts[0];
  };
  Run(60, {.cores = 0.1});
  EXPECT_EQ(copies_beside_the_parent(), 5);
  Run(120, {.cores = 3});
  EXPECT_EQ(copies_beside_the_parent(), 1);
}

TEST_F(AccountTest, EarlierForksSayMoreOfAChildsCommandsThanItsParentsDo) {
  Run(60, {.cores = 1, .ran_a_command = true});
  EXPECT_NEAR(account.ExpectedOfChild({}).cores(), 1, 0.05);
  EXPECT_DOUBLE_EQ(account.ExpectedOfChild(Of(0.2, 0, 0)).cores(), 0.2);
}

TEST_F(AccountTest, AChildInheritsGrowthThatGoesOnAndNotWhatHasEnded) {
  Run(10, {.allocated_bytes = 100_MiB, .ran_a_command = true});
  Store(1000_MiB);
  EXPECT_EQ(account.ExpectedOfChild({}).bytes(), 0);
  EXPECT_EQ(account.ExpectedOfChild({}).disk_bytes(), 0);

  Run(100, {.allocated_bytes = 2_MiB});
  EXPECT_NEAR(account.ExpectedOfChild({}).bytes(), 120_MiB, 2_MiB);
  EXPECT_NEAR(account.ExpectedOfChild({}).disk_bytes(), 30_MiB, 1_MiB);
  Run(15, {});
  EXPECT_LT(account.ExpectedOfChild({}).bytes(), 2_MiB);
}

TEST_F(AccountTest, AChildGrowsOnlyForAsLongAsItsFamilysForksLast) {
  Run(100, {.allocated_bytes = 2_MiB});
  EXPECT_NEAR(account.ExpectedOfChild({}, /*lifetime_seconds=*/1).bytes(), 2_MiB, 100_KiB);
  EXPECT_NEAR(account.ExpectedOfChild({}, /*lifetime_seconds=*/900).bytes(), 120_MiB, 2_MiB);
}

TEST_F(AccountTest, ACrashLoopThatBeganInACommandIsPricedAtOnceAndASetUpIsSoonForgotten) {
  Run(60, {.cores = 0.07});
  EXPECT_NEAR(account.CoresOfLiveChild(0.15), 0.22, 0.01);
  Run(15, {.cores = 0.9, .ran_a_command = true});
  EXPECT_GT(account.CoresOfLiveChild(0.15), 0.5);
  account.set_state(Account::State::kStopped);
  EXPECT_NEAR(account.CoresOfLiveChild(0.15), 0.22, 0.01) << "that figure would never fade";
  account.set_state(Account::State::kInUse);
  Run(5, {.cores = 0.07});
  EXPECT_NEAR(account.CoresOfLiveChild(0.15), 0.22, 0.01);
}

TEST_F(AccountTest, AFreshCopyThatWasGivenACrashLoopPassesOnAllOfItsCost) {
  account.set_cpu(CpuAccount(/*background_cores=*/0.1, /*command_cores=*/0.15));
  Run(15, {.cores = 1.2, .ran_a_command = true});
  EXPECT_NEAR(account.CoresOfLiveChild(0.15), 1.35, 0.01);
}

TEST_F(AccountTest, AForkTeachesItsFamilyNeitherItsFirstBurstNorWhatItInherited) {
  Run(1, {.cores = 1.3, .ran_a_command = true});
  EXPECT_NEAR(account.AddedCores(/*inherited_cores=*/0.9), 0.2, 1e-6);
  Run(9, {.cores = 1.3, .ran_a_command = true});
  EXPECT_NEAR(account.AddedCores(/*inherited_cores=*/0.9), 0.4, 1e-6);
  EXPECT_EQ(account.UnlivedSeconds(), 0);
}

TEST_F(AccountTest, ALiveClusterThatIsStarvedDoesNotLookCheap) {
  meters.instant_ns += 500'000'000;
  meters.work_ns += 200'000'000;
  account.Update(meters, /*wall_seconds=*/2);
  EXPECT_DOUBLE_EQ(account.Attained().cores(), 0.4);
}

TEST_F(AccountTest, ANewClusterCountsAsExpectedUntilItShowsWhatItCosts) {
  Open(Of(0.4, 300_MiB, 50_MiB));
  Run(5, {.cores = 0.1, .allocated_bytes = 20_MiB});
  EXPECT_DOUBLE_EQ(account.Demand().cores(), 0.4);
  EXPECT_EQ(account.Demand().bytes(), 300_MiB);
  EXPECT_EQ(account.Growth().bytes(), 200_MiB);
  Store(80_MiB);
  EXPECT_EQ(account.Growth().disk_bytes(), 30_MiB);
  Run(30, {.cores = 0.1});
  EXPECT_NEAR(account.Demand().cores(), 0.1, 0.01);

  account.set_state(Account::State::kStopped);
  EXPECT_EQ(account.Demand().SerializeAsString(), Of(0, 100_MiB, 0).SerializeAsString());
}

TEST_F(AccountTest, ACheckpointThatIsDroppedNoLongerHoldsTheDisk) {
  Run(1, {.allocated_bytes = 400_MiB});
  for (uint64_t checkpoint = 1; checkpoint <= 3; ++checkpoint) {
    Store(400_MiB);
    account.NoteCheckpoints(1, checkpoint);
    EXPECT_EQ(account.disk_bytes(), checkpoint * 100_MiB);
  }
  account.NoteCheckpoints(3, 3);
  EXPECT_EQ(account.Describe().disk_bytes(), 100_MiB);
  EXPECT_EQ(account.Describe().disk_written_bytes(), 300_MiB);
}

TEST_F(AccountTest, ARecoveryIsNotTakenForWork) {
  Run(10, {.cores = 0.5, .allocated_bytes = 1_MiB});
  Store(8_MiB);
  EXPECT_FALSE(account.Update({.instant_ns = meters.instant_ns}, 1));
  EXPECT_LT(account.Describe().disk_bytes_per_second(), 1_MiB);
  EXPECT_LT(account.cores(), 0.5);
}

TEST(ForkHistory, OneRunawaySaysNothingOfTheRestButSeveralDo) {
  ForkHistory history;
  history.Note({1}, "runaway", Of(1, 1000, 1000), 10);
  EXPECT_FALSE(history.Typical({1}));
  history.Note({1}, "a", Of(0.1, 10, 1), 10);
  history.Note({1}, "b", Of(0.1, 10, 1), 10);
  EXPECT_DOUBLE_EQ(history.Typical({1})->disk_bytes(), 1);
  history.Note({1}, "b", Of(0.1, 10, 1000), 20);
  EXPECT_DOUBLE_EQ(history.Typical({1})->disk_bytes(), 750.25);
  EXPECT_FALSE(history.Typical({2})) << "nor does another family";
}

TEST(ForkHistory, ALifetimeIsTheLongestOfSeveralAndOfThoseStillInUse) {
  ForkHistory history;
  history.NoteEnd({1}, 0.5);
  EXPECT_FALSE(history.Lifetime({1}));
  for (int i = 0; i < 20; ++i) history.NoteEnd({1}, 0.1);
  EXPECT_EQ(history.Lifetime({1}), 0.5);
  EXPECT_FALSE(history.Typical({1})) << "they were not measured";
  history.Note({1}, "running", Of(1, 1, 1), 30);
  EXPECT_EQ(history.Lifetime({1}), 30);
}

TEST(ForkHistory, ForgetsTheFamiliesThatWereNotedLongestAgo) {
  ForkHistory history;
  for (uint64_t root = 1; root <= 1000; ++root) {
    for (const char* cluster : {"a", "b"}) history.Note({root}, cluster, Of(1, 1, 1), 1);
  }
  EXPECT_FALSE(history.Typical({1}));
  EXPECT_TRUE(history.Typical({990}));
}

}  // namespace
}  // namespace coppice
