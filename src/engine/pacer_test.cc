#include "engine/pacer.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr GuestTime kGuest = GuestTime(100s);
constexpr WallTime kWall = WallTime(5h);

TEST(Pacer, GuestTimeMayGoAsFarAsTheWallHas) {
  Pacer pacer(kGuest, kWall);
  EXPECT_EQ(pacer.Limit(kGuest, kWall + 3ms), kGuest + 3ms);
  EXPECT_EQ(pacer.Due(kGuest + 7ms), kWall + 7ms);
}

TEST(Pacer, AClusterIsCatchingUpUnlessItIsOnTimeOrGivingTimeUp) {
  const Pacer pacer(kGuest, kWall);
  EXPECT_FALSE(pacer.IsCatchingUp(kGuest, kWall + 100ms));
  EXPECT_TRUE(pacer.IsCatchingUp(kGuest, kWall + 1s));
  EXPECT_FALSE(pacer.IsCatchingUp(kGuest + 1h, kWall + 1s));
  EXPECT_FALSE(pacer.IsCatchingUp(kGuest, kWall + Pacer::kMaxLag));
}

TEST(Pacer, AnIdleClusterIsOnTimeHoweverLongItSleeps) {
  Pacer pacer(kGuest, kWall);
  EXPECT_EQ(pacer.Limit(kGuest + 2h, kWall + 1h), kGuest + 1h);
  EXPECT_EQ(pacer.pace(), 1);
  EXPECT_EQ(pacer.given_up(), 0s);
}

TEST(Pacer, ASlowClusterReportsItsPaceAndCatchesUpOnlyALittle) {
  Pacer pacer(kGuest, kWall);
  for (auto wall = 0ms; wall <= 60s; wall += 100ms) pacer.Limit(kGuest + wall / 4, kWall + wall);
  EXPECT_NEAR(pacer.pace(), 0.25, 0.01);
  EXPECT_EQ(pacer.Limit(kGuest + 15s, kWall + 60s), kGuest + 15s + Pacer::kMaxLag);
  EXPECT_EQ(pacer.given_up(), 45s - Pacer::kMaxLag);

  for (auto wall = 0ms; wall <= 5s; wall += 100ms) pacer.Limit(kGuest + 1h, kWall + 60s + wall);
  EXPECT_EQ(pacer.pace(), 1);
}

}  // namespace
}  // namespace coppice
