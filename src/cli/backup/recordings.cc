#include "cli/backup/recordings.h"

#include <set>

#include "cli/recording_folder.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kFolderName[] = "recordings";
constexpr std::string_view kSuffix = ".kept";  // A recording may be named "..".

fs::path FolderOf(const fs::path& backup, const std::string& name) {
  return backup / kFolderName / (name + std::string(kSuffix));
}

std::set<std::string> NamesIn(const fs::path& backup) {
  std::set<std::string> names;
  std::error_code has_none;
  for (const fs::path& path : fs::directory_iterator(backup / kFolderName, has_none)) {
    const std::string name = path.filename();
    if (name.ends_with(kSuffix)) names.insert(name.substr(0, name.size() - kSuffix.size()));
  }
  return names;
}

}  // namespace

absl::StatusOr<RecordingsOutcome> BackUpRecordings(const Client& client, const fs::path& backup,
                                                   bool prune) {
  ASSIGN_OR_RETURN(const v1::RecordingsReply reply, client.Call(&Stub::Recordings, {}));
  RecordingsOutcome outcome;
  std::set<std::string> removed = NamesIn(backup);
  for (const v1::RecordingsReply::Recording& each : reply.recordings()) {
    removed.erase(each.name());
    const absl::Status copied =
        ExportRecording(client, each.name(), FolderOf(backup, each.name()),
                        prune ? EarlierAnswers::kDelete : EarlierAnswers::kKeep)
            .status();
    if (copied.ok()) {
      outcome.names.push_back(each.name());
    } else {
      outcome.problems["recording " + each.name()] = std::string(copied.message());
    }
  }
  if (!prune) return outcome;
  std::error_code left_for_next_time;
  for (const std::string& name : removed) {
    // In one step, so that no half of it is taken for damage.
    const fs::path doomed = backup / kFolderName / "deleted";
    fs::remove_all(doomed, left_for_next_time);
    fs::rename(FolderOf(backup, name), doomed, left_for_next_time);
    fs::remove_all(doomed, left_for_next_time);
  }
  return outcome;
}

RecordingsOutcome CheckRecordings(const fs::path& backup) {
  RecordingsOutcome outcome;
  for (const std::string& name : NamesIn(backup)) {
    if (const absl::Status whole = CheckRecordingFolder(FolderOf(backup, name)); whole.ok()) {
      outcome.names.push_back(name);
    } else {
      outcome.problems["recording " + name] = std::string(whole.message());
    }
  }
  return outcome;
}

absl::StatusOr<size_t> RestoreRecordings(const Client& client, const fs::path& backup,
                                         const std::vector<std::string>& names) {
  size_t conflicts = 0;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const RecordingCopied copied,
                     ImportRecording(client, FolderOf(backup, name), name));
    conflicts += copied.conflicts.size();
  }
  return conflicts;
}

}  // namespace coppice::cli
