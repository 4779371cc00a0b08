#include "tree/former_roots.h"

#include <gtest/gtest.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

class FormerRootsTest : public testing::Test {
 protected:
  FormerRootsTest() {
    Node node;
    node.set_id("c");
    Apply({.puts = {{keys::Of(keys::kNodes, "c"), node.SerializeAsString()}}});
  }

  void Apply(const Writes& writes) {
    ++revision_;
    for (const auto& [key, value] : writes.puts) tree_.Put(key, value, revision_);
    for (const KeyRange& range : writes.deletes) tree_.Delete(range.begin);
  }
  // The cluster names this root in the place of its last.
  void Name(const std::string& root) {
    const std::string key = keys::Numbered(keys::kBlobs, "c", 0);
    Writes writes{.puts = {{key, root}}};
    if (tree_.RevisionOf(key) != 0) RetireRoots(tree_, "c", key, {tree_.blobs().at(key)}, writes);
    Apply(writes);
  }
  void Release(const std::string& positions, int64_t least_revision = 0) {
    Release({.least_revision = least_revision, .behind = {{1, positions}}});
  }
  void Release(Attendance attendance) {
    attendance.goal = revision_;
    Apply(PlanRelease(tree_, attendance));
  }
  bool Keeps(const std::string& root) const { return tree_.store_roots().contains(root); }

  Tree tree_;
  int64_t revision_ = 0;
};

TEST_F(FormerRootsTest, AMemberThatStandsStillCostsOnlyWhatItKnew) {
  Name("known");
  Name("found absent");
  Release("still");
  Name("missed");
  Name("latest");
  Release("still");
  EXPECT_TRUE(tree_.IsOnlyFormerRoot("known"));
  EXPECT_TRUE(Keeps("found absent"));
  EXPECT_FALSE(Keeps("missed"));

  Release("all", revision_);
  EXPECT_FALSE(Keeps("known"));
  EXPECT_FALSE(AwaitsMembers(tree_));
}

TEST_F(FormerRootsTest, AMemberThatMovesMayNameAnythingThatItHasNotPassed) {
  Name("first");
  Release("here");
  Name("second");
  const int64_t passed_first = revision_;
  Name("third");
  Release("there", passed_first);
  EXPECT_FALSE(Keeps("first"));
  Release("there", passed_first);
  EXPECT_TRUE(Keeps("second"));
}

TEST_F(FormerRootsTest, TheyDoNotGrowWhileAMemberStandsStill) {
  Name("known");
  for (int round = 0; round < 17; ++round) {
    Name(fmt::format("root {}", round));
    Release("still");
    EXPECT_EQ(tree_.former_roots().size(), round == 0 ? 1 : 2) << round;
  }
}

TEST_F(FormerRootsTest, TheyDoNotGrowWhileAMemberLags) {
  constexpr size_t kLag = 3;
  std::vector<int64_t> named_at;
  for (size_t round = 0; round < 17; ++round) {
    Name(fmt::format("root {}", round));
    named_at.push_back(revision_);
    const int64_t reached = round < kLag ? 0 : named_at[round - kLag];
    Release(fmt::format("in round {}", round), reached);
    EXPECT_EQ(tree_.former_roots().size(), std::min(round, kLag)) << round;
  }
}

TEST_F(FormerRootsTest, WhatWasRetiredAfterTheMembersWereAskedIsKept) {
  Release("still");
  Name("first");
  const Attendance earlier{.goal = revision_, .behind = {{1, "still"}}};
  Name("second");
  Apply(PlanRelease(tree_, earlier));
  EXPECT_TRUE(Keeps("first"));
}

TEST_F(FormerRootsTest, TheyGoWithTheirNode) {
  Name("first");
  Name("second");
  Apply({.deletes = {{keys::Of(keys::kNodes, "c")}}});
  Release("still");
  EXPECT_FALSE(Keeps("first"));
}

TEST_F(FormerRootsTest, AMemberThatIsDownKeepsNoMoreForTheStallsOfOthers) {
  const Attendance down{.current = {2, 3}, .behind = {{1, "still"}}};
  Name("known");
  Release(down);
  for (int round = 0; round < 9; ++round) {
    const std::string root = std::to_string(round);
    Name(root);
    // The other member hangs, and then the leader does, and then there is a new one.
    Release({.current = {3}, .behind = {{1, "still"}, {2, root}}});
    Name("meanwhile");
    for (const Attendance& each : {Attendance{.current = {3}, .behind = {{1, "still"}, {2, root}}},
                                   {.current = {3}, .unheard = 2},
                                   {.current = {3}, .unheard = 2}}) {
      Release(each);
      EXPECT_TRUE(Keeps(root));
    }
    Release({.current = {2, 3}, .behind = {{1, ""}}});
    Release(down);
    EXPECT_TRUE(Keeps("known"));
    EXPECT_EQ(tree_.former_roots().size(), 1);
  }
}

TEST_F(FormerRootsTest, AClusterIsRememberedOnlyWhileAMemberMayListIt) {
  const auto live_and_go = [&](const ClusterId& id, const std::function<void()>& meanwhile) {
    Node node;
    node.set_id(id);
    const std::string key = keys::Of(keys::kNodes, id);
    const std::string blob = keys::Numbered(keys::kBlobs, id, 0);
    ++revision_;
    tree_.Put(key, node.SerializeAsString(), revision_, revision_);
    Apply({.puts = {{blob, "root"}}});
    meanwhile();
    Writes writes{.deletes = {{key}, {blob}}};
    RetireCluster(tree_, node, writes);
    Apply(writes);
    Release("still");
  };
  live_and_go("known", [&] { Release("still"); });
  live_and_go("missed", [] {});
  EXPECT_EQ(ListFormerClusters(tree_), std::set{FirstLife("known")});
  Release("all", revision_);
  EXPECT_FALSE(AwaitsMembers(tree_));
}

TEST(FormerRoots, MoreLargeInputsThanFitInATransactionAreAllCollected) {
  const JournalFixture fixture;
  const ClusterId id = fixture.Create();
  for (int i = 0; i < 700; ++i) fixture.Give(id, "", fmt::format("blob {}", i));
  fixture.Save(id, "saved");
  Ok(fixture.journal->Collect());
  EXPECT_EQ(fixture.CountKeys(keys::kBlobs) + fixture.CountKeys(keys::kFormerRoots), 0);
}

}  // namespace
}  // namespace coppice::tree
