#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/mutex.h"

// Finds threads that have hung, and tells them from threads that are slow or that wait for a disk.
//
// Time is counted in looks, not read from a clock. A pause of the whole process or machine delays
// one look, and so counts as one.
namespace coppice {

inline constexpr std::chrono::milliseconds kLookForHangsEvery{250};
// Far longer than any step of a watched thread, and short enough to recover within 30 s.
inline constexpr std::chrono::seconds kHungAfter{12};
inline constexpr int kLooksUntilHung = kHungAfter / kLookForHangsEvery;

// What a watched thread must show.
enum class SignOfLife {
  kHeartbeats,  // It works in short steps, and calls Heartbeat after each.
  kCpuTime,     // Its jobs may be of any length, so it has hung only if it stops running.
  // It wakes every few seconds whatever it waits for, so no other thread's long job excuses it.
  kWakeUps,
};

// Has the calling thread watched until it ends. `name` must be a literal.
void WatchThisThread(const char* name, SignOfLife sign);
void Heartbeat();
// Lock::Wait, for a watched thread that has nothing to do. It returns by `deadline`, or sooner.
void WaitIdle(
    Lock& lock, std::condition_variable& changed,
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max());
// Says what the calling thread is working on, or 0, for the report of a hang.
void TagThisThread(uint64_t tag);

// While one exists, the calling thread waits for another process, and may do so for any time. So
// may threads that are blocked meanwhile, since this one may hold what they need.
class OutsideWait {
 public:
  OutsideWait();
  ~OutsideWait();
  OutsideWait(const OutsideWait&) = delete;
  OutsideWait& operator=(const OutsideWait&) = delete;
};

// While one exists, the calling thread does a job that should end. It has hung if it uses more CPU
// time than the watchdog allows a job, with no wait for another process.
class FiniteJob {
 public:
  FiniteJob();
  ~FiniteJob();
  FiniteJob(const FiniteJob&) = delete;
  FiniteJob& operator=(const FiniteJob&) = delete;
};

struct Hang {
  const char* thread_name;
  pid_t thread_id;
  uint64_t tag;
};

// Looks at the process's watched threads, on a thread of its own. One at a time.
class Watchdog {
 public:
  // `on_hang` is called at each look that finds a thread hung, for the one that hung first.
  explicit Watchdog(std::function<void(const Hang&)> on_hang,
                    std::chrono::milliseconds look_every = kLookForHangsEvery,
                    std::chrono::nanoseconds longest_job = std::chrono::nanoseconds::max());

  // As of the last look.
  bool sees_hang() const { return sees_hang_; }

 private:
  std::atomic<bool> sees_hang_ = false;
  std::jthread thread_;
};

}  // namespace coppice
