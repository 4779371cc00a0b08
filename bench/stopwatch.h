#pragma once

#include <chrono>
#include <utility>

namespace coppice {

class Stopwatch {
 public:
  // Seconds of wall time since it was made, or since the last lap.
  double Lap() {
    const Clock::time_point now = Clock::now();
    return std::chrono::duration<double>(now - std::exchange(started_, now)).count();
  }

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point started_ = Clock::now();
};

}  // namespace coppice
