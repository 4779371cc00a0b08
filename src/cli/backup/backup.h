#pragma once

#include <functional>
#include <string>

#include "cli/backup/folder.h"
#include "cli/backup/next_index.h"
#include "cli/client.h"

namespace coppice::cli {

struct BackupOutcome {
  std::vector<std::string> saved;
  std::vector<std::string> recordings;  // Those that the fleet has.
  uint64_t copied_bytes = 0;
  size_t dropped = 0;
  Problems unsaved;  // What the last backup had of these is kept.
  Problems damaged;  // In the folder, and the fleet has nothing to mend them with.
};
// Makes the folder hold the fleet's protected clusters and its recordings. After an error it has
// lost nothing. next_index.h and next_answers.h say what becomes of the rest that it had.
absl::StatusOr<BackupOutcome> BackUp(const Client& client, BackupFolder& folder,
                                     const Deletions& deletions, Meter& meter);

struct RestoreOutcome {
  uint64_t copied_bytes = 0;
  std::vector<std::string> restored;
  std::vector<std::string> present;  // An earlier run had restored these.
  std::vector<std::string> paused;   // Those of `restored` that there was no room to run.
};
// The clusters must be whole in the folder. After an error, another call goes on with the rest.
// It calls `once_accepted` when the fleet has agreed to the restore, before any cluster is back,
// with the addresses of the hosts that can be given blobs.
using OnAccepted = std::function<absl::Status(const std::vector<std::string>& addresses)>;
absl::StatusOr<RestoreOutcome> RestoreClusters(const Client& client, const BackupFolder& folder,
                                               SavedClusters clusters, bool paused, Meter& meter,
                                               const OnAccepted& once_accepted);

}  // namespace coppice::cli
