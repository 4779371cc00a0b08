#include "cli/backup/recordings.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "base/fault_point.h"
#include "cli/backup/transfer.h"
#include "cli/recording_folder.h"
#include "tree/recordings.h"

namespace coppice::cli {
namespace {

constexpr size_t kAnswersPerCopy = 256;
constexpr int kPiecesPerCopy = 512;  // Beyond these, no further answer joins a copy.
// A copy comes up short if a host is lost meanwhile, or meets damage.
constexpr size_t kCopiesPerRecording = 3;

using Downloads = std::span<const v1::Download>;

// Takes from the front of `rest` as many as are copied together.
Downloads TakeSome(Downloads& rest) {
  size_t count = 0;
  for (int pieces = 0; count < std::min(rest.size(), kAnswersPerCopy) && pieces < kPiecesPerCopy;) {
    pieces += rest[count++].pieces_size();
  }
  return std::exchange(rest, rest.subspan(count)).first(count);
}

std::string PiecesOf(Downloads downloads) {
  std::string roots;
  for (const v1::Download& download : downloads) {
    for (const std::string& piece : download.pieces()) roots += piece;
  }
  return roots;
}

// Adds to `whole` those whose bodies the folder has afterwards.
absl::Status CopyBodies(const Client& client, const BackupFolder& folder, Downloads rest,
                        std::vector<v1::Download>& whole, Meter& meter) {
  while (!rest.empty()) {
    const Downloads some = TakeSome(rest);
    const auto is_whole = [&](const v1::Download& each) { return folder.CheckWhole(each).ok(); };
    if (!std::ranges::all_of(some, is_whole)) {
      RETURN_IF_ERROR(Download(client, PiecesOf(some), SinkOf(folder.store()), meter));
    }
    std::ranges::copy_if(some, std::back_inserter(whole), is_whole);
    FaultPoint("backup.bodies_copied");
  }
  return absl::OkStatus();
}

absl::Status SaveRecording(const Client& client, const BackupFolder& folder,
                           const std::string& name, RecordingsHarvest& harvest, Meter& meter) {
  for (size_t copies = 0; copies < kCopiesPerRecording; ++copies) {
    const absl::StatusOr<std::vector<v1::Download>> downloads = ListDownloads(client, name);
    if (absl::IsNotFound(downloads.status())) {
      harvest.unfinished.insert(name);
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(downloads.status());
    std::vector<v1::Download>& whole = harvest.saved[name] = {};
    RETURN_IF_ERROR(CopyBodies(client, folder, *downloads, whole, meter));
    if (whole.size() == downloads->size()) return absl::OkStatus();
  }
  harvest.unfinished.insert(name);
  harvest.unsaved[ProblemNameOf(name)] = "no host sent the bodies of some of its answers";
  return absl::OkStatus();
}

// Returns how many of them the fleet has other answers to.
absl::StatusOr<size_t> AddAt(const Client& host, const BackupFolder& folder,
                             const std::string& name, Downloads downloads, Meter& meter) {
  if (const std::string roots = PiecesOf(downloads); !roots.empty()) {
    RETURN_IF_ERROR(
        Upload(std::bind_front(&Store::ReadSound, &folder.store()), roots, host, meter));
  }
  v1::AddToRecordingRequest request;
  request.set_name(name);
  request.mutable_downloads()->Assign(downloads.begin(), downloads.end());
  ASSIGN_OR_RETURN(const auto added, host.Call(&Stub::AddToRecording, request));
  return added.conflicts_size();
}

}  // namespace

absl::StatusOr<RecordingsHarvest> SaveRecordings(const Client& client, const BackupFolder& folder,
                                                 Meter& meter) {
  ASSIGN_OR_RETURN(const v1::RecordingsReply reply, client.Call(&Stub::Recordings, {}));
  RecordingsHarvest harvest;
  for (const v1::RecordingsReply::Recording& each : reply.recordings()) {
    RETURN_IF_ERROR(SaveRecording(client, folder, each.name(), harvest, meter));
  }
  return harvest;
}

absl::StatusOr<RestoredRecordings> RestoreRecordings(const Client& client,
                                                     const BackupFolder& folder,
                                                     SavedAnswers answers,
                                                     const std::vector<std::string>& addresses,
                                                     Meter& meter) {
  // A folder also keeps what its fleet no longer had, so it may have more than a fleet takes.
  std::ranges::stable_sort(answers, {}, &backup::SavedAnswer::state);
  RestoredRecordings restored;
  restored.left_out = answers.size() - std::min(answers.size(), tree::Recordings::kMaxAnswers);
  std::map<std::string, std::vector<v1::Download>> recordings;
  for (const backup::SavedAnswer& each :
       std::span(answers).first(answers.size() - restored.left_out)) {
    recordings[each.recording()].push_back(each.download());
  }
  restored.recordings = recordings.size();

  size_t failures = 0;
  const auto add = [&](const std::string& name, Downloads some) -> absl::StatusOr<size_t> {
    for (size_t tries = 1;; ++tries, ++failures) {
      const Client host = failures == 0 || addresses.empty()
                              ? client.At("")
                              : client.Via(addresses[(failures - 1) % addresses.size()]);
      absl::StatusOr<size_t> conflicts = AddAt(host, folder, name, some, meter);
      if (conflicts.ok() || tries > addresses.size()) return conflicts;
      RETURN_IF_ERROR(client.Call(&Stub::Environments, {}).status());
    }
  };
  for (const auto& [name, downloads] : recordings) {
    for (Downloads rest = downloads; !rest.empty();) {
      ASSIGN_OR_RETURN(const size_t conflicts, add(name, TakeSome(rest)));
      restored.conflicts += conflicts;
    }
  }
  return restored;
}

}  // namespace coppice::cli
