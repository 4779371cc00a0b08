// Hosts meet an etcd that has come back on an old disk.

#include "tree/rollback_detector.h"

#include <gtest/gtest.h>

#include <future>

#include "base/file.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"
#include "tree/registration.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

class OldEtcd : public testing::Test, public JournalFixture {
 protected:
  OldEtcd() {
    Reopen(Witnessing("a"));
    root = Create();
  }

  JournalOptions Witnessing(const std::string& name) const {
    JournalOptions options = Options(name);
    options.witness_file = disks.path() / name;
    return options;
  }
  // Stops etcd, keeps a copy of its disk, and starts it on the same disk or on an earlier copy.
  void ChangeDisk(const std::string& keep_as, const std::string& start_on = "") {
    etcd.daemon().Kill();
    const fs::path disk = folder.path() / "etcd";
    fs::copy(disk, disks.path() / keep_as, fs::copy_options::recursive);
    if (!start_on.empty()) {
      fs::remove_all(disk);
      fs::copy(disks.path() / start_on, disk, fs::copy_options::recursive);
    }
    Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
  }
  void Command(const std::string& payload) {
    Give(root, payload);
    Ok(journal->Sync());
  }
  void CoverTheLostRevisions() {
    Writes writes;
    writes.puts["unrelated"];
    Etcd client = Client();
    for (int i = 0; i < 30; ++i) Ok(client.Transact(writes.ToRequest()));
  }
  static bool ComesToRefuse(const Journal& host) {
    return Eventually(
        [&] { return host.Health().message().find("lost writes") != std::string::npos; });
  }

  const TemporaryFolder disks;
  ClusterId root;
};

TEST_F(OldEtcd, AHostThatStartsMissesItsCommandsWhateverOthersHaveWritten) {
  ChangeDisk("old");
  Command("confirmed");
  journal.reset();
  ChangeDisk("right", "old");
  CoverTheLostRevisions();
  for (int start = 0; start < 3; ++start) {
    EXPECT_TRUE(absl::IsDataLoss(Journal::Open(Witnessing("a")).status()));
  }

  ChangeDisk("spoilt", "right");
  Reopen(Witnessing("a"));
  EXPECT_EQ(Rebuild(root), "root confirmed");
}

TEST(OneMember, OfTwoHostsThatAskBeforeEitherRegistersOnlyTheLastJoins) {
  const TemporaryFolder folder;
  LocalEtcd member = Ok(LocalEtcd::Prepare(folder.path()));
  Ok(member.Start(Daemon::Lifetime::kDiesWithThisThread));
  Etcd etcd({member.address()}, Ok(member.credentials()));
  const auto join = [&](const std::string& name) {
    Host host;
    host.set_name(name);
    return Registration::Claim(etcd, host, std::chrono::seconds(5)).status();
  };
  Ok(CheckHostMayJoin(etcd, "a"));
  Ok(CheckHostMayJoin(etcd, "b"));
  EXPECT_TRUE(absl::IsFailedPrecondition(join("a")));
  Ok(join("b"));
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckHostMayJoin(etcd, "a")));
  EXPECT_TRUE(absl::IsFailedPrecondition(join("a")));
  Ok(CheckHostMayJoin(etcd, "b"));
  member.daemon().Kill();
}

TEST_F(OldEtcd, AHostMissesWhatItSawAnotherWrite) {
  std::unique_ptr<Journal> other = Ok(Journal::Open(Witnessing("b")));
  ChangeDisk("old");
  Fork(root);
  Ok(other->CatchUp());
  other.reset();
  journal.reset();
  ChangeDisk("right", "old");
  CoverTheLostRevisions();
  EXPECT_TRUE(absl::IsDataLoss(Journal::Open(Witnessing("b")).status()));
}

TEST_F(OldEtcd, RunningHostsAllRefuseItAndServeAgainOnTheRightDisk) {
  const std::unique_ptr<Journal> unaware = Ok(Journal::Open(Witnessing("b")));
  ChangeDisk("old");
  Command("confirmed");
  ChangeDisk("right", "old");
  EXPECT_TRUE(ComesToRefuse(*journal));
  EXPECT_TRUE(ComesToRefuse(*unaware));

  ChangeDisk("spoilt", "right");
  EXPECT_TRUE(Eventually([&] { return journal->Health().ok() && unaware->Health().ok(); }));
  Command("later");
  EXPECT_EQ(Rebuild(root), "root confirmed later");
}

TEST_F(OldEtcd, AHostThatRunsOnWaitsForOneThatIsDownAndMayMissItsCommands) {
  const std::unique_ptr<Journal> unaware = Ok(Journal::Open(Witnessing("b")));
  ChangeDisk("old");
  Command("confirmed");
  journal.reset();
  ChangeDisk("right", "old");
  EXPECT_TRUE(
      Eventually([&] { return unaware->Health().message().find("Start a") != std::string::npos; }));

  ChangeDisk("spoilt", "right");
  Reopen(Witnessing("a"));
  EXPECT_TRUE(Eventually([&] { return unaware->Health().ok(); }));
  EXPECT_EQ(Rebuild(root), "root confirmed");
}

TEST_F(OldEtcd, DamageToAHostsFileIsNotTakenForLostWrites) {
  Command("confirmed");
  journal.reset();
  const fs::path file = Witnessing("a").witness_file;
  std::string text = Ok(ReadFile(file));
  text.replace(text.find('\n') + 1, 1, "9999");
  Ok(WriteFile(file, text));
  Reopen(Witnessing("a"));
  EXPECT_EQ(CountKeys(keys::kRollbacks), 0);
  EXPECT_EQ(Rebuild(root), "root confirmed");
}

TEST_F(OldEtcd, AFileThatAnEarlyReleaseLeftEmptyIsNotDamaged) {
  Command("confirmed");
  journal.reset();
  Ok(WriteFile(Witnessing("a").witness_file, ""));
  Reopen(Witnessing("a"));
  EXPECT_EQ(Rebuild(root), "root confirmed");
}

TEST_F(OldEtcd, DamageToAHostsFileDoesNotHideLostWrites) {
  ChangeDisk("old");
  Command("confirmed");
  journal.reset();
  ChangeDisk("right", "old");
  const fs::path file = Witnessing("a").witness_file;
  std::string text = Ok(ReadFile(file));
  text[0] ^= 1;
  Ok(WriteFile(file, text));
  EXPECT_TRUE(absl::IsDataLoss(Journal::Open(Witnessing("a")).status()));

  Ok(WriteFile(file, std::string(text.size(), '\0')));
  EXPECT_NE(Journal::Open(Witnessing("a")).status().message().find("is damaged"),
            std::string::npos);
}

TEST_F(OldEtcd, AWriteIsNotConfirmedUntilTheHostHasNotedIt) {
  const fs::path unmounted = disks.path() / "unmounted";
  fs::create_directory_symlink(unmounted, disks.path() / "link");
  JournalOptions options = Options("a");
  options.witness_file = disks.path() / "link/a";
  Reopen(options);
  std::future<void> command = std::async(std::launch::async, [&] { Command("late"); });
  const auto has_ended = [&] {
    return command.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  };
  EXPECT_TRUE(Eventually([&] { return has_ended() || !journal->Health().ok(); }));
  EXPECT_FALSE(has_ended());
  fs::create_directory(unmounted);
  command.get();
  EXPECT_EQ(Rebuild(root), "root late");
}

TEST_F(OldEtcd, RemovingTheFileGivesUpTheLostWritesForAllHosts) {
  ChangeDisk("old");
  Command("lost");
  journal.reset();
  ChangeDisk("right", "old");
  EXPECT_FALSE(Journal::Open(Witnessing("a")).ok());
  EXPECT_EQ(CountKeys(keys::kRollbacks), 1);

  fs::remove(Witnessing("a").witness_file);
  Reopen(Witnessing("a"));
  EXPECT_EQ(Rebuild(root), "root");
  Ok(Journal::Open(Witnessing("b")));
}

}  // namespace
}  // namespace coppice::tree
