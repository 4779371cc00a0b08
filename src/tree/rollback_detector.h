#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "tree/etcd.h"

namespace coppice::tree {

// What a host remembers of etcd's history, in memory and in its folder, so that it can tell an etcd
// that has come back on an old disk. It is thread-safe.
//
// A revision alone would not do, since other hosts' writes soon carry an old etcd past it. So each
// transaction that matters puts a key that only its host writes, and a host remembers the revision
// of its own latest one, and of the latest that its mirror has shown. A host that finds either
// missing writes no more of them. The old etcd therefore never comes to look like the right one.
//
// Hosts that have seen none of the lost writes could not tell, and would serve the old state. So a
// host that has lost its own leaves a notice in that etcd, which stops them too.
//
// Several members guard against an old disk themselves. An etcd that was founded with one cannot,
// and the host that could tell may be down. So each time that it has started, every host says there
// that it misses nothing, and none goes on until all have. No host joins them (CheckHostMayJoin).
class RollbackDetector {
 public:
  // Without a path it is kept only in memory. If etcd `has_one_member`, NoteWrite waits for the
  // disk. DataLoss if the file is too damaged to tell what it noted.
  static absl::StatusOr<std::unique_ptr<RollbackDetector>> Open(const std::filesystem::path& path,
                                                                std::string host,
                                                                bool has_one_member);

  ~RollbackDetector();

  // Adds this host's keys to `writes`, if they matter. Returns whether they do.
  bool Sign(Writes& writes, bool changes_mirror) const;
  // Makes a transaction fail on an etcd that lacks the latest write that the mirror has shown, or
  // this host's last check.
  void Require(etcdserverpb::TxnRequest& request) const;
  // A signed transaction was committed. Call it before anyone is told so, which they must not be
  // until it succeeds. Beside several members it waits a second at most, and always succeeds.
  absl::Status NoteWrite(int64_t revision);
  int64_t latest_write() const {
    return latest_write_;
  }  // That was noted by this process, or zero.
  // The mirror has a new record. It does not touch the disk.
  void NoteRecord(const KeyValue& record);
  // Makes all that was noted durable.
  void Save();

  // DataLoss if etcd lacks a write that was noted. FailedPrecondition if another host says so.
  // Unavailable while a host that may know of lost writes has yet to check.
  absl::Status Check(Etcd& etcd);
  // Whether the last Check that etcd answered gave one of those two verdicts.
  bool has_found_loss() const { return has_found_loss_; }
  // Whether an answer that etcd has just given, in this term of its own, needs no Check.
  bool Trusts(const Etcd& etcd, uint64_t term) const {
    return !has_one_member_ || (term == checked_term_ && etcd.connection() == checked_connection_);
  }
  // etcd is out of reach, and may come back restored to the very term that was checked.
  void NoteOutage() { checked_term_ = 0; }
  // A linearizable read of one key, from an etcd that has passed Check.
  absl::StatusOr<Etcd::Snapshot> ReadChecked(Etcd& etcd, const std::string& key);

 private:
  // The latest signed transaction of a host, as far as is known.
  struct Mark {
    std::string host;
    int64_t revision = 0;
  };
  struct Memory {
    std::string ToText() const;
    static std::optional<Memory> FromText(const std::string& text);

    int64_t revision = 0;  // Of any write that matters. Earlier builds sign none.
    Mark own;
    Mark seen;
  };

  RollbackDetector(std::filesystem::path path, std::string host, bool has_one_member, Memory memory)
      : path_(std::move(path)),
        host_(std::move(host)),
        has_one_member_(has_one_member),
        memory_(std::move(memory)) {}
  Memory memory() const;
  absl::Status CheckWithOtherHosts(Etcd& etcd, const Memory& known, uint64_t term);
  void WriteNotes();
  absl::Status Write(bool sync);
  absl::Status WriteText(const std::string& text) ABSL_EXCLUSIVE_LOCKS_REQUIRED(file_mutex_);

  const std::filesystem::path path_;
  const std::string host_;
  const bool has_one_member_;
  std::atomic<uint64_t> checked_term_ = 0;  // In which every host has checked. Zero if none.
  // Etcd::connection() before the last Check that passed. A restored member may repeat a term.
  std::atomic<uint64_t> checked_connection_ = 0;
  std::atomic<bool> has_found_loss_ = false;
  std::atomic<int64_t> latest_write_ = 0;

  Mutex file_mutex_;                                  // Taken before the other.
  FileDescriptor file_ ABSL_GUARDED_BY(file_mutex_);  // Once it is open, it stays so.
  std::string written_ ABSL_GUARDED_BY(file_mutex_);
  std::string synced_ ABSL_GUARDED_BY(file_mutex_);
  bool is_failing_ ABSL_GUARDED_BY(file_mutex_) = false;

  mutable Mutex mutex_;
  Memory memory_ ABSL_GUARDED_BY(mutex_);
  // Beside several members a thread of its own writes the file, so that a hung disk stops no more.
  std::condition_variable notes_changed_;
  uint64_t notes_asked_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t notes_written_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_closing_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread noting_;  // The first NoteWrite starts it.
};

// FailedPrecondition for a new host, if etcd has one member and knows another host. On a disk from
// before it joined, nobody would wait for it, and so nobody would miss its writes. Of
// hosts that find none there, only the last to ask can register.
absl::Status CheckHostMayJoin(Etcd& etcd, const std::string& host);
// For the writes that register a new host. FailedPrecondition if another has asked since.
absl::Status RequireOnlyPlace(Etcd& etcd, const std::string& host, Writes& writes);

// Whether RollbackDetector::Check failed only because other hosts have yet to check.
bool WaitsForOtherHosts(const absl::Status& status);

// The hosts that others wait for, since they have yet to check an etcd of one member.
absl::StatusOr<std::vector<std::string>> ListAwaitedHosts(Etcd& etcd);

// Lets hosts go on without those that have yet to check an etcd of one member since it started.
absl::Status ExcuseAbsentHosts(Etcd& etcd);

// Whether it is one of the two verdicts of RollbackDetector::Check.
inline bool IsRollback(const absl::Status& status) {
  return absl::IsDataLoss(status) || absl::IsFailedPrecondition(status);
}

}  // namespace coppice::tree
