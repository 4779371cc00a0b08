#include "host/rpc/peer_health.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

TEST(PeerHealth, TheWorstThatStillHoldsCounts) {
  using enum PeerHealth::State;
  const WallClock::time_point now(std::chrono::hours(1));
  PeerHealth health;
  health.NoteSlow("a", now);
  health.NoteFailure("a", now);
  health.SetSuspected("a", true);
  health.NoteSlow("b", now);
  EXPECT_EQ(health.Of("a", now + std::chrono::hours(1)), kSuspected);
  EXPECT_EQ(health.NoBetterThan(kFailing, now), std::set<std::string>{"a"});

  health.SetSuspected("a", false);
  EXPECT_EQ(health.Of("a", now), kFailing);
  EXPECT_EQ(health.Of("a", now + PeerHealth::kFailingFor), kSlow);
  EXPECT_EQ(health.Of("a", now + PeerHealth::kSlowFor), kGood);
  EXPECT_EQ(health.Of("c", now), kGood);
}

TEST(PeerHealth, ASilenceSaysNothingOfLongerLimits) {
  using namespace std::chrono_literals;
  const WallClock::time_point now(1h);
  PeerHealth health;
  health.NoteSilence("a", 250ms, now);
  health.NoteSilence("a", 50ms, now + 1s);
  EXPECT_TRUE(health.WouldBeSilent("a", 250ms, now + 1s));
  EXPECT_FALSE(health.WouldBeSilent("a", 4s, now + 1s));
  EXPECT_FALSE(health.WouldBeSilent("b", 50ms, now + 1s));
  EXPECT_FALSE(health.WouldBeSilent("a", 250ms, now + PeerHealth::kSilentFor));
  EXPECT_TRUE(health.WouldBeSilent("a", 50ms, now + PeerHealth::kSilentFor));

  health.ForgetSilence("a");
  EXPECT_FALSE(health.WouldBeSilent("a", 50ms, now + 1s));
}

}  // namespace
}  // namespace coppice
