#include "host/fleet/move_rounds.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace coppice {
namespace {

// Pages catch up faster than a replay with a cluster that computes all the time. But a diff repeats
// the last one, so a round is shorter only if the one before had to send many pages outside it.
constexpr int64_t kShortRoundOfPagesMs = 4000;
constexpr uint64_t kSmallRoundOfPagesBytes = 64_MiB;
constexpr int64_t kShortRoundOfReplayMs = 40;
constexpr int64_t kLongestLastRoundMs = 500;
constexpr size_t kMostRounds = 8;
// A round that takes this part of the time of the last shows that the other host is not gaining.
constexpr double kStalemate = 0.8;
// One command of the cluster's is enough for that, and to give up wastes all that was sent.
constexpr int kMostSetbacks = 3;
constexpr int64_t kCheapRoundMs = 2000;

bool HasGained(const std::vector<int64_t>& rounds_ms) {
  return rounds_ms.size() == 1 || rounds_ms.back() <= kStalemate * rounds_ms[rounds_ms.size() - 2];
}

}  // namespace

bool MoveRounds::NotePages(std::chrono::milliseconds took, uint64_t sent_bytes) {
  pages_ms_.push_back(took.count());
  return took.count() >= kShortRoundOfPagesMs && sent_bytes >= kSmallRoundOfPagesBytes &&
         HasGained(pages_ms_) && pages_ms_.size() < kMostRounds;
}

bool MoveRounds::NoteReplay(std::chrono::milliseconds took) {
  replays_ms_.push_back(took.count());
  const bool has_gained = HasGained(replays_ms_);
  if (HasConverged()) {
    return has_gained && took.count() >= kShortRoundOfReplayMs && replays_ms_.size() < kMostRounds;
  }
  const bool diverges = took.count() >= std::max(replays_ms_.front(), kCheapRoundMs);
  return has_gained || (!diverges && ++setbacks_ <= kMostSetbacks);
}

bool MoveRounds::HasConverged() const {
  return replays_ms_.empty() || replays_ms_.back() <= kLongestLastRoundMs;
}

std::string MoveRounds::ListPages() const {
  return fmt::format("[{}]", fmt::join(pages_ms_, ", "));
}

std::string MoveRounds::ListReplays() const {
  return fmt::format("[{}]", fmt::join(replays_ms_, ", "));
}

}  // namespace coppice
