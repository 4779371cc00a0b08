#include "tree/etcd_log.h"

#include <fcntl.h>
#include <nmmintrin.h>

#include <cstring>
#include <fstream>
#include <set>

#include "base/file.h"
#include "base/open_file.h"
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
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    crc = static_cast<uint32_t>(_mm_crc32_u64(crc, word));
  }
  for (const char byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return ~crc;
}

// The bytes of a record that follows one whose checksum is `crc`, which becomes this record's.
std::string EncodeRecord(pb::LogRecord::Type type, const std::string& data, uint32_t& crc) {
  pb::LogRecord record;
  record.set_type(type);
  record.set_crc(crc = Crc32c(crc, data));
  record.set_data(data);
  const uint64_t size_bytes = record.ByteSizeLong();
  const uint64_t padding = -size_bytes % 8;
  const uint64_t header = size_bytes | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) +
         record.SerializeAsString() + std::string(padding, '\0');
}

// Where a log's next record belongs.
struct Tail {
  fs::path file;
  uint64_t offset_bytes = 0;
  uint32_t crc = 0;
};

// Whether etcd would take what follows the last sound record for a write that a power cut
// interrupted: there is nothing, or too little, or one of its sectors is blank.
absl::StatusOr<bool> IsBlankOrTorn(const Tail& tail) {
  constexpr size_t kSectorBytes = 512;
  ASSIGN_OR_RETURN(const std::string file, ReadFile(tail.file));
  uint64_t header = 0;
  size_t at = tail.offset_bytes + sizeof header;
  if (at > file.size()) return true;
  std::memcpy(&header, &file[tail.offset_bytes], sizeof header);
  const size_t end = at + (header << 8 >> 8) + (header >> 56 & 7);
  if (header == 0 || end > file.size()) return true;
  for (size_t next = 0; at < end; at = next) {
    next = std::min(end, (at / kSectorBytes + 1) * kSectorBytes);
    if (file.find_first_not_of('\0', at) >= next) return true;
  }
  return false;
}

// What the records of a log add up to.
class Replay {
 public:
  void Take(const pb::LogRecord& record) {
    const auto is = [&](pb::LogRecord::Type type, google::protobuf::Message& message) {
      return record.type() == type && message.ParseFromString(record.data());
    };
    if (pb::LogEntry entry; is(pb::LogRecord::ENTRY, entry)) {
      // An entry replaces any that were at or after its index.
      log_.end = {entry.term(), entry.index()};
      changes_.erase(changes_.lower_bound(entry.index()), changes_.end());
      if (entry.changes_members()) changes_[entry.index()].ParseFromString(entry.data());
    } else if (pb::LogSnapshot snapshot; is(pb::LogRecord::SNAPSHOT, snapshot)) {
      snapshot_ = std::max(snapshot_, {snapshot.term(), snapshot.index()});
      log_.end = std::max(log_.end, snapshot_);
    } else if (pb::LogState state; is(pb::LogRecord::STATE, state)) {
      log_.committed = state.committed();
      log_.current_term = state.term();
    } else if (pb::LogOwner owner; is(pb::LogRecord::OWNER, owner)) {
      log_.identity = {owner.cluster_id(), owner.member_id()};
    }
  }

  absl::StatusOr<EtcdLog> Finish(const fs::path& folder) && {
    const std::string name = fmt::format("{:016x}-{:016x}.snap", snapshot_.term, snapshot_.index);
    const absl::StatusOr<std::string> file = ReadFile(folder / "snap" / name);
    if (!absl::IsNotFound(file.status())) RETURN_IF_ERROR(file.status());
    pb::SnapshotFile snapshot;
    snapshot.ParseFromString(file.value_or(""));
    EtcdRoster roster = EtcdRoster::InSnapshot(snapshot.content().json());
    changes_.erase(changes_.begin(), changes_.upper_bound(snapshot_.index));
    for (const auto& [index, change] : changes_) {
      if (index > log_.committed) log_.rosters.push_back(roster.voters());
      roster.Apply(change);
    }
    log_.rosters.push_back(roster.voters());
    std::erase(log_.rosters, Voters());
    return std::move(log_);
  }

 private:
  EtcdLog log_;
  EtcdLogEnd snapshot_;                           // The latest.
  std::map<uint64_t, pb::MemberChange> changes_;  // By index.
};

absl::StatusOr<std::optional<EtcdLog>> ReadToTail(const fs::path& folder, Tail& tail) {
  std::set<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator each(folder / "wal", error), end; !error && each != end;
       each.increment(error)) {
    if (each->path().extension() == ".wal") files.insert(each->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return FileError(error.value(), "list", folder / "wal");
  }
  if (files.empty()) return std::nullopt;

  Replay replay;
  for (const fs::path& path : files) {
    std::ifstream file(path, std::ios::binary);
    if (!file && errno == ENOENT) continue;  // A running member removes its oldest files.
    if (!file) return FileError(errno, "read", path);
    tail = {.file = path};
    for (pb::LogRecord record; ReadRecord(file, record); tail.crc = record.crc()) {
      // A power cut may leave zeros in the last record. It still parses, but etcd will drop it.
      if (record.type() != pb::LogRecord::CRC && record.crc() != Crc32c(tail.crc, record.data()))
        break;
      replay.Take(record);
      tail.offset_bytes = static_cast<uint64_t>(file.tellg());
    }
    if (file.bad()) return FileError(errno, "read", path);
  }
  return std::move(replay).Finish(folder);
}

}  // namespace

absl::StatusOr<std::optional<EtcdLog>> ReadEtcdLog(const fs::path& folder) {
  Tail tail;
  return ReadToTail(folder, tail);
}

absl::Status WriteBlankEtcdLog(const fs::path& folder, EtcdIdentity identity) {
  pb::LogOwner owner;
  owner.set_cluster_id(identity.cluster);
  owner.set_member_id(identity.member);
  uint32_t crc = 0;
  std::string file = EncodeRecord(pb::LogRecord::CRC, "", crc);
  file += EncodeRecord(pb::LogRecord::OWNER, owner.SerializeAsString(), crc);
  file += EncodeRecord(pb::LogRecord::SNAPSHOT, pb::LogSnapshot().SerializeAsString(), crc);
  return WriteFileAtomically(folder / "wal/0000000000000000-0000000000000000.wal", file, 0600);
}

absl::Status RaiseEtcdTerm(const fs::path& folder, uint64_t term) {
  Tail tail;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail));
  if (!log || log->current_term >= term) return absl::OkStatus();
  ASSIGN_OR_RETURN(const bool may_drop_the_rest, IsBlankOrTorn(tail));
  if (!may_drop_the_rest) {
    return absl::FailedPreconditionError(
        fmt::format("{} is damaged, so its member needs an empty folder", tail.file.string()));
  }
  pb::LogState state;  // With no vote.
  state.set_term(term);
  state.set_committed(log->committed);
  const std::string record =
      EncodeRecord(pb::LogRecord::STATE, state.SerializeAsString(), tail.crc);

  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(tail.file, O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.Size());
  RETURN_IF_ERROR(file.Resize(tail.offset_bytes));
  RETURN_IF_ERROR(file.Sync());
  RETURN_IF_ERROR(
      file.Allocate(size_bytes));  // etcd's flushes are quicker if the file never grows.
  RETURN_IF_ERROR(file.WriteAt(tail.offset_bytes, std::as_bytes(std::span(record))));
  return file.Sync();
}

}  // namespace coppice::tree
