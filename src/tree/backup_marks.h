#pragma once

// Backups and restores leave marks in etcd: keys with no value, whose revisions give their order.
// An etcd that goes back in time takes its marks along, which is how a backup can tell.

#include <map>
#include <span>
#include <string>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

inline constexpr char kRestoreBegunMark[] = "restore-current";

using BackupMarks = std::map<std::string, int64_t>;  // Each one's revision, by its name.

absl::StatusOr<BackupMarks> ReadBackupMarks(Etcd& etcd);
// Sets them, and deletes the oldest of those `present` if there would be too many.
void PlanBackupMarks(const Tree& tree, const BackupMarks& present,
                     std::span<const std::string> names, Writes& writes);

// Each kRestoreBegunMark that is set so also names a restore: "REVISION:TOKEN", with a random
// token. This gives the latest name, or an empty one.
std::string LatestRestore(const Tree& tree);
// Whether a cluster's life may have begun in a later restore than the named one. So it may if the
// name is unknown, as it is in a fleet that has gone back in time.
bool MayFollowRestore(const Tree& tree, uint64_t life, const std::string& name);

}  // namespace coppice::tree
