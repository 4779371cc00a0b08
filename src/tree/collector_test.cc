#include <gmock/gmock.h>

#include "base/fault_point.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CollectorTest : public testing::Test, public JournalFixture {
 protected:
  std::set<std::string> CollectRoots() {
    Ok(journal->Collect());
    const std::vector<std::string> roots = journal->ListStoreRoots();
    return {roots.begin(), roots.end()};
  }

  const ClusterId root = Create();
};

TEST_F(CollectorTest, APrunedAncestorKeepsExactlyWhatSurvivorsNeed) {
  Give(root, "a", "blob-a");
  const ClusterId early = Fork(root)[0];
  Give(root, "b", "blob-b");
  Save(root, "middle");
  Give(root, "c");
  const ClusterId late = Fork(root)[0];
  Give(root, "d");
  Save(root, "last");
  Prune(root);
  EXPECT_THAT(CollectRoots(), ElementsAre("blob-a", "middle", "root"));
  EXPECT_EQ(CountKeys(keys::kInputs), 2);
  EXPECT_EQ(Rebuild(early), "root a");
  EXPECT_EQ(Rebuild(late), "middle c");

  Save(early, "own");
  EXPECT_THAT(CollectRoots(), ElementsAre("middle", "own"));
  EXPECT_EQ(CountKeys(keys::kInputs), 1);
  EXPECT_THAT(Ok(journal->Check()), IsEmpty());

  Prune(early);
  Prune(late);
  EXPECT_THAT(CollectRoots(), IsEmpty());
  for (const auto prefix : {keys::kNodes, keys::kInputs, keys::kHorizons, keys::kCheckpoints}) {
    EXPECT_EQ(CountKeys(prefix), 0) << prefix;
  }
}

TEST_F(CollectorTest, CheckFindsAnEarlyCollection) {
  Give(root, "a");
  const ClusterId child = Fork(root)[0];
  Prune(root);
  {
    const PlantedBug bug("journal.collect_early");
    Ok(journal->Collect());
  }
  EXPECT_THAT(Ok(journal->Check()), ElementsAre(HasSubstr("has lost")));
  EXPECT_TRUE(absl::IsDataLoss(journal->PlanReplay(child).status()));
}

TEST_F(CollectorTest, ForksFromThePastOnlyWhereItIsKept) {
  Give(root, "a");
  const ForkRequest overtaken = Request(root, 1);
  Give(root, "b");
  Save(root, "first");
  EXPECT_TRUE(absl::IsAborted(journal->Fork(overtaken).status()));

  Give(root, "c");
  const ForkRequest twin = Request(root, 1);
  const ClusterId sibling = Fork(root)[0];
  Give(root, "d");
  Save(root, "second");
  Ok(journal->Fork(twin));
  Prune(sibling);
  Ok(journal->Collect());
  EXPECT_EQ(Rebuild(twin.members[0].id), "first c");
}

TEST_F(CollectorTest, RecipesGoRoundADamagedCheckpointOrSayThatTheyCannot) {
  Give(root, "a");
  Save(root, "damaged");
  Ok(journal->ForgetCheckpoint("damaged"));
  EXPECT_EQ(Rebuild(root), "root a");

  Fork(root);
  Give(root, "b");
  Save(root, "damaged");
  Ok(journal->Collect());
  Ok(journal->ForgetCheckpoint("damaged"));
  EXPECT_TRUE(absl::IsDataLoss(journal->PlanReplay(root).status()));
}

TEST_F(CollectorTest, ARequestIsRememberedWhileAMemberLives) {
  const Group group = Ok(journal->Fork(Request(root, 2, "id")));
  Prune(group.members(0));
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kRequests), 1);
  Prune(group.members(1));
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kRequests), 0);
}

TEST_F(CollectorTest, MoreLargeInputsThanFitInATransactionAreAllCollected) {
  const ClusterId id = Create();
  for (int i = 0; i < 700; ++i) Give(id, "", fmt::format("blob {}", i));
  Save(id, "saved");
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kBlobs), 0);
}

TEST_F(CollectorTest, ObsoleteRecordsOfAStoredJournalAreDeleted) {
  Writes writes;
  for (const char* key : {"former-root/id/0/00", "former-cluster/id/0/0", "attendance"}) {
    writes.puts[keys::Of(keys::kMirrored, key)] = "1";
  }
  Ok(Client().Transact(writes.ToRequest()));
  Reopen(Options("a"));
  Ok(journal->Collect());
  for (const std::string_view prefix : keys::kObsolete) EXPECT_EQ(CountKeys(prefix), 0) << prefix;
}

TEST_F(CollectorTest, EtcdShrinksBackInTheBackground) {
  JournalOptions options = Options("a");
  options.collect_every = options.compact_every = std::chrono::milliseconds(100);
  Reopen(options);
  const std::vector<ClusterId> group = Fork(root, 200);
  for (const ClusterId& id : group) Give(id, std::string(kMaxPayloadBytes, 'x'));
  Ok(journal->Sync());
  EXPECT_EQ(CountKeys(keys::kInputs), 200);
  Etcd client = Client();
  EXPECT_TRUE(Eventually([&] { return Ok(client.Status()).used_bytes() > 10_MiB; }));
  Ok(journal->Prune(group, {}));
  EXPECT_TRUE(Eventually([&] {
    Ok(journal->Sync());  // etcd frees pages, and counts them, only when it writes.
    return Ok(client.Status()).used_bytes() < 1_MiB;
  }));
}

}  // namespace
}  // namespace coppice::tree
