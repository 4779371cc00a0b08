#include "cluster/parallel_replay.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/test_seed.h"
#include "cluster/testing/clusters.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A history of restless guests, on faulty links and with inputs off the grid, made in lockstep.
class ParallelReplayTest : public testing::Test {
 protected:
  static constexpr int kMembers = 5;
  static constexpr GuestTime kEnd = GuestTime(200ms);

  ParallelReplayTest() {
    Cluster cluster(start_);
    FrameRecorder recorder(cluster.now());
    recorder.Take(cluster.now());  // That raises its limit.
    cluster.RecordFramesIn(&recorder);
    const auto run_until = [&](GuestTime limit) {
      while (cluster.now() < limit || !cluster.at_rest()) {
        RunStep(cluster, cluster.now() < limit ? limit : kEnd, cluster.window());
        const FrameRecorder::Chunk chunk = recorder.Take(cluster.now()).value();
        EXPECT_TRUE(ParseFrameLog(chunk, cluster.window(), kMembers, windows_));
      }
    };
    while (cluster.now() < kEnd - 20ms) {
      run_until(cluster.now() + GuestDuration(random_() % 2 * (random_() % 8'000'000)));
      Input& input = inputs_.emplace_back(RandomInput());
      input.set_instant_ns(ToNs(cluster.now()));
      EXPECT_TRUE(cluster.Apply(input).ok());
    }
    run_until(kEnd);
    outputs_ = TextOf(cluster.TakeOutputs());
    digest_ = DigestOf(cluster);
  }

  static std::string TextOf(const std::vector<Output>& outputs) {
    std::string text;
    for (const Output& output : outputs) text += output.ShortDebugString() + "\n";
    return text;
  }

  Input RandomInput() {
    Input input =
        ShellInput(static_cast<int>(random_() % kMembers), "true", 1ms * (random_() % 30));
    input.mutable_start()->mutable_input()->resize(random_() % 100'000, 'x');
    if (random_() % 10 == 0) input.mutable_cancel()->set_command(1 + random_() % 5);
    if (random_() % 20 == 0) input.mutable_reseed()->set_seed(random_());
    if (random_() % 30 == 0) input.mutable_reset();
    if (random_() % 60 == 0) input.mutable_crash();
    if (random_() % 10 == 0) {
      Input::SetLinks& links = *input.mutable_set_links();
      for (int i = 0; i < kMembers; ++i) links.add_targets(random_() % (1 << kMembers));
      links.set_loss_ppm(random_() % 500'000);
      links.set_delay_ns(random_() % 3'000'000);
    }
    return input;
  }

  // In stretches that end at random instants, and wherever an input is not local.
  absl::Status Replay(Cluster& cluster, bool on_threads) {
    for (auto input = inputs_.begin(); cluster.now() < kEnd;) {
      for (; input != inputs_.end() && input->instant_ns() == ToNs(cluster.now()); ++input) {
        RETURN_IF_ERROR(cluster.Apply(*input));
      }
      ParallelReplay::Script script{.end = cluster.now() + 1ns * (1 + random_() % 60'000'000)};
      script.end = std::min(script.end, kEnd);
      const auto barrier = std::ranges::find_if_not(input, inputs_.end(), ParallelReplay::IsLocal);
      if (barrier != inputs_.end()) {
        script.end = std::min(script.end, GuestTimeFromNs(barrier->instant_ns()));
      }
      for (; input != inputs_.end() && input->instant_ns() < ToNs(script.end); ++input) {
        script.inputs.push_back(&*input);
      }
      script.windows = {std::ranges::upper_bound(windows_, cluster.now(), {}, &SentWindow::end),
                        std::ranges::upper_bound(windows_, script.end, {}, &SentWindow::end)};
      {
        std::vector<std::jthread> threads;
        for (const int member : cluster.BeginParallelReplay(std::move(script))) {
          const auto run = [&cluster, member, allowance = 1 + random_() % 8] {
            while (!cluster.RunMember(member, allowance)) continue;
          };
          on_threads ? static_cast<void>(threads.emplace_back(run)) : run();
        }
      }
      cluster.EndWindow();
      RETURN_IF_ERROR(cluster.replay_status());
    }
    return absl::OkStatus();
  }

  Pool pool_;
  std::mt19937_64 random_{TestSeed()};
  const Cut start_ = PowerOnBareCluster(pool_, "restless_guest", kMembers, random_());
  std::vector<Input> inputs_;
  std::vector<SentWindow> windows_;
  std::string outputs_;
  Hash digest_ = {};
};

TEST_F(ParallelReplayTest, GivesTheStateAndOutputsOfLockstep) {
  ASSERT_GT(windows_.size(), 20);
  for (const bool on_threads : {false, true}) {
    Cluster cluster(start_);
    ASSERT_EQ(Replay(cluster, on_threads), absl::OkStatus());
    EXPECT_EQ(TextOf(cluster.TakeOutputs()), outputs_);
    EXPECT_EQ(DigestOf(cluster), digest_);
  }
}

TEST_F(ParallelReplayTest, FindsEveryKindOfWrongLog) {
  using Frames = std::vector<Frame>;
  const std::function<void(Frames&)> spoilers[] = {
      [](Frames& frames) { frames.pop_back(); },
      [](Frames& frames) { frames.push_back(frames.back()); },
      [](Frames& frames) { frames[0].sent -= 1ns; },
      [](Frames& frames) { frames[0].source = (frames[0].source + 1) % kMembers; },
      [](Frames& frames) {
        frames[0].bytes = std::make_shared<std::string>(*frames[0].bytes + "!");
      },
      [&](Frames&) { windows_.pop_back(); },
  };
  const std::vector<SentWindow> right = windows_;
  for (const auto& spoil : spoilers) {
    windows_ = right;
    spoil(windows_[random_() % windows_.size()].frames);
    Cluster cluster(start_);
    EXPECT_TRUE(absl::IsDataLoss(Replay(cluster, /*on_threads=*/false)));
  }
}

TEST(FrameLogTest, AChunkOverItsLimitLeavesAGap) {
  FrameRecorder recorder(GuestTime(0ms));
  const Frame frame{GuestTime(900us), 1, std::make_shared<std::string>(100, 'x')};
  recorder.Add(GuestTime(1ms), {&frame, 1}, FrameRecorder::kMaxFirstBytes);
  EXPECT_FALSE(recorder.Take(GuestTime(2ms)).has_value());
  recorder.Add(GuestTime(3ms), {}, FrameRecorder::kMaxFirstBytes);
  const FrameRecorder::Chunk chunk = recorder.Take(GuestTime(2ms)).value();
  EXPECT_EQ(chunk.from, GuestTime(2ms));
  EXPECT_EQ(chunk.to, GuestTime(3ms));
}

TEST(FrameLogTest, AMalformedChunkGivesNoWindows) {
  FrameRecorder recorder(GuestTime(0ms));
  const Frame frame{GuestTime(900us), 1, std::make_shared<std::string>(100, 'x')};
  recorder.Add(GuestTime(1ms), {&frame, 1}, 0);
  const FrameRecorder::Chunk chunk = recorder.Take(GuestTime(2ms)).value();
  std::vector<SentWindow> windows;
  EXPECT_FALSE(ParseFrameLog({chunk.from, chunk.to, chunk.log.substr(0, 50)}, 200us, 2, windows));
  EXPECT_FALSE(ParseFrameLog({chunk.from, chunk.to, chunk.log + chunk.log}, 200us, 2, windows));
  EXPECT_TRUE(ParseFrameLog({chunk.from, GuestTime(800us), chunk.log}, 200us, 2, windows));
  EXPECT_FALSE(ParseFrameLog(chunk, 300us, 2, windows));
  EXPECT_FALSE(ParseFrameLog(chunk, 50us, 2, windows));
  EXPECT_FALSE(ParseFrameLog(chunk, 200us, 1, windows));
  EXPECT_TRUE(windows.empty());
  EXPECT_TRUE(ParseFrameLog(chunk, 200us, 2, windows));
  EXPECT_EQ(windows.at(0).frames.at(0).sent, frame.sent);
}

}  // namespace
}  // namespace coppice
