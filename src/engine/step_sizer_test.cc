#include "engine/step_sizer.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

class StepSizerTest : public testing::Test {
 protected:
  // Runs of one member, all quick on the host.
  void Run(int count, GuestDuration each, uint64_t pages) {
    for (int i = 0; i < count; ++i, now_ += each) {
      sizer_.Note(0, {.from = now_, .to = now_ + each, .cost = 1us, .pages = pages});
      limits_ = sizer_.Next(200us, is_live_);
    }
  }

  StepSizer sizer_;
  bool is_live_ = true;
  GuestTime now_;
  StepSizer::Limits limits_ = {};
};

TEST_F(StepSizerTest, FillingPagesFlatOutIsNoStorm) {
  Run(1000, 32us, 64);
  EXPECT_GE(limits_.alone, 200us);
  EXPECT_EQ(limits_.shared, StepSizer::kLongestSharedStep);
}

TEST_F(StepSizerTest, SharedStepsStayShortThroughALullInAStorm) {
  Run(100, 256ns, 64);
  Run(100, 200us, 0);
  EXPECT_GE(limits_.alone, 200us);
  EXPECT_EQ(limits_.shared, StepSizer::kStormStep);
  Run(1, StepSizer::kStormMemory, 0);
  EXPECT_EQ(limits_.shared, StepSizer::kStepOnceStormed);
}

TEST_F(StepSizerTest, ASteppedClusterSharesWholeWindowsUntilItHasStormed) {
  is_live_ = false;
  Run(100, 200us, 0);
  EXPECT_EQ(limits_.shared, 200us);
  Run(100, 256ns, 64);
  Run(1, StepSizer::kStormMemory, 0);
  EXPECT_EQ(limits_.shared, StepSizer::kStepOnceStormed);
}

TEST_F(StepSizerTest, ASlowStepShortensTheNextInProportion) {
  sizer_.Note(0, {.from = now_, .to = now_ + 200us, .cost = 100ms});
  EXPECT_EQ(sizer_.Next(200us, is_live_).alone, 1us);
}

}  // namespace
}  // namespace coppice
