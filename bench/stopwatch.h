#pragma once

#include <chrono>
#include <ctime>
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

// Unlike wall time, it leaves out the time for which other programs had the CPU.
inline double ThreadCpuSeconds() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double SecondsOf(const auto& work) {
  const Stopwatch stopwatch;
  work();
  return stopwatch.Seconds();
}

}  // namespace coppice
