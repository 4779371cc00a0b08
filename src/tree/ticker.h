#pragma once

#include <chrono>

#include "tree/mirror.h"
#include "tree/writer.h"

namespace coppice::tree {

// Moves the journal's clock, by which times to live run out. No host's wall clock has a say in it,
// so one that jumps or is wrong prunes nothing early. It stands still while no cluster has a time
// to live, and while no host serves, since nobody could renew one then.
class Ticker {
 public:
  // The most that one tick adds, and so the most by which the clock trails a new time to live.
  static constexpr std::chrono::milliseconds kLongestTick{500};
  static constexpr std::chrono::milliseconds kPeriod = kLongestTick * 4 / 5;

  // Longer than a lease, after which another host has the job anyway.
  static constexpr std::chrono::seconds kNeglectedAfter{6};

  // The same for the next host in line. One alone does not burden an etcd that is only slow.
  static constexpr std::chrono::milliseconds kDeputyStepsInAfter = kPeriod * 3 / 2;

  Ticker(const Mirror& mirror, Writer& writer) : mirror_(mirror), writer_(writer) {}

  // Adds the time since the last call, unless another host has moved the clock meanwhile.
  absl::Status Tick();
  // For a host whose job it is not: whether no other host has for so long moved a clock that is due
  // to.
  bool IsNeglected(std::chrono::milliseconds limit);

  // What a tick at `now` adds. It leaves any part of a millisecond for the next.
  static std::chrono::milliseconds Count(std::chrono::steady_clock::time_point& counted_to,
                                         std::chrono::steady_clock::time_point now);

 private:
  const Mirror& mirror_;
  Writer& writer_;
  int64_t seen_ms_ = -1;
  std::chrono::steady_clock::time_point seen_at_;
  std::chrono::steady_clock::time_point tended_at_ = std::chrono::steady_clock::now();
};

}  // namespace coppice::tree
