#pragma once

#include <chrono>

#include "tree/mirror.h"
#include "tree/writer.h"

namespace coppice::tree {

// Moves the journal's clock, by which times to live run out. No host's wall clock has a say in it,
// so one that jumps or is wrong prunes nothing early. It stands still while no cluster has a time
// to live, and while the fleet is down.
class Ticker {
 public:
  // The most that one tick adds, and so the most by which the clock trails a new time to live.
  static constexpr std::chrono::milliseconds kLongestTick{500};
  static constexpr std::chrono::milliseconds kPeriod = kLongestTick * 4 / 5;

  Ticker(const Mirror& mirror, Writer& writer) : mirror_(mirror), writer_(writer) {}

  // Adds the time since the last call, unless another host has moved the clock meanwhile.
  absl::Status Tick();

 private:
  const Mirror& mirror_;
  Writer& writer_;
  int64_t seen_ms_ = -1;
  std::chrono::steady_clock::time_point seen_at_;
};

}  // namespace coppice::tree
