#include "tree/etcd_log.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

class EtcdLog : public testing::Test, public JournalFixture {};

// If it counted, a member that lacks a write could pass for one that has the longest log.
TEST_F(EtcdLog, AnEntryThatAPowerCutToreDoesNotCount) {
  journal.reset();
  const std::string value(10'000, 'v');
  Writes writes;
  writes.puts["last"] = value;
  const uint64_t revision = Ok(Client().Transact(writes.ToRequest())).header().revision();
  etcd.daemon().Kill();

  const std::filesystem::path folder = etcd.dir() / "member/wal";
  const EtcdLogEnd whole = ReadEtcdLogEnd(folder).value_or(EtcdLogEnd());
  ASSERT_GE(whole.index, revision);

  const std::filesystem::path file = folder / "0000000000000000-0000000000000000.wal";
  std::string log = Ok(ReadFile(file));
  log.replace(log.find(value) + 5000, 4096, 4096, '\0');
  Ok(WriteFile(file, log));
  EXPECT_LT(ReadEtcdLogEnd(folder), whole);
}

}  // namespace
}  // namespace coppice::tree
