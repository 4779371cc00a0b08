#pragma once

#include <array>
#include <chrono>
#include <optional>

namespace coppice {

// Decides how much guest time each renewal from an exposed port's client lends to its cluster.
// src/engine/exposed_ports.h says what the lease is for. The client asks again as soon as it is
// answered, so the gap between an answer and the next renewal is its round trip, or an outage.
//
// A client with a period of 25 ms and a round trip of 10 ms gets 90 ms each time. After a gap of 3
// s, it gets nothing for half a second, in which it can deliver the answers that the outage held
// up.
class PortLease {
 public:
  using Clock = std::chrono::steady_clock;

  // While a call is open, each renewal is answered after a period that its client chooses.
  static constexpr std::chrono::milliseconds kShortestPeriod{25};
  static constexpr std::chrono::milliseconds kLongestPeriod{100};
  // With no call open it is answered after this long, or when a call comes.
  static constexpr std::chrono::milliseconds kIdleRenewEvery{500};
  // A lease is this, two periods, and two of the client's usual round trips.
  static constexpr std::chrono::milliseconds kSlack{20};
  static constexpr std::chrono::milliseconds kLongestSettling{500};

  // The guest time to lend, which may be none.
  Clock::duration Renew(Clock::time_point now, Clock::duration period, bool has_open_call);
  void NoteAnswer(Clock::time_point now) { answered_at_ = now; }

 private:
  std::array<Clock::duration, 9> gaps_ = {};  // The latest, oldest first.
  std::optional<Clock::time_point> answered_at_;
  Clock::time_point settled_at_;
};

}  // namespace coppice
