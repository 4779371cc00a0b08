#include "host/cluster/commit_delay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Pair;

class CommitDelayTest : public testing::Test {
 protected:
  static constexpr uint64_t kSiblings = 8;

  void Fork(WallClock::duration longest_delay, uint64_t siblings = kSiblings) {
    delay_.emplace([this] { return Write(); }, CommitDelay::Options{longest_delay});
    for (uint64_t id = 0; id < siblings; ++id) delay_->NoteFirstCommand(id, now_);
  }

  // Returns once the result is queued, and its fiber waits for a write.
  void Finish(uint64_t cluster) {
    Spawn([this, cluster] {
      const int place = ++queued_;
      changed_.Notify();
      const absl::Status status = delay_->Sync({&cluster, 1}, now_);
      EXPECT_GE(written_, place) << "it was answered by a write that began too early";
      answers_[cluster] = status;
      changed_.Notify();
    });
    changed_.Await([this, before = queued_] { return queued_ > before; });
  }

  bool AwaitAnswers(size_t count) {
    return changed_.AwaitFor(1min, [&] { return answers_.size() >= count; });
  }

  absl::Status Write() {
    const int queued = queued_;
    ++writes_;
    changed_.Notify();
    changed_.Await([this] { return !is_stalled_; });
    written_ = std::max(written_, queued);
    return outcome_;
  }

  std::optional<CommitDelay> delay_;
  WallClock::time_point now_;
  Condition changed_;
  absl::Status outcome_;
  bool is_stalled_ = false;
  int queued_ = 0;
  int written_ = 0;
  int writes_ = 0;
  std::map<uint64_t, absl::Status> answers_;
};

TEST_F(CommitDelayTest, TheLastResultEndsTheDelayAndAllShareTheOutcomeOfOneWrite) {
  OnLoop([this] {
    Fork(1h);
    outcome_ = absl::UnavailableError("etcd is down");
    for (uint64_t id = 0; id < kSiblings; ++id) Finish(id);
    ASSERT_TRUE(AwaitAnswers(kSiblings));
    EXPECT_EQ(writes_, 1);
    EXPECT_THAT(answers_, Each(Pair(testing::_, outcome_)));
  });
}

TEST_F(CommitDelayTest, AResultThatComesDuringAWriteWaitsForTheNext) {
  OnLoop([this] {
    Fork(1ms);
    is_stalled_ = true;
    Finish(0);
    changed_.Await([this] { return writes_ == 1; });
    Finish(1);
    is_stalled_ = false;
    changed_.Notify();
    ASSERT_TRUE(AwaitAnswers(2));
    EXPECT_EQ(writes_, 2);
  });
}

TEST_F(CommitDelayTest, ALaterCommandOvertakesThoseThatAreDelayed) {
  OnLoop([this] {
    Fork(1h);
    Finish(0);
    Finish(kSiblings);
    ASSERT_TRUE(AwaitAnswers(1));
    EXPECT_FALSE(answers_.contains(0));
    for (uint64_t id = 1; id < kSiblings; ++id) Finish(id);
    ASSERT_TRUE(AwaitAnswers(kSiblings + 1));
  });
}

TEST_F(CommitDelayTest, EvenAFewShareAWriteOnceWritesHaveBeenSlow) {
  OnLoop([this] {
    delay_.emplace([this] { return Write(); }, CommitDelay::Options{.longest_write = 1h});
    is_stalled_ = true;
    Finish(kSiblings);
    Sleep(4s);  // A quarter of this is then the delay, which no busy machine outlasts.
    is_stalled_ = false;
    changed_.Notify();
    ASSERT_TRUE(AwaitAnswers(1));

    for (uint64_t id = 0; id < 2; ++id) delay_->NoteFirstCommand(id, now_);
    for (uint64_t id = 0; id < 2; ++id) Finish(id);
    ASSERT_TRUE(AwaitAnswers(3));
    EXPECT_EQ(writes_, 2);
  });
}

TEST_F(CommitDelayTest, NoneWaitsForAFewOthersOrForSlowOnes) {
  OnLoop([this] {
    Fork(1h, /*siblings=*/3);
    Finish(0);
    ASSERT_TRUE(AwaitAnswers(1));
    Fork(1h);
    now_ += 1s;
    Finish(1);
    ASSERT_TRUE(AwaitAnswers(2));
  });
}

}  // namespace
}  // namespace coppice
