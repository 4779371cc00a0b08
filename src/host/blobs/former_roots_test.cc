#include "host/blobs/former_roots.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

FormerRoots HavingHeardAllAt(int64_t revision) {
  FormerRoots former({"a", "b"}, revision);
  for (const char* member : {"a", "b"}) {
    EXPECT_TRUE(former.MayLackSome());
    former.NoteAnswer(member, revision, revision, {});
  }
  EXPECT_FALSE(former.MayLackSome());
  EXPECT_TRUE(former.MembersToAsk().empty());
  return former;
}

TEST(FormerRoots, AMemberThatStandsStillKeepsOnlyWhatWasNamedWhenItWasFoundSo) {
  for (const std::optional<int64_t> answer : {std::optional<int64_t>(), {10}}) {
    FormerRoots former = HavingHeardAllAt(10);
    for (int64_t revision = 11; revision < 20; ++revision) {
      former.Add(std::to_string(revision), revision);
      const FormerRoots::Names named = {std::to_string(revision + 1)};
      former.NoteAnswer("a", revision, revision, named);
      former.NoteAnswer("b", answer, revision, named);
      former.Trim();
    }
    EXPECT_EQ(former.roots().size(), 2u);
    EXPECT_TRUE(former.roots().contains("11") && former.roots().contains("12"));
    former.NoteAnswer("b", 19, 19, {});
    EXPECT_EQ(former.Trim(), 2u);
    EXPECT_TRUE(former.MembersToAsk().empty());
  }
}

TEST(FormerRoots, AMemberThatLagsKeepsAllThatWentAfterItsRevision) {
  FormerRoots former = HavingHeardAllAt(10);
  for (int64_t revision = 14; revision <= 30; ++revision) {
    former.Add(std::to_string(revision), revision);
    former.NoteAnswer("a", revision, revision, {});
    former.NoteAnswer("b", revision - 3, revision, {});
    former.Trim();
  }
  EXPECT_EQ(former.roots().size(), 3u);
  EXPECT_TRUE(former.roots().contains("28"));
}

TEST(FormerRoots, WhatIsGivenUpIsNotKeptAgainUntilTheMemberMoves) {
  FormerRoots former({"a", "b"}, 10);
  former.NoteAnswer("a", 20, 10, {});
  EXPECT_FALSE(former.GiveUp());
  former.Add("first", 11);
  former.NoteAnswer("b", std::nullopt, 11, {"second"});
  EXPECT_TRUE(former.GiveUp());
  EXPECT_FALSE(former.MayLackSome());
  former.Add("second", 12);
  former.NoteAnswer("b", std::nullopt, 12, {});
  former.Trim();
  EXPECT_TRUE(former.roots().empty());
  EXPECT_FALSE(former.GiveUp());
}

}  // namespace
}  // namespace coppice
