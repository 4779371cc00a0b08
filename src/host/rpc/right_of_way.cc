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

absl::Status RightOfWay::GiveWay(Ids ids, const tree::Attempt& attempt) {
  const auto is_clear = [&] {
    return std::ranges::none_of(ids,
                                [&](const tree::ClusterId& id) { return IsAnothers(id, attempt); });
  };
  while (!turns_.empty() && !turn_ended_.AwaitFor(kLookAtTurnsEvery, is_clear)) {
    if (attempt.caller_has_gone && *attempt.caller_has_gone) {
      return absl::UnavailableError("The request's caller went while it waited for its turn.");
    }
  }
  return absl::OkStatus();
}

void RightOfWay::NoteOutcome(Ids ids, const tree::Attempt& attempt, const absl::Status& outcome) {
  const WallClock::time_point now = WallClock::now();
  const auto is_over = [&](const auto& entry) {
    return entry.second.IsFor(attempt) || entry.second.until <= now;
  };
  if (std::erase_if(turns_, is_over) > 0) turn_ended_.Notify();
  if (!tree::WasOvertaken(outcome) || attempt.overtakings < kOvertakingsBeforeTurn) return;
  const uint32_t doublings =
      std::min(attempt.overtakings - kOvertakingsBeforeTurn, kMostTurnDoublings);
  const Turn turn{attempt.client, attempt.request_id, now + kFirstTurn * (1 << doublings)};
  for (const tree::ClusterId& id : ids) turns_.try_emplace(id, turn);
}

bool RightOfWay::IsAnothers(const tree::ClusterId& id, const tree::Attempt& attempt) const {
  const auto turn = turns_.find(id);
  return turn != turns_.end() && !turn->second.IsFor(attempt) &&
         WallClock::now() < turn->second.until;
}

}  // namespace coppice
