#pragma once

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
  // that it suspends the fiber while another request has the way, unless the caller goes.
  template <typename Change>
  std::invoke_result_t<Change> InTurn(Ids ids, const tree::Attempt& attempt, Change change) {
    RETURN_IF_ERROR(GiveWay(ids, attempt));
    auto result = change();
    if constexpr (requires { result.status(); }) {
      NoteOutcome(ids, attempt, result.status());
    } else {
      NoteOutcome(ids, attempt, result);
    }
    return result;
  }

 private:
  struct Turn {
    bool IsFor(const tree::Attempt& attempt) const {
      return client == attempt.client && request_id == attempt.request_id;
    }

    std::string client;
    std::string request_id;
    WallClock::time_point until;
  };

  absl::Status GiveWay(Ids ids, const tree::Attempt& attempt);
  void NoteOutcome(Ids ids, const tree::Attempt& attempt, const absl::Status& outcome);
  bool IsAnothers(const tree::ClusterId& id, const tree::Attempt& attempt) const;

  std::unordered_map<tree::ClusterId, Turn> turns_;
  Condition turn_ended_;
};

}  // namespace coppice
