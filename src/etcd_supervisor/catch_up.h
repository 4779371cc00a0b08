#pragma once

// What a member that is not running takes from the others' folders, and checks against them.

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "etcd_supervisor/election_state.h"
#include "etcd_supervisor/etcd_snapshot.h"

namespace coppice::tree {

inline constexpr char kTwoHistories[] =
    "The logs of etcd's members are of two histories, as when etcd has run on old disks and only "
    "some have been given the right ones. Stop all the members, and give each its right disk, or "
    "an empty folder if it has none.";

// The other members that were heard. Each call waits for the one with that index.
struct OtherMembers {
  std::vector<std::string> addresses;
  std::vector<ElectionState> states;
  // As ReadEtcdEntries and ReadEtcdSnapshotPart.
  std::function<absl::StatusOr<std::vector<std::string>>(size_t, uint64_t after, EtcdLogEnd last)>
      read_entries;
  std::function<absl::StatusOr<EtcdSnapshotPart>(size_t, uint64_t offset_bytes)> read_snapshot;
};

// Makes `folder` that of a member which was sent the snapshot of one with the longest log. It takes
// only a database that is whole, and that no other member's contradicts unless a third bears it
// out. DataLoss if there is none, and Aborted if the databases keep changing.
absl::Status CopyAuditedSnapshot(const std::filesystem::path& folder, const ElectionState& member,
                                 const OtherMembers& others);

// Appends what the log in `folder` lacks of the longest, and holds `disk` for each write. What it
// has copied stays if it fails. `before_writing`, if given, must succeed before the log changes.
// FailedPrecondition if the two logs have different entries under the same terms.
absl::Status CopyMissingEntries(const std::filesystem::path& folder, const OtherMembers& others,
                                Mutex& disk, std::function<absl::Status()> before_writing = {});

// Whether the others, where their terms say that they have the last entries of `log`, were seen to.
// Terms can recur: in foundings from one image, and after resumptions under an earlier release.
bool HaveSameEntries(const std::filesystem::path& folder, const EtcdLog& log,
                     const OtherMembers& others);

}  // namespace coppice::tree
