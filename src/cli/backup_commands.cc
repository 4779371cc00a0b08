// Carrying clusters out of a fleet, and a backup's into another. `backup` and `restore` may be
// killed at any moment, so neither handles Ctrl-C.

#include <absl/time/time.h>

#include "base/size.h"
#include "cli/backup/backup.h"
#include "cli/backup/hand_over.h"
#include "cli/backup/next_answers.h"
#include "cli/backup/recordings.h"
#include "cli/backup/transfer.h"
#include "cli/command_line.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

constexpr size_t kMostProblemsShown = 10;

std::string ListProblems(const Problems& problems) {
  std::string lines;
  for (size_t shown = 0; const auto& [id, why] : problems) {
    if (shown++ == kMostProblemsShown) {
      return lines + fmt::format("  and {} more\n", problems.size() - kMostProblemsShown);
    }
    lines += fmt::format("  {}: {}\n", id, Printable(why));
  }
  return lines;
}

Problems HeldIn(const backup::Index& index) {
  Problems held = ListHeldRecordings(index);
  for (const auto& [id, note] : index.notes()) {
    const std::string why = WhyHeld(note);
    if (!why.empty() && !index.missing().contains(id)) held[id] = why;
  }
  return held;
}

void AddFolder(CLI::App& app, std::string& path, const std::string& description) {
  app.add_option("FOLDER", path, description)->required()->check([](const std::string& name) {
    return name.empty() ? "the folder's name is empty" : "";
  });
}

struct BackupCommand {
  void Declare(CLI::App& app) {
    AddFolder(app, path, "New, empty, or an earlier backup");
    app.add_flag("--prune", prune,
                 "Delete from the backup the clusters that are no longer protected");
    app.add_option("--drop", drop,
                   "Delete these clusters or recordings from the backup, even if it holds them")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("ID,...");
  }
  absl::Status Run(Invocation& invocation) const { return WithApiReason(Write(invocation)); }

  absl::Status Write(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(BackupFolder folder, BackupFolder::OpenToWrite(path));
    Meter meter;
    ASSIGN_OR_RETURN(const BackupOutcome outcome,
                     BackUp(client, folder, {prune, {drop.begin(), drop.end()}}, meter));

    const std::vector<std::string>& ids = outcome.saved;
    const uint64_t bytes = folder.store().usage().disk_bytes;
    std::string text = fmt::format("Backed up {} to {}. Copied {}, and it now takes {}.\n",
                                   Count(ids.size(), "protected cluster"), path,
                                   FormatSize(outcome.copied_bytes), FormatSize(bytes));
    if (!outcome.recordings.empty()) {
      text +=
          fmt::format("Beside those it has {}.\n", Count(outcome.recordings.size(), "recording"));
    }
    if (outcome.dropped > 0) {
      text += fmt::format("Dropped {}, no longer protected.\n", Count(outcome.dropped, "cluster"));
    }
    const size_t retired = folder.index().retired_size();
    const Problems held = HeldIn(folder.index());
    const size_t given_up = std::ranges::count_if(folder.index().retired(), [&](const auto& each) {
      return !held.contains(each.cluster().id());
    });
    if (given_up > 0) {
      text += fmt::format("It also keeps {}, no longer protected. `--prune` deletes those.\n",
                          Count(given_up, "retired cluster"));
    }
    if (!held.empty()) {
      const size_t recordings = ListHeldRecordings(folder.index()).size();
      text += fmt::format("It holds {}{} that only `--drop` deletes:\n{}",
                          Count(held.size() - recordings, "cluster"),
                          recordings > 0 ? " and " + Count(recordings, "recording") : "",
                          ListProblems(held));
    }
    if (!outcome.damaged.empty()) {
      invocation.exit_code = 1;
      text += "These parts of earlier backups are damaged, so no pack was deleted:\n" +
              ListProblems(outcome.damaged) + "Put their packs back, or `--drop` them.\n";
    }
    if (!outcome.unsaved.empty()) {
      invocation.exit_code = 1;
      text += "The backup is partial. Of these it has only what the last one had:\n" +
              ListProblems(outcome.unsaved) + "Mend or unprotect them, and back up again.\n";
    }
    invocation.Report({{"folder", path},
                       {"clusters", ids},
                       {"recordings", outcome.recordings},
                       {"bytes", bytes},
                       {"copied_bytes", outcome.copied_bytes},
                       {"dropped", outcome.dropped},
                       {"retired", retired},
                       {"held", held},
                       {"damaged", outcome.damaged},
                       {"problems", outcome.unsaved}},
                      text);
    return absl::OkStatus();
  }

  std::string path;
  // Gain: the room of clusters that are no longer protected. Off because the backup may have their
  // last copies. Turn it on once they are known not to be needed (journal/backups.md).
  bool prune = false;
  std::vector<std::string> drop;
};

struct RestoreCommand {
  void Declare(CLI::App& app) {
    AddFolder(app, path, "Made by `backup`");
    app.add_flag("--paused", paused, "Hold every cluster still until `resume`");
    app.add_flag("--all", with_retired,
                 "Also the retired clusters, which only earlier backups took");
    app.add_flag("--check", only_check, "Only read the backup, and say whether it is whole");
    app.add_flag("--salvage", salvage, "Restore what is whole of a damaged or partial backup")
        ->excludes("--check");
  }
  absl::Status Run(Invocation& invocation) const { return WithApiReason(Read(invocation)); }

  absl::Status Read(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const BackupFolder folder, BackupFolder::OpenToRead(path));
    const absl::StatusOr<Client> client = invocation.Connect();
    if (!only_check) RETURN_IF_ERROR(client.status());
    Meter meter;
    RETURN_IF_ERROR(folder.Scrub(meter));
    Problems problems;
    for (const auto& [id, why] : folder.index().missing())
      problems[id] = "it was not saved: " + why;
    // A check answers for all that the folder keeps.
    const Problems damaged = folder.FindDamaged(with_retired || only_check);
    for (const auto& [id, why] : damaged) problems[id] = why;
    if (!folder.index_fault().ok()) problems["index"] = std::string(folder.index_fault().message());
    SavedClusters whole = folder.Clusters(with_retired);
    std::erase_if(whole, [&](const auto& each) { return damaged.contains(each.cluster().id()); });
    if (!problems.empty() && !salvage) {
      return absl::DataLossError(
          fmt::format("The backup in {} is damaged or partial, so nothing was restored:\n{}Use "
                      "another copy, or "
                      "`--salvage` to restore the {} that it has whole.",
                      path, ListProblems(problems), Count(whole.size(), "cluster")));
    }
    const std::string made =
        absl::FormatTime("%Y-%m-%d %H:%M:%S UTC",
                         absl::FromUnixMillis(folder.index().made_unix_ms()), absl::UTCTimeZone());
    if (only_check) {
      Json clusters = Json::array();
      for (const v1::SavedCluster& each : whole) clusters.push_back(ToJson(each.cluster()));
      invocation.Report({{"made", made}, {"clusters", clusters}, {"held", HeldIn(folder.index())}},
                        fmt::format("The backup of {} is whole, and has {}.\n", made,
                                    Count(whole.size(), "cluster")));
      return absl::OkStatus();
    }
    // A cluster may ask for a download as soon as it is back.
    const auto restore_recordings = [&](const std::vector<std::string>& addresses) -> absl::Status {
      SavedAnswers answers = folder.Answers(with_retired);
      std::erase_if(answers,
                    [&](const auto& it) { return !folder.CheckWhole(it.download()).ok(); });
      ASSIGN_OR_RETURN(const RestoredRecordings restored,
                       RestoreRecordings(*client, folder, std::move(answers), addresses, meter));
      Report(restored);
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(const auto outcome,
                     RestoreClusters(*client, folder, whole, paused, meter, restore_recordings));
    Report(invocation, made, outcome, problems);
    if (const size_t retired = folder.index().retired_size(); retired > 0 && !with_retired) {
      Progress(
          fmt::format("The backup also has {}: see `--all`.", Count(retired, "retired cluster")));
    }
    return absl::OkStatus();
  }

  static void Report(const RestoredRecordings& restored) {
    if (restored.recordings == 0) return;
    Progress(fmt::format("Restored {}.", Count(restored.recordings, "recording")));
    if (restored.conflicts > 0) {
      Progress(fmt::format("The fleet keeps its own, different answers to {}.",
                           Count(restored.conflicts, "download")));
    }
    if (restored.left_out > 0) {
      Progress(fmt::format("Left out {} that the old fleet no longer had. A fleet takes no more.",
                           Count(restored.left_out, "answer")));
    }
  }

  static void Report(Invocation& invocation, const std::string& made, const RestoreOutcome& outcome,
                     const Problems& problems) {
    std::string text = fmt::format("Restored {} from the backup of {}.\n",
                                   Count(outcome.restored.size(), "cluster"), made);
    if (!outcome.present.empty()) {
      text += fmt::format("The fleet had {} already, left unchanged.\n", outcome.present.size());
    }
    if (!outcome.paused.empty()) {
      text += fmt::format("Paused {} that the fleet has no room to run. Use `coppice resume`.\n",
                          outcome.paused.size());
    }
    if (!problems.empty()) text += "These are left out, or older:\n" + ListProblems(problems);
    invocation.Report({{"made", made},
                       {"restored", outcome.restored},
                       {"present", outcome.present},
                       {"paused", outcome.paused},
                       {"copied_bytes", outcome.copied_bytes},
                       {"problems", problems}},
                      text);
  }

  std::string path;
  bool paused = false;
  // Gain: clusters that were unprotected or pruned since an earlier backup. Off because they were
  // given up, and would come back protected. Turn it on to undo such a mistake
  // (journal/backups.md).
  bool with_retired = false;
  bool only_check = false;
  // Gain: the sound clusters of a backup that is the last copy. Off so that a part never passes for
  // the whole. Turn it on when a refusal says so (journal/backups.md).
  bool salvage = false;
};

struct SaveCommand {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("FILE", path, "Such as winner.coppice. An existing one is replaced")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Cluster found, client.Find(cluster));
    const Interruption interruption;
    const auto saved = SaveToFile(client.Until(interruption.token()), found, path);
    RETURN_IF_ERROR(WithApiReason(saved.status()));
    std::error_code ignored;
    const uint64_t bytes = std::filesystem::file_size(path, ignored);
    invocation.Report(
        {{"file", path}, {"bytes", bytes}, {"cluster", ToJson(*saved)}},
        fmt::format("Saved {} to {}, which takes {}.\n", saved->id(), path, FormatSize(bytes)));
    return absl::OkStatus();
  }

  std::string cluster;
  std::string path;
};

}  // namespace

void AddBackupCommands(CommandLine& line) {
  line.Add<SaveCommand>("save", "Write one cluster to a file, for `load`");
  line.Add<BackupCommand>("backup", "Copy every protected cluster to a folder");
  line.Add<RestoreCommand>("restore", "Bring a backup's clusters into an empty fleet");
}

}  // namespace coppice::cli
