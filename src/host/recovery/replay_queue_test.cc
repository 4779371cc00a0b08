#include "host/recovery/replay_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <list>
#include <map>
#include <optional>

namespace coppice {
namespace {

using testing::ElementsAre;

class ReplayQueueTest : public testing::Test {
 protected:
  // The clusters that may run now, if each has this much left to replay.
  std::vector<std::string> Running(const std::map<std::string, uint64_t>& remaining_ns) {
    std::list<ReplayQueue::Place> places;
    for (const auto& [cluster, ns] : remaining_ns) places.emplace_back(queue_, cluster, ns);
    std::vector<std::string> running;
    for (auto place = places.begin(); const auto& [cluster, ns] : remaining_ns) {
      if (place++->MayRun()) running.push_back(cluster);
    }
    return running;
  }

  ReplayQueue queue_{/*cores=*/4};
};

TEST_F(ReplayQueueTest, UnaskedReplaysTakeHalfOfTheCoresShortestFirst) {
  OnLoop([&] {
    EXPECT_THAT(Running({{"a", 9}, {"b", 2}, {"c", 2}, {"d", 1}}), ElementsAre("b", "d"));
  });
}

TEST_F(ReplayQueueTest, OnOneCoreAnUnaskedReplaySharesIt) {
  OnLoop([&] {
    EXPECT_FALSE(ReplayQueue::Place(queue_, "a", 1).shares_only_core());
    ReplayQueue queue(/*cores=*/1);
    ReplayQueue::Place place(queue, "a", 1);
    EXPECT_TRUE(place.shares_only_core());
    const auto asked = queue.AskFor("a");
    EXPECT_FALSE(place.shares_only_core());
  });
}

TEST_F(ReplayQueueTest, OneThatIsAskedForOvertakesForAsLongAsItIs) {
  OnLoop([&] {
    {
      const auto asked = queue_.AskFor("a");
      EXPECT_THAT(Running({{"a", 9}, {"b", 2}, {"c", 1}}), ElementsAre("a", "c"));
    }
    EXPECT_THAT(Running({{"a", 9}, {"b", 2}, {"c", 1}}), ElementsAre("b", "c"));
  });
}

TEST_F(ReplayQueueTest, OneThatHoldsUpAnAskedClusterCountsAsAskedFor) {
  OnLoop([&] {
    ReplayQueue::Place sibling(queue_, "sibling", 9, "parent");
    ReplayQueue::Place stranger(queue_, "stranger", 1, "stranger");
    std::optional waiting = queue_.NoteWaiting("child", "parent");
    EXPECT_FALSE(sibling.is_asked_for());
    const auto asked = queue_.AskFor("child");
    EXPECT_TRUE(sibling.is_asked_for());
    EXPECT_FALSE(stranger.is_asked_for());
    waiting.reset();
    EXPECT_FALSE(sibling.is_asked_for());
  });
}

TEST_F(ReplayQueueTest, ThoseThatAreAskedForMayTakeEveryCore) {
  OnLoop([&] {
    const std::array asked = {queue_.AskFor("a"), queue_.AskFor("b"), queue_.AskFor("c"),
                              queue_.AskFor("d"), queue_.AskFor("e")};
    EXPECT_THAT(Running({{"a", 9}, {"b", 2}, {"c", 2}, {"d", 2}, {"e", 2}, {"f", 1}}),
                ElementsAre("b", "c", "d", "e"));
  });
}

TEST_F(ReplayQueueTest, OneThatWaitsRunsOnceThePartsAheadOfItAreStuck) {
  OnLoop([&] {
    Condition all_have_run;
    int running = 0;
    InParallel(5, [&](size_t i) {
      ReplayQueue::Place place(queue_, std::to_string(i), i);
      place.Await(i);
      ++running;
      all_have_run.Notify();
      EXPECT_TRUE(all_have_run.AwaitFor(std::chrono::minutes(1), [&] { return running == 5; }));
    });
  });
}

// A queue that ranks every place for each that wakes would need hours.
TEST_F(ReplayQueueTest, ThousandsThatWaitTogetherRunShortestFirst) {
  OnLoop([&] {
    constexpr size_t kReplays = 4000;
    const WallClock::time_point give_up = WallClock::now() + std::chrono::minutes(1);
    ReplayQueue queue(/*cores=*/1);
    size_t placed = 0;
    Condition all_are_placed;
    std::vector<size_t> order;
    InParallel(kReplays, [&](size_t i) {
      const size_t remaining_ns = kReplays - i;
      const auto asked = queue.AskFor(std::to_string(i));
      ReplayQueue::Place place(queue, std::to_string(i), remaining_ns);
      if (++placed == kReplays) all_are_placed.Notify();
      all_are_placed.Await([&] { return placed == kReplays; });
      place.Await(remaining_ns);
      if (WallClock::now() > give_up) std::abort();
      order.push_back(remaining_ns);
      Yield();
    });
    EXPECT_EQ(order.size(), kReplays);
    EXPECT_TRUE(std::ranges::is_sorted(order));
  });
}

}  // namespace
}  // namespace coppice
