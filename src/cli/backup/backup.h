#pragma once

#include <map>
#include <string>

#include "cli/backup/folder.h"
#include "cli/client.h"

namespace coppice::cli {

// By id, what is wrong with a cluster.
using Problems = std::map<std::string, std::string>;

struct BackupOutcome {
  uint64_t copied_bytes = 0;
  size_t dropped = 0;
  Problems unsaved;  // What the last backup had of these is kept.
};
// Makes the folder hold the fleet's protected clusters. After an error it holds its last backup.
// Its other clusters are retired, or with `prune` dropped, unless the new backup is partial.
absl::StatusOr<BackupOutcome> BackUp(const Client& client, BackupFolder& folder, bool prune,
                                     Meter& meter);

struct RestoreOutcome {
  uint64_t copied_bytes = 0;
  std::vector<std::string> restored;
  std::vector<std::string> present;  // An earlier run had restored these.
  std::vector<std::string> paused;   // Those of `restored` that there was no room to run.
};
// The clusters must be whole in the folder. After an error, another call goes on with the rest.
absl::StatusOr<RestoreOutcome> RestoreClusters(const Client& client, const BackupFolder& folder,
                                               SavedClusters clusters, bool paused, Meter& meter);

}  // namespace coppice::cli
