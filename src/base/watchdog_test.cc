#include "base/watchdog.h"

#include <gtest/gtest.h>

#include <future>

namespace coppice {
namespace {

using namespace std::chrono_literals;

class WatchdogTest : public testing::Test {
 protected:
  ~WatchdogTest() override { release_.set_value(); }

  // Starts a watched thread that does `step` again and again, until the test ends.
  void Watch(const char* name, SignOfLife sign, std::function<void()> step) {
    std::promise<void> started;
    threads_.emplace_back([&started, this, name, sign, step = std::move(step)] {
      WatchThisThread(name, sign);
      TagThisThread(7);
      started.set_value();
      while (released_.wait_for(0s) != std::future_status::ready) step();
    });
    started.get_future().wait();
  }

  void Block() const { released_.wait(); }
  bool is_released() const { return released_.wait_for(0s) == std::future_status::ready; }

  // The name of the first thread that is found hung.
  static std::string Verdict(std::chrono::milliseconds wait = 60s) {
    std::promise<Hang> found;
    std::once_flag once;
    const Watchdog watchdog(
        [&](const Hang& hang) { std::call_once(once, [&] { found.set_value(hang); }); }, kLook,
        kLongestJob);
    std::future<Hang> hang = found.get_future();
    if (hang.wait_for(wait) != std::future_status::ready) return "none";
    const Hang verdict = hang.get();
    EXPECT_EQ(verdict.tag, 7);
    return verdict.thread_name;
  }

  static constexpr std::chrono::milliseconds kLook = 20ms;
  static constexpr std::chrono::milliseconds kLongestJob = 200ms;
  static constexpr std::chrono::milliseconds kLongEnough = 2 * kLooksUntilHung * kLook;

 private:
  std::promise<void> release_;
  const std::shared_future<void> released_ = release_.get_future();
  std::vector<std::jthread> threads_;
};

TEST_F(WatchdogTest, FindsAThreadThatSpinsBesideOneThatWaitsForADisk) {
  Watch("waiting", SignOfLife::kHeartbeats, [this] {
    const OutsideWait wait;
    Block();
  });
  Watch("spinning", SignOfLife::kHeartbeats, [] {});
  EXPECT_EQ(Verdict(), "spinning");
}

TEST_F(WatchdogTest, FindsAStepThatIsBlockedBesideALongJob) {
  Watch("job", SignOfLife::kCpuTime, [] {});
  Watch("blocked", SignOfLife::kHeartbeats, [this] { Block(); });
  EXPECT_EQ(Verdict(), "blocked");
}

TEST_F(WatchdogTest, FindsAJobThatSpins) {
  Watch("spinning", SignOfLife::kCpuTime, [this] {
    const FiniteJob job;
    while (!is_released()) continue;
  });
  EXPECT_EQ(Verdict(), "spinning");
}

TEST_F(WatchdogTest, SparesJobsThatEndOrReadTheStore) {
  Watch("short jobs", SignOfLife::kCpuTime, [] { const FiniteJob job; });
  Watch("reading", SignOfLife::kCpuTime, [this] {
    const FiniteJob job;
    while (!is_released()) const OutsideWait wait;
  });
  EXPECT_EQ(Verdict(kLongEnough), "none");
}

TEST_F(WatchdogTest, FindsAJobThatIsBlocked) {
  Watch("blocked", SignOfLife::kCpuTime, [this] { Block(); });
  EXPECT_EQ(Verdict(), "blocked");
}

TEST_F(WatchdogTest, FindsAThreadThatStopsWakingBesideOthersThatRun) {
  Watch("job", SignOfLife::kCpuTime, [] {});
  Watch("waking", SignOfLife::kWakeUps, [] { std::this_thread::sleep_for(kLook / 2); });
  Watch("blocked", SignOfLife::kWakeUps, [this] { Block(); });
  EXPECT_EQ(Verdict(), "blocked");
}

TEST_F(WatchdogTest, SparesSlowStepsAndLongJobs) {
  Watch("slow", SignOfLife::kHeartbeats, [] {
    std::this_thread::sleep_for(5 * kLook);
    Heartbeat();
  });
  Watch("job", SignOfLife::kCpuTime, [] {});
  EXPECT_EQ(Verdict(kLongEnough), "none");
}

TEST_F(WatchdogTest, SparesThreadsThatAreBlockedWhileOneWaitsForADisk) {
  Watch("waiting", SignOfLife::kHeartbeats, [this] {
    const OutsideWait wait;
    Block();
  });
  Watch("step", SignOfLife::kHeartbeats, [this] { Block(); });
  Watch("job", SignOfLife::kCpuTime, [this] { Block(); });
  EXPECT_EQ(Verdict(kLongEnough), "none");
}

TEST_F(WatchdogTest, SparesThreadsThatAreBlockedWhileOneStepWaitsForManyPages) {
  Watch("faulting", SignOfLife::kHeartbeats, [] {
    const OutsideWait wait;
    std::this_thread::sleep_for(kLook / 20);
  });
  Watch("job", SignOfLife::kCpuTime, [this] { Block(); });
  EXPECT_EQ(Verdict(kLongEnough), "none");
}

}  // namespace
}  // namespace coppice
