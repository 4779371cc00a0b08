// Runs the loops of guests/slow_*.cc, which reach the paths that only a hostile guest does.
// bench/machine/slow_loops.cc times them.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "machine/testing/bare_metal.h"
#include "machine/tests/trial.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A machine that has just begun the loop.
MachineState AtLoop(Pool& pool, const std::string& name, MachineVersion version) {
  MachineState start = PowerOnBareMetal(pool, "slow_loops", "pages=1024 case=" + name);
  start.version = version;
  Trial trial(std::move(start));
  while (!trial.sent().console.starts_with("go") && trial.machine().power() == Power::kOn) {
    trial.RunFor(2us);
  }
  EXPECT_EQ(trial.machine().power(), Power::kOn) << trial.sent().console;
  return trial.machine().Clone();
}

std::vector<std::string> LoopNames() {
  Pool pool;
  Trial trial(PowerOnBareMetal(pool, "slow_loops"));
  trial.RunFor(10ms);
  return absl::StrSplit(trial.sent().console, '\n', absl::SkipEmpty());
}

class SlowLoopTest : public testing::TestWithParam<std::string> {};

// It is long enough to use up the rations of detours and of searches.
TEST_P(SlowLoopTest, HasOneFutureInEveryManner) {
  constexpr GuestDuration kDuration = 150us;
  Pool pool;
  for (const MachineVersion version : {kOldestMachineVersion, kNewestMachineVersion}) {
    const MachineState start = AtLoop(pool, GetParam(), version);
    Trial plain(start);
    ASSERT_EQ(plain.RunFor(kDuration), Stop::kReachedLimit) << plain.sent().console;
    for (const Manner& manner : OtherManners(kDuration.count() / 20, TestSeed())) {
      Trial other(start, manner);
      other.RunFor(kDuration);
      EXPECT_EQ(Differences(plain, other), "") << manner << ", version " << version;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowLoopTest, testing::ValuesIn(LoopNames()),
                         [](const auto& info) { return info.param; });

double NsPerInstruction(const std::string& name, MachineVersion version,
                        GuestDuration duration = 100us) {
  Pool pool;
  Trial trial(AtLoop(pool, name, version));
  const uint64_t before = trial.machine().instructions_retired();
  trial.RunFor(duration);
  return static_cast<double>(duration.count()) / (trial.machine().instructions_retired() - before);
}

TEST(StallTest, SlowInstructionsTakeGuestTimeFromVersionThreeOn) {
  for (const char* name :
       {"IllegalInstruction", "FetchFault", "Interrupt", "SystemCall", "FirmwareCall",
        "WaitWithInterruptPending", "SwitchAddressSpaces", "ToggleReadingOfCode", "ReadSerialPort",
        "WriteSerialPort", "NotifyOfNothing"}) {
    EXPECT_EQ(NsPerInstruction(name, 2), 1) << name;
    EXPECT_GT(NsPerInstruction(name, 3), 8) << name;
  }
  EXPECT_EQ(NsPerInstruction("Arithmetic", 3), 1);
}

TEST(StallTest, SoDoDescriptorsAndReportedPages) {
  for (const char* name : {"LongChainsOfSmallBuffers", "ReportFreeAndWriteAgain"}) {
    EXPECT_GT(NsPerInstruction(name, 3, 3ms), 3 * NsPerInstruction(name, 2, 3ms)) << name;
  }
}

}  // namespace
}  // namespace coppice
