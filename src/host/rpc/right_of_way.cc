#include "host/rpc/right_of_way.h"

#include <algorithm>

namespace coppice {
namespace {

// Clients that only take turns at a cluster are overtaken once or twice, and need no help.
constexpr uint32_t kOvertakingsBeforeTurn = 2;
// A turn doubles with each further overtaking, since a large request may take long to arrive. The
// longest is what a client that dies can cost the others.
constexpr std::chrono::seconds kFirstTurn{1};
constexpr uint32_t kMostTurnDoublings = 5;
constexpr std::chrono::milliseconds kLookAtTurnsEvery{50};

}  // namespace

absl::Status RightOfWay::GiveWay(Ids ids, const tree::Attempt& attempt,
                                 WallClock::time_point arrived) {
  const auto is_anothers = [&](const tree::ClusterId& id) {
    const auto found = turns_.find(id);
    if (found == turns_.end()) return false;
    const Turn& turn = found->second;
    return !turn.IsFor(attempt) && turn.began < arrived && WallClock::now() < turn.until;
  };
  const auto is_clear = [&] { return std::ranges::none_of(ids, is_anothers); };
  while (!turns_.empty() && !turn_ended_.AwaitFor(kLookAtTurnsEvery, is_clear)) {
    if (attempt.caller_has_gone && *attempt.caller_has_gone) {
      return absl::UnavailableError("The request's caller went while it waited for its turn.");
    }
  }
  return absl::OkStatus();
}

void RightOfWay::NoteOutcome(Ids ids, const tree::Attempt& attempt, WallClock::time_point arrived,
                             const absl::Status& outcome) {
  const WallClock::time_point now = WallClock::now();
  const auto is_over = [&](const auto& entry) {
    return entry.second.IsFor(attempt) || entry.second.until <= now;
  };
  if (std::erase_if(turns_, is_over) > 0) turn_ended_.Notify();
  if (!tree::WasOvertaken(outcome) || attempt.overtakings < kOvertakingsBeforeTurn) return;
  const uint32_t doublings =
      std::min(attempt.overtakings - kOvertakingsBeforeTurn, kMostTurnDoublings);
  const Turn turn{attempt.client, attempt.request_id, attempt.overtakings, now,
                  now + kFirstTurn * (1 << doublings)};
  for (const tree::ClusterId& id : ids) {
    // Of those that waited together, the one that has been overtaken most goes next.
    Turn& next = turns_.try_emplace(id, turn).first->second;
    if (next.began > arrived && next.overtakings < turn.overtakings) next = turn;
  }
}

}  // namespace coppice
