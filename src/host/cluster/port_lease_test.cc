#include "host/cluster/port_lease.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

class PortLeaseTest : public testing::Test {
 protected:
  // What a renewal is lent that comes this long after the last one's answer.
  PortLease::Clock::duration RenewAfter(PortLease::Clock::duration gap, bool has_open_call = true) {
    const auto lent = lease_.Renew(now_ += gap, period_, has_open_call);
    lease_.NoteAnswer(now_ += period_);
    return lent;
  }

  // How long renewals with this round trip are lent nothing.
  PortLease::Clock::duration TimeUntilLent(PortLease::Clock::duration round_trip) {
    const PortLease::Clock::time_point began = now_;
    while (RenewAfter(round_trip) == 0s && now_ - began < 1h) continue;
    return now_ - began;
  }

  PortLease::Clock::duration period_ = PortLease::kShortestPeriod;

 private:
  PortLease lease_;
  PortLease::Clock::time_point now_ = PortLease::Clock::time_point(1h);
};

TEST_F(PortLeaseTest, AnOutageIsFollowedByAPauseAndDoesNotLengthenTheLease) {
  EXPECT_EQ(RenewAfter(0s, /*has_open_call=*/false), 0s);
  EXPECT_EQ(RenewAfter(0s), 70ms);
  EXPECT_EQ(RenewAfter(20s), 0s);
  EXPECT_EQ(TimeUntilLent(0s), PortLease::kLongestSettling);
  EXPECT_EQ(RenewAfter(0s), 70ms);
}

TEST_F(PortLeaseTest, ACallThatCameThroughAFailoverGetsThatPauseToo) {
  EXPECT_EQ(RenewAfter(0s), 0s);
  EXPECT_EQ(TimeUntilLent(0s), PortLease::kLongestSettling);
}

TEST_F(PortLeaseTest, ADistantClientIsSoonLentEnoughToKeepWallPace) {
  constexpr auto kRoundTrip = 300ms;
  EXPECT_LT(TimeUntilLent(kRoundTrip), 3s);
  for (int i = 0; i < 20; ++i) EXPECT_GT(RenewAfter(kRoundTrip), kRoundTrip + period_);
}

TEST_F(PortLeaseTest, AClientThatAsksLessOftenIsLentMore) {
  period_ = PortLease::kLongestPeriod;
  EXPECT_EQ(RenewAfter(0s, /*has_open_call=*/false), 0s);
  EXPECT_EQ(RenewAfter(0s), 220ms);
}

}  // namespace
}  // namespace coppice
