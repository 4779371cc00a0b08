#include "engine/cpu_shares.h"

#include <gtest/gtest.h>

#include <vector>

namespace coppice {
namespace {

using namespace std::chrono_literals;

class OneSlot : public testing::Test {
 protected:
  static constexpr CpuShares::Seconds kTurn = 10ms;

  // Gives out turns among users who always want more, and returns how many each had.
  std::vector<int> Contend(std::vector<CpuShares::Account*> users, int turns) {
    std::vector<int> had(users.size());
    for (int turn = 0; turn < turns; ++turn) {
      const auto next =
          std::ranges::min_element(users, {}, [&](auto* it) { return shares.Had(*it); });
      shares.BeginTurn(**next);
      shares.Charge(**next, kTurn);
      ++had[next - users.begin()];
    }
    return had;
  }

  CpuShares shares{1};
  CpuShares::Account ada;
  CpuShares::Account bob;
};

TEST_F(OneSlot, BusyUsersDivideItByTheirWeights) {
  bob.set_weight(0.25);
  EXPECT_NEAR(Contend({&ada, &bob}, 1000)[1], 200, 1);
}

TEST_F(OneSlot, AnIdleUserSavesUpOnlyItsCredit) {
  Contend({&ada}, 100'000);
  EXPECT_TRUE(shares.Overtakes(bob, ada));
  EXPECT_EQ(Contend({&ada, &bob}, 25)[1], 25);
  EXPECT_NEAR(Contend({&ada, &bob}, 1000)[1], 500, 1);
  EXPECT_FALSE(shares.Overtakes(bob, ada) || shares.Overtakes(ada, bob));
}

TEST_F(OneSlot, AUserWithinItsShareAlwaysGoesFirst) {
  for (int round = 0; round < 100; ++round) {
    Contend({&ada}, 30);
    ASSERT_TRUE(shares.HasCredit(bob) && !shares.HasCredit(ada));
    ASSERT_EQ(Contend({&ada, &bob}, 20)[1], 20);
  }
}

TEST_F(OneSlot, TimeThatNobodyWantsRestoresCredit) {
  Contend({&ada}, 100);
  shares.NoteUnused(1s);
  EXPECT_EQ(shares.Had(ada), shares.Had(bob));
}

}  // namespace
}  // namespace coppice
