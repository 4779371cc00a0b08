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
  void Fill() {
    Etcd other = Client();
    for (int i = 0;; ++i) {
      // etcd sizes its file ten times a second, so a faster writer overshoots this small ballast.
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      Writes writes;
      writes.puts[fmt::format("other/{}", i)].resize(100_KiB);
      if (other.Transact(writes.ToRequest()).ok() || !HasSpaceAlarm(Ok(other.Status()))) continue;
      Ok(other.Compact(Ok(other.Status()).header().revision(), /*wait=*/true));
      Ok(other.Defragment());
      if (Ok(other.Status()).file_bytes() > kQuotaBytes - 200_KiB) return;
      Ok(other.DisarmSpaceAlarms());
    }
  }

  const ClusterId root = Create();
};

TEST_F(SmallEtcd, TellsItsQuota) { EXPECT_EQ(journal->space().quota_bytes, kQuotaBytes); }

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

TEST_F(SmallEtcd, ThatIsTheBallastsDoing) {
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
