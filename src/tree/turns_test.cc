#include "tree/turns.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "base/fault_point.h"
#include "tree/journal_fixture.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

class TurnsTest : public testing::Test {
 protected:
  void Join(const std::string& host) { tree.Put(keys::Of(keys::kAlive, host), "", ++revision); }
  void Ask(const std::string& host, int64_t since_revision, const Writes& lost) {
    const Turn turn = Turns::For(lost, since_revision, /*commit=*/1ms);
    tree.Put(keys::Of(keys::kTurns, host), turn.SerializeAsString(), ++revision);
  }

  Tree tree;
  int64_t revision = 100;
  Turns turns{"b"};
  const Turns::Clock::time_point start = Turns::Clock::now();
  const Writes expects_x{.expected = {{"x", 1}}};
  const Writes puts_x{.puts = {{"x", ""}}};
};

TEST_F(TurnsTest, OnlyALaterRequestThatWritesANamedKeyWaits) {
  Join("a");
  Ask("a", 10, {.expected = {{"x", 1}}, .expected_under = {{"stamp/", 1}}});
  EXPECT_TRUE(turns.Follow(tree, start));
  EXPECT_TRUE(turns.MustWait(puts_x, 11));
  EXPECT_TRUE(turns.MustWait({.deletes = {{"w", "y"}}}, 11));
  EXPECT_TRUE(turns.MustWait({.puts = {{"stamp/c", ""}}}, 11));
  EXPECT_FALSE(turns.MustWait({.expected = {{"x", 1}}, .puts = {{"y", ""}}}, 11));
  EXPECT_FALSE(turns.MustWait(puts_x, 9));
}

TEST_F(TurnsTest, OfTwoThatBeganTogetherExactlyOneWaits) {
  for (const std::string host : {"a", "b"}) {
    Join(host);
    Ask(host, 10, expects_x);
  }
  Turns of_a("a");
  of_a.Follow(tree, start);
  turns.Follow(tree, start);
  EXPECT_NE(of_a.MustWait(puts_x, 10), turns.MustWait(puts_x, 10));
}

TEST_F(TurnsTest, EachFrozenHolderIsPassedOverAfterItsOwnTime) {
  for (const std::string host : {"a", "c"}) {
    Join(host);
    Ask(host, 10, expects_x);
  }
  turns.Follow(tree, start);
  EXPECT_FALSE(turns.Follow(tree, start + 900ms));
  EXPECT_TRUE(turns.Follow(tree, start + 1100ms));
  EXPECT_TRUE(turns.MustWait(puts_x, 11));
  EXPECT_TRUE(turns.Follow(tree, start + 2200ms));
  EXPECT_FALSE(turns.MustWait(puts_x, 11));

  Ask("a", 10, expects_x);
  turns.Follow(tree, start + 2300ms);
  EXPECT_TRUE(turns.MustWait(puts_x, 11));
}

TEST_F(TurnsTest, ATurnEndsWithItsLease) {
  Join("a");
  Ask("a", 10, expects_x);
  EXPECT_TRUE(HasTurnOn(tree, "x"));
  tree.Delete(keys::Of(keys::kAlive, "a"));
  EXPECT_FALSE(HasTurnOn(tree, "x"));
  Join("a");
  turns.Follow(tree, start);
  EXPECT_FALSE(turns.MustWait(puts_x, 11));
}

// Host "b" is given plans directly. Host "a" is the fixture's.
class ContentionTest : public testing::Test, public JournalFixture {
 protected:
  std::unique_ptr<JournalParts> Start(const JournalOptions& options) {
    auto parts = std::make_unique<JournalParts>(options);
    Ok(parts->Start());
    return parts;
  }

  // Has another host's write land between a plan and its commit, unless that host holds it back.
  void Interfere(const std::function<absl::Status()>& write) {
    rivals.push_back(std::async(std::launch::async, write));
    rivals.back().wait_for(300ms);
  }
  absl::Status Relabel(Journal& host, const ClusterId& id) {
    return host.Update({&id, 1}, [](Settings& it) { (*it.mutable_labels())["busy"] = "yes"; });
  }
  void TearDown() override {
    for (auto& rival : rivals) EXPECT_TRUE(rival.get().ok());
  }

  // Without turns, a plan is given up after 200.
  static constexpr size_t kMostPlans = 20;
  const ClusterId root = Create();
  std::unique_ptr<Journal> other;
  std::vector<std::future<absl::Status>> rivals;
};

TEST_F(ContentionTest, AProtectGetsThroughThoughItsOwnerWritesAfterEveryPlan) {
  const ClusterId winner = Fork(root)[0];
  other = Open("b");
  Ok(other->Update({&winner, 1}, [&](Settings& settings) {
    Interfere([&] { return Relabel(*journal, root); });
    settings.set_is_protected(true);
  }));
  EXPECT_LE(rivals.size(), kMostPlans);
  EXPECT_TRUE(Ok(other->Get(winner)).settings().is_protected());
  EXPECT_TRUE(other->Read([](const Tree& tree) { return tree.turns().empty(); }));
}

TEST_F(ContentionTest, AnOwnerGetsThroughThoughAnotherHostWritesAfterEveryPlan) {
  const ClusterId winner = Fork(root)[0];
  other = Open("b");
  Ok(journal->Update({&winner, 1}, [&](Settings& settings) {
    Interfere([&] { return Relabel(*other, root); });
    settings.set_is_protected(true);
  }));
  EXPECT_LE(rivals.size(), kMostPlans);
}

TEST_F(ContentionTest, AnUpdateOfMoreOwnersThanEtcdComparesNeitherStarvesNorOverwrites) {
  ForkRequest request = Request(root, 70);
  std::vector<ClusterId> group;
  for (auto& member : request.members) {
    if (&member != &request.members.back()) member.owner = "owner of " + member.id;
    group.push_back(member.id);
  }
  Ok(journal->Fork(request));
  other = Open("b");
  size_t edits = 0;
  Ok(other->Update(group, [&](Settings& settings) {
    if (++edits % group.size() == 0) Interfere([&] { return Relabel(*journal, group.back()); });
    settings.set_is_protected(true);
  }));
  EXPECT_GE(rivals.size(), 2);
  EXPECT_LE(rivals.size(), kMostPlans);
  const Settings last = Ok(other->Get(group.back())).settings();
  EXPECT_TRUE(last.is_protected() && last.labels().contains("busy"));
}

TEST_F(ContentionTest, InputsGoOnWhileAForkWaitsForATurn) {
  other = Open("b");
  Turn turn = Turns::For({.expected = {{keys::Of(keys::kStamps, "a"), 0}}}, 1, 0s);
  turn.set_longest_ms(3'600'000);
  const auto record = [&](const Turn& it) {
    Writes writes{.puts = {{keys::kChanged, ""}}};
    writes.Put(keys::Of(keys::kTurns, "b"), it);
    Ok(Client().Transact(writes.ToRequest()));
  };
  record(turn);
  Ok(journal->CatchUp());
  auto fork = std::async(std::launch::async, [&] { return Fork(root); });
  EXPECT_EQ(fork.wait_for(200ms), std::future_status::timeout);
  Give(root, "command");
  Ok(journal->Sync());
  EXPECT_EQ(CountKeys(keys::kNodes), 1);
  record(Turn());
  EXPECT_EQ(fork.get().size(), 1);
}

class RefusalTest : public ContentionTest {
 protected:
  // Commits the plans from one queue, by stopping etcd under an earlier write until all are there.
  std::vector<absl::Status> CommitTogether(Writer& writer, const std::vector<Writes>& plans) {
    std::vector<std::future<absl::Status>> outcomes;
    const auto commit = [&](const Writes& planned) {
      const auto plan = [&](const Tree&, Writes& writes) {
        writes = planned;
        return absl::OkStatus();
      };
      return writer.Commit(plan, Writer::Company::kChore);
    };
    etcd.daemon().Signal(SIGSTOP);
    auto first = std::async(std::launch::async, [&] { return writer.Sync(); });
    EXPECT_TRUE(Eventually([&] { return writer.transactions() > 0; }));
    for (const Writes& each : plans) {
      outcomes.push_back(std::async(std::launch::async, commit, each));
    }
    std::this_thread::sleep_for(500ms);  // For each to reach the queue.
    etcd.daemon().Signal(SIGCONT);
    std::vector<absl::Status> statuses;
    for (auto& each : outcomes) {
      if (each.wait_for(30s) == std::future_status::timeout) writer.Close();
      statuses.push_back(each.get());
    }
    return statuses;
  }
};

TEST_F(RefusalTest, APutAndADeleteOfOneKeyGoInSeparateTransactions) {
  const auto host = Start(Options("b"));
  const auto outcomes = CommitTogether(*host->writer, {{.puts = {{"test/x", ""}}},
                                                       {.deletes = {KeyRange::Under("test/")}},
                                                       {.puts = {{"test/y", ""}}}});
  EXPECT_THAT(outcomes, testing::Each(absl::OkStatus()));
  EXPECT_LE(host->writer->transactions(), 4) << "etcd had to refuse one";
}

TEST_F(RefusalTest, OnlyThePlanThatEtcdRefusesFails) {
  const auto host = Start(Options("b"));
  const auto outcomes =
      CommitTogether(*host->writer, {{.puts = {{"test/x", ""}}},
                                     {.puts = {{"test/twice", ""}}, .deletes = {{"test/twice"}}},
                                     {.puts = {{"test/y", ""}}}});
  EXPECT_TRUE(outcomes[0].ok() && outcomes[2].ok());
  EXPECT_THAT(outcomes[1].ToString(), testing::HasSubstr("duplicate key"));
  EXPECT_EQ(CountKeys("test/"), 2);
  EXPECT_TRUE(host->writer->Sync().ok());
}

TEST_F(RefusalTest, APlanThatDeletesAHorizonGoesAfterTheQueuedOne) {
  journal.reset();
  const auto host = Start(Options("a"));
  Ok(host->logs->Reveal(FirstLife(root), 1000, nullptr));
  auto deleted = std::async(std::launch::async, [&] {
    return host->writer->Commit([&](const Tree&, Writes& writes) {
      writes.deletes.push_back({keys::Of(keys::kHorizons, root)});
      return absl::OkStatus();
    });
  });
  if (deleted.wait_for(30s) == std::future_status::timeout) host->writer->Close();
  EXPECT_TRUE(deleted.get().ok());
  EXPECT_EQ(CountKeys(keys::kHorizons), 0);
}

TEST(ShutOutTest, AHostWhoseWriteNeverArrivesLetsOthersAdoptItsClusters) {
  const PlantedBug bug("journal.large_writes_get_lost");
  JournalFixture fleet;
  const ClusterId root = fleet.Create();
  JournalOptions options = fleet.Options("a");
  options.lease = 2s;
  options.patience = 1s;
  fleet.Reopen(options);
  const auto heir = fleet.Open("b");
  fleet.Give(root, std::string(32_KiB, 'x'));
  auto synced = std::async(std::launch::async, [&] { return fleet.journal->Sync(); });
  const bool has_lapsed =
      Eventually([&] { return !heir->Read([](const Tree& tree) { return tree.IsAlive("a"); }); });
  EXPECT_TRUE(has_lapsed);
  if (has_lapsed) Ok(heir->Adopt("a", {{{root, "b"}}}));
  const auto successor = has_lapsed ? nullptr : fleet.Open("a");  // It ends the Sync.
  EXPECT_TRUE(absl::IsUnavailable(synced.get()));
  EXPECT_EQ(JournalFixture::Play(Ok(heir->PlanReplay(root))), "root");
}

}  // namespace
}  // namespace coppice::tree
