#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "base/mutex.h"
#include "host/rpc/loop.h"

namespace coppice {

// What this host has lately seen of each other one, for all who may choose among them. It is only
// advice: who is alive is for the journal to say. Thread-safe.
class PeerHealth {
 public:
  enum class State {  // From best to worst.
    kGood,
    kSlow,       // Its disk or link has held up a copy. It is asked last.
    kFailing,    // It has failed to take a cut. It is given none that could go elsewhere.
    kSuspected,  // It is thought to be down.
  };
  static constexpr std::chrono::seconds kSlowFor{60};
  static constexpr std::chrono::seconds kFailingFor{10};
  static constexpr std::chrono::seconds kSilentFor{2};

  void NoteSlow(const std::string& host, WallClock::time_point now = WallClock::now()) {
    Set(host, State::kSlow, now + kSlowFor);
  }
  void NoteFailure(const std::string& host, WallClock::time_point now = WallClock::now()) {
    Set(host, State::kFailing, now + kFailingFor);
  }
  void SetSuspected(const std::string& host, bool suspected) {
    Set(host, State::kSuspected,
        suspected ? WallClock::time_point::max() : WallClock::time_point());
  }

  // A call had no answer within `limit`.
  void NoteSilence(const std::string& host, WallClock::duration limit,
                   WallClock::time_point now = WallClock::now()) {
    const Lock lock(mutex_);
    silent_until_[host][limit] = now + kSilentFor;
  }
  // It has answered promptly, or has started again.
  void ForgetSilence(const std::string& host) {
    const Lock lock(mutex_);
    silent_until_.erase(host);
  }
  // Whether it has just failed to answer within this limit, or a longer one.
  bool WouldBeSilent(const std::string& host, WallClock::duration limit,
                     WallClock::time_point now = WallClock::now()) const {
    const Lock lock(mutex_);
    const auto found = silent_until_.find(host);
    return found != silent_until_.end() &&
           std::any_of(found->second.lower_bound(limit), found->second.end(),
                       [&](const auto& silence) { return now < silence.second; });
  }

  // The worst that still holds.
  State Of(const std::string& host, WallClock::time_point now = WallClock::now()) const {
    const Lock lock(mutex_);
    for (const State state : {State::kSuspected, State::kFailing, State::kSlow}) {
      const auto found = until_.find({host, state});
      if (found != until_.end() && now < found->second) return state;
    }
    return State::kGood;
  }
  // The hosts that are in this state or a worse one.
  std::set<std::string> NoBetterThan(State state,
                                     WallClock::time_point now = WallClock::now()) const {
    const Lock lock(mutex_);
    std::set<std::string> hosts;
    for (const auto& [key, until] : until_) {
      if (key.second >= state && now < until) hosts.insert(key.first);
    }
    return hosts;
  }

 private:
  void Set(const std::string& host, State state, WallClock::time_point until) {
    const Lock lock(mutex_);
    until_[{host, state}] = until;
  }

  mutable Mutex mutex_;
  std::map<std::pair<std::string, State>, WallClock::time_point> until_ ABSL_GUARDED_BY(mutex_);
  // By host and limit, of which callers have only a few.
  std::map<std::string, std::map<WallClock::duration, WallClock::time_point>> silent_until_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
