#include "tree/authors.h"

#include <gtest/gtest.h>

#include "tree/receipts.h"

namespace coppice::tree {
namespace {

void Start(Authors& authors, const std::string& name, uint64_t token, int64_t revision) {
  Authors::OfHost& host = (*authors.mutable_hosts())[name];
  auto& list = *host.mutable_listed()->mutable_processes();
  HostProcesses::Process& process = *list.Add();
  host.set_epoch(host.epoch() + 1);
  process.set_epoch(host.epoch());
  process.set_token(token);
  process.set_found_revision(host.signed_revision());
  process.set_started_revision(revision);
  if (list.size() > Receipts::kProcessesListed) list.DeleteSubrange(0, 1);
}

void Write(Authors& authors, const std::string& name, int64_t revision) {
  (*authors.mutable_hosts())[name].set_signed_revision(revision);
}

// Two hosts have written up to revision 9 of both histories.
class AuthorsTest : public testing::Test {
 protected:
  AuthorsTest() {
    Start(present_, "a", 1, 1);
    Start(present_, "b", 2, 2);
    Write(present_, "b", 5);
    Write(present_, "a", 9);
    lost_ = present_;
    Write(lost_, "a", 20);
  }

  Authors present_;
  Authors lost_;
};

TEST_F(AuthorsTest, WhatALaterProcessWritesIsNotSharedThoughItsEpochIsTheSame) {
  Start(lost_, "a", 3, 21);
  Start(present_, "a", 4, 11);
  Write(present_, "a", 15);
  EXPECT_EQ(LastSharedRevision(present_, lost_), 9);
}

TEST_F(AuthorsTest, AProcessThatNeverNoticedDoesNotHideALaterOne) {
  Start(present_, "a", 4, 11);
  Write(present_, "a", 12);
  Write(present_, "b", 15);
  EXPECT_EQ(LastSharedRevision(present_, lost_), 11);
}

TEST_F(AuthorsTest, AProcessThatWasDeposedInTheLostHistorySharesNothingLater) {
  (*lost_.mutable_hosts())["b"].set_is_deposed(true);
  Write(present_, "b", 15);
  EXPECT_EQ(LastSharedRevision(present_, lost_), 9);
}

TEST_F(AuthorsTest, WhatAProcessThatNeverNoticedWritesBeforeAnyHostStartsIsNotShared) {
  JournalNotes notes;
  notes.set_authors(present_.SerializeAsString());
  notes.mutable_signed_revisions()->insert({{"a", 20}, {"b", 5}});
  Write(present_, "b", 15);
  Start(present_, "a", 4, 16);
  EXPECT_EQ(LastSharedRevision(present_, notes), 9);
}

TEST_F(AuthorsTest, ManyRestartsInTheLostHistoryChangeNothing) {
  for (int i = 0; i < 2 * Receipts::kProcessesListed; ++i) Start(lost_, "a", 100 + i, 21 + i);
  Start(present_, "b", 4, 11);
  Write(present_, "b", 15);
  EXPECT_EQ(LastSharedRevision(present_, lost_), 9);
}

}  // namespace
}  // namespace coppice::tree
