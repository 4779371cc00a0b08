#include "host/rpc/right_of_way.h"

#include <algorithm>

namespace coppice {
namespace {

// Clients that only take turns at a cluster are overtaken once or twice, and need no help.
constexpr uint32_t kOvertakingsBeforeTurn = 2;
// These bound the wait for one attempt, which is what a client that dies costs the others.
constexpr WallClock::duration kShortestTry = std::chrono::seconds(1);
constexpr WallClock::duration kLongestTry = std::chrono::seconds(30);
constexpr std::chrono::milliseconds kLookAtTurnsEvery{50};

}  // namespace

absl::Status RightOfWay::GiveWay(Ids ids, const tree::Attempt& attempt, const Arrival& arrival) {
  const auto is_anothers = [&](const tree::ClusterId& id) {
    const auto found = turns_.find(id);
    if (found == turns_.end()) return false;
    const Turn& turn = found->second;
    return turn.request != NameOf(attempt) && turn.began < arrival.at &&
           WallClock::now() < turn.until;
  };
  const auto is_clear = [&] {
    if (arrival.longest_wait && WallClock::now() >= arrival.at + *arrival.longest_wait) return true;
    return std::ranges::none_of(ids, is_anothers);
  };
  while (!turns_.empty() && !turn_ended_.AwaitFor(kLookAtTurnsEvery, is_clear)) {
    if (attempt.caller_has_gone && *attempt.caller_has_gone) {
      return absl::UnavailableError("The request's caller went while it waited for its turn.");
    }
  }
  return absl::OkStatus();
}

void RightOfWay::NoteOutcome(Ids ids, const tree::Attempt& attempt, const Arrival& arrival,
                             const absl::Status& outcome) {
  const bool was_overtaken = tree::WasOvertaken(outcome);
  if (turns_.empty() && !was_overtaken) return;
  const WallClock::time_point now = WallClock::now();
  Turn next{NameOf(attempt), attempt.overtakings, now, now, arrival.longest_wait.has_value()};
  if (was_overtaken) next.until += TimeNextAttempt(next.request, arrival.at);

  // The first try may have been overtaken by a request that was under way when the turn began.
  bool has_used_turn = false;
  for (auto& [id, turn] : turns_) {
    if (turn.request != next.request) continue;
    has_used_turn |= turn.is_second_try;
    turn.until = std::exchange(turn.is_second_try, true) ? now : next.until;
  }
  const auto is_over = [&](const auto& entry) { return entry.second.until <= now; };
  if (std::erase_if(turns_, is_over) > 0) turn_ended_.Notify();

  // Between two turns, those that were overtaken while they waited get through.
  if (!was_overtaken || has_used_turn || attempt.overtakings < kOvertakingsBeforeTurn) return;
  for (const tree::ClusterId& id : ids) {
    // Of those that waited together, the one that has been overtaken most goes next.
    Turn& turn = turns_.try_emplace(id, next).first->second;
    const bool is_ahead = turn.began > arrival.at && turn.overtakings < next.overtakings;
    if (turn.is_urgent == next.is_urgent ? is_ahead : next.is_urgent) turn = next;
  }
}

WallClock::duration RightOfWay::TimeNextAttempt(const RequestName& request,
                                                WallClock::time_point arrived) {
  const WallClock::time_point now = WallClock::now();
  WallClock::time_point& last = overtaken_at_.try_emplace(request, arrived).first->second;
  const WallClock::duration round_trip = arrived - std::exchange(last, now);
  std::erase_if(overtaken_at_, [&](const auto& entry) { return entry.second + kLongestTry < now; });
  return std::clamp(2 * round_trip, kShortestTry, kLongestTry);
}

}  // namespace coppice
