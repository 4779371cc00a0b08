#include <gtest/gtest.h>

#include <future>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// Host "a" owns the cluster, and its mirror can be held back. Host "b" prunes and restores.
class LifeTest : public testing::Test, public JournalFixture {
 protected:
  LifeTest() {
    JournalOptions options = Options("a");
    options.on_change = [this](const std::vector<NodeChange>&) {
      is_behind = holds_mirror.load();
      holds_mirror.wait(true);
    };
    Reopen(options);
    id = Create();
    Ok(other->CatchUp());
  }
  ~LifeTest() override {
    ReleaseMirror();
    journal.reset();
  }

  // The mirror shows what `change` does to a node, and nothing later.
  void HoldMirrorAfter(const std::function<void()>& change) {
    holds_mirror = true;
    change();
    ASSERT_TRUE(Eventually([&] { return is_behind.load(); }));
  }
  void ReleaseMirror() {
    holds_mirror = false;
    holds_mirror.notify_all();
  }
  // Lets the mirror go on once the write has been sent.
  absl::Status WriteWhileBehind(const std::function<absl::Status()>& write) {
    const uint64_t before = journal->transactions();
    std::future<absl::Status> outcome = std::async(std::launch::async, write);
    EXPECT_TRUE(Eventually([&] { return journal->transactions() > before; }));
    ReleaseMirror();
    return outcome.get();
  }

  void PruneElsewhere() const { Ok(other->Prune({&id, 1}, {})); }
  absl::Status TryRestoreOn(const std::string& owner) const {
    RestoreRequest request{.checkpoint = CheckpointAt(At(0, 0), "restored")};
    request.node.set_id(id);
    request.node.set_owner(owner);
    return other->Restore(request, {});
  }
  void RestoreOn(const std::string& owner) const {
    Ok(other->Collect());
    Ok(TryRestoreOn(owner));
  }

  std::atomic<bool> holds_mirror = false;
  std::atomic<bool> is_behind = false;
  const std::unique_ptr<Journal> other = Open("b");
  ClusterId id;
};

TEST_F(LifeTest, NothingOfAnEarlierLifeIsRecorded) {
  for (int restores = 0; restores < 2; ++restores) {
    const Life earlier = LifeNow(id);
    const ForkRequest fork = Request(id, 1);
    PruneElsewhere();
    RestoreOn("a");
    Ok(journal->CatchUp());

    Standby standby;
    *standby.mutable_cut() = CheckpointAt(At(50, 0), "earlier");
    EXPECT_TRUE(absl::IsNotFound(journal->Append(earlier, {})));
    EXPECT_TRUE(absl::IsNotFound(journal->Reveal(earlier, At(50, 0))));
    EXPECT_TRUE(absl::IsNotFound(journal->RecordDigest(earlier, {})));
    EXPECT_TRUE(absl::IsNotFound(journal->RecordTimers(earlier, {})));
    EXPECT_TRUE(absl::IsNotFound(journal->RecordCheckpoint(earlier, standby.cut())));
    EXPECT_TRUE(absl::IsNotFound(journal->RecordStandby(earlier, standby)));
    EXPECT_TRUE(absl::IsNotFound(journal->UpdateLife(earlier, [](Settings&) {})));
    EXPECT_TRUE(absl::IsNotFound(journal->Fork(fork).status()));
    Ok(journal->RecordOrigins(std::vector<OriginDigest>{{earlier, {}}}));
    EXPECT_EQ(CountKeys(keys::kOrigins), 0);
    EXPECT_EQ(KeyOf(Ok(journal->Horizon(id))), KeyOf(At(0, 0)));
    Give(id, "own");
    EXPECT_EQ(Rebuild(id), "restored own");
  }
  const ClusterId child = Fork(id)[0];
  EXPECT_EQ(LifeNow(child), FirstLife(child));
}

TEST_F(LifeTest, InputsThatMetAConflictDoNotReachTheNextLife) {
  HoldMirrorAfter([&] { Ok(other->Update({&id, 1}, [](Settings&) {})); });
  PruneElsewhere();
  RestoreOn("a");
  Ok(WriteWhileBehind([&] {
    Give(id, "late", "blob");
    return journal->Sync();
  }));
  Ok(journal->CatchUp());
  EXPECT_EQ(CountKeys(keys::kInputs) + CountKeys(keys::kBlobs), 0);
  EXPECT_EQ(Rebuild(id), "restored");
}

TEST_F(LifeTest, AHostThatHasSeenOnlyThePruneRecordsNoCheckpointForTheNextLife) {
  HoldMirrorAfter([&] { PruneElsewhere(); });
  RestoreOn("b");
  EXPECT_TRUE(absl::IsNotFound(WriteWhileBehind(
      [&] { return journal->RecordCheckpoint(FirstLife(id), CheckpointAt(At(50, 0), "late")); })));
  EXPECT_EQ(CountKeys(keys::kCheckpoints), 1);
}

TEST_F(LifeTest, AnIdIsNotRestoredWhileACheckpointOfItIsLeft) {
  PruneElsewhere();
  Ok(other->Collect());
  Writes orphan{.puts = {{keys::kChanged, ""}}};
  orphan.Put(keys::Checkpoint(id, {50, 0}), CheckpointAt(At(50, 0), "orphan"));
  Ok(Client().Transact(orphan.ToRequest()));
  Ok(other->CatchUp());
  EXPECT_TRUE(absl::IsUnavailable(TryRestoreOn("b")));
  RestoreOn("b");
  EXPECT_EQ(CountKeys(keys::kCheckpoints), 1);
}

TEST(SeparateLivesTest, AChangeOfLifeIsAnEndAndABeginning) {
  Node first;
  Node restored;
  restored.set_life(7);
  const std::vector<NodeChange> changes = SeparateLives({{first, first}, {first, restored}});
  ASSERT_EQ(changes.size(), 3);
  EXPECT_TRUE(changes[0].before && changes[0].after);
  EXPECT_TRUE(changes[1].before && !changes[1].after);
  EXPECT_TRUE(!changes[2].before && changes[2].after->life() == 7);
}

}  // namespace
}  // namespace coppice::tree
