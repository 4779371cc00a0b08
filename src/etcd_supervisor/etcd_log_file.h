#pragma once

// The records in one file of etcd's log.
//
// etcd cuts its log by a count of entries, so it may have gigabytes, and reading those takes longer
// than another member waits for an answer. But etcd writes only to the last file, and begins
// another at 64 MB. So a process reads each of the others once, and keeps its *outline*: the
// records without the requests in them, which is some tens of bytes for each.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "etcd/etcd.pb.h"

namespace coppice::tree {

// Each record follows a header: its length, in 7 bytes, and a byte whose low bits count its
// padding.
inline constexpr size_t kLogHeaderBytes = 8;
inline constexpr size_t kLogSectorBytes = 512;

// Parses the record that `bytes` begin with, and drops it from them. Its checksum may be wrong.
bool TakeRecord(std::string_view& bytes, etcdserverpb::LogRecord& record);
// The bytes of a record that follows one whose checksum is `crc`, which becomes this record's.
std::string EncodeRecord(etcdserverpb::LogRecord::Type type, const std::string& data,
                         uint32_t& crc);
// DataLoss, with advice. `where` follows "is damaged".
absl::Status DamageIn(const std::filesystem::path& path, std::string_view where);

// Where a record is, or belongs.
struct LogPlace {
  uint64_t offset_bytes = 0;
  uint32_t crc = 0;  // Of the record before.
};

struct LogOutline {
  struct Record {
    LogPlace place;
    etcdserverpb::LogRecord record;  // An entry has its data only if it changes the members.
  };
  std::vector<Record> records;  // Up to the first that is not sound.
  LogPlace end;
  bool ends_blank_or_torn = false;  // What follows those can be the work of a power cut.
};

// Reads the file. Any thread may call these.
absl::StatusOr<std::shared_ptr<const LogOutline>> ReadOutline(const std::filesystem::path& file);
// The same, unless this process has read the file, and it has not been changed since. Callers that
// come together share one read.
absl::StatusOr<std::shared_ptr<const LogOutline>> RecallOutline(const std::filesystem::path& file);
// Forgets the outlines of the files in a folder, but for those that are `kept`.
void ForgetOutlines(const std::filesystem::path& folder,
                    const std::set<std::filesystem::path>& kept = {});

// The whole data of a record that an outline has. DataLoss if it is no longer sound.
absl::StatusOr<std::string> ReadRecordData(const std::filesystem::path& file, LogPlace place);

}  // namespace coppice::tree
