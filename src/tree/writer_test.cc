#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <latch>

#include "base/fault_point.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class WriterTest : public testing::Test, public JournalFixture {
 protected:
  int64_t Revision() { return Ok(Client().Status()).header().revision(); }

  const ClusterId root = Create();
};

TEST_F(WriterTest, AGroupsCommandsShareAWrite) {
  const std::vector<ClusterId> group = Fork(root, 48);
  const int64_t before = Revision();
  for (const ClusterId& id : group) {
    for (int machine = 0; machine < 5; ++machine) Give(id, "command");
    Ok(journal->Reveal(FirstLife(id), GuestTimeFromNs(1000)));
  }
  Ok(journal->Sync());
  EXPECT_EQ(CountKeys(keys::kInputs), 240);
  // On a busy machine, some may linger long enough to be written by themselves.
  EXPECT_LE(Revision() - before, 4);
}

TEST_F(WriterTest, PrunesThatWaitTogetherShareAWriteWithAFork) {
  const std::vector<ClusterId> group = Fork(root, 24);
  const ForkRequest request = Request(root, 2);
  const int64_t before = Revision();
  etcd.daemon().Signal(SIGSTOP);
  {
    std::vector<std::jthread> callers;
    for (const ClusterId& id : group) callers.emplace_back([&] { Prune(id); });
    callers.emplace_back([&] { Ok(journal->Fork(request)); });
    EXPECT_TRUE(Eventually([&] { return !journal->Health().ok(); }));
    etcd.daemon().Signal(SIGCONT);
  }
  // The first goes alone, and on a busy machine a thread may start late.
  EXPECT_LE(Revision() - before, 6);
  for (const ClusterId& id : group) EXPECT_TRUE(absl::IsNotFound(journal->Get(id).status()));
}

TEST_F(WriterTest, ChoresAreBatchedAndAForkGoesAheadOfThem) {
  const std::vector<ClusterId> renewed = Fork(root, 12);
  const std::vector<ClusterId> pruned = Fork(root, 12);
  const ForkRequest request = Request(root, 1);
  const int64_t before = Revision();
  etcd.daemon().Signal(SIGSTOP);
  {
    std::vector<std::jthread> callers;
    callers.emplace_back([&] { Ok(journal->Sync()); });
    EXPECT_TRUE(Eventually([&] { return !journal->Health().ok(); }));
    std::latch started(1 + std::ssize(renewed) + std::ssize(pruned));
    const auto call = [&](auto work) {
      callers.emplace_back([&started, work] {
        started.count_down();
        Ok(work());
      });
    };
    for (const ClusterId& id : pruned) {
      call([&] { return journal->Prune({&id, 1}, {.recursive = true}); });
    }
    for (const ClusterId& id : renewed) {
      call([&] { return journal->Update({&id, 1}, [](Settings& it) { it.set_ttl_ms(60'000); }); });
    }
    call([&] { return journal->Fork(request); });
    started.wait();
    std::this_thread::sleep_for(500ms);  // For each to go from the latch into the queue.
    etcd.daemon().Signal(SIGCONT);
  }
  journal->Read([&](const Tree& tree) {
    const int64_t forked = tree.RevisionOfNode(request.members[0].id);
    for (const ClusterId& id : pruned) EXPECT_GT(tree.RevisionOfNode(id), forked);
    for (const ClusterId& id : renewed) EXPECT_GE(tree.RevisionOfNode(id), forked);
    for (const ClusterId& id : pruned) EXPECT_LE(tree.RevisionOfNode(id) - before, 6);
    for (const ClusterId& id : renewed) EXPECT_LE(tree.RevisionOfNode(id) - before, 6);
  });
}

// The forks end only with the prune, which would otherwise wait for ever or miss one of them.
TEST_F(WriterTest, ARecursivePruneGetsThroughEndlessForksAndTakesThemAll) {
  {
    std::vector<std::jthread> callers;
    std::latch forking(8);
    for (int i = 0; i < 8; ++i) {
      callers.emplace_back([&] {
        Fork(root);
        forking.count_down();
        while (journal->Fork({.parent = FirstLife(root), .members = {{NewClusterId()}}}).ok())
          continue;
      });
    }
    forking.wait();
    Ok(journal->Prune({&root, 1}, {.recursive = true}));
  }
  EXPECT_TRUE(journal->Read([](const Tree& tree) { return tree.OwnedBy("a").empty(); }));
}

// The first attempts time out while etcd is stopped, but they are in its socket all the same.
TEST_F(WriterTest, AWriteThatTimesOutHappensOnce) {
  const ForkRequest request = Request(root, 48, "id");
  const int64_t before = Revision();
  etcd.daemon().Signal(SIGSTOP);
  auto fork = std::async(std::launch::async, [&] { return journal->Fork(request); });
  EXPECT_TRUE(Eventually([&] { return !journal->Health().ok(); }));
  EXPECT_EQ(fork.wait_for(0s), std::future_status::timeout);
  etcd.daemon().Signal(SIGCONT);
  EXPECT_EQ(Ok(fork.get()).members(0), request.members[0].id);
  EXPECT_EQ(Revision() - before, 1);
}

TEST_F(WriterTest, RefusesWhileEtcdIsDownButKeepsInputs) {
  JournalOptions options = Options("a");
  options.patience = 1s;
  Reopen(options);
  etcd.daemon().Kill();
  ASSERT_TRUE(Eventually([&] { return !journal->Health().ok(); }));
  Give(root, "kept");
  EXPECT_TRUE(absl::IsUnavailable(journal->Sync()));
  EXPECT_TRUE(absl::IsUnavailable(journal->Fork(Request(root, 2)).status()));

  Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
  ASSERT_TRUE(Eventually([&] { return journal->Sync().ok(); }));
  Reopen(Options("a"));
  EXPECT_EQ(Rebuild(root), "root kept");
  EXPECT_EQ(CountKeys(keys::kNodes), 1);
}

class DeposedTest : public WriterTest {
 protected:
  // Has a process write after its successor has loaded, and says whether that reached etcd.
  bool PredecessorCanWrite() {
    JournalOptions options = Options("a");
    options.lease = 1h;  // So that only the fence can stop it.
    Reopen(options);
    const auto successor = Open("a");
    Give(root, "stale");
    const bool acknowledged = journal->Sync().ok();
    EXPECT_EQ(CountKeys(keys::kInputs), acknowledged);
    return acknowledged;
  }
};

TEST_F(DeposedTest, APredecessorCommitsNothing) { EXPECT_FALSE(PredecessorCanWrite()); }

TEST_F(DeposedTest, ThatIsTheFencesDoing) {
  const PlantedBug bug("journal.no_fence");
  EXPECT_TRUE(PredecessorCanWrite());
}

class LeaseTest : public WriterTest {
 protected:
  void Lapse() {
    Writes writes;
    writes.deletes.push_back({keys::Of(keys::kAlive, "a")});
    Ok(Client().Transact(writes.ToRequest()));
  }
};

TEST_F(LeaseTest, OnlyALostHostIsAdoptedFromAndItIsThenDeposed) {
  const auto second = Open("b");
  const auto third = Open("c");
  Give(root, "saved");
  Ok(journal->Sync());
  EXPECT_TRUE(absl::IsFailedPrecondition(second->Adopt("a", {{{root, "b"}}})));

  Lapse();
  for (Journal* host : {second.get(), third.get()}) {
    ASSERT_TRUE(Eventually([&] { return !host->Read([](auto& t) { return t.IsAlive("a"); }); }));
  }
  auto rival = std::async(std::launch::async, [&] { return third->Adopt("a", {{{root, "c"}}}); });
  const bool second_won = second->Adopt("a", {{{root, "b"}}}).ok();
  EXPECT_NE(second_won, rival.get().ok());
  EXPECT_TRUE(absl::IsUnavailable(journal->Sync()));
  EXPECT_EQ(Play(Ok((second_won ? second : third)->PlanReplay(root))), "root saved");
}

TEST_F(LeaseTest, AnHeirThatWasDrainedSinceItWasChosenInheritsNothing) {
  journal.reset();
  const auto heir = Open("b");
  const auto planner = Open("c");
  Ok(heir->SetDrained("b", true));
  EXPECT_TRUE(absl::IsUnavailable(planner->Adopt("a", {{{root, "b"}}})));
  EXPECT_EQ(Ok(planner->Get(root)).owner(), "a");
  Ok(planner->Adopt("a", {{{root, "c"}}}));
}

TEST_F(LeaseTest, AnAdoptionMayHaveMoreBytesThanATransaction) {
  std::vector<Reassignment> reassignments;
  for (int fork = 0; fork < 4; ++fork) {
    ForkRequest request = Request(root, 128);
    for (int i = 0; i < 250; ++i) (*request.settings.mutable_labels())[std::to_string(i)] = "x";
    Ok(journal->Fork(request));
    for (const auto& member : request.members) reassignments.push_back({member.id, "b"});
  }
  journal.reset();
  const auto heir = Open("b");
  Ok(heir->Adopt("a", reassignments));
  for (const Reassignment& reassignment : reassignments)
    ASSERT_EQ(Ok(heir->Get(reassignment.id)).owner(), "b");
}

TEST_F(WriterTest, ACollectionMayHaveMoreRangesOfOneClusterThanATransaction) {
  constexpr int kChildren = 3100;
  Writes writes;
  for (int i = 0; i < kChildren; ++i) {
    Give(root, "spare");
    Node child;
    child.set_id(NewClusterId());
    child.set_parent_id(root);
    child.set_generation(1);
    child.set_owner("a");
    *child.mutable_origin() = Ok(journal->Horizon(root));
    writes.Put(keys::Of(keys::kNodes, child.id()), child);
    writes.Put(keys::Checkpoint(root, KeyOf(child.origin())), CheckpointAt(child.origin(), "cut"));
    writes.puts[keys::kChanged];
    if (i % 100 == 99) Ok(Client().Transact(std::exchange(writes, {}).ToRequest()));
  }
  Ok(journal->Sync());
  Ok(journal->CatchUp());
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kInputs), 0);
}

TEST_F(LeaseTest, AHostWhoseLeaseLapsedUnnoticedCarriesOn) {
  JournalOptions options = Options("a");
  options.lease = 2s;
  Reopen(options);
  const auto alive = [&] {
    return Ok(Client().Read(KeyRange{keys::Of(keys::kAlive, "a")})).records;
  };
  const KeyValue first = alive().at(0);
  Ok(Client().RevokeLease(first.lease()));
  EXPECT_TRUE(Eventually([&] { return !alive().empty(); }));
  Fork(root);
  EXPECT_THAT(Ok(journal->Check()), IsEmpty());
}

}  // namespace
}  // namespace coppice::tree
