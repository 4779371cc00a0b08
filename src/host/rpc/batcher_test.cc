#include "host/rpc/batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Each run lasts until it is let go.
class Batches : public testing::Test {
 protected:
  void Bring(Batcher<int>& batcher, const std::string& key, int number) {
    Spawn([this, &batcher, key, number]() mutable {
      batcher.Join(key, number, [this](std::span<int* const> items) {
        const size_t index = runs.size();
        runs.emplace_back();
        for (const int* item : items) runs[index].push_back(*item);
        changed.Await([&] { return index < runs_let_go; });
      });
      returned.push_back(number);
    });
  }
  void LetGo(size_t count) {
    runs_let_go = count;
    changed.Notify();
    Settle();
  }
  static void Settle() {
    for (int turn = 0; turn < 10; ++turn) Yield();
  }

  std::vector<std::vector<int>> runs;
  std::vector<int> returned;
  size_t runs_let_go = 0;
  Condition changed;
};

TEST_F(Batches, ItemsThatComeDuringARunShareTheNextAndReturnOnlyAfterIt) {
  Batcher<int> batcher(10, 1h);
  for (const int number : {1, 2, 3}) {
    Bring(batcher, "a", number);
    Settle();
  }
  EXPECT_THAT(runs, ElementsAre(ElementsAre(1)));
  LetGo(1);
  EXPECT_THAT(runs, ElementsAre(ElementsAre(1), ElementsAre(2, 3)));
  EXPECT_THAT(returned, ElementsAre(1));
  LetGo(2);
  EXPECT_THAT(returned, ElementsAre(1, 2, 3));
}

TEST_F(Batches, ItemsThatComeTogetherShareARunUnlessTheirKeysDifferOrItIsFull) {
  Batcher<int> batcher(3, 1h);
  for (const int number : {1, 2, 3, 4, 5, 6}) Bring(batcher, number == 2 ? "b" : "a", number);
  LetGo(3);
  EXPECT_THAT(runs, ElementsAre(ElementsAre(1, 3, 4), ElementsAre(2), ElementsAre(5, 6)));
  EXPECT_EQ(returned.size(), 6);
}

TEST_F(Batches, ARunThatHangsHoldsUpTheNextOnlyForAWhile) {
  Batcher<int> batcher(10, 1ms);
  Bring(batcher, "a", 1);
  Settle();
  Bring(batcher, "a", 2);
  Settle();  // Its timer is then set before this one.
  Sleep(20ms);
  Settle();
  EXPECT_THAT(runs, ElementsAre(ElementsAre(1), ElementsAre(2)));
  LetGo(2);
}

}  // namespace
}  // namespace coppice
