#include "etcd_supervisor/etcd_log.h"

#include <fcntl.h>
#include <google/protobuf/unknown_field_set.h>

#include <ranges>
#include <set>
#include <utility>

#include "base/file.h"
#include "base/open_file.h"
#include "base/units.h"
#include "etcd/etcd.pb.h"
#include "etcd_supervisor/etcd_log_file.h"
#include "tree/crc32c.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
namespace pb = etcdserverpb;

// Where a log's next record belongs.
struct Tail {
  fs::path file;
  uint64_t offset_bytes = 0;
  uint32_t crc = 0;
  uint64_t vote = 0;  // In the log's current term.
};

// Where each entry is, by its index.
using EntryPlaces = std::map<uint64_t, std::pair<std::string, LogPlace>>;

// What the records of a log add up to.
class Replay {
 public:
  explicit Replay(EntryPlaces* entries) : entries_(entries) {}  // It may be null.

  // False for a record that etcd cannot have written. No checksum covers a record's type.
  bool Take(const pb::LogRecord& record, const fs::path& file, LogPlace place) {
    const auto is = [&](pb::LogRecord::Type type, google::protobuf::Message& message) {
      return record.type() == type && message.ParseFromString(record.data());
    };
    if (pb::LogEntry entry; is(pb::LogRecord::ENTRY, entry)) {
      // An entry replaces any that were at or after its index.
      EndAt({entry.term(), entry.index()});
      changes_.erase(changes_.lower_bound(entry.index()), changes_.end());
      if (entries_ != nullptr) (*entries_)[entry.index()] = {file.native(), place};
      if (entry.changes_members()) changes_[entry.index()].ParseFromString(entry.data());
    } else if (pb::LogSnapshot snapshot; is(pb::LogRecord::SNAPSHOT, snapshot)) {
      const EtcdLogEnd last{snapshot.term(), snapshot.index()};
      snapshots_.insert(last);
      if (last > log_.end) {  // The leader has sent it in place of entries.
        log_.terms.clear();
        EndAt(last);
      }
    } else if (pb::LogState state; is(pb::LogRecord::STATE, state)) {
      if (state.term() < log_.current_term) return false;
      log_.committed = state.committed();
      log_.current_term = state.term();
      vote_ = state.vote();
    } else if (pb::LogOwner owner; is(pb::LogRecord::OWNER, owner)) {
      if (log_.identity.member != 0 && log_.identity.member != owner.member_id()) return false;
      log_.identity = {owner.cluster_id(), owner.member_id()};
    } else {
      return record.type() == pb::LogRecord::CRC && record.data().empty();
    }
    return true;
  }

  uint64_t vote() const { return vote_; }

  absl::StatusOr<EtcdLog> Finish(const fs::path& folder) && {
    absl::Status damage;
    // As etcd does, it goes back to an earlier snapshot if it has every entry since.
    for (const EtcdLogEnd& snapshot : snapshots_ | std::views::reverse) {
      if (!damage.ok() && !log_.TermAt(snapshot.index + 1)) break;
      const absl::StatusOr<EtcdRoster> roster = ReadRoster(folder, snapshot);
      if (roster.ok()) return std::move(*this).FinishFrom(snapshot, *roster);
      damage.Update(roster.status());
    }
    RETURN_IF_ERROR(damage);
    return std::move(*this).FinishFrom({}, {});
  }

 private:
  void EndAt(EtcdLogEnd end) {
    log_.end = end;
    log_.terms.erase(log_.terms.lower_bound(end.index), log_.terms.end());
    if (log_.terms.empty() || log_.terms.rbegin()->second != end.term) {
      log_.terms[end.index] = end.term;
    }
  }

  static absl::StatusOr<EtcdRoster> ReadRoster(const fs::path& folder, EtcdLogEnd snapshot) {
    if (snapshot.index == 0) return EtcdRoster();
    const fs::path path =
        folder / "snap" / fmt::format("{:016x}-{:016x}.snap", snapshot.term, snapshot.index);
    const absl::StatusOr<std::string> bytes = ReadFile(path);
    if (absl::IsNotFound(bytes.status())) return DamageIn(path, " or missing");
    RETURN_IF_ERROR(bytes.status());
    pb::SnapshotFile file;
    pb::SnapshotFile::Content content;
    if (!file.ParseFromString(*bytes) || file.content().empty() ||
        file.crc() != Crc32c(0, file.content()) || !content.ParseFromString(file.content())) {
      return DamageIn(path, "");
    }
    return EtcdRoster::InSnapshot(content.json());
  }

  EtcdLog FinishFrom(EtcdLogEnd snapshot, EtcdRoster roster) && {
    changes_.erase(changes_.begin(), changes_.upper_bound(snapshot.index));
    for (const auto& [index, change] : changes_) {
      if (index > log_.committed) log_.rosters.push_back(roster.voters());
      roster.Apply(change);
    }
    log_.rosters.push_back(roster.voters());
    log_.snapshot_index = snapshot.index;
    log_.needs_no_snapshot = snapshot.index == 0 && log_.TermAt(1);
    std::erase(log_.rosters, Voters());
    return std::move(log_);
  }

  EntryPlaces* entries_;
  EtcdLog log_;
  uint64_t vote_ = 0;
  std::set<EtcdLogEnd> snapshots_;
  std::map<uint64_t, pb::MemberChange> changes_;  // By index.
};

absl::StatusOr<std::set<fs::path>> ListLogFiles(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator each(folder / "wal", error), end; !error && each != end;
       each.increment(error)) {
    if (each->path().extension() == ".wal") files.insert(each->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return FileError(error.value(), "list", folder / "wal");
  }
  return files;
}

// The last file is read afresh, so that a disk which has begun to fail is noticed. But whoever asks
// for `entries` goes on to read those.
absl::StatusOr<std::optional<EtcdLog>> ReadToTail(const fs::path& folder, Tail& tail,
                                                  EntryPlaces* entries = nullptr) {
  ASSIGN_OR_RETURN(const std::set<fs::path> files, ListLogFiles(folder));
  ForgetOutlines(folder / "wal", files);
  if (files.empty()) return std::nullopt;

  const auto damage_at = [](const fs::path& file, uint64_t offset_bytes) {
    return DamageIn(file, fmt::format(" at byte {}", offset_bytes));
  };
  Replay replay(entries);
  tail = {};
  for (const fs::path& path : files) {
    const bool is_last = path == *files.rbegin();
    const auto read = is_last && entries == nullptr ? ReadOutline(path) : RecallOutline(path);
    if (absl::IsNotFound(read.status()) && !is_last) {
      tail = {};  // A running member removes its oldest files.
      continue;
    }
    RETURN_IF_ERROR(read.status());
    const LogOutline& outline = **read;
    // etcd names a file only once it has flushed its first records, and all of the file before.
    if (outline.records.empty() || outline.records[0].record.type() != pb::LogRecord::CRC) {
      return damage_at(path, 0);
    }
    if (!tail.file.empty() && outline.records[0].record.crc() != tail.crc) {
      return damage_at(tail.file, tail.offset_bytes);
    }
    for (const auto& [place, record] : outline.records) {
      if (!replay.Take(record, path, place)) return damage_at(path, place.offset_bytes);
    }
    if (is_last && !outline.ends_blank_or_torn) return damage_at(path, outline.end.offset_bytes);
    tail = {path, outline.end.offset_bytes, outline.end.crc};
  }
  tail.vote = replay.vote();
  return std::move(replay).Finish(folder);
}

// Durably, in place of whatever torn write was there.
absl::Status WriteAt(const Tail& tail, std::string_view records) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(tail.file, O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.Size());
  RETURN_IF_ERROR(file.Resize(tail.offset_bytes));
  RETURN_IF_ERROR(file.Sync());
  RETURN_IF_ERROR(
      file.Allocate(size_bytes));  // etcd's flushes are quicker if the file never grows.
  RETURN_IF_ERROR(file.WriteAt(tail.offset_bytes, std::as_bytes(std::span(records))));
  return file.Sync();
}

using TakePut = absl::FunctionRef<void(const std::string&, const std::string&)>;

void TakePutsOf(const pb::TxnRequest& transaction, TakePut take) {
  for (const pb::RequestOp& operation : transaction.success()) {
    if (operation.has_put()) take(operation.put().key(), operation.put().value());
    if (operation.has_txn()) TakePutsOf(operation.txn(), take);
  }
}

// The entry's data is what etcd calls an InternalRaftRequest.
void TakePutsOf(const pb::LogEntry& entry, TakePut take) {
  constexpr int kPutField = 4;
  constexpr int kTransactionField = 6;
  google::protobuf::UnknownFieldSet fields;
  if (entry.changes_members() || !fields.ParseFromString(entry.data())) return;
  for (int i = 0; i < fields.field_count(); ++i) {
    const google::protobuf::UnknownField& field = fields.field(i);
    const auto is = [&](int number, google::protobuf::Message& message) {
      return field.number() == number &&
             field.type() == google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED &&
             message.ParseFromString(field.length_delimited());
    };
    if (pb::PutRequest put; is(kPutField, put)) take(put.key(), put.value());
    if (pb::TxnRequest transaction; is(kTransactionField, transaction))
      TakePutsOf(transaction, take);
  }
}

}  // namespace

std::optional<uint64_t> EtcdLog::TermAt(uint64_t index) const {
  const auto later = terms.upper_bound(index);
  if (index > end.index || later == terms.begin()) return std::nullopt;
  return std::prev(later)->second;
}

absl::StatusOr<std::optional<EtcdLog>> ReadEtcdLog(const fs::path& folder) {
  // A log that is written while it is read can seem damaged, but not twice in one place.
  for (absl::Status last;;) {
    Tail tail;
    absl::StatusOr<std::optional<EtcdLog>> log = ReadToTail(folder, tail);
    if (!absl::IsDataLoss(log.status())) return log;
    ForgetEtcdLog(folder);  // A disk may give the right bytes at the next read.
    if (log.status() == last) return log;
    last = log.status();
  }
}

// A record is sound if its checksum follows from that of the record before.
std::optional<EtcdLogEnd> FindEndOfDamagedLog(const fs::path& folder) {
  const absl::StatusOr<std::set<fs::path>> files = ListLogFiles(folder);
  if (!files.ok() || files->empty()) return std::nullopt;
  // All of it, since damage may be a long run of zeros.
  const std::string file = ReadFile(*files->rbegin()).value_or("");
  const size_t blank_bytes = file.size() - (file.find_last_not_of('\0') + 1);
  std::optional<EtcdLogEnd> end;
  std::optional<uint32_t> crc;
  for (std::string_view rest = file; rest.size() > blank_bytes;) {
    pb::LogRecord record;
    const bool parses = TakeRecord(rest, record);
    if (!parses) rest.remove_prefix(std::min(kLogHeaderBytes, rest.size()));
    const bool is_sound = parses && crc && record.crc() == Crc32c(*crc, record.data());
    crc = parses ? std::optional(record.crc()) : std::nullopt;
    pb::LogEntry entry;
    pb::LogState state;
    pb::LogSnapshot snapshot;
    const auto is = [&](pb::LogRecord::Type type, google::protobuf::Message& message) {
      return is_sound && record.type() == type && message.ParseFromString(record.data());
    };
    // No checksum covers a record's type. Only an entry has 0, 1 or nothing in field 1.
    pb::LogState first_field;
    if (is(pb::LogRecord::ENTRY, entry) && entry.index() > 0 &&
        first_field.ParseFromString(record.data()) && first_field.term() <= 1) {
      end = {entry.term(), entry.index()};
    } else if (is(pb::LogRecord::SNAPSHOT, snapshot) && snapshot.index() > 1 && end) {
      end = std::max(*end, {snapshot.term(), snapshot.index()});
    } else if (!is(pb::LogRecord::STATE, state) || state.term() <= 1) {
      end.reset();
    }
  }
  // etcd allocates each file whole, so one with no blank end may have been cut short.
  return blank_bytes >= kLogSectorBytes ? end : std::nullopt;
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

absl::StatusOr<std::vector<std::string>> ReadEtcdEntries(const fs::path& folder, uint64_t after,
                                                         EtcdLogEnd last) {
  Tail tail;
  EntryPlaces kept;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail, &kept));
  absl::Status gone = absl::FailedPreconditionError("its log no longer has those entries");
  if (!log || !log->TermAt(std::max<uint64_t>(after, 1)) || log->TermAt(last.index) != last.term)
    return gone;
  std::vector<std::string> entries;
  for (size_t index = after + 1, bytes = 0; index <= last.index && bytes < 1_MiB; ++index) {
    if (!kept.contains(index)) return gone;
    const auto& [file, place] = kept[index];
    ASSIGN_OR_RETURN(entries.emplace_back(), ReadRecordData(file, place));
    bytes += entries.back().size();
  }
  return entries;
}

absl::StatusOr<bool> ReadEtcdPuts(const fs::path& folder, TakePut take) {
  Tail tail;
  EntryPlaces entries;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail, &entries));
  if (!log) return false;
  bool is_whole = log->TermAt(1).has_value();
  for (const auto& [index, where] : entries) {
    const absl::StatusOr<std::string> bytes = ReadRecordData(where.first, where.second);
    if (absl::IsNotFound(bytes.status())) {
      is_whole = false;  // A running member has just removed that file.
      continue;
    }
    RETURN_IF_ERROR(bytes.status());
    if (pb::LogEntry entry; entry.ParseFromString(*bytes)) TakePutsOf(entry, take);
  }
  return is_whole;
}

void ReadEtcdLogAhead(const fs::path& folder) {
  std::set<fs::path> files = ListLogFiles(folder).value_or(std::set<fs::path>());
  ForgetOutlines(folder / "wal", files);
  if (!files.empty()) files.erase(std::prev(files.end()));
  for (const fs::path& file : files) RecallOutline(file).IgnoreError();
}

void ForgetEtcdLog(const fs::path& folder) { ForgetOutlines(folder / "wal"); }

absl::StatusOr<EtcdLogEnd> AppendEtcdEntries(const fs::path& folder,
                                             std::span<const std::string> entries,
                                             uint64_t committed) {
  pb::LogEntry first, last;
  if (entries.empty() || !first.ParseFromString(entries.front()) ||
      !last.ParseFromString(entries.back())) {
    return absl::InvalidArgumentError("Those are not entries of etcd's log.");
  }
  // In a write of its own, so that no power cut leaves an entry of a term that it has not reached.
  RETURN_IF_ERROR(RaiseEtcdTerm(folder, last.term()));
  Tail tail;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail));
  if (!log || first.index() <= log->committed || first.index() > log->end.index + 1) {
    return absl::FailedPreconditionError("Those entries do not follow on from this member's log.");
  }
  std::string records;
  for (const std::string& entry : entries) {
    records += EncodeRecord(pb::LogRecord::ENTRY, entry, tail.crc);
  }
  // etcd takes a change of members only once it is committed, so that must not be left behind.
  pb::LogState state;
  state.set_term(log->current_term);
  state.set_vote(tail.vote);
  state.set_committed(std::max(log->committed, std::min(committed, last.index())));
  records += EncodeRecord(pb::LogRecord::STATE, state.SerializeAsString(), tail.crc);
  RETURN_IF_ERROR(WriteAt(tail, records));
  return EtcdLogEnd{last.term(), last.index()};
}

absl::Status AppendEtcdRemoval(const fs::path& folder, uint64_t term, uint64_t member) {
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadEtcdLog(folder));
  pb::MemberChange change;
  change.set_type(pb::MemberChange::REMOVE);
  change.set_member_id(member);
  pb::LogEntry entry;
  entry.set_changes_members(true);
  entry.set_term(term);
  entry.set_index(log.value_or(EtcdLog()).end.index + 1);
  entry.set_data(change.SerializeAsString());
  return AppendEtcdEntries(folder, {{entry.SerializeAsString()}}, entry.index()).status();
}

absl::Status AppendEtcdSnapshot(const fs::path& folder, EtcdLogEnd last) {
  RETURN_IF_ERROR(RaiseEtcdTerm(folder, last.term));
  Tail tail;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail));
  if (!log || log->end.index >= last.index || log->end.term > last.term) return absl::OkStatus();
  pb::LogSnapshot snapshot;
  snapshot.set_index(last.index);
  snapshot.set_term(last.term);
  pb::LogState state;
  state.set_term(log->current_term);
  state.set_vote(tail.vote);
  state.set_committed(last.index);
  std::string records =
      EncodeRecord(pb::LogRecord::SNAPSHOT, snapshot.SerializeAsString(), tail.crc);
  records += EncodeRecord(pb::LogRecord::STATE, state.SerializeAsString(), tail.crc);
  return WriteAt(tail, records);
}

absl::Status RaiseEtcdTerm(const fs::path& folder, uint64_t term) {
  Tail tail;
  ASSIGN_OR_RETURN(const std::optional<EtcdLog> log, ReadToTail(folder, tail));
  if (!log || log->current_term >= term) return absl::OkStatus();
  pb::LogState state;  // With no vote.
  state.set_term(term);
  state.set_committed(log->committed);
  const std::string record =
      EncodeRecord(pb::LogRecord::STATE, state.SerializeAsString(), tail.crc);
  return WriteAt(tail, record);
}

}  // namespace coppice::tree
