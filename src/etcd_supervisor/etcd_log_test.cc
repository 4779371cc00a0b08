#include "etcd_supervisor/etcd_log.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/file.h"
#include "base/open_file.h"
#include "tree/crc32c.h"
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

// Each value has zeros of its own, so a record with one looks torn if its checksum is wrong.
TEST_F(RealEtcdLog, NoFlippedBitMakesItLookShorter) {
  journal.reset();
  Writes writes;
  for (const char* key : {"last but one", "last"}) {
    writes.puts = {{key, std::string(1100, '\0') + key}};
    Ok(Client().Transact(writes.ToRequest()));
  }
  etcd.daemon().Kill();
  const std::filesystem::path folder = etcd.dir() / "member";
  const std::filesystem::path file = folder / "wal/0000000000000000-0000000000000000.wal";
  const EtcdLogEnd whole = Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end;
  std::string log = Ok(ReadFile(file));
  const size_t written = log.find_last_not_of('\0') + 1;
  log.resize(written + 4096);
  Ok(WriteFile(file, log));

  const OpenFile open = Ok(OpenFile::Open(file, O_RDWR));
  const auto write = [&](size_t at, char byte) {
    Ok(open.WriteAt(at, std::as_bytes(std::span(&byte, 1))));
  };
  for (size_t at = 0; at < written; ++at) {
    const bool is_amid_zeros = at > 8 && log.find_first_not_of('\0', at - 8) > at + 8;
    for (int bit = 0; bit < (is_amid_zeros ? at % 100 == 0 : 8); ++bit) {
      write(at, static_cast<char>(log[at] ^ 1 << bit));
      const auto read = ReadEtcdLog(folder);
      ASSERT_TRUE(!read.ok() || read->value_or(EtcdLog()).end >= whole) << at << ":" << bit;
      const std::optional<EtcdLogEnd> end = FindEndOfDamagedLog(folder);
      ASSERT_TRUE(end ? *end >= whole : at > log.find("last but one")) << at << ":" << bit;
    }
    write(at, log[at]);
  }
}

// Many records end in the byte 1, as the last of a number. That byte may begin a sector.
TEST_F(RealEtcdLog, AWriteThatLacksOnlyItsLastBitIsTornAndNotDamaged) {
  namespace pb = etcdserverpb;
  const std::filesystem::path folder = etcd.dir() / "another";
  const std::filesystem::path file = folder / "wal/0000000000000000-0000000000000000.wal";
  Ok(WriteBlankEtcdLog(folder, {.cluster = 1, .member = 2}));
  std::string log = Ok(ReadFile(file));
  pb::LogOwner owner;
  owner.set_cluster_id(1);
  owner.set_member_id(2);
  const uint32_t crc = Crc32c(0, owner.SerializeAsString());

  pb::LogEntry entry;
  entry.set_term(2);
  entry.set_index(1);
  entry.set_data("\x01");
  pb::LogRecord record;
  record.set_type(pb::LogRecord::ENTRY);
  constexpr size_t kLastByte = 512;
  while (log.size() + 8 + record.ByteSizeLong() <= kLastByte) {
    entry.mutable_data()->insert(0, "v");
    record.set_data(entry.SerializeAsString());
    record.set_crc(Crc32c(crc, record.data()));
  }
  const uint64_t header = record.ByteSizeLong() | uint64_t{0x87} << 56;  // Seven bytes of padding.
  log.append(reinterpret_cast<const char*>(&header), sizeof header);
  log += record.SerializeAsString();
  ASSERT_EQ(log.size(), kLastByte + 1);
  log.resize(4096);
  Ok(WriteFile(file, log));
  ASSERT_EQ(Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end.index, 1);

  log[kLastByte] = '\0';
  Ok(WriteFile(file, log));
  EXPECT_EQ(Ok(ReadEtcdLog(folder)).value_or(EtcdLog()).end.index, 0);
}

TEST_F(RealEtcdLog, ABlankSectorBeforeLaterFlushesIsNotATornWrite) {
  journal.reset();
  Writes writes;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    writes.puts["key"] = std::string(2000, letter);
    Ok(Client().Transact(writes.ToRequest()));
  }
  etcd.daemon().Kill();
  const std::filesystem::path folder = etcd.dir() / "member";
  const std::filesystem::path file = folder / "wal/0000000000000000-0000000000000000.wal";
  std::string log = Ok(ReadFile(file));
  log.replace(log.find(std::string(2000, 'a')) / 512 * 512, 1024, 1024, '\0');
  Ok(WriteFile(file, log));
  EXPECT_TRUE(absl::IsDataLoss(ReadEtcdLog(folder).status()));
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
