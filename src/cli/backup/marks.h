#pragma once

// What backups and restores note in a fleet, so that a backup can tell a cluster that the fleet has
// given up from one that it has lost, or has yet to be given back.

#include <array>

#include "base/mutex.h"
#include "cli/backup/folder.h"
#include "cli/client.h"

namespace coppice::cli {

// The two lists of an index. A restore brings back the first, or both.
enum class Shelf { kCurrent, kRetired };

// Sets a mark that no other restore has, and returns its name.
absl::StatusOr<std::string> MarkStartOfRestore(const Client& client);
// Once these clusters have been restored, sets a mark that the fleet cannot have without them, and
// returns its name. FailedPrecondition if it may have lost any.
absl::StatusOr<std::string> MarkEndOfRestore(const Client& client, const std::string& start_mark,
                                             const std::set<std::string>& ids);
// FailedPrecondition if the fleet has lost that mark.
absl::Status CheckRestoreHasLasted(const Client& client, const std::string& end_mark);

absl::Status MarkRestoreBegun(const Client& client, Shelf shelf);
// The fleet has every cluster on that shelf of the index that has this hash.
absl::Status MarkRestoreFinished(const Client& client, Shelf shelf, const std::string& index_hash);

// Whether the fleet made the backup, and has not gone back to before then.
absl::StatusOr<bool> HasMarkOf(const Client& client, const backup::Index& index);

// Of the restores of one shelf since the folder's last backup.
enum class Restores {
  kNone,
  kFinished,    // The latest brought all of it back.
  kUnfinished,  // The latest was interrupted, is under way, or was of another backup.
};

// How a fleet stands to a folder's last backup.
struct Standing {
  bool continues_series = false;  // It made that backup, and has not gone back to before then.
  Restores of_current = Restores::kNone;
  Restores of_retired = Restores::kNone;
  bool is_unmarked = false;  // That backup set no mark, so the fleet may have gone back unseen.
  // The fleet has not gone back since these marks were read or last renewed. Otherwise it may have.
  bool has_lasted = false;
};

absl::Status FleetWentBack();  // During a backup.

// Marks that a backup sets before and after each batch of saves. If no host restarted between those
// two, the fleet had those states when it took the second mark. If it has lost no mark since, it
// still has them. So a later save descends from them, though hosts have restarted. Thread-safe.
//
// Two names take turns. Each step sets one, and checks that the other is as the last step left it.
class SaveTrail {
 public:
  struct Counts {
    int lost_marks = 0;  // Steps that found that the fleet had gone back.
    int restarts = 0;    // Steps before which it may have.
    bool operator==(const Counts&) const = default;
  };

  SaveTrail();
  absl::StatusOr<Counts> Step(const Client& client);

 private:
  Mutex mutex_;
  std::array<std::string, 2> names_ ABSL_GUARDED_BY(mutex_);  // The last one set comes first.
  int64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;              // Of that one.
  Counts counts_ ABSL_GUARDED_BY(mutex_);
};

// The marks of one backup.
class BackupMarks {
 public:
  // Call it before the fleet's clusters are listed.
  static absl::StatusOr<BackupMarks> Read(const Client& client, const BackupFolder& folder);
  // Whether, as of Read, the fleet's latest restore had brought back the folder's whole backup.
  bool HasRestored(const BackupFolder& folder) const;
  // Call it after they have been listed for the last time. It fills in the series and the marks of
  // `next`, which must have its fleet's id. FailedPrecondition if the fleet has gone back to before
  // Read, or before the last Renew.
  absl::StatusOr<Standing> Renew(const Client& client, const BackupFolder& folder,
                                 backup::Index& next);

 private:
  v1::BackupMarksReply at_start_;
  std::string start_mark_;  // A fleet that lacks it has gone back in time during this backup.
};

}  // namespace coppice::cli
