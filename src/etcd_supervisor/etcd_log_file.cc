#include "etcd_supervisor/etcd_log_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <ctime>
#include <fstream>
#include <map>
#include <optional>

#include "base/file.h"
#include "base/mutex.h"
#include "base/open_file.h"
#include "base/units.h"
#include "tree/crc32c.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
namespace pb = etcdserverpb;

uint64_t PaddingFor(uint64_t size_bytes) { return -size_bytes % kLogHeaderBytes; }

uint64_t HeaderFor(uint64_t size_bytes) {
  const uint64_t padding = PaddingFor(size_bytes);
  return size_bytes | (padding == 0 ? 0 : (0x80 | padding) << 56);
}

// The header that `bytes` begin with. Zero if they are too few.
uint64_t HeaderOf(std::string_view bytes) {
  uint64_t header = 0;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

uint64_t SizeIn(uint64_t header) { return header << 8 >> 8; }

// Whether `file` has what would be the log's next record, but for one bit. A bit that is missing
// from a blank sector does not count: a write that is torn before its last byte often lacks no
// more.
bool HasFlippedBit(std::string_view file, const LogPlace& tail) {
  std::string bytes(file.substr(tail.offset_bytes));
  const uint32_t crc = tail.crc;
  pb::LogRecord record;
  const auto parses = [&] {
    std::string_view rest = bytes;
    return TakeRecord(rest, record);
  };
  constexpr size_t kBytesBeforeData = 20;  // At most: the header, a type, a checksum and a length.
  for (size_t bit = 0; bit < 8 * std::min(kBytesBeforeData, bytes.size()); ++bit) {
    const auto flip = [&] { bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8); };
    flip();
    if (parses() && record.crc() == Crc32c(crc, record.data())) return true;
    flip();
  }
  if (!parses()) return false;
  // What a flipped bit does to a checksum depends only on how far it is from the end.
  constexpr uint32_t kPolynomial = 0x82f63b78;
  const uint32_t error = record.crc() ^ Crc32c(crc, record.data());
  uint32_t of_one_bit = 1;
  for (size_t bit = 0; bit < 8 * record.data().size(); ++bit) {
    of_one_bit = of_one_bit >> 1 ^ ((of_one_bit & 1) != 0 ? kPolynomial : 0);
    if (of_one_bit != error) continue;
    const size_t at = tail.offset_bytes + kLogHeaderBytes + SizeIn(HeaderOf(bytes)) - 1 - bit / 8;
    const std::string_view sector = file.substr(at - at % kLogSectorBytes, kLogSectorBytes);
    return sector.find_first_not_of('\0') != std::string_view::npos;
  }
  return false;
}

// Whether `bytes` show that etcd flushed the file after it wrote their start. It writes entries and
// then its state, and flushes those before it writes any other record.
bool ShowsAFlush(std::string_view bytes) {
  bool has_entry = false;
  bool has_state_after_entry = false;
  std::optional<uint32_t> crc;
  while (bytes.size() >= kLogHeaderBytes) {
    pb::LogRecord record;
    std::string_view rest = bytes;
    if (!TakeRecord(rest, record) || record.type() == pb::LogRecord::OTHER) {
      bytes.remove_prefix(kLogHeaderBytes);
      crc.reset();
      continue;
    }
    if (has_state_after_entry && crc && record.crc() == Crc32c(*crc, record.data())) return true;
    has_state_after_entry |= has_entry && record.type() == pb::LogRecord::STATE;
    has_entry |= record.type() == pb::LogRecord::ENTRY;
    crc = record.crc();
    bytes = rest;
  }
  return false;
}

// Whether what follows the last sound record of `file` can be a write that a power cut interrupted:
// there is nothing, or too little, or one of its sectors is blank. etcd asks no more than that, but
// a record may hold zeros of its own, and a damaged header may reach into the zeros after the log.
bool IsBlankOrTorn(std::string_view file, const LogPlace& tail) {
  const std::string_view rest = file.substr(tail.offset_bytes);
  const size_t last_written = rest.find_last_not_of('\0');
  if (last_written == std::string_view::npos) return true;
  if (ShowsAFlush(rest.substr(0, last_written + 1 + kLogSectorBytes))) return false;

  const uint64_t header = HeaderOf(rest);
  if (header != HeaderFor(SizeIn(header)) || HasFlippedBit(file, tail)) {
    return false;
  }
  size_t at = tail.offset_bytes + kLogHeaderBytes;
  const size_t end = at + SizeIn(header) + PaddingFor(SizeIn(header));
  if (header == 0 || end > file.size()) return true;
  for (size_t next = 0; at < end; at = next) {
    next = std::min(end, (at / kLogSectorBytes + 1) * kLogSectorBytes);
    if (file.substr(at, next - at).find_first_not_of('\0') == std::string_view::npos) return true;
  }
  return false;
}

// etcd allocates each file whole, so this stops after more zeros than any record holds.
absl::StatusOr<std::string> ReadWrittenPart(const fs::path& path) {
  static const std::string kBlank(2_MiB, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file) return FileError(errno, "read", path);
  std::string bytes;
  std::error_code unknown;
  if (const auto size = fs::file_size(path, unknown); !unknown) bytes.reserve(size + kBlank.size());
  while (file && !bytes.ends_with(kBlank)) {
    const size_t so_far = bytes.size();
    bytes += kBlank;
    file.read(&bytes[so_far], std::ssize(kBlank));
    bytes.resize(so_far + static_cast<size_t>(file.gcount()));
  }
  if (file.bad()) return FileError(errno, "read", path);
  return bytes;
}

pb::LogRecord WithoutRequest(const pb::LogRecord& record) {
  pb::LogEntry entry;
  if (record.type() != pb::LogRecord::ENTRY || !entry.ParseFromString(record.data()) ||
      entry.changes_members()) {
    return record;
  }
  entry.clear_data();
  pb::LogRecord outlined;
  outlined.set_type(record.type());
  outlined.set_crc(record.crc());
  outlined.set_data(entry.SerializeAsString());
  return outlined;
}

// Any write changes a file's ctime, and no program can set that.
struct FileVersion {
  bool operator==(const FileVersion&) const = default;
  ino_t inode = 0;
  off_t size_bytes = 0;
  time_t changed_s = 0;
  int64_t changed_ns = 0;
};

struct KeptOutlines {
  Mutex mutex;
  std::map<fs::path, std::pair<FileVersion, std::shared_ptr<const LogOutline>>> by_file
      ABSL_GUARDED_BY(mutex);
};

KeptOutlines& OutlinesOfThisProcess() {
  static auto& kept = *new KeptOutlines();
  return kept;
}

}  // namespace

bool TakeRecord(std::string_view& bytes, pb::LogRecord& record) {
  const uint64_t size_bytes = SizeIn(HeaderOf(bytes));
  const uint64_t all_bytes = kLogHeaderBytes + size_bytes + PaddingFor(size_bytes);
  if (size_bytes == 0 || HeaderOf(bytes) != HeaderFor(size_bytes) || all_bytes > bytes.size() ||
      !record.ParseFromArray(&bytes[kLogHeaderBytes], static_cast<int>(size_bytes))) {
    return false;
  }
  bytes.remove_prefix(all_bytes);
  return true;
}

std::string EncodeRecord(pb::LogRecord::Type type, const std::string& data, uint32_t& crc) {
  pb::LogRecord record;
  record.set_type(type);
  record.set_crc(crc = Crc32c(crc, data));
  record.set_data(data);
  const uint64_t size_bytes = record.ByteSizeLong();
  const uint64_t header = HeaderFor(size_bytes);
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) +
         record.SerializeAsString() + std::string(PaddingFor(size_bytes), '\0');
}

absl::Status DamageIn(const fs::path& path, std::string_view where) {
  return absl::DataLossError(fmt::format(
      "{} is damaged{}. If it is past mending, move {} elsewhere and keep it: etcd then goes on "
      "from the other members' logs, which lack no write unless one of those disks is old or empty",
      path.string(), where, path.parent_path().parent_path().string()));
}

absl::StatusOr<std::shared_ptr<const LogOutline>> ReadOutline(const fs::path& file) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadWrittenPart(file));
  auto outline = std::make_shared<LogOutline>();
  LogPlace& end = outline->end;
  std::string_view rest = bytes;
  for (pb::LogRecord record; TakeRecord(rest, record);) {
    // A power cut may leave zeros in the last record, which still parses.
    if (end.offset_bytes != 0 && record.crc() != Crc32c(end.crc, record.data())) break;
    outline->records.push_back({end, WithoutRequest(record)});
    end = {bytes.size() - rest.size(), record.crc()};
  }
  outline->ends_blank_or_torn = IsBlankOrTorn(bytes, end);
  return outline;
}

absl::StatusOr<std::shared_ptr<const LogOutline>> RecallOutline(const fs::path& file) {
  KeptOutlines& kept = OutlinesOfThisProcess();
  const Lock lock(kept.mutex);
  struct stat info {};
  if (stat(file.c_str(), &info) != 0) return FileError(errno, "read", file);
  const FileVersion version{info.st_ino, info.st_size, info.st_ctim.tv_sec, info.st_ctim.tv_nsec};
  const auto found = kept.by_file.find(file);
  if (found != kept.by_file.end() && found->second.first == version) return found->second.second;

  // File systems round times, so a second write in the same moment would not show.
  const bool is_settled = std::abs(time(nullptr) - version.changed_s) > 1;
  ASSIGN_OR_RETURN(std::shared_ptr<const LogOutline> outline, ReadOutline(file));
  if (is_settled) kept.by_file[file] = {version, outline};
  return outline;
}

void ForgetOutlines(const fs::path& folder, const std::set<fs::path>& kept) {
  KeptOutlines& outlines = OutlinesOfThisProcess();
  const Lock lock(outlines.mutex);
  std::erase_if(outlines.by_file, [&](const auto& entry) {
    return entry.first.parent_path() == folder && !kept.contains(entry.first);
  });
}

absl::StatusOr<std::string> ReadRecordData(const fs::path& file, LogPlace place) {
  const auto damage = [&] {
    return DamageIn(file, fmt::format(" at byte {}", place.offset_bytes));
  };
  ASSIGN_OR_RETURN(const OpenFile opened, OpenFile::Open(file, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t file_bytes, opened.Size());
  std::string bytes(kLogHeaderBytes, '\0');
  const auto read = [&] {
    return opened.ReadAt(place.offset_bytes, std::as_writable_bytes(std::span(bytes)));
  };
  RETURN_IF_ERROR(read());
  const uint64_t size_bytes = SizeIn(HeaderOf(bytes));
  if (size_bytes > file_bytes) return damage();
  bytes.resize(kLogHeaderBytes + size_bytes + PaddingFor(size_bytes));
  RETURN_IF_ERROR(read());
  std::string_view rest = bytes;
  pb::LogRecord record;
  if (!TakeRecord(rest, record) || record.crc() != Crc32c(place.crc, record.data()))
    return damage();
  return std::move(*record.mutable_data());
}

}  // namespace coppice::tree
