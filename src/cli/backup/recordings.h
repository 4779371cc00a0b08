#pragma once

// The recordings of downloads in a backup. Each is an export, in the backup's recordings/NAME.kept.

#include <filesystem>

#include "cli/backup/next_index.h"
#include "cli/client.h"

namespace coppice::cli {

struct RecordingsOutcome {
  std::vector<std::string> names;  // Of those that are whole.
  Problems problems;               // By "recording NAME".
};

// Only with `prune` does it delete what the fleet no longer has.
absl::StatusOr<RecordingsOutcome> BackUpRecordings(const Client& client,
                                                   const std::filesystem::path& backup, bool prune);
RecordingsOutcome CheckRecordings(const std::filesystem::path& backup);
// `names` are from CheckRecordings. Returns how many answers stay as the fleet had them instead.
absl::StatusOr<size_t> RestoreRecordings(const Client& client, const std::filesystem::path& backup,
                                         const std::vector<std::string>& names);

}  // namespace coppice::cli
