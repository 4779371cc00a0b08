#pragma once

#include <array>
#include <chrono>

#include "tree/mirror.h"
#include "tree/writer.h"

namespace coppice::tree {

// Moves the journal's clock, by which times to live run out. No host's wall clock has a say in it,
// so one that jumps or is wrong prunes nothing early. It stands still while no cluster has a time
// to live, and while no host serves, since nobody could renew one then.
//
// The clock that a host reads is behind, by the last tick's commit and the wait for the next. So
// each tick also announces a *slack*. A new time to live is lengthened by that slack, and the time
// until the next tick has committed counts for no more than it. So none ends early.
//
// For example, a tick writes 10,000 ms and a slack of 500. A time to live of 8 s is then due at
// 18,500. If the next tick takes a minute to commit, the clock still goes on from 10,500. But if
// every commit takes 800 ms, the slack grows to 2,400, and the clock loses nothing.
class Ticker {
 public:
  static constexpr std::chrono::milliseconds kLeastSlack{500};
  static constexpr std::chrono::milliseconds kPeriod = kLeastSlack * 4 / 5;

  // Longer than a lease, after which another host has the job anyway.
  static constexpr std::chrono::seconds kNeglectedAfter{6};

  // The same for the next host in line. One alone does not burden an etcd that is only slow.
  static constexpr std::chrono::milliseconds kDeputyStepsInAfter = kPeriod * 3 / 2;

  Ticker(const Mirror& mirror, Writer& writer) : mirror_(mirror), writer_(writer) {}

  // Adds the time since the last call, unless another host has moved the clock meanwhile.
  absl::Status Tick();
  // For a host whose job it is not: whether no other host has for so long moved a clock that is due
  // to. The limit is lengthened by any slack above the least.
  bool IsNeglected(std::chrono::milliseconds limit);

  // What a tick at `now` adds. It leaves any part of a millisecond for the next.
  static std::chrono::milliseconds Count(std::chrono::steady_clock::time_point& counted_to,
                                         std::chrono::steady_clock::time_point now,
                                         std::chrono::milliseconds slack = kLeastSlack);
  // The slack that is in force.
  static std::chrono::milliseconds SlackOf(const Tree& tree);

 private:
  std::chrono::milliseconds SlackToAnnounce() const;

  const Mirror& mirror_;
  Writer& writer_;
  int64_t seen_ms_ = -1;
  std::array<std::chrono::milliseconds, 2> last_commits_{};  // How long they took.
  std::chrono::steady_clock::time_point seen_at_;
  std::chrono::steady_clock::time_point tended_at_ = std::chrono::steady_clock::now();
};

}  // namespace coppice::tree
