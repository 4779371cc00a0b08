#pragma once

#include <chrono>
#include <utility>

namespace coppice {

class Stopwatch {
 public:
  // Of wall time, since it was made or since the last lap.
  double Seconds() const { return std::chrono::duration<double>(Clock::now() - started_).count(); }

  // The same, and it starts again.
  double Lap() {
    const Clock::time_point now = Clock::now();
    return std::chrono::duration<double>(now - std::exchange(started_, now)).count();
  }

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point started_ = Clock::now();
};

double SecondsOf(const auto& work) {
  const Stopwatch stopwatch;
  work();
  return stopwatch.Seconds();
}

}  // namespace coppice
