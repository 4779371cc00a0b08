#include "host/fleet/suspicions.h"

#include <gtest/gtest.h>

#include "tree/keys.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

class SuspicionsTest : public testing::Test {
 protected:
  SuspicionsTest() {
    for (const char* host : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
      tree_.Put(tree::keys::Of(tree::keys::kHosts, host), "", ++revision_);
      Join(host);
    }
    Pass(1s);
  }

  static std::string KeyOf(const char* host) { return tree::keys::Of(tree::keys::kAccused, host); }
  void Accuse(const char* host) { tree_.Put(KeyOf(host), "", ++revision_); }
  void Refute(const char* host) { tree_.Delete(KeyOf(host)); }
  void Join(const char* host) {
    tree_.Put(tree::keys::Of(tree::keys::kAlive, host), "", ++revision_);
  }

  // Returns the hosts that are overdue at the end.
  std::string Pass(std::chrono::milliseconds time) {
    std::string overdue;
    for (const Suspicions::Time end = now_ + time; now_ < end; now_ += Suspicions::kLookEvery) {
      overdue.clear();
      for (const auto& accusation : suspicions_.Look(tree_, now_)) overdue += accusation.host;
    }
    return overdue;
  }

  tree::Tree tree_;
  int64_t revision_ = 0;
  Suspicions suspicions_;
  Suspicions::Time now_;
};

TEST_F(SuspicionsTest, AnAccusationIsInDoubtAndThenOverdue) {
  Accuse("b");
  EXPECT_EQ(Pass(100ms), "");
  EXPECT_FALSE(suspicions_.IsInDoubt("b", now_));
  EXPECT_EQ(Pass(400ms), "");
  EXPECT_TRUE(suspicions_.IsInDoubt("b", now_));
  EXPECT_EQ(Pass(200ms), "b");
}

TEST_F(SuspicionsTest, EachAccusationHasItsOwnTimeEvenIfNoLookSawTheRefutation) {
  for (int round = 0; round < 10; ++round) {
    Refute("b");
    Accuse("b");
    EXPECT_EQ(Pass(500ms), "");
  }
}

TEST_F(SuspicionsTest, TimeInWhichThisHostWasHeldUpDoesNotCount) {
  Accuse("b");
  Pass(500ms);
  now_ += 2s;
  EXPECT_EQ(Pass(500ms), "");
  EXPECT_EQ(Pass(200ms), "b");
}

TEST_F(SuspicionsTest, ManyHostsAtOnceAreLeftToTheirLeases) {
  for (const char* host : {"b", "c", "d"}) Accuse(host);
  EXPECT_EQ(Pass(4s), "");
  Refute("c");
  EXPECT_EQ(Pass(50ms), "bd");
}

TEST_F(SuspicionsTest, AHostThatKeepsStallingFailsOverEarlyOnceAMinute) {
  Accuse("b");
  EXPECT_EQ(Pass(1s), "b");
  tree_.Delete(KeyOf("b"));
  tree_.Delete(tree::keys::Of(tree::keys::kAlive, "b"));
  Pass(1s);
  Join("b");
  Accuse("b");
  EXPECT_EQ(Pass(58s), "");
  EXPECT_EQ(Pass(2s), "b");
}

}  // namespace
}  // namespace coppice
