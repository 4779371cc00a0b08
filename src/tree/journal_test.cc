#include <gmock/gmock.h>

#include "tree/checksum.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"
#include "tree/ticker.h"

namespace coppice::tree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

class JournalTest : public testing::Test, public JournalFixture {
 protected:
  void TearDown() override { EXPECT_THAT(Ok(journal->Check()), IsEmpty()); }
  void Protect(const ClusterId& id) {
    Ok(journal->Update({&id, 1}, [](Settings& settings) { settings.set_is_protected(true); }));
  }

  const ClusterId root = Create();
};

TEST_F(JournalTest, TheLargestGroupIsOneTransaction) {
  ForkRequest request = Request(root, kMaxGroupSize, "big");
  (*request.settings.mutable_labels())["k"] = std::string(kMaxLabelBytes - 1, 'v');
  const Group group = Ok(journal->Fork(request));
  Reopen(Options("a"));

  std::set<int64_t> revisions;
  for (const ClusterId& id : group.members()) {
    EXPECT_EQ(Ok(journal->Get(id)).parent_id(), root);
    revisions.insert(journal->Read(
        [&](const Tree& tree) { return tree.RevisionOf(keys::Of(keys::kNodes, id)); }));
  }
  EXPECT_EQ(group.members_size(), kMaxGroupSize);
  EXPECT_EQ(revisions.size(), 1);
}

TEST_F(JournalTest, ARefusedForkLeavesNothing) {
  EXPECT_TRUE(absl::IsInvalidArgument(journal->Fork(Request(root, 0, "r")).status()));
  EXPECT_THAT(journal->Fork(Request(root, kMaxGroupSize + 1, "r")).status().ToString(),
              HasSubstr("from 1 to 512"));
  ForkRequest request = Request(root, 3, "r");
  request.members[2] = request.members[0];
  EXPECT_FALSE(journal->Fork(request).ok());
  request = Request(root, 3, "r");
  request.cut.set_inputs(1);
  EXPECT_FALSE(journal->Fork(request).ok());
  request.parent = FirstLife("nonesuch");
  EXPECT_TRUE(absl::IsNotFound(journal->Fork(request).status()));
  EXPECT_EQ(CountKeys(keys::kNodes), 1);
  EXPECT_EQ(CountKeys(keys::kRequests), 0);
}

TEST_F(JournalTest, ARetryGetsTheFirstAnswer) {
  const ForkRequest first = Request(root, 2, "fork");
  const ForkRequest second = Request(root, 2, "fork");
  Ok(journal->Fork(first));
  const TreeStore::PruneOptions how{.missing_ok = false, .request_id = "prune"};
  Ok(journal->Prune({&root, 1}, how));
  Reopen(Options("a"));

  EXPECT_THAT(Ok(journal->Fork(second)).members(),
              ElementsAre(first.members[0].id, first.members[1].id));
  EXPECT_THAT(Ok(journal->Prune({&root, 1}, how)), ElementsAre(root));
  EXPECT_TRUE(absl::IsNotFound(journal->Prune({&root, 1}, {.missing_ok = false}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(journal->Prune({}, {.request_id = "fork"}).status()));
}

TEST_F(JournalTest, ARequestSentToTwoHostsAtOnceHappensOnce) {
  const auto other = Open("b");
  for (int i = 0; i < 20; ++i) {
    std::set<ClusterId> answers;
    Mutex mutex;
    {
      std::vector<std::jthread> callers;
      for (Journal* host : {journal.get(), other.get(), journal.get(), other.get()}) {
        callers.emplace_back([&, host] {
          const Group group = Ok(host->Create({std::to_string(i), NewClusterId()}));
          Lock lock(mutex);
          answers.insert(group.members(0));
        });
      }
    }
    EXPECT_EQ(answers.size(), 1);
  }
  EXPECT_EQ(CountKeys(keys::kNodes), 21);
}

TEST_F(JournalTest, ARecipeFollowsTheLineageToTheHorizon) {
  Give(root, "a");
  const ClusterId child = Fork(root)[0];
  Give(root, "not-inherited");
  Give(child, "b");
  const ClusterId grandchild = Fork(child)[0];
  Give(grandchild, "c");
  Position seen = At(5000, 3);
  seen.set_fingerprint("print");
  Ok(journal->Reveal(FirstLife(grandchild), seen));
  Ok(journal->Reveal(FirstLife(grandchild), GuestTimeFromNs(4000)));
  Ok(journal->Sync());
  Reopen(Options("a"));

  const ReplayPlan recipe = Ok(journal->PlanReplay(grandchild));
  EXPECT_EQ(Play(recipe), "root a b c");
  EXPECT_EQ(recipe.segments.back().end.SerializeAsString(), seen.SerializeAsString());
  EXPECT_EQ(Play(Ok(journal->PlanReplay(root, At(10, 1)))), "root a");
  Input too_early;
  too_early.set_sequence(3);
  too_early.set_instant_ns(4999);
  EXPECT_FALSE(journal->Append(FirstLife(grandchild), too_early).ok());
}

TEST_F(JournalTest, ARecipeHasTheLatestDigestOfEachCluster) {
  const auto record = [&](const ClusterId& id, const Position& at, const std::string& memory) {
    PagesDigest digest;
    digest.set_instant_ns(at.instant_ns());
    digest.set_inputs(at.inputs());
    digest.set_memory(memory);
    return journal->RecordDigest(FirstLife(id), digest);
  };
  Give(root, "a");
  const ClusterId child = Fork(root)[0];
  const Position origin = Ok(journal->Horizon(child));
  Give(child, "b");
  const ClusterId grandchild = Fork(child)[0];
  Ok(record(root, origin, "root's"));
  Ok(record(grandchild, Ok(journal->Horizon(grandchild)), "later"));
  Ok(record(grandchild, origin, "earlier"));
  EXPECT_FALSE(record(grandchild, At(1'000'000, 2), "past the horizon").ok());
  Give(grandchild, "c");
  Ok(journal->Sync());
  Reopen(Options("a"));

  std::vector<std::string> found;
  const ReplayPlan recipe = Ok(journal->PlanReplay(grandchild));
  for (const ReplayPlan::Segment& segment : recipe.segments) {
    found.push_back(segment.digest.value_or(PagesDigest()).memory());
  }
  EXPECT_EQ(found, (std::vector<std::string>{"root's", "", "later"}));
}

TEST_F(JournalTest, RebuildsAChainOfFiveHundredGenerations) {
  ClusterId last = root;
  std::string expected = "root";
  for (int i = 0; i < 500; ++i) {
    Give(last, std::to_string(i));
    expected += " " + std::to_string(i);
    last = Fork(last)[0];
  }
  EXPECT_EQ(Rebuild(last), expected);
  EXPECT_EQ(Ok(journal->Prune({&root, 1}, {.recursive = true})).size(), 501);
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kNodes) + CountKeys(keys::kInputs), 0);
}

TEST_F(JournalTest, OneProtectedClusterRefusesAWholePrune) {
  std::vector<ClusterId> ids = Fork(root, 3);
  Protect(ids[2]);
  EXPECT_TRUE(absl::IsFailedPrecondition(journal->Prune(ids, {}).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(journal->Prune({&root, 1}, {.recursive = true}).status()));
  EXPECT_TRUE(journal->Get(ids[0]).ok());
  Prune(root);
  EXPECT_THAT(Ok(journal->Prune({&root, 1}, {.force = true, .recursive = true})),
              UnorderedElementsAreArray(ids));
}

TEST_F(JournalTest, ARecordThatCouldNotBeReadIsNeverWritten) {
  const auto edit = [](Settings& it) { it.set_quarantined("caf\xe9"); };
  EXPECT_TRUE(absl::IsInvalidArgument(journal->Update({&root, 1}, edit)));
  EXPECT_TRUE(absl::IsInvalidArgument(Journal::Open(Options("caf\xe9")).status()));
  EXPECT_THAT(Ok(journal->Check()), IsEmpty());
}

TEST_F(JournalTest, OnlyTheUnprotectedExpire) {
  ForkRequest request = Request(root, 2);
  request.settings.set_ttl_ms(1);
  const Group group = Ok(journal->Fork(request));
  Protect(group.members(0));
  std::vector<ClusterId> expired;
  ASSERT_TRUE(Eventually(
      [&] { return !expired.empty() || !(expired = Ok(journal->PruneExpired())).empty(); }));
  EXPECT_THAT(expired, ElementsAre(group.members(1)));
  EXPECT_THAT(Ok(journal->PruneExpired()), IsEmpty());
}

TEST_F(JournalTest, AClusterExpiresWhileItsOwnerIsDown) {
  ForkRequest request = Request(root, 1);
  request.settings.set_ttl_ms(1);
  Ok(journal->Fork(request));
  journal = Open("b");
  std::vector<ClusterId> expired;
  ASSERT_TRUE(Eventually(
      [&] { return !expired.empty() || !(expired = Ok(journal->PruneExpired())).empty(); }));
  EXPECT_THAT(expired, ElementsAre(request.members[0].id));
}

TEST(TickerTest, AnHourOfTicksLosesUnderAMillisecond) {
  const std::chrono::steady_clock::time_point began;
  auto counted_to = began, now = began;
  std::chrono::milliseconds counted{};
  while (now < began + std::chrono::hours(1)) {
    now += Ticker::kPeriod + std::chrono::microseconds(700);
    counted += Ticker::Count(counted_to, now);
  }
  EXPECT_EQ(counted, std::chrono::floor<std::chrono::milliseconds>(now - began));
}

// Each of its transactions takes 0.4 s or more.
JournalOptions WithSlowCommits(JournalOptions options) {
  options.check_etcd = [] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    return absl::OkStatus();
  };
  return options;
}

TEST_F(JournalTest, TheClockOfTimesToLiveKeepsUpWithSlowCommits) {
  using Clock = std::chrono::steady_clock;
  Reopen(WithSlowCommits(Options("a")));
  ForkRequest request = Request(root, 1);
  request.settings.set_ttl_ms(3'600'000);
  Ok(journal->Fork(request));
  const auto await_tick = [&] {
    const auto read = [&] { return journal->Read(std::mem_fn(&Tree::clock_ms)); };
    const int64_t before = read();
    EXPECT_TRUE(Eventually([&] { return read() != before; }));
    return std::chrono::milliseconds(read());
  };
  bool has_kept_up = false;
  for (int tries = 0; tries < 15 && !has_kept_up; ++tries) {
    const auto from = await_tick();
    const Clock::time_point began = Clock::now();
    await_tick();
    const auto counted = await_tick() - from;
    has_kept_up = counted > (Clock::now() - began) * 0.9;
  }
  EXPECT_TRUE(has_kept_up);
}

TEST_F(JournalTest, NoTimeToLiveEndsEarlyWithSlowCommits) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kTtl{1000};
  Reopen(WithSlowCommits(Options("a")));
  ForkRequest lasting = Request(root, 1);
  lasting.settings.set_ttl_ms(3'600'000);
  Ok(journal->Fork(lasting));
  ASSERT_TRUE(Eventually([&] { return journal->Read(Ticker::SlackOf) > Ticker::kLeastSlack; }));
  int64_t most_slack_ms = 0;
  for (int round = 0; round < 4; ++round) {
    ForkRequest request = Request(root, 1);
    request.settings.set_ttl_ms(kTtl.count());
    const Clock::time_point asked = Clock::now();
    Ok(journal->Fork(request));
    const int64_t due_ms = Ok(journal->Get(request.members[0].id)).settings().due_ms();
    const int64_t left_ms = due_ms - journal->Read(std::mem_fn(&Tree::clock_ms));
    most_slack_ms = std::max(most_slack_ms, left_ms - kTtl.count());
    ASSERT_TRUE(Eventually([&] { return journal->Read(std::mem_fn(&Tree::clock_ms)) >= due_ms; }));
    EXPECT_GE(Clock::now() - asked, kTtl);
  }
  EXPECT_GT(most_slack_ms, Ticker::kLeastSlack.count());

  Prune(lasting.members[0].id);
  EXPECT_TRUE(Eventually([&] { return journal->Read(Ticker::SlackOf) == Ticker::kLeastSlack; }));
}

TEST_F(JournalTest, TimesToLiveRunOnlyWhileSomeHostServes) {
  JournalOptions stopping = Options("a");
  const auto turns = std::make_shared<std::atomic<int>>(0);
  stopping.is_serving = [turns] { return ++*turns < 0; };
  Reopen(stopping);
  ForkRequest request = Request(root, 1);
  request.settings.set_ttl_ms(1);
  Ok(journal->Fork(request));
  *turns = 0;
  EXPECT_TRUE(Eventually([&] { return *turns > 5; }));
  EXPECT_THAT(Ok(journal->PruneExpired()), IsEmpty());

  // By its name, the clock is not this one's job.
  const auto serving = Open("b");
  EXPECT_TRUE(Eventually([&] {
    Ok(journal->PruneExpired());
    return !journal->Get(request.members[0].id).ok();
  }));
}

TEST_F(JournalTest, TheNextHostSoonMovesAClockThatTheFirstHasLeft) {
  JournalOptions cut_off = Options("a");
  cut_off.is_serving = [] { return false; };
  Reopen(cut_off);
  ForkRequest request = Request(root, 1);
  request.settings.set_ttl_ms(60'000);
  Ok(journal->Fork(request));

  JournalOptions deputy = Options("b");
  deputy.is_serving = [turns = 0]() mutable { return ++turns <= 3; };
  const auto serving = Ok(Journal::Open(deputy));
  EXPECT_TRUE(Eventually([&] { return serving->Read(std::mem_fn(&Tree::clock_ms)) > 0; }));
}

TEST_F(JournalTest, AnotherHostSeesEveryChangeButCannotAddToAHistory) {
  std::atomic<int> changes = 0;
  JournalOptions options = Options("b");
  options.on_change = [&](const std::vector<NodeChange>& more) { changes += more.size(); };
  const auto other = Ok(Journal::Open(options));
  Prune(Fork(root, 2)[0]);
  EXPECT_TRUE(Eventually([&] { return changes == 3; }));
  EXPECT_TRUE(absl::IsFailedPrecondition(other->Fork(Request(root, 1)).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(other->Append(FirstLife(root), {})));
}

TEST_F(JournalTest, AClusterTakesItsInputsWithItToANewOwner) {
  std::unique_ptr<Journal> other = Open("b");
  ASSERT_TRUE(Eventually([&] { return journal->Read([](auto& t) { return t.IsAlive("b"); }); }));
  for (const char* next : {"b", "a"}) {
    Give(root, next);
    Ok(journal->HandOver({&root, 1}, next));
    std::swap(journal, other);
    ASSERT_TRUE(Eventually([&] { return Ok(journal->Get(root)).owner() == next; }));
  }
  EXPECT_EQ(Ok(journal->Get(root)).epoch(), 3);
  EXPECT_EQ(Rebuild(root), "root b a");
}

TEST_F(JournalTest, AClientsKeyDoesNotOpenEtcd) {
  const std::filesystem::path& dir = folder.path();
  const auto mixed = dir / "mixed";
  std::filesystem::create_directories(mixed);
  std::filesystem::copy(dir / "tls/client", mixed / "client");
  std::filesystem::copy(dir / "tls/etcd/ca.pem", mixed / "client/ca.pem",
                        std::filesystem::copy_options::overwrite_existing);
  Etcd intruder({etcd.address()}, Ok(Credentials::Load(mixed, Role::kClient)));
  EXPECT_FALSE(intruder.Read(KeyRange::Under("coppice/")).ok());
}

TEST_F(JournalTest, TheTimersOfManyClustersAreWrittenInSeveralTransactions) {
  Timers timers;
  for (int task = 0; task < 16'000; ++task) {
    timers.mutable_deadlines()->add_machines(task % 16);
    timers.mutable_deadlines()->add_commands(1'000'000 + task);
    timers.mutable_deadlines()->add_allowed_us(uint64_t{1} << 48);
    timers.mutable_deadlines()->add_left_ms(uint64_t{1} << 38);
  }
  std::vector<ClusterId> ids(48);
  std::ranges::generate(ids, [&] { return Create(); });
  for (const ClusterId& id : ids) Ok(journal->RecordTimers(FirstLife(id), timers));
  Give(ids[0], "command");
  ASSERT_TRUE(Eventually([&] { return journal->Sync().ok(); }));
  EXPECT_EQ(Ok(journal->RecordedHorizon(ids.back())).timers().deadlines().left_ms_size(), 16'000);
}

class EarlierRecords : public testing::Test, public JournalFixture {};

TEST_F(EarlierRecords, GetChecksumsAndAreOtherwiseUnchanged) {
  const ClusterId root = Create();
  Fork(root, 100);
  for (int i = 0; i < 10; ++i) Give(root, std::string(60'000, 'x'));
  Ok(journal->Sync());
  const std::string state = Rebuild(root);
  journal.reset();
  Etcd client = Client();
  const KeyRange all{std::string(keys::kHorizons), keys::EndOf(keys::kMirrored)};
  const Etcd::Snapshot written = Ok(client.Read(all));
  for (const KeyValue& record : written.records) {
    etcdserverpb::TxnRequest request;
    etcdserverpb::PutRequest& put = *request.add_success()->mutable_put();
    put.set_key(record.key());
    put.set_value(record.value());
    if (LacksChecksum(record.key(), record.value())) {
      ASSERT_TRUE(Eventually([&] { return client.Transact(request).ok(); }));
    }
  }

  std::atomic<size_t> changes = 0;
  JournalOptions options = Options("a");
  options.on_change = [&](const auto& some) { changes += some.size(); };
  Reopen(options);
  EXPECT_TRUE(Eventually([&] { return CountKeys(keys::kChecksumCursor) == 0; }));
  const Etcd::Page stored = Ok(client.ReadPage(all));
  for (const KeyValue& record : stored.records) {
    EXPECT_FALSE(LacksChecksum(record.key(), record.value())) << record.key();
  }
  Ok(journal->CatchUp());
  EXPECT_EQ(changes, 0);
  EXPECT_EQ(Rebuild(root), state);
  EXPECT_TRUE(Ok(journal->Check()).empty());
  journal.reset();
}

}  // namespace
}  // namespace coppice::tree
