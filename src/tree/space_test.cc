#include <gmock/gmock.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"
#include "tree/space_keeper.h"

namespace coppice::tree {
namespace {

class SmallEtcd : public testing::Test, public JournalFixture {
 protected:
  static constexpr uint64_t kQuotaBytes = 32_MiB;

  SmallEtcd() : JournalFixture(kQuotaBytes) {
    EXPECT_TRUE(Eventually([&] { return CountKeys(keys::kBallast) == 16; }));
  }

  // Another program writes keys until etcd raises its alarm, and leaves nothing to defragment.
  void Fill(size_t value_bytes = 100_KiB) {
    Etcd other = Client();
    for (int i = 0;; ++i) {
      Writes writes;
      writes.puts[fmt::format("other/{}", i)].resize(value_bytes);
      if (other.Transact(writes.ToRequest()).ok() || !HasSpaceAlarm(Ok(other.Status()))) continue;
      Ok(other.Compact(Ok(other.Status()).header().revision(), /*wait=*/true));
      Ok(other.Defragment());
      if (Ok(other.Status()).file_bytes() > kQuotaBytes - 2 * value_bytes) return;
      Ok(other.DisarmSpaceAlarms());
    }
  }

  const ClusterId root = Create();
};

TEST_F(SmallEtcd, TellsItsQuota) { EXPECT_EQ(journal->space().quota_bytes, kQuotaBytes); }

// Claims for many clusters, each with this one first, until one is refused.
absl::Status ClaimUntilRefused(Journal& journal, const ClusterId& first) {
  std::vector<std::string> targets(4000, "~" + NewClusterId());
  targets[0] = first;
  for (int i = 0;; ++i)
    RETURN_IF_ERROR(journal.Claim({fmt::format("{} {}", first, i), 1, targets}));
}

TEST_F(SmallEtcd, TheClaimsOfOneGroupLeaveRoomForOthers) {
  const ClusterId hog = Fork(root)[0];
  EXPECT_TRUE(absl::IsResourceExhausted(ClaimUntilRefused(*journal, hog)));
  EXPECT_LT(CountKeys(keys::kRequests), 20);
  Ok(journal->Claim({hog + " 0", 1, {hog}}));  // A retry.
  Ok(journal->Claim({"another's", 1, {root}}));
}

TEST_F(SmallEtcd, AllClaimsTogetherLeaveRoomForInputsAndForks) {
  for (const ClusterId& hog : Fork(root, 100)) {
    EXPECT_TRUE(absl::IsResourceExhausted(ClaimUntilRefused(*journal, hog)));
  }
  EXPECT_LT(CountKeys(keys::kRequests), 110);
  Ok(journal->AccountOf(root).CheckRoom(root, /*ends_work=*/false));
  Fork(root);
}

TEST_F(SmallEtcd, ClaimsOfDrawnIdsLeaveRoomForRefusals) {
  std::vector<std::string> targets(400, "~" + NewClusterId());
  for (const ClusterId& hog : Fork(root, 100)) {
    targets[0] = hog;
    while (journal->Claim({fmt::format("random:{}", NewClusterId()), 1, targets}).ok()) continue;
  }
  const auto claims = CountKeys(keys::kRequests);
  Attempt attempt = journal->NewAttempt();
  attempt.request_id = "random:refused";
  Ok(journal->RecordRefusal(attempt));
  EXPECT_EQ(CountKeys(keys::kRequests), claims + 1);
}

// Forks paused groups of one family, with the largest labels, until one is refused.
absl::Status ForkUntilRefused(JournalFixture& fixture, const ClusterId& parent, uint64_t family) {
  while (true) {
    ForkRequest request = fixture.Request(parent, 64);
    request.settings.mutable_expected()->set_family(family);
    (*request.settings.mutable_labels())[""].resize(kMaxLabelBytes);
    RETURN_IF_ERROR(fixture.journal->Fork(request).status());
  }
}

TEST_F(SmallEtcd, TheForksOfOneFamilyLeaveRoomForOthers) {
  const absl::Status refused = ForkUntilRefused(*this, root, 1);
  EXPECT_TRUE(absl::IsResourceExhausted(refused));
  EXPECT_THAT(refused.message(), testing::HasSubstr("from the same root"));
  Fork(Create(), 512);

  Ok(journal->Prune({&root, 1}, {.recursive = true}));
  Ok(journal->Collect());
  EXPECT_EQ(journal->Read([](const Tree& tree) { return tree.NodeBytesOf(1); }), 0);
}

TEST_F(SmallEtcd, AllForksAndLabelsTogetherLeaveRoomForInputs) {
  const std::vector<ClusterId> group = Fork(root, 512);
  for (uint64_t family = 1; family <= 20; ++family) {
    EXPECT_TRUE(absl::IsResourceExhausted(ForkUntilRefused(*this, root, family)));
  }
  EXPECT_LT(CountKeys(keys::kNodes) * kMaxLabelBytes, kQuotaBytes / 4);
  Ok(journal->AccountOf(root).CheckRoom(root, /*ends_work=*/false));
  EXPECT_TRUE(absl::IsResourceExhausted(
      journal->Update(group, [](Settings& it) { (*it.mutable_labels())[""].resize(1000); })));
  Ok(journal->Update(group, [](Settings& it) { it.set_paused(true); }));
}

TEST_F(SmallEtcd, AClustersShareOutlastsARestartAndAMove) {
  for (int i = 0; i < 20; ++i) Give(root, std::string(10_KiB, 'x'));
  Ok(journal->Sync());
  const uint64_t held_bytes = journal->AccountOf(root).held_bytes;
  Reopen(Options("a"));
  EXPECT_EQ(journal->AccountOf(root).held_bytes, held_bytes);

  std::unique_ptr<Journal> heir = Open("b");
  Ok(journal->CatchUp());
  Ok(journal->HandOver({&root, 1}, "b"));
  journal = std::move(heir);
  Ok(journal->CatchUp());
  EXPECT_EQ(Ok(journal->Horizon(root)).held_bytes(), 0);  // It must not pass to a fork.
  EXPECT_EQ(journal->AccountOf(root).held_bytes, held_bytes);
  Save(root, "later");
  EXPECT_EQ(journal->AccountOf(root).held_bytes, 0);
}

TEST_F(SmallEtcd, AHostStartsOnOneThatIsFullAndCanPrune) {
  const ForkRequest first = Request(root, 48, "first");
  const Group group = Ok(journal->Fork(first));
  Give(root, "saved");
  Ok(journal->Sync());
  journal.reset();
  Fill();
  journal = Open("a");

  EXPECT_TRUE(absl::IsResourceExhausted(journal->Fork(Request(root, 1)).status()));
  EXPECT_EQ(Ok(journal->Fork(first)).members(0), group.members(0));
  Prune(group.members(0));
  Ok(journal->Collect());
  EXPECT_EQ(Rebuild(root), "root saved");
  EXPECT_THAT(Ok(journal->Check()), testing::IsEmpty());

  Ok(Client().Delete(KeyRange::Under("other/")));
  EXPECT_TRUE(Eventually([&] { return journal->Fork(Request(root, 1)).ok(); }));
  EXPECT_TRUE(Eventually([&] { return CountKeys(keys::kBallast) == 16; }));
}

TEST_F(SmallEtcd, TheFastestWriterDoesNotOvershootTheBallast) {
  journal.reset();
  Etcd client = Client();
  SpaceKeeper keeper(client, {etcd.address()}, Ok(etcd.credentials()));
  ASSERT_TRUE(Eventually(
      [&] { return keeper.Measure().ok() && keeper.space().quota_bytes == kQuotaBytes; }));
  Fill(1400_KiB);
  Ok(keeper.Measure());
  EXPECT_EQ(keeper.Maintain(/*responsible=*/true), absl::OkStatus());
}

// etcd answers a read at the revision that it was compacted at, and at no earlier one.
bool IsCompactedAt(Etcd& client, int64_t revision) {
  return !client.ReadPage({keys::kChanged}, revision - 1).ok();
}

// A compaction at a last deletion leaves no record of that revision, and etcd must still know it.
int64_t RevisionAfterACrash(LocalEtcd& etcd) {
  etcd.daemon().Kill();
  Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
  return Ok(Etcd({etcd.address()}, Ok(etcd.credentials())).ReadPage({keys::kChanged})).revision;
}

TEST_F(SmallEtcd, KeepsItsRevisionThoughItIsCompactedThereToAnswerAnAlarm) {
  journal.reset();
  Etcd client = Client();
  SpaceKeeper keeper(client, {etcd.address()}, Ok(etcd.credentials()));
  ASSERT_TRUE(Eventually(
      [&] { return keeper.Measure().ok() && keeper.space().quota_bytes == kQuotaBytes; }));
  Ok(client.Delete(KeyRange::Under(keys::kBallast)));
  Fill();
  const int64_t deleted = Ok(client.Delete(KeyRange::Under("other/")));
  Ok(keeper.Measure());
  Ok(keeper.Maintain(/*responsible=*/true));
  EXPECT_TRUE(IsCompactedAt(client, deleted));
  EXPECT_GE(RevisionAfterACrash(etcd), deleted);
}

TEST_F(SmallEtcd, KeepsItsRevisionThoughItIsCompactedThereWhenIdle) {
  JournalOptions options = Options("a");
  options.compact_every = std::chrono::milliseconds(50);
  Reopen(options);
  Etcd client = Client();
  Ok(client.Transact(Writes{.puts = {{"other", ""}}}.ToRequest()));
  const int64_t deleted = Ok(client.Delete({"other"}));
  ASSERT_TRUE(Eventually([&] { return IsCompactedAt(client, deleted); }));
  journal.reset();
  EXPECT_GE(RevisionAfterACrash(etcd), deleted);
}

TEST_F(SmallEtcd, WithoutItsBallastItStaysFull) {
  journal.reset();
  Etcd client = Client();
  Ok(client.Delete(KeyRange::Under(keys::kBallast)));
  Fill();
  SpaceKeeper keeper(client, {etcd.address()}, Ok(etcd.credentials()));
  ASSERT_TRUE(Eventually(
      [&] { return keeper.Measure().ok() && keeper.space().quota_bytes == kQuotaBytes; }));
  EXPECT_TRUE(absl::IsResourceExhausted(keeper.Maintain(/*responsible=*/true)));
}

TEST_F(SmallEtcd, AFileThatIsOverALoweredQuotaIsDefragmented) {
  journal.reset();
  Fill();
  Ok(Client().Delete(KeyRange::Under("other/")));
  etcd.Stop();
  etcd = LocalEtcd::InFolder(folder.path(), {etcd.address()}, 0, kQuotaBytes / 2);
  Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
  journal = Open("a");
  EXPECT_TRUE(Eventually([&] { return journal->Fork(Request(root, 1)).ok(); }));
}

TEST_F(SmallEtcd, ACheckpointReleasesAClustersShare) {
  const auto has_room = [&](const ClusterId& id, bool ends_work = false) {
    return journal->AccountOf(id).CheckRoom(id, ends_work).ok();
  };
  const ClusterId bystander = Fork(root)[0];
  for (int i = 0; i < 1000 && has_room(root); ++i) Give(root, std::string(10_KiB, 'x'));
  Give(root, std::string(60_KiB, 'x'));
  EXPECT_FALSE(has_room(root));
  EXPECT_TRUE(has_room(root, /*ends_work=*/true));
  EXPECT_TRUE(has_room(bystander));
  EXPECT_TRUE(journal->AccountOf(root).needs_checkpoint());
  Save(root, "later");
  EXPECT_EQ(journal->AccountOf(root).held_bytes, 0);
}

}  // namespace
}  // namespace coppice::tree
