#pragma once

#include <array>
#include <chrono>
#include <optional>

namespace coppice {

// Decides how much guest time each renewal from an exposed port's client lends to its cluster.
// src/engine/exposed_ports.h says what the lease is for. The client asks again as soon as it is
// answered, so the gap between an answer and the next renewal is its round trip, or an outage.
//
// A client with a round trip of 10 ms gets 90 ms each time. After a gap of 3 s, it gets nothing for
// half a second, in which it can deliver the answers that the outage held up.
class PortLease {
 public:
  using Clock = std::chrono::steady_clock;

  // While a call is open, each renewal is answered this long after it came.
  static constexpr std::chrono::milliseconds kRenewEvery{25};
  // With no call open it is answered after this long, or when a call comes.
  static constexpr std::chrono::milliseconds kIdleRenewEvery{500};
  // All that a caller sees of an outage, apart from two of its client's usual round trips.
  static constexpr std::chrono::milliseconds kShortest{70};
  static constexpr std::chrono::milliseconds kLongestSettling{500};

  // The guest time to lend, which may be none.
  Clock::duration Renew(Clock::time_point now, bool has_open_call);
  void NoteAnswer(Clock::time_point now) { answered_at_ = now; }

 private:
  std::array<Clock::duration, 9> gaps_ = {};  // The latest, oldest first.
  std::optional<Clock::time_point> answered_at_;
  Clock::time_point settled_at_;
};

}  // namespace coppice
