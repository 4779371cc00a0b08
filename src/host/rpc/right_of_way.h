#pragma once

#include <map>
#include <span>
#include <string>
#include <unordered_map>

#include "host/rpc/loop.h"
#include "tree/attempt.h"

namespace coppice {

// Keeps a request on a slow link from being overtaken for ever, and waives no rule of
// tree/attempt.h to do so. Once it has been overtaken a few times, other requests for its clusters
// wait here until its next attempt has come, or has had its time. So that attempt either goes first
// or is void.
class RightOfWay {
 public:
  using Ids = std::span<const tree::ClusterId>;

  // Calls `change`, which carries the attempt out or finds it void, and returns its result. Before
  // that it suspends the fiber until the turns that others have now are over, or the caller goes.
  // A request with a `longest_wait` is urgent: its own turn displaces those of others that are not.
  template <typename Change>
  std::invoke_result_t<Change> InTurn(
      Ids ids, const tree::Attempt& attempt, Change change,
      std::optional<WallClock::duration> longest_wait = std::nullopt) {
    const Arrival arrival{WallClock::now(), longest_wait};
    RETURN_IF_ERROR(GiveWay(ids, attempt, arrival));
    auto result = change();
    if constexpr (requires { result.status(); }) {
      NoteOutcome(ids, attempt, arrival, result.status());
    } else {
      NoteOutcome(ids, attempt, arrival, result);
    }
    return result;
  }

 private:
  using RequestName = std::pair<std::string, std::string>;  // Its client and its id.
  struct Arrival {
    WallClock::time_point at;
    std::optional<WallClock::duration> longest_wait;
  };
  struct Turn {
    RequestName request;
    uint32_t overtakings = 0;
    WallClock::time_point began;
    WallClock::time_point until;
    bool is_urgent = false;
    bool is_second_try = false;
  };

  static RequestName NameOf(const tree::Attempt& attempt) {
    return {attempt.client, attempt.request_id};
  }
  // Notes that it has been overtaken, and gives how long its next attempt may take to arrive.
  WallClock::duration TimeNextAttempt(const RequestName& request, WallClock::time_point arrived);
  absl::Status GiveWay(Ids ids, const tree::Attempt& attempt, const Arrival& arrival);
  void NoteOutcome(Ids ids, const tree::Attempt& attempt, const Arrival& arrival,
                   const absl::Status& outcome);

  std::unordered_map<tree::ClusterId, Turn> turns_;
  std::map<RequestName, WallClock::time_point> overtaken_at_;
  Condition turn_ended_;
};

}  // namespace coppice
