// Runs the programs in guests/ that check the machine from the inside.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "machine/code_cache.h"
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

// On several threads, so that each has its translated code flushed by the others.
TEST(ArchitectureTest, TangledMemoryHasOneFuture) {
  constexpr uint64_t kThreads = 4;
  const uint64_t count = Rounds(40);
  Pool pool;
  const auto run = [&](uint64_t first) {
    for (uint64_t seed = first; seed < first + count && !HasFailure(); seed += kThreads) {
      SCOPED_TRACE(fmt::format("COPPICE_SEED={}", seed));
      const std::string arguments = fmt::format("case=TangleMemory seed={}", seed);
      ExpectPasses(PowerOnBareMetal(pool, "cases", arguments), 1000);
    }
  };
  std::jthread threads[kThreads];
  for (uint64_t i = 0; i < kThreads; ++i) threads[i] = std::jthread(run, TestSeed() + i);
}

TEST(ArchitectureTest, CodeMayBeFlushedWhileAMachineIsPaused) {
  Pool pool;
  const Manner cramped = {Manner::kCramped};
  if (cramped.code_cache() == nullptr) GTEST_SKIP() << "this host has no translator";
  const auto tangle = [&](int i) {
    return PowerOnBareMetal(pool, "cases",
                            fmt::format("case=TangleMemory seed={}", TestSeed() + i));
  };
  constexpr int kMachines = 8;
  std::vector<Trial> trials;
  for (int i = 0; i < kMachines; ++i) trials.emplace_back(tangle(i), cramped);
  const uint64_t flushes = cramped.code_cache()->flush_count();
  for (int turn = 0; turn < 500; ++turn) {
    for (Trial& trial : trials) trial.RunFor(std::chrono::microseconds(5));
  }
  EXPECT_GT(cramped.code_cache()->flush_count(), flushes);
  for (int i = 0; i < kMachines; ++i) {
    Trial plain(tangle(i));
    while (plain.RunUntil(trials[i].machine().now()) != Stop::kReachedLimit) continue;
    EXPECT_EQ(Differences(plain, trials[i]), "");
  }
}

TEST(ArchitectureTest, CodeThatMachinesShareOutlastsWhatOthersGenerate) {
  Pool pool;
  const auto cache = CodeCache::Create({.capacity_bytes = 8_MiB, .eager = true});
  if (cache == nullptr) GTEST_SKIP() << "this host has no translator";
  const auto run = [&](uint64_t seed, CodeCache* code_cache) {
    const std::string arguments = fmt::format("case=TangleMemory seed={}", TestSeed() + seed);
    Machine machine(PowerOnBareMetal(pool, "cases", arguments), code_cache);
    machine.RunUntil(machine.now() + std::chrono::microseconds(300));
    return machine.fingerprint();
  };
  const uint64_t interpreted = run(0, nullptr);
  uint64_t last_seed = 0;
  for (uint64_t round = 0; round < 5; ++round) {
    const uint64_t bytes_before = cache->used_bytes();
    for (int sibling = 0; sibling < 2; ++sibling) EXPECT_EQ(run(0, cache.get()), interpreted);
    // The first flush shows what is shared, and that is translated once more.
    if (round >= 2) {
      EXPECT_EQ(cache->used_bytes(), bytes_before) << "round " << round;
    }
    ASSERT_EQ(cache->flush_count(), round);
    while (cache->flush_count() == round) run(++last_seed, cache.get());
  }
}

TEST(ArchitectureTest, CodeStaysWithinItsBoundAndIsNeverWritableWhereItRuns) {
  Pool pool;
  const Manner cramped = {Manner::kCramped};
  if (cramped.code_cache() == nullptr) GTEST_SKIP() << "this host has no translator";
  Trial trial(PowerOnBareMetal(pool, "cases", fmt::format("case=TangleMemory seed={}", TestSeed())),
              cramped);
  for (int turn = 0; turn < 100; ++turn) {
    trial.RunFor(std::chrono::microseconds(20));
    ASSERT_LE(cramped.code_cache()->used_bytes(), 4_MiB);
  }
  std::ifstream maps("/proc/self/maps");
  int shared_code = 0;
  for (std::string line; std::getline(maps, line);) {
    EXPECT_EQ(line.find(" rwx"), std::string::npos) << line;
    shared_code += line.find(" r-xs ") != std::string::npos;
  }
  EXPECT_GT(shared_code, 0);
}

// Any instruction at all, privileged or not, with any operands. Only branches are tamed, to go
// forward, since a loop with interrupts masked would be the end of it.
std::string Noise(Dice& dice) {
  std::string code;
  while (code.size() < 4 * kPageBytes) {
    const Encoding* e = &Encoding::All()[dice.Below(Encoding::All().size())];
    if (dice.OneIn(6))
      e = &Encoding::Named(dice.Pick({"csrrw", "csrrs", "csrrc", "csrrsi", "csrrci"}));
    const auto any = [&] { return static_cast<uint32_t>(dice.OneIn(8) ? 0 : dice.Below(32)); };
    Operands o = {
        any(), any(), any(), any(), dice.Pick({0U, 1U, 7U, any()}), e->FitImmediate(dice.Edgy())};
    if (e->kind() == Encoding::kBranch) o.immediate = 2 * dice.Between(1, 20);
    if (e->kind() == Encoding::kCsr) {
      // All but stvec and satp, without which it would not get far.
      o.immediate = dice.Pick({1, 2, 3, 0x100, 0x100, 0x100, 0x104, 0x106, 0x140, 0x141, 0x142,
                               0x143, 0x144, 0x14d, 0xc00, 0xc01, 0xc01, 0xc02});
    }
    const uint32_t word =
        dice.OneIn(50) ? dice.Pick<uint32_t>({0x1020'0073, 0x1200'0073, uint32_t(dice.Bits())})
                       : e->Encode(o);
    code.append(reinterpret_cast<const char*>(&word), word % 4 == 3 ? 4 : 2);
  }
  return code;
}

TEST(ArchitectureTest, NoiseHasOneFuture) {
  Pool pool;
  for (uint64_t seed = TestSeed(); seed < TestSeed() + Rounds(100) && !HasFailure(); ++seed) {
    Dice dice(seed);
    MachineState start =
        PowerOnBareMetal(pool, "cases", fmt::format("case=RunNoise seed={}", seed));
    start.memory.Write(10_MiB, AsBytes(Noise(dice)));
    const GuestTime end = GuestTimeFromNs(500'000);
    Trial plain(start);
    plain.RunUntil(end);
    for (const Manner& manner : OtherManners(10'000, seed)) {
      Trial other(start, manner);
      other.RunUntil(end);
      EXPECT_EQ(Differences(plain, other), "") << manner << ", COPPICE_SEED=" << seed;
    }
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
