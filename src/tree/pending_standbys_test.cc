#include "tree/pending_standbys.h"

#include <gtest/gtest.h>

#include <future>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

class PendingStandbysTest : public testing::Test, public JournalFixture {
 protected:
  JournalOptions InLargeFleet(const std::string& name, std::chrono::milliseconds period) const {
    JournalOptions options = Options(name);
    options.most_hosts_in_small_fleet = 0;
    options.publish_standbys_every = period;
    return options;
  }

  static Standby On(const std::string& heir) {
    Standby standby;
    standby.set_host(heir);
    *standby.mutable_cut() = CheckpointAt(At(0, 0), "cut");
    return standby;
  }

  // As a host does that crashes before its record is published.
  void LeavePending(const ClusterId& id, const std::string& heir) const {
    Writes writes;
    writes.Put(keys::Of(keys::kPendingStandbys, id), On(heir));
    Ok(Client().Transact(writes.ToRequest()));
  }

  void Publish() const {
    Etcd client = Client();
    Ok(PublishPendingStandbys(client));
    Ok(journal->CatchUp());
  }

  std::string HeirOf(const ClusterId& id) const {
    return journal->Read([&](const Tree& tree) {
      const Standby* standby = tree.FindStandby(id);
      return standby != nullptr ? standby->host() : "nobody";
    });
  }
};

TEST_F(PendingStandbysTest, ManyReachTheTreeInFewChanges) {
  Reopen(InLargeFleet("a", std::chrono::hours(1)));
  const std::vector<ClusterId> ids = Fork(Create(), 70);
  std::vector<std::future<std::string>> calls;
  calls.reserve(ids.size());
  for (const ClusterId& id : ids) {
    calls.push_back(std::async(std::launch::async, [&] {
      Ok(journal->RecordStandby(FirstLife(id), On("heir of " + id)));
      return HeirOf(id);
    }));
  }
  EXPECT_TRUE(Eventually([&] { return CountKeys(keys::kPendingStandbys) == ids.size(); }));
  EXPECT_EQ(CountKeys(keys::kStandbys), 0);
  Publish();

  std::set<int64_t> changes;
  for (size_t i = 0; i < ids.size(); ++i) {
    EXPECT_EQ(calls[i].get(), "heir of " + ids[i]);
    const std::string key = keys::Of(keys::kStandbys, ids[i]);
    changes.insert(journal->Read([&](const Tree& tree) { return tree.RevisionOf(key); }));
  }
  EXPECT_EQ(changes.size(), 2);
  EXPECT_EQ(CountKeys(keys::kPendingStandbys), 0);
}

TEST_F(PendingStandbysTest, TheFirstHostPublishesThemUnasked) {
  Reopen(InLargeFleet("a", std::chrono::milliseconds(10)));
  const ClusterId id = Create();
  LeavePending(id, "c");
  EXPECT_TRUE(Eventually([&] { return HeirOf(id) == "c"; }));
}

TEST_F(PendingStandbysTest, AnOwnerPublishesItsOwnIfTheFirstHostDoesNot) {
  const auto first =
      std::exchange(journal, Ok(Journal::Open(InLargeFleet("b", std::chrono::milliseconds(10)))));
  const ClusterId id = Create();
  Ok(journal->RecordStandby(FirstLife(id), On("c")));
  EXPECT_EQ(HeirOf(id), "c");
  EXPECT_EQ(CountKeys(keys::kPendingStandbys), 0);
}

TEST_F(PendingStandbysTest, OneThatIsLeftNeverReplacesALaterStandby) {
  Reopen(InLargeFleet("a", std::chrono::hours(1)));
  const ClusterId id = Create();
  LeavePending(id, "earlier");
  Ok(journal->RecordStandby(FirstLife(id), On("later"), /*urgent=*/true));
  Publish();
  EXPECT_EQ(HeirOf(id), "later");
}

TEST_F(PendingStandbysTest, OneWhoseOwnerTiresOfWaitingNeverReplacesALaterStandby) {
  const auto first =
      std::exchange(journal, Ok(Journal::Open(InLargeFleet("b", std::chrono::milliseconds(500)))));
  const Life life = FirstLife(Create());
  std::jthread earlier([&] { Ok(journal->RecordStandby(life, On("earlier"))); });
  EXPECT_TRUE(Eventually(
      [&] { return CountKeys(keys::kPendingStandbys) + CountKeys(keys::kStandbys) > 0; }));
  Standby later = On("later");
  *later.mutable_cut()->mutable_position() = At(10, 0);
  Ok(journal->RecordStandby(life, later, /*urgent=*/true));
  earlier.join();
  EXPECT_EQ(HeirOf(life.id), "later");
}

// A restore may bring the id back, with another future.
TEST_F(PendingStandbysTest, OneThatIsLeftGoesWithItsCluster) {
  const ClusterId id = Create();
  LeavePending(id, "c");
  Prune(id);
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kPendingStandbys), 0);
}

}  // namespace
}  // namespace coppice::tree
