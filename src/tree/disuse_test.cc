#include <gmock/gmock.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class DisuseTest : public testing::Test, public JournalFixture {
 protected:
  Environment Record(const std::string& name) {
    Environment environment;
    environment.set_key("key of " + name);
    environment.set_name(name);
    *environment.mutable_checkpoint() = CheckpointAt(At(0, 0), name);
    Ok(journal->RecordEnvironment(environment));
    return environment;
  }

  void Lapse(const std::string& host) {
    Writes writes;
    writes.deletes.push_back({keys::Of(keys::kAlive, host)});
    writes.puts[keys::kChanged];
    Ok(Client().Transact(writes.ToRequest()));
    Ok(journal->CatchUp());
  }

  int64_t BeginDrain(const std::string& name) {
    Ok(journal->SetDrained(name, true));
    return journal->Read([&](const Tree& tree) { return tree.RevisionOfDrain(name); });
  }
  void Drain(const std::string& name) { Ok(journal->FinishDrain(name, BeginDrain(name))); }
};

TEST_F(DisuseTest, AHostIsRemovedOnlyOnceItsLatestDrainHasFinished) {
  Open("b");
  Ok(journal->CatchUp());
  const int64_t undone = BeginDrain("b");
  EXPECT_TRUE(absl::IsInvalidArgument(journal->RemoveHost("b")));
  Ok(journal->SetDrained("b", false));
  EXPECT_TRUE(absl::IsFailedPrecondition(journal->FinishDrain("b", undone)));
  const int64_t latest = BeginDrain("b");
  EXPECT_TRUE(absl::IsFailedPrecondition(journal->FinishDrain("b", undone)));
  Ok(journal->FinishDrain("b", latest));
  BeginDrain("b");  // A retry takes nothing back.
  Ok(journal->RemoveHost("b"));
}

TEST_F(DisuseTest, OnlyWhatIsUnusedOrHasDepartedIsForgotten) {
  Ok(journal->Create({.id = "root", .from = Record("used")}));
  Record("unused");
  for (const char* name : {"departed", "down"}) Open(name);
  const auto drained = Open("drained");
  Ok(journal->CatchUp());
  for (const char* name : {"departed", "drained"}) Drain(name);

  JournalOptions options = Options("a");
  options.collect_every = options.forget_after = 10ms;
  Reopen(options);
  ASSERT_TRUE(Eventually([&] { return CountKeys(keys::kHosts) == 3; }));
  ASSERT_TRUE(Eventually([&] { return CountKeys(keys::kEnvironments) == 1; }));
  Ok(journal->CatchUp());
  journal->Read([](const Tree& tree) {
    EXPECT_NE(tree.FindEnvironment("key of used"), nullptr);
    EXPECT_FALSE(tree.hosts().contains("departed") || tree.IsDrained("departed"));
  });
}

TEST_F(DisuseTest, ARemovedHostIsDeposedAndItsEpochsAreNeverUsedAgain) {
  JournalOptions options = Options("b");
  options.lease = 1h;  // So that only the fence can stop it.
  const auto cut_off = Ok(Journal::Open(options));
  Ok(journal->CatchUp());
  Drain("b");
  EXPECT_TRUE(absl::IsInvalidArgument(journal->RemoveHost("b")));
  Lapse("b");
  Ok(journal->RemoveHost("b", "id"));
  Ok(journal->RemoveHost("b", "id"));
  EXPECT_TRUE(absl::IsNotFound(journal->RemoveHost("b")));

  EXPECT_GT(Open("b")->host().epoch(), cut_off->host().epoch());
  EXPECT_TRUE(absl::IsUnavailable(cut_off->Sync()));
}

TEST_F(DisuseTest, ASiblingThatIsGivenToARemovedHostCanBeAdopted) {
  ForkRequest request = Request(Create(), 1);
  request.members[0].owner = "removed";
  Ok(journal->Fork(request));
  Ok(journal->Adopt("removed", {{{request.members[0].id, "a"}}}));
  EXPECT_EQ(Rebuild(request.members[0].id), "root");
  EXPECT_THAT(Ok(journal->Check()), IsEmpty());
}

}  // namespace
}  // namespace coppice::tree
