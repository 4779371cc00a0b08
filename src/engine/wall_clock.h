#pragma once

#include <chrono>
#include <ctime>

namespace coppice {

using WallClock = std::chrono::steady_clock;
using WallTime = WallClock::time_point;
using WallDuration = WallClock::duration;

inline WallDuration CpuTime(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}
inline WallDuration ThreadCpuTime() { return CpuTime(CLOCK_THREAD_CPUTIME_ID); }
inline WallDuration ProcessCpuTime() { return CpuTime(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace coppice
