// Changes that one host makes to clusters that others own.

#include <gtest/gtest.h>

#include <atomic>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

class SeveralOwners : public testing::Test, public JournalFixture {
 protected:
  // One child for this host, and one for the other.
  std::vector<ClusterId> Split(const ClusterId& parent) {
    ForkRequest request = Request(parent, 2);
    request.members[1].owner = "b";
    const Group group = Ok(journal->Fork(request));
    Ok(other->CatchUp());
    return {group.members().begin(), group.members().end()};
  }

  std::unique_ptr<Journal> other = Open("b");
};

TEST_F(SeveralOwners, APruneTakesAllOrNone) {
  const ClusterId root = Create();
  const std::vector<ClusterId> children = Split(root);
  Ok(other->Update({&children[0], 1}, [](Settings& it) { it.set_is_protected(true); }));
  EXPECT_TRUE(absl::IsFailedPrecondition(journal->Prune({&root, 1}, {.recursive = true}).status()));
  EXPECT_TRUE(journal->Get(children[1]).ok());

  EXPECT_EQ(Ok(other->Prune({&root, 1}, {.force = true, .recursive = true})).size(), 3);
  Ok(journal->CatchUp());
  EXPECT_TRUE(absl::IsNotFound(journal->Get(children[0]).status()));
  EXPECT_EQ(journal->Read([](const Tree& tree) { return tree.RunningOn("b").memory_bytes; }), 0);
}

TEST_F(SeveralOwners, APruneMaySpanMoreOwnersThanEtcdWillCompare) {
  const ClusterId root = Create();
  ForkRequest request = Request(root, 300);
  for (ForkRequest::Member& member : request.members) member.owner = "host-" + member.id;
  Ok(journal->Fork(request));
  EXPECT_EQ(Ok(journal->Prune({&root, 1}, {.recursive = true})).size(), 301);
}

TEST_F(SeveralOwners, NodesAreInTheOrderOfTheirRecords) {
  const Node first = Ok(journal->Get(Create()));
  Node second = first;  // As from a host with a slow clock, which had not seen the first.
  second.set_id(NewClusterId());
  second.set_created_unix_ms(first.created_unix_ms() - 60'000);
  Writes writes;
  writes.Put(keys::Of(keys::kNodes, second.id()), second);
  Ok(Client().Transact(writes.ToRequest()));
  Ok(journal->Update({&first.id(), 1}, [](Settings& it) { it.set_is_protected(true); }));

  const auto are_in_order = [&](const Tree& tree) {
    return tree.BirthRevisionOf(first) < tree.BirthRevisionOf(second);
  };
  EXPECT_TRUE(journal->Read(are_in_order));
  EXPECT_TRUE(Open("c")->Read(are_in_order));
}

TEST_F(SeveralOwners, NoUpdateIsLost) {
  const std::vector<ClusterId> children = Split(Create());
  constexpr int kEach = 100;
  const auto count_up = [&](Journal& host) {
    for (int i = 0; i < kEach; ++i) {
      Ok(host.Update(children,
                     [](Settings& it) { it.set_expires_unix_ms(it.expires_unix_ms() + 1); }));
    }
  };
  {
    const std::jthread rival([&] { count_up(*other); });
    count_up(*journal);
  }
  Ok(journal->CatchUp());
  for (const ClusterId& id : children) {
    EXPECT_EQ(Ok(journal->Get(id)).settings().expires_unix_ms(), 2 * kEach);
  }
}

TEST_F(SeveralOwners, ARecursivePruneLeavesNothingOfABusyOwners) {
  for (int round = 0; round < 20; ++round) {
    const ClusterId root = Create();
    Ok(other->CatchUp());
    {
      const std::jthread owner([&] {
        for (int forks = 0; forks < 20; ++forks) {
          if (!journal->Reveal(FirstLife(root), GuestTime(GuestDuration(forks))).ok()) return;
          if (!journal->Fork({.parent = FirstLife(root), .members = {{NewClusterId()}}}).ok())
            return;
        }
      });
      Ok(other->Prune({&root, 1}, {.recursive = true}));
      Ok(other->Collect());
    }
    ASSERT_EQ(CountKeys(keys::kNodes) + CountKeys(keys::kHorizons), 0);
  }
}

}  // namespace
}  // namespace coppice::tree
