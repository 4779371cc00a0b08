#pragma once

#include <chrono>
#include <ctime>

namespace coppice {

using WallClock = std::chrono::steady_clock;
using WallTime = WallClock::time_point;
using WallDuration = WallClock::duration;

inline WallDuration ThreadCpuTime() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace coppice
