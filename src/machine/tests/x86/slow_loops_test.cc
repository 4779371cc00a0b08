// Runs the loops of slow_loops.cc, which reach paths that only a hostile guest does.

#include "machine/tests/x86/slow_loops.h"

#include <gtest/gtest.h>

#include "machine/code_cache.h"
#include "machine/machine.h"

namespace coppice::x86 {
namespace {

using namespace std::chrono_literals;

class SlowLoopTest : public testing::TestWithParam<std::string> {};

// It is long enough to use up the ration of detours.
TEST_P(SlowLoopTest, HasOneFutureWhenTranslatedOrCloned) {
  Pool pool;
  const MachineState start = AtSlowLoop(pool, GetParam());
  const GuestTime end = start.now() + 300us;
  const auto cache = CodeCache::Create({.capacity_bytes = 16_MiB});
  Machine plain(start), translated(start, cache.get()), cloned(start, cache.get());
  ASSERT_EQ(plain.RunUntil(end), Stop::kReachedLimit);
  ASSERT_LT(plain.next_activity(), end + 2us) << "it has halted";
  translated.RunUntil(end);
  while (cloned.now() < end) {
    cloned.RunUntil(std::min(end, cloned.now() + 4999ns));
    cloned = Machine(cloned.Clone(), cache.get());
  }
  for (Machine* other : {&translated, &cloned}) {
    StateFiles expected, found;
    AddStateFiles(plain.Clone(), "", expected);
    AddStateFiles(other->Clone(), "", found);
    EXPECT_EQ(Digest(found), Digest(expected));
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowLoopTest, testing::ValuesIn(SlowLoopNames()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace coppice::x86
