// Runs the programs in guests/ that check the machine from the inside.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "machine/testing/bare_metal.h"
#include "machine/tests/encoding.h"
#include "machine/tests/trial.h"

namespace coppice {
namespace {

// The guest must be content, and end in the same state, in whatever manner it is run.
void ExpectPasses(const MachineState& start, uint64_t clones) {
  Trial plain(start);
  ASSERT_EQ(plain.RunUntil(GuestTime(std::chrono::hours(2))), Stop::kPoweredOff)
      << plain.sent().console;
  const uint64_t gap = 1 + plain.machine().instructions_retired() / clones;
  for (const Manner& manner : OtherManners(gap, TestSeed())) {
    SCOPED_TRACE(manner);
    Trial other(start, manner);
    EXPECT_EQ(other.RunUntil(plain.machine().now() + std::chrono::seconds(1)), Stop::kPoweredOff)
        << other.sent().console;
    EXPECT_EQ(Differences(plain, other), "");
  }
}

std::vector<std::string> CaseNames() {
  Pool pool;
  Trial trial(PowerOnBareMetal(pool, "cases"));
  trial.RunFor(std::chrono::milliseconds(10));
  return absl::StrSplit(trial.sent().console, '\n', absl::SkipEmpty());
}

class GuestCaseTest : public testing::TestWithParam<std::string> {};

TEST_P(GuestCaseTest, Passes) {
  Pool pool;
  ExpectPasses(PowerOnBareMetal(pool, "cases", "case=" + GetParam()), 500);
  EXPECT_EQ(pool.used_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(, GuestCaseTest, testing::ValuesIn(CaseNames()),
                         [](const auto& info) { return info.param; });

TEST(ArchitectureTest, TangledMemoryHasOneFuture) {
  Pool pool;
  for (uint64_t seed = TestSeed(); seed < TestSeed() + 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("COPPICE_SEED={}", seed));
    ExpectPasses(PowerOnBareMetal(pool, "cases", fmt::format("case=TangleMemory seed={}", seed)),
                 2000);
  }
}

// Every word that is near an instruction, but is not one.
std::vector<uint32_t> IllegalWords() {
  std::vector<uint32_t> words;
  Dice dice(TestSeed());
  const auto legal = [](uint32_t word) {
    const uint32_t opcode = word & 0x7f, function = word >> 12 & 7;
    // The table leaves out the privileged instructions, and the spare fields of a fence.
    if ((opcode == 0x73 && function == 0) || (opcode == 0x0f && function < 2)) return true;
    return std::ranges::any_of(Encoding::All(), [&](const Encoding& e) {
      const bool bad_rounding = e.Width('r') != 0 && (function == 5 || function == 6);
      const bool bad_zero = e.Width('n') != 0 && (word & e.Mask('n')) == 0;
      return e.Matches(word) && !bad_rounding && !bad_zero;
    });
  };
  for (uint32_t word = 0; word < 1 << 16; ++word) {
    if (word % 4 != 3 && !legal(word)) words.push_back(word);
  }
  // c.addiw, c.lwsp and c.ldsp, with x0.
  words.insert(words.end(), {0x2001, 0x2005, 0x4002, 0x6002});
  for (const Encoding& e : Encoding::All()) {
    for (int i = 0; e.bytes() == 4 && i < 300; ++i) {
      const uint32_t word = (e.Mask('1') | (dice.Bits() & ~e.Mask('0'))) ^ 4U << i % 30;
      if (!legal(word)) words.push_back(word);
    }
  }
  return words;
}

TEST(ArchitectureTest, WhatIsNotAnInstructionTraps) {
  Pool pool;
  MachineState state = PowerOnBareMetal(pool, "cases", "case=AllAreIllegal");
  std::vector<uint32_t> words = IllegalWords();
  words.insert(words.begin(), words.size());
  state.memory.Write(8_MiB, std::as_bytes(std::span(words)));
  ExpectPasses(state, 100);
}

}  // namespace
}  // namespace coppice
