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
               engine::CLOCK_LIVE, channel_, nullptr};
};

TEST_F(SharesTest, FallWhileAClusterIsUnusedButNeverToNothing) {
  EXPECT_EQ(pilot_.Shares(before_ + 5s), 1);
  EXPECT_LT(pilot_.Shares(WallClock::now() + 30s), 0.2);
  EXPECT_GT(pilot_.Shares(WallClock::now() + 1000h), 0.01);
}

TEST_F(SharesTest, ACommandHasMoreAtFirstAndAnOrdinaryShareHoweverLongItTakes) {
  Tell(ShellInput(0, "spin 1000"));
  EXPECT_GT(pilot_.Shares(before_ + 5s), 1);
  const WallTime later = WallClock::now() + 1h;
  EXPECT_EQ(pilot_.Shares(later), 1);
}

}  // namespace
}  // namespace coppice
