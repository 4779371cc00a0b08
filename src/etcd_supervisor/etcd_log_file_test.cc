#include "etcd_supervisor/etcd_log_file.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/file.h"
#include "base/temporary_folder.h"
#include "base/units.h"
#include "etcd_supervisor/etcd_log.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

// Three finished files of 8 MiB, and an empty last one.
class LongEtcdLog : public testing::Test {
 protected:
  using Record = etcdserverpb::LogRecord;
  static constexpr uint64_t kEntriesInFile = 16;
  static constexpr EtcdLogEnd kEnd{.term = 2, .index = 3 * kEntriesInFile};

  LongEtcdLog() {
    uint32_t crc = 0;
    for (uint64_t file = 0; file < 4; ++file) {
      std::string bytes = EncodeRecord(Record::CRC, "", crc);
      for (uint64_t i = 1; file < 3 && i <= kEntriesInFile; ++i) {
        bytes += EncodeRecord(Record::ENTRY, EntryAt(file * kEntriesInFile + i), crc);
      }
      Ok(WriteFileAtomically(FileNumber(file), bytes));
    }
    // A file that has only just been written is not remembered.
    std::this_thread::sleep_for(std::chrono::milliseconds(2100));
  }

  static std::string EntryAt(uint64_t index) {
    etcdserverpb::LogEntry entry;
    entry.set_term(kEnd.term);
    entry.set_index(index);
    entry.set_data(std::string(512_KiB, static_cast<char>(index)));
    return entry.SerializeAsString();
  }

  std::filesystem::path FileNumber(uint64_t number) const {
    return folder_.path() / fmt::format("wal/{}.wal", number);
  }

  static uint64_t BytesReadSoFar() {
    std::string name;
    uint64_t bytes = 0;
    std::ifstream("/proc/thread-self/io") >> name >> bytes;
    return bytes;
  }

  TemporaryFolder folder_;
};

TEST_F(LongEtcdLog, ItsFinishedFilesAreReadOnce) {
  const uint64_t at_first = BytesReadSoFar();
  ASSERT_EQ(Ok(ReadEtcdLog(folder_.path())).value_or(EtcdLog()).end, kEnd);
  const uint64_t after_one = BytesReadSoFar();
  ASSERT_GT(after_one - at_first, 24_MiB);
  EXPECT_EQ(Ok(ReadEtcdLog(folder_.path())).value_or(EtcdLog()).end, kEnd);
  EXPECT_LT(BytesReadSoFar() - after_one, 1_MiB);

  for (uint64_t after = 0; after < kEnd.index;) {
    for (const std::string& entry : Ok(ReadEtcdEntries(folder_.path(), after, kEnd))) {
      ASSERT_TRUE(entry == EntryAt(++after));
    }
  }
  EXPECT_LT(BytesReadSoFar() - after_one, 26_MiB);
}

TEST_F(LongEtcdLog, ALaterChangeToAFinishedFileIsNoticed) {
  ASSERT_EQ(Ok(ReadEtcdLog(folder_.path())).value_or(EtcdLog()).first_index(), 1);
  std::filesystem::remove(FileNumber(0));
  EXPECT_EQ(Ok(ReadEtcdLog(folder_.path())).value_or(EtcdLog()).first_index(), kEntriesInFile + 1);

  std::fstream(FileNumber(1), std::ios::in | std::ios::out).seekp(1_MiB).put('!');
  EXPECT_TRUE(absl::IsDataLoss(ReadEtcdLog(folder_.path()).status()));
}

}  // namespace
}  // namespace coppice::tree
