#include "host/recovery/replay_turns.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A minute of guest time that took 12 s of CPU time.
constexpr uint64_t kEndNs = 60'000'000'000;
constexpr uint64_t kChunkNs = 500'000'000;
constexpr double kCpuPerGuestTime = 0.2;

FrameChunks AllFrames() {
  FrameChunks frames;
  for (uint64_t from_ns = 0; from_ns < kEndNs; from_ns += kChunkNs) {
    peer::FrameChunk chunk;
    chunk.set_from_ns(from_ns);
    chunk.set_to_ns(from_ns + kChunkNs);
    chunk.set_cpu_ns(static_cast<uint64_t>(kChunkNs * kCpuPerGuestTime));
    frames.Add(chunk);
  }
  return frames;
}

struct Outcome {
  int turns = 0;
  int saves = 0;
  ReplayTurns::Duration longest_unsaved = {};
};

Outcome Simulate(const FrameChunks& frames, double cores, bool may_be_long = true) {
  ReplayTurns turns(frames, 0, /*is_asked_for=*/true);
  Outcome outcome;
  ReplayTurns::Duration unsaved = {};
  for (uint64_t at_ns = 0; at_ns < kEndNs; ++outcome.turns) {
    const uint64_t end_ns = std::min(turns.NextEnd(may_be_long), kEndNs);
    const auto took = 1ns * static_cast<int64_t>((end_ns - at_ns) * kCpuPerGuestTime / cores);
    at_ns = end_ns;
    outcome.longest_unsaved = std::max(outcome.longest_unsaved, unsaved += took);
    if (!turns.NoteTurn(at_ns, took)) continue;
    ++outcome.saves;
    unsaved = {};
  }
  return outcome;
}

TEST(ReplayTurnsTest, OnAQuietHostAParallelReplayHasFewTurnsAndSavesNothing) {
  const Outcome outcome = Simulate(AllFrames(), /*cores=*/3);
  EXPECT_LE(outcome.turns, 3);
  EXPECT_EQ(outcome.saves, 0);
}

TEST(ReplayTurnsTest, OnAnOverloadedHostLittleIsEverUnsaved) {
  EXPECT_LT(Simulate(AllFrames(), /*cores=*/0.2).longest_unsaved, 13s);
  EXPECT_LT(Simulate({}, /*cores=*/0.2).longest_unsaved, 9s);
}

TEST(ReplayTurnsTest, AReplayWithoutHasteTakesShortTurnsDespiteItsFrames) {
  EXPECT_GT(Simulate(AllFrames(), /*cores=*/1, /*may_be_long=*/false).turns, 60);
}

}  // namespace
}  // namespace coppice
