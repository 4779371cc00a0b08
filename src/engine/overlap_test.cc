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

}  // namespace
}  // namespace coppice
