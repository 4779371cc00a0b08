#include "engine/overlap.h"

#include <gtest/gtest.h>

#include <array>

namespace coppice {
namespace {

using namespace std::chrono_literals;

TEST(Overlap, ThreadsPayOnlyWhileSeveralMembersAreBusyOrAnInputIsNew) {
  Overlap overlap;
  const auto run = [&](int steps, WallDuration second_member) {
    for (int i = 0; i < steps; ++i) {
      overlap.NoteStep(std::array<WallDuration, 3>{200us, second_member, 0us});
    }
    return overlap.is_worth_threads();
  };
  EXPECT_FALSE(run(100, 20us));
  EXPECT_TRUE(run(20, 200us));
  EXPECT_FALSE(run(100, 20us));
  overlap.NoteInput();
  EXPECT_TRUE(run(10, 0us));
  EXPECT_FALSE(run(100, 0us));
}

TEST(Overlap, ThreadsPayWellOnlyIfTheOthersHaveHalfAsMuchWorkAsTheBusiest) {
  Overlap overlap;
  overlap.NoteStep(std::array<WallDuration, 3>{200us, 40us, 40us});
  EXPECT_TRUE(overlap.is_worth_threads());
  EXPECT_FALSE(overlap.is_well_worth_threads());
  overlap.NoteStep(std::array<WallDuration, 3>{200us, 150us, 0us});
  EXPECT_TRUE(overlap.is_well_worth_threads());
}

}  // namespace
}  // namespace coppice
