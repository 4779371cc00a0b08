#include "engine/pilot.h"

#include <gtest/gtest.h>

#include "cluster/testing/clusters.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Its guests never run, so a command stays awaited.
class SharesTest : public testing::Test {
 protected:
  void Tell(const Input& input) {
    engine::Submit::Batch batch;
    *batch.add_inputs()->mutable_input() = input;
    pilot_.Submit(std::move(batch));
  }

  const WallTime before_ = WallClock::now();
  Pool pool_;
  Channel channel_{FileDescriptor()};
  Pilot pilot_{1,
               std::make_shared<HeldCut>(
                   HeldCut{.cut = PowerOnBareCluster(pool_, "errand_guest", 1, /*seed=*/1)}),
               Pilot::Timing(), channel_, nullptr};
};

TEST_F(SharesTest, AClustersPriorityFallsWhileItIsUnused) {
  EXPECT_EQ(pilot_.ClaimAt(before_ + 5s).priority, 0);
  const WallTime made = WallClock::now();
  EXPECT_GE(pilot_.ClaimAt(made + 15s).priority, 1);
  EXPECT_GT(pilot_.ClaimAt(made + 60s).priority, pilot_.ClaimAt(made + 15s).priority);
  EXPECT_EQ(pilot_.ClaimAt(made + 1000h).priority, Scheduler::kPriorities - 1);
}

TEST_F(SharesTest, ACommandHasMoreAtFirstAndAnOrdinaryShareHoweverLongItTakes) {
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_GT(pilot_.ClaimAt(before_ + 5s).shares, 1);
  const Pilot::Claim later = pilot_.ClaimAt(WallClock::now() + 1h);
  EXPECT_EQ(later.shares, 1);
  EXPECT_EQ(later.priority, 0);
}

TEST(Recency, AClusterStaysInUseForLongerThanItsClientHasPausedBefore) {
  const WallTime start = WallClock::now();
  Recency recency(start);
  EXPECT_FALSE(recency.IsInUse(start + 30s));
  recency.NoteUse(start + 30s);
  recency.NoteUse(start + 31s);
  EXPECT_TRUE(recency.IsInUse(start + 70s));
  EXPECT_FALSE(recency.IsInUse(start + 80s));
  recency.NoteUse(start + 1h);
  EXPECT_FALSE(recency.IsInUse(start + 1h + 50s));
}

}  // namespace
}  // namespace coppice
