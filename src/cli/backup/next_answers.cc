#include "cli/backup/next_answers.h"

#include <map>
#include <utility>

#include "tree/tree_store.h"

namespace coppice::cli {
namespace {

using backup::SavedAnswer;

// It keeps the user's name, which ends at a colon, and stays within 64 letters after that.
std::string NameForDisplaced(const std::string& recording, const std::string& id) {
  constexpr size_t kLongestName = 64;
  const size_t own_name = recording.find(':') + 1;  // Zero if it is no user's.
  return recording.substr(0, own_name + kLongestName - id.size() - 1) + "." + id;
}

}  // namespace

void FillNextAnswers(const backup::Index& last, const RecordingsHarvest& harvest,
                     const Standing& standing, const Deletions& asked, backup::Index& next) {
  std::map<std::pair<std::string, std::string>, const v1::Download*> in_fleet;
  for (const auto& [name, downloads] : harvest.saved) {
    for (const v1::Download& download : downloads) {
      in_fleet[{name, download.key()}] = &download;
      SavedAnswer& answer = *next.add_answers();
      answer.set_recording(name);
      *answer.mutable_download() = download;
    }
  }
  const bool may_be_lost = !standing.continues_series || standing.is_unmarked ||
                           !standing.has_lasted || standing.of_current != Restores::kNone;
  std::map<std::string, std::string> new_names;
  for (SavedAnswer earlier : last.answers()) {
    const std::string name = earlier.recording();
    const auto found = in_fleet.find({name, earlier.download().key()});
    const bool is_displaced = found != in_fleet.end();
    if (is_displaced &&
        found->second->SerializeAsString() == earlier.download().SerializeAsString()) {
      continue;
    }
    const bool is_unknown = !is_displaced && harvest.unfinished.contains(name);
    if (earlier.state() == SavedAnswer::CURRENT && (may_be_lost || !is_unknown)) {
      earlier.set_state(may_be_lost ? SavedAnswer::HELD : SavedAnswer::RETIRED);
    }
    const bool is_pruned = asked.prune && earlier.state() == SavedAnswer::RETIRED;
    if (!is_unknown && (is_pruned || asked.drop.contains(name))) continue;
    if (is_displaced) {
      const auto named = new_names.try_emplace(name, NameForDisplaced(name, tree::NewClusterId()));
      earlier.set_recording(named.first->second);
      earlier.set_former_recording(name);
    }
    *next.add_answers() = std::move(earlier);
  }
}

Problems ListHeldRecordings(const backup::Index& index) {
  Problems held;
  for (const SavedAnswer& answer : index.answers()) {
    if (answer.state() != SavedAnswer::HELD) continue;
    held[ProblemNameOf(answer.recording())] =
        answer.former_recording().empty()
            ? "the fleet lacks some of its answers, and may have lost them"
            : fmt::format("it has answers that were in {}, where the fleet now has others",
                          answer.former_recording());
  }
  return held;
}

}  // namespace coppice::cli
