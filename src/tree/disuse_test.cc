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
};

TEST_F(DisuseTest, OnlyWhatIsUnusedOrHasDepartedIsForgotten) {
  Ok(journal->Create({.id = "root", .from = Record("used")}));
  Record("unused");
  for (const char* name : {"departed", "down"}) Open(name);
  const auto drained = Open("drained");
  Ok(journal->CatchUp());
  for (const char* name : {"departed", "drained"}) Ok(journal->SetDrained(name, true));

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
  Ok(journal->SetDrained("b", true));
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
