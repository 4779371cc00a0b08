#include "host/recovery/rounds.h"

#include <gtest/gtest.h>

#include <set>

namespace coppice {
namespace {

Rounds WithResting(int count) {
  Rounds rounds;
  for (int i = 0; i < count; ++i) {
    rounds.Wake(std::to_string(i), {});
    rounds.Rest(std::to_string(i));
  }
  return rounds;
}

TEST(Rounds, WithFewThatRestEachRoundHasAll) {
  const Rounds rounds = WithResting(Rounds::kRestingInRound);
  Rounds::Place place{.after = "5"};
  const std::vector<std::string> ids = rounds.NextRound(place);
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), Rounds::kRestingInRound);
  EXPECT_EQ(ids.size(), Rounds::kRestingInRound);
}

TEST(Rounds, ARoundHasAllThatAreAwakeAndAJobComesToAllThatRest) {
  constexpr size_t kRounds = 40;
  Rounds rounds = WithResting(kRounds * Rounds::kRestingInRound + 2);
  rounds.Wake("7", {});
  rounds.Remove("8");
  Rounds::Place place;
  std::set<std::string> seen;
  for (size_t i = 0; i < kRounds; ++i) {
    const std::vector<std::string> ids = rounds.NextRound(place);
    ASSERT_EQ(ids.size(), Rounds::kRestingInRound + 1);
    ASSERT_EQ(std::ranges::count(ids, "7"), 1);
    seen.insert(ids.begin(), ids.end());
  }
  EXPECT_EQ(seen.size(), kRounds * Rounds::kRestingInRound + 1);
  EXPECT_FALSE(seen.contains("8"));
}

}  // namespace
}  // namespace coppice
