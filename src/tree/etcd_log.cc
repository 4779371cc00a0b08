#include "tree/etcd_log.h"

#include <nmmintrin.h>

#include <fstream>
#include <set>

#include "base/units.h"
#include "etcd/etcd.pb.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
namespace pb = etcdserverpb;

// Each record follows its length, in 7 bytes, and a byte whose low bits count its padding.
bool ReadRecord(std::istream& file, pb::LogRecord& record) {
  uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t size_bytes = header << 8 >> 8;
  if (!file || size_bytes == 0 || size_bytes > 64_MiB) return false;
  std::string bytes(size_bytes, '\0');
  file.read(bytes.data(), std::ssize(bytes));
  const bool whole = file && record.ParseFromString(bytes);
  file.ignore(static_cast<std::streamsize>(header >> 56 & 7));
  return whole;
}

[[gnu::target("sse4.2")]] uint32_t Crc32c(uint32_t so_far, std::string_view bytes) {
  uint32_t crc = ~so_far;
  for (const char byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return ~crc;
}

}  // namespace

std::optional<EtcdLogEnd> ReadEtcdLogEnd(const fs::path& wal_folder) {
  std::set<fs::path> files;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(wal_folder, ignored)) {
    if (path.extension() == ".wal") files.insert(path);
  }
  if (files.empty()) return std::nullopt;

  EtcdLogEnd end;
  for (const fs::path& path : files) {
    std::ifstream file(path, std::ios::binary);
    uint32_t crc = 0;
    for (pb::LogRecord record; ReadRecord(file, record); crc = record.crc()) {
      // A power cut may leave zeros in the last record. It still parses, but etcd will drop it.
      if (record.type() != pb::LogRecord::CRC && record.crc() != Crc32c(crc, record.data())) break;
      pb::LogEntry entry;
      pb::LogSnapshot snapshot;
      if (record.type() == pb::LogRecord::ENTRY && entry.ParseFromString(record.data())) {
        end = {entry.term(), entry.index()};
      } else if (record.type() == pb::LogRecord::SNAPSHOT &&
                 snapshot.ParseFromString(record.data())) {
        end = std::max(end, {snapshot.term(), snapshot.index()});
      }
    }
  }
  return end;
}

}  // namespace coppice::tree
