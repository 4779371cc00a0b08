#include "host/placement/fork_bursts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// A sleep lets every other fiber come to rest, and then moves the time on.
class Bursts : public testing::Test, public Clock {
 protected:
  WallClock::time_point Now() const override { return now; }
  bool AwaitFor(Condition&, WallClock::duration limit, absl::FunctionRef<bool()> holds) override {
    for (int turn = 0; turn < 4; ++turn) Yield();
    now += limit;
    return holds();
  }

  // One fork of each parent, all at once. Gives how long each waited.
  std::vector<WallClock::duration> Fork(const std::vector<std::string>& parents) {
    std::vector<WallClock::duration> waits(parents.size());
    InParallel(parents.size(), [&](size_t i) {
      ForkBursts::Fork fork;
      fork.like.set_id(parents[i]);
      const WallClock::time_point began = now;
      bursts.AwaitNewsIfInOne(fork);
      waits[i] = now - began;
    });
    return waits;
  }

  WallClock::time_point now{1h};
  bool has_room = true;
  size_t looks_until_others_are_as_busy = SIZE_MAX;
  size_t looks_that_find_more = 0;
  const std::shared_ptr<const void> counted = std::make_shared<char>();
  std::vector<int64_t> counted_at_each_look;
  ForkBursts bursts{*this,
                    {.could_all_stay = [this](const auto&) { return has_room; },
                     .would_all_stay =
                         [this](const auto&) {
                           return counted_at_each_look.size() >= looks_until_others_are_as_busy;
                         },
                     .count_here = [this](const auto&) { return counted; },
                     .ask_others =
                         [this] {
                           counted_at_each_look.push_back(counted.use_count() - 1);
                           return counted_at_each_look.size() <= looks_that_find_more;
                         }}};
};

TEST_F(Bursts, NoForkWaitsUnlessAnotherParentsHasJustComeAndItWouldLeave) {
  EXPECT_THAT(Fork({"a", "a"}), ElementsAre(0ms, 0ms));
  now += 20ms;
  EXPECT_THAT(Fork({"b"}), ElementsAre(0ms));
  looks_until_others_are_as_busy = 0;
  EXPECT_THAT(Fork({"c", "d"}), ElementsAre(0ms, 0ms));
}

TEST_F(Bursts, AGroupThatItsHostCannotHoldWaitsForNoNews) {
  looks_that_find_more = SIZE_MAX;
  has_room = false;
  EXPECT_THAT(Fork({"a", "b", "c"}), ElementsAre(0ms, 0ms, 0ms));
}

TEST_F(Bursts, ForksShareOneLookAndCountMeanwhileIfOnlyThisHostIsAsked) {
  EXPECT_THAT(Fork({"a", "b", "c", "d"}), ElementsAre(0ms, 20ms, 20ms, 20ms));
  EXPECT_THAT(counted_at_each_look, ElementsAre(3));
  EXPECT_EQ(counted.use_count(), 1);
}

TEST_F(Bursts, TheyWaitWhileOthersGetBusierUntilTheyWouldStay) {
  looks_that_find_more = SIZE_MAX;
  looks_until_others_are_as_busy = 3;
  EXPECT_THAT(Fork({"a", "b", "c"}), ElementsAre(0ms, 60ms, 60ms));
}

TEST_F(Bursts, AFleetThatKeepsGettingBusierHoldsThemOnlySoLong) {
  looks_that_find_more = SIZE_MAX;
  EXPECT_THAT(Fork({"a", "b", "c"}), ElementsAre(0ms, 100ms, 100ms));
}

}  // namespace
}  // namespace coppice
