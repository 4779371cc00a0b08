#pragma once

// Copies the recordings of downloads into a backup, and back. The index has each answer, and the
// store has the pieces of its body. next_answers.h decides which answers a backup lets go of.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/backup/folder.h"
#include "cli/client.h"

namespace coppice::cli {

// What one backup found of the fleet's recordings.
struct RecordingsHarvest {
  std::map<std::string, std::vector<v1::Download>> saved;  // By recording. Their bodies are whole.
  std::set<std::string>
      unfinished;    // Those that could not all be saved, or were removed meanwhile.
  Problems unsaved;  // By ProblemNameOf.
};
absl::StatusOr<RecordingsHarvest> SaveRecordings(const Client& client, const BackupFolder& folder,
                                                 Meter& meter);

struct RestoredRecordings {
  size_t recordings = 0;
  size_t conflicts = 0;  // Answers that stay as the fleet had them.
  size_t left_out = 0;   // Answers that the old fleet had lost or removed, and that do not fit.
};
// The answers must be whole in the folder. It tries the hosts at `addresses` in turn.
absl::StatusOr<RestoredRecordings> RestoreRecordings(const Client& client,
                                                     const BackupFolder& folder,
                                                     SavedAnswers answers,
                                                     const std::vector<std::string>& addresses,
                                                     Meter& meter);

}  // namespace coppice::cli
