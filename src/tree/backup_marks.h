#pragma once

// Backups and restores leave marks in etcd: keys with no value, whose revisions give their order.
// An etcd that goes back in time takes its marks along, which is how a backup can tell.

#include <map>
#include <span>
#include <string>

#include "tree/etcd.h"

namespace coppice::tree {

inline constexpr char kRestoreBegunMark[] = "restore-current";

using BackupMarks = std::map<std::string, int64_t>;  // Each one's revision, by its name.

absl::StatusOr<BackupMarks> ReadBackupMarks(Etcd& etcd);
// Sets them, and deletes the oldest of those `present` if there would be too many.
void PlanBackupMarks(const BackupMarks& present, std::span<const std::string> names,
                     Writes& writes);

}  // namespace coppice::tree
