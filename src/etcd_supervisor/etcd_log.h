#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "etcd_supervisor/etcd_roster.h"
#include "etcd_supervisor/member_marks.h"

namespace coppice::tree {

// The last entry of a member's Raft log. Raft prefers the greater.
struct EtcdLogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const EtcdLogEnd&) const = default;
};

// Whose log it is. A member gets a new identity each time that it rejoins.
struct EtcdIdentity {
  uint64_t cluster = 0;
  uint64_t member = 0;
};

// What a member's disk says about its place in etcd.
struct EtcdLog {
  EtcdLogEnd end;
  EtcdIdentity identity;
  uint64_t committed = 0;  // The last index that it knew to be. More may have been.
  // Who votes as of that index, and then after each later change. Any of them may be in force.
  std::vector<Voters> rosters;
  uint64_t current_term = 0;  // It takes no message of an earlier one.
  // Its entries' terms, by the index of the first that it still has of each.
  std::map<uint64_t, uint64_t> terms;
  FleetMark fleet;                 // Of the disk that it is on. ReadEtcdLog leaves it blank.
  bool needs_no_snapshot = false;  // It has none, so its entries alone make its database.
  uint64_t snapshot_index = 0;  // etcd needs a database that has come this far. Only read locally.

  uint64_t first_index() const { return terms.empty() ? 0 : terms.begin()->first; }
  // Nothing for an entry that it does not have yet, or no longer has.
  std::optional<uint64_t> TermAt(uint64_t index) const;
};

// From etcd's `member` folder. Nothing if there is no log. A read that fails is an error, and
// damage is DataLoss, since a log that seemed shorter than it is could be outvoted by one that
// lacks a confirmed write. Only a write that a power cut tore may end a log early.
absl::StatusOr<std::optional<EtcdLog>> ReadEtcdLog(const std::filesystem::path& folder);

// Reads the files that etcd has finished, so that no later call here has to (etcd_log_file.h).
void ReadEtcdLogAhead(const std::filesystem::path& folder);
// Has the next call read every file again, to find damage that the disk has done since.
void ForgetEtcdLog(const std::filesystem::path& folder);

// Where a log ends, for one that ReadEtcdLog finds damaged. Nothing unless its last entry, and all
// the records after that, are sound.
std::optional<EtcdLogEnd> FindEndOfDamagedLog(const std::filesystem::path& folder);

// The log that a member had before its first entry. etcd resumes on it as that member, cannot stand
// for election, and is sent everything by the next leader.
absl::Status WriteBlankEtcdLog(const std::filesystem::path& folder, EtcdIdentity identity);

// The entries that follow index `after`, up to `last` or a megabyte, as etcd writes them. An error
// unless the log has them all, and `last`.
absl::StatusOr<std::vector<std::string>> ReadEtcdEntries(const std::filesystem::path& folder,
                                                         uint64_t after, EtcdLogEnd last);

// Passes on each put that the log's entries ask for, though its transaction may have failed.
// Returns whether the log still goes back to its first entry.
absl::StatusOr<bool> ReadEtcdPuts(
    const std::filesystem::path& folder,
    absl::FunctionRef<void(const std::string& key, const std::string& value)> take);

// Appends what etcd would have if a leader had sent it these entries, and had committed up to that
// index. They replace any others at their indexes. The member must not be running. Returns where
// its log then ends.
absl::StatusOr<EtcdLogEnd> AppendEtcdEntries(const std::filesystem::path& folder,
                                             std::span<const std::string> entries,
                                             uint64_t committed);

// Appends what etcd would have if a leader of that term had removed a member, and had committed the
// whole log. The member whose log it is must not be running.
absl::Status AppendEtcdRemoval(const std::filesystem::path& folder, uint64_t term, uint64_t member);

// Appends what etcd would have if a leader had sent it the snapshot that ends there, whose files
// must be in place. The member must not be running. It does nothing unless the log is shorter.
absl::Status AppendEtcdSnapshot(const std::filesystem::path& folder, EtcdLogEnd last);

// Appends what etcd would have on hearing of a later term. The member must not be running. It does
// nothing if there is no log, or if the log has reached that term.
absl::Status RaiseEtcdTerm(const std::filesystem::path& folder, uint64_t term);

}  // namespace coppice::tree
