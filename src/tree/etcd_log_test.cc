#include "tree/etcd_log.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/file.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

class RealEtcdLog : public testing::Test, public JournalFixture {};

// If it counted, a member that lacks a write could pass for one that has the longest log.
TEST_F(RealEtcdLog, AnEntryThatAPowerCutToreDoesNotCount) {
  journal.reset();
  const std::string value(10'000, 'v');
  Writes writes;
  writes.puts["last"] = value;
  const uint64_t revision = Ok(Client().Transact(writes.ToRequest())).header().revision();
  etcd.daemon().Kill();

  const std::filesystem::path folder = etcd.dir() / "member";
  const EtcdLogEnd whole = Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end;
  ASSERT_GE(whole.index, revision);

  const std::filesystem::path file = folder / "wal/0000000000000000-0000000000000000.wal";
  std::string log = Ok(ReadFile(file));
  log.replace(log.find(value) + 5000, 4096, 4096, '\0');
  Ok(WriteFile(file, log));
  EXPECT_LT(Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end, whole);
}

TEST_F(RealEtcdLog, EtcdTakesARaisedTermAfterATornEntryButDamageIsLeftAlone) {
  journal.reset();
  const std::string value(10'000, 'v');
  Writes writes;
  writes.puts["last"] = value;
  Ok(Client().Transact(writes.ToRequest()));
  etcd.daemon().Kill();
  const std::filesystem::path folder = etcd.dir() / "member";
  const std::filesystem::path file = folder / "wal/0000000000000000-0000000000000000.wal";
  const std::string sound = Ok(ReadFile(file));
  constexpr uint64_t kTerm = uint64_t{1} << 32;

  std::string log = sound;
  log[log.find(value) + 5000] = 'w';
  Ok(WriteFile(file, log));
  EXPECT_FALSE(RaiseEtcdTerm(folder, kTerm).ok());
  EXPECT_TRUE(Ok(ReadFile(file)) == log);

  log = sound;  // A record of 2,048 bytes, of which only the first few reached the disk.
  log.replace((log.find_last_not_of('\0') + 8) / 8 * 8, 12, "\0\x08\0\0\0\0\0\0torn", 12);
  Ok(WriteFile(file, log));
  Ok(RaiseEtcdTerm(folder, kTerm));
  Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
  EXPECT_EQ(Ok(Client().Read(KeyRange{"last"})).records.at(0).value(), value);
  etcd.daemon().Kill();
  EXPECT_GT(Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end.term, kTerm);
}

// A folder in a file's place fails to be read, and a link to itself fails to be opened or listed.
TEST_F(RealEtcdLog, OneThatCannotBeReadIsNeitherShortNorAbsent) {
  journal.reset();
  etcd.daemon().Kill();
  const std::filesystem::path folder = etcd.dir() / "member";
  const std::filesystem::path next = folder / "wal/0000000000000001-0000000000000100.wal";
  std::filesystem::create_directory(next);
  EXPECT_FALSE(ReadEtcdLog(folder).ok());

  std::filesystem::remove(next);
  std::filesystem::create_symlink(next, next);
  EXPECT_FALSE(ReadEtcdLog(folder).ok());

  std::filesystem::remove_all(folder / "wal");
  EXPECT_FALSE(Ok(ReadEtcdLog(folder)).has_value());
  std::filesystem::create_symlink(folder / "wal", folder / "wal");
  EXPECT_FALSE(ReadEtcdLog(folder).ok());
}

TEST_F(RealEtcdLog, TheVotersAreKnownFromEntriesAndFromASnapshot) {
  journal.reset();
  Etcd client = Client();
  const auto expect_one_voter = [&] {
    const EtcdLog log = Ok(ReadEtcdLog(etcd.dir() / "member")).value_or(EtcdLog());
    const uint64_t id = Ok(client.Status()).header().member_id();
    EXPECT_EQ(log.identity.member, id);
    EXPECT_EQ(log.rosters.back(), (Voters{{id, "https://" + PortsAbove(etcd.address(), 1)}}));
  };
  Ok(client.Readmit("https://127.0.0.1:1"));
  expect_one_voter();

  const auto has_snapshot = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator(etcd.dir() / "member/snap"),
                               [](auto& file) { return file.path().extension() == ".snap"; });
  };
  Writes writes;
  writes.puts["key"] = "value";
  std::vector<std::jthread> writers;
  for (int i = 0; i < 32; ++i) {
    writers.emplace_back([&] {
      while (!has_snapshot()) client.Transact(writes.ToRequest()).IgnoreError();
    });
  }
  writers.clear();
  Ok(client.Readmit("https://127.0.0.1:1"));
  expect_one_voter();
}

// Two members that rejoin at once make such logs. If the refused learner counted, it would keep out
// every later one, and the members that took their places would seem to have no vote.
TEST(EtcdRoster, AnIdThatWasRemovedIsNotAddedAgain) {
  using Change = etcdserverpb::MemberChange;
  const std::string in_snapshot =
      R"({"Root":{"Children":{"0":{"Children":{"removed_members":{"Children":{"a":{}}}}}}}})";
  EtcdRoster roster = EtcdRoster::InSnapshot(in_snapshot);
  const auto apply = [&](Change::Type type, uint64_t id, const std::string& json) {
    Change change;
    change.set_type(type);
    change.set_member_id(id);
    change.set_json(json);
    roster.Apply(change);
  };
  apply(Change::ADD_LEARNER, 0xa, R"({"peerURLs":["first"]})");
  apply(Change::ADD_LEARNER, 0xb, R"({"peerURLs":["first"]})");
  apply(Change::REMOVE, 0xb, "");
  apply(Change::ADD_LEARNER, 0xb, R"({"peerURLs":["first"]})");
  apply(Change::ADD_LEARNER, 0xc, R"({"peerURLs":["second"]})");
  apply(Change::ADD_OR_PROMOTE, 0xc, R"({"isPromote":true})");
  EXPECT_EQ(roster.voters(), (Voters{{0xc, "second"}}));
}

}  // namespace
}  // namespace coppice::tree
