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

}  // namespace
}  // namespace coppice
