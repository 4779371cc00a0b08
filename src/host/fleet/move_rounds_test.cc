#include "host/fleet/move_rounds.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;

// How many of these rounds are run, and whether the cluster is then handed over.
std::pair<int, bool> Replay(const std::vector<int>& rounds_ms) {
  MoveRounds rounds;
  int count = 0;
  while (rounds.NoteReplay(milliseconds(rounds_ms.at(count++)))) continue;
  return {count, rounds.HasConverged()};
}

TEST(MoveRoundsTest, ReplaysGoOnUntilOneIsShort) {
  EXPECT_EQ(Replay({1019, 154, 28, 9}), std::pair(3, true));
}

TEST(MoveRoundsTest, AShortStalemateEndsThem) {
  EXPECT_EQ(Replay({900, 200, 190, 20}), std::pair(3, true));
}

TEST(MoveRoundsTest, ABurstOfTheClustersDoesNotEndTheMove) {
  EXPECT_EQ(Replay({2498, 413, 571, 120, 30}), std::pair(5, true));
  EXPECT_EQ(Replay({577, 532, 754, 200, 30}), std::pair(5, true));
  EXPECT_EQ(Replay({2971, 1495, 1349, 400, 35}), std::pair(5, true));
}

TEST(MoveRoundsTest, AHostThatFallsFurtherBehindIsGivenUpAtOnce) {
  EXPECT_EQ(Replay({3400, 29700, 10}), std::pair(2, false));
}

TEST(MoveRoundsTest, SoIsOneThatNeverGainsAfterAFewRounds) {
  EXPECT_EQ(Replay({3000, 2900, 2950, 2900, 2800, 10}), std::pair(5, false));
}

TEST(MoveRoundsTest, PagesAreSentAgainOnlyAfterALargeAndSlowRound) {
  EXPECT_FALSE(MoveRounds().NotePages(milliseconds(6218), 16_MiB));
  EXPECT_FALSE(MoveRounds().NotePages(milliseconds(2000), 200_MiB));
  MoveRounds rounds;
  EXPECT_TRUE(rounds.NotePages(milliseconds(20000), 2_GiB));
  EXPECT_TRUE(rounds.NotePages(milliseconds(6000), 600_MiB));
  EXPECT_FALSE(rounds.NotePages(milliseconds(5900), 590_MiB));
}

}  // namespace
}  // namespace coppice
