#include "engine/cluster_driver.h"

#include <gtest/gtest.h>

#include "cluster/testing/clusters.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Its guests never run, so a command stays awaited.
class SharesTest : public testing::Test {
 protected:
  void Tell(const Input& input) {
    engine::Submit::Batch batch;
    *batch.add_inputs()->mutable_input() = input;
    driver_.Submit(std::move(batch));
  }

  const WallTime before_ = WallClock::now();
  Pool pool_;
  Channel channel_{FileDescriptor()};
  ClusterDriver driver_{1,
                        std::make_shared<HeldCut>(HeldCut{
                            .cut = PowerOnBareCluster(pool_, "errand_guest", 1, /*seed=*/1)}),
                        ClusterDriver::Timing(), channel_, nullptr};
};

TEST_F(SharesTest, AClustersPriorityFallsWhileItIsUnused) {
  EXPECT_EQ(driver_.ClaimAt(before_ + 5s).priority, 0);
  const WallTime made = WallClock::now();
  EXPECT_GE(driver_.ClaimAt(made + 15s).priority, 1);
  EXPECT_GT(driver_.ClaimAt(made + 60s).priority, driver_.ClaimAt(made + 15s).priority);
  EXPECT_EQ(driver_.ClaimAt(made + 1000h).priority, Scheduler::kPriorities - 1);
}

TEST_F(SharesTest, ACommandHasMoreAtFirstAndAnOrdinaryShareHoweverLongItTakes) {
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_GT(driver_.ClaimAt(before_ + 5s).shares, 1);
  const ClusterDriver::Claim later = driver_.ClaimAt(WallClock::now() + 1h);
  EXPECT_EQ(later.shares, 1);
  EXPECT_EQ(later.priority, 0);
}

// Its credit has a limit, and new clusters with their head starts have none.
TEST_F(SharesTest, ALiveClustersCommandIsAssuredOfAShare) {
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_TRUE(driver_.ClaimAt(WallClock::now() + 1h).assured);
}

TEST_F(SharesTest, AReplayIsAssuredOfAShareAndHasManyUnlessItMustShareTheOnlyCore) {
  for (const bool shares_only_core : {false, true}) {
    ClusterDriver driver(2, std::make_shared<HeldCut>(HeldCut{.cut = driver_.TakeCut().value()}),
                         ClusterDriver::Timing(), channel_, nullptr);
    engine::Replay replay;
    replay.mutable_until()->set_instant_ns(1'000'000'000);
    replay.set_overdue(true);
    replay.set_shares_only_core(shares_only_core);
    driver.Replay(replay, Responder(channel_, 0));
    const ClusterDriver::Claim claim = driver.ClaimAt(WallClock::now());
    EXPECT_TRUE(claim.assured);
    EXPECT_EQ(claim.shares == 1, shares_only_core);
    EXPECT_EQ(claim.most_credit == 0s, shares_only_core);
  }
}

// The scheduler keeps its assurance only to a command.
TEST_F(SharesTest, AReplayInTheBackgroundHasOneShareAndIsAssuredOfIt) {
  engine::Replay replay;
  replay.mutable_until()->set_instant_ns(1'000'000'000);
  replay.set_background(true);
  driver_.Replay(replay, Responder(channel_, 0));
  EXPECT_EQ(driver_.Decide(WallClock::now()).urgency, Urgency::kCommand);
  EXPECT_TRUE(driver_.ClaimAt(WallClock::now()).assured);
  EXPECT_EQ(driver_.ClaimAt(WallClock::now()).shares, 1);
}

TEST_F(SharesTest, ACommandCountsAsTheFirstOnlyOnceAndForLittleCpuTime) {
  driver_.cluster();
  EXPECT_FALSE(driver_.HasFirstCommand(/*cpu=*/1s));
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_TRUE(driver_.HasFirstCommand(5s));
  EXPECT_TRUE(driver_.HasFirstCommand(5s + 20ms));
  EXPECT_FALSE(driver_.HasFirstCommand(6s));
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_FALSE(driver_.HasFirstCommand(6s));
}

TEST_F(SharesTest, AFirstCommandCountsUntilItsResultHasLeft) {
  Tell(ShellInput(0, "spin 1"));
  Cluster& cluster = driver_.cluster();
  for (bool ended = false; !ended;) {
    ASSERT_TRUE(driver_.HasFirstCommand(0s));
    RunStep(cluster, GuestTime(10s), /*longest=*/1us);
    for (const Output& output : cluster.TakeOutputs()) ended |= output.has_ended();
  }
  EXPECT_FALSE(driver_.HasFirstCommand(0s));
}

TEST(Shares, ASteppedClustersCommandHasAnOrdinaryShare) {
  Pool pool;
  Channel channel{FileDescriptor()};
  const auto cut = std::make_shared<HeldCut>(
      HeldCut{.cut = PowerOnBareCluster(pool, "errand_guest", 1, /*seed=*/1)});
  ClusterDriver driver(1, cut, {.clock = engine::CLOCK_STEPPED}, channel, nullptr);
  engine::Submit::Batch batch;
  *batch.add_inputs()->mutable_input() = ShellInput(0, "spin 1000");
  driver.Submit(std::move(batch));
  EXPECT_EQ(driver.ClaimAt(WallClock::now()).shares, 1);
  EXPECT_TRUE(driver.ClaimAt(WallClock::now()).assured);
}

// A live cluster with work in every millisecond, whose clock started half a second ago.
class CatchingUpTest : public testing::Test {
 protected:
  CatchingUpTest() {
    driver_.Control(engine::Control::RESUME);
    driver_.cluster();
    driver_.Decide(now_ - 500ms);
  }

  void Tell(WallDuration longest_wait) {
    engine::Submit::Batch batch;
    *batch.add_inputs()->mutable_input() = ShellInput(0, "spin 1000");
    batch.set_longest_wait_ns(longest_wait.count());
    driver_.Submit(std::move(batch));
    ++told_;
  }
  bool IsWaiting() const { return driver_.gauges().input_count < told_; }

  Pool pool_;
  Channel channel_{FileDescriptor()};
  ClusterDriver driver_{
      1,
      std::make_shared<HeldCut>(
          HeldCut{.cut = PowerOnBareCluster(pool_, "errand_guest", 1, /*seed=*/1, "tick=1000")}),
      ClusterDriver::Timing(), channel_, nullptr};
  const WallTime now_ = WallClock::now();
  uint64_t told_ = 0;
};

TEST_F(CatchingUpTest, ACommandEntersOnceItsClusterHasCaughtUp) {
  Tell(1h);
  for (ClusterDriver::Plan plan = driver_.Decide(now_); IsWaiting(); plan = driver_.Decide(now_)) {
    ASSERT_EQ(plan.urgency, Urgency::kCommand);
    driver_.cluster().RunUntil(plan.run_until.value());
    // An event is paid for by the real clock, which a slow machine takes far past `now_`.
    driver_.cluster().TakeOutputs();
    driver_.FinishWindow();
  }
  EXPECT_NEAR((driver_.gauges().now - GuestTime()) / 1ms, (500ms - Pacer::kCaughtUp) / 1ms, 2);
}

TEST_F(CatchingUpTest, AnAwaitedClusterSleepsLongerTheLongerItHasBeenSilent) {
  const auto sleep_at = [&](WallTime wall) {
    ClusterDriver::Plan plan = driver_.Decide(wall);
    for (; plan.run_until; plan = driver_.Decide(wall)) {
      driver_.cluster().RunUntil(*plan.run_until);
      driver_.cluster().TakeOutputs();
      driver_.FinishWindow();
    }
    EXPECT_EQ(plan.urgency, Urgency::kCommand);
    return plan.ask_again.value() - wall;
  };
  driver_.Control(engine::Control::PAUSE);
  driver_.Control(engine::Control::RESUME);
  engine::Submit::Batch batch;
  *batch.add_inputs()->mutable_input() = ShellInput(0, "spin 1000000");
  const WallTime asked = WallClock::now();
  driver_.Submit(std::move(batch));
  const WallTime entered = WallClock::now();
  EXPECT_LE(sleep_at(entered + 10ms), (entered + 10ms - asked) / 30);
  EXPECT_GE(sleep_at(entered + 32ms), 1ms);
  EXPECT_EQ(driver_.AwaitedBatch(entered + 1h), 10ms);
}

TEST_F(CatchingUpTest, ACommandWaitsNoLongerThanItMay) {
  Tell(1s);
  driver_.Decide(now_);
  EXPECT_TRUE(IsWaiting());
  driver_.Decide(WallClock::now() + 1s);
  EXPECT_FALSE(IsWaiting());
}

TEST_F(CatchingUpTest, AClusterMakesUpAllOfItsLagUnlessItHasLongBeenUnused) {
  driver_.Decide(now_ + 30s);
  EXPECT_EQ(driver_.gauges().pacer.value().given_up(), 0s);
  driver_.Decide(now_ + 90s);
  EXPECT_EQ(driver_.gauges().pacer.value().Lag(driver_.gauges().done, now_ + 90s), Pacer::kMaxLag);
}

TEST_F(CatchingUpTest, AClusterThatIsFarBehindIsWaitedForOnlyWhileItGains) {
  driver_.Control(engine::Control::PAUSE);
  driver_.Control(engine::Control::RESUME);
  driver_.cluster();
  driver_.Decide(now_ - 20s);
  Tell(1h);
  driver_.cluster().RunUntil(GuestTime(2s));
  driver_.FinishWindow();
  driver_.Decide(now_ + 1s);
  EXPECT_TRUE(IsWaiting());
  driver_.Decide(WallClock::now() + 3s);
  EXPECT_FALSE(IsWaiting());
}

TEST_F(CatchingUpTest, ALongWaitGoesOnOnlyWhileTheLagIsBelowItsPeak) {
  Tell(0s);
  Tell(1h);
  const WallTime told = WallClock::now();
  driver_.Decide(now_ + 2900ms);
  driver_.cluster().RunUntil(GuestTime(2s) + (told - now_));
  driver_.cluster().TakeOutputs();
  driver_.FinishWindow();
  driver_.Decide(told + 4s);
  EXPECT_TRUE(IsWaiting());
  driver_.Decide(told + 6s);
  EXPECT_FALSE(IsWaiting());
}

TEST_F(CatchingUpTest, AFirstCommandWaitsOnlyForTheTimeBeforeIt) {
  Tell(1h);
  const WallTime told = WallClock::now();
  driver_.Decide(now_ + 1s);
  EXPECT_TRUE(IsWaiting());
  driver_.cluster().RunUntil(GuestTime(500ms) + (told - now_));
  driver_.FinishWindow();
  driver_.Decide(told + 1s);
  EXPECT_FALSE(IsWaiting());
}

TEST_F(CatchingUpTest, OtherInputsDoNotWait) {
  Tell(0s);
  EXPECT_FALSE(IsWaiting());
}

TEST(Recency, ARolloutIsTakenToBeOverOnlyAfterItsClientsUsualPause) {
  const auto chance_after = [](const std::vector<WallDuration>& pauses, WallDuration unused) {
    WallTime now = WallClock::now();
    Recency recency(now);
    for (int round = 0; round < 20; ++round) {
      for (const WallDuration pause : pauses) recency.NoteUse(now += pause);
    }
    return recency.ChanceOfMoreUse(now + unused);
  };
  EXPECT_EQ(chance_after({1s}, 1s), 1);
  EXPECT_LT(chance_after({1s}, 5s), 0.3);
  EXPECT_EQ(chance_after({}, 9s), 1) << "nothing is known of its client";
  EXPECT_GT(chance_after({10ms, 10ms, 10ms, 8s}, 8s), 0.99);
}

TEST(Recency, AClusterStaysInUseForLongerThanItsClientHasPausedBefore) {
  const WallTime start = WallClock::now();
  Recency recency(start);
  EXPECT_FALSE(recency.IsInUse(start + 30s));
  recency.NoteUse(start + 30s);
  recency.NoteUse(start + 31s);
  EXPECT_TRUE(recency.IsInUse(start + 70s));
  EXPECT_FALSE(recency.IsInUse(start + 80s));
  recency.NoteUse(start + 1h);
  EXPECT_FALSE(recency.IsInUse(start + 1h + 50s));
}

}  // namespace
}  // namespace coppice
