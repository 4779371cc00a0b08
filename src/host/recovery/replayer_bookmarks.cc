// Replays that go on from a cut which the caller holds, and so need no checkpoint.

#include "base/fault_point.h"
#include "host/recovery/replayer.h"
#include "tree/input_log.h"

namespace coppice {

Replayer::Bookmark Replayer::SetBookmark(const tree::Life& life, LoadedCut cut) {
  std::erase_if(bookmarks_, [](const auto& entry) { return entry.second.expired(); });
  if (BugPlanted("move.leave_tasks_behind")) cut.tasks = {};
  Bookmark bookmark = std::make_shared<const LoadedCut>(std::move(cut));
  bookmarks_[life] = bookmark;
  return bookmark;
}

absl::StatusOr<LoadedCut> Replayer::PlayOn(const tree::Life& life, LoadedCut from,
                                           const tree::Position& until,
                                           const StillWanted& still_wanted) {
  const uint64_t first = from.position.inputs();
  if (tree::KeyOf(from.position) > tree::KeyOf(until) || first > until.inputs()) {
    return absl::InvalidArgumentError("a replay cannot go backwards");
  }
  Segment segment{.life = life, .end = until};
  segment.end.clear_digest();
  if (until.has_digest()) segment.digest = until.digest();
  if (first < until.inputs()) {
    ASSIGN_OR_RETURN(std::vector<tree::GivenInput> inputs,
                     WithEtcd([&] { return journal_.ReadInputs(life.id, first, until.inputs()); }));
    RETURN_IF_ERROR(journal_.CheckNotReplaced(life));
    if (first + inputs.size() < until.inputs()) {
      return absl::UnavailableError(
          fmt::format("input {} of cluster {} is not in the journal", first, life.id));
    }
    for (tree::GivenInput& given : inputs) segment.inputs.push_back(std::move(given.input));
  }
  if (BugPlanted("move.slow_replay")) {
    Sleep(3 * std::chrono::nanoseconds(until.instant_ns() - from.position.instant_ns()) +
          std::chrono::milliseconds(600));
  }
  // It chases a cluster that runs, or has stopped for it, so neighbours that lag must not outrank
  // it.
  return Play(segment, std::move(from),
              {.life = life, .overdue = true, .still_wanted = still_wanted}, until.instant_ns());
}

// Any failure only means that the caller must replay from a checkpoint.
std::optional<LoadedCut> Replayer::FromBookmark(const std::shared_ptr<EngineLink>& engine,
                                                const Goal& goal) {
  const auto found = bookmarks_.find(goal.life);
  if (goal.until || found == bookmarks_.end()) return std::nullopt;
  const Bookmark bookmark = found->second.lock();
  bookmarks_.erase(found);
  if (bookmark == nullptr || bookmark->cut->engine() != engine) return std::nullopt;

  const auto horizon = WithEtcd([&] { return journal_.Horizon(goal.life.id); });
  if (!horizon.ok()) return std::nullopt;
  absl::StatusOr<LoadedCut> reached = PlayOn(goal.life, *bookmark, *horizon, goal.recovery);
  return reached.ok() ? std::optional(*std::move(reached)) : std::nullopt;
}

}  // namespace coppice
