#pragma once

#include <sched.h>

#include <array>
#include <atomic>

namespace coppice {

// Keeps busy threads on CPUs of their own. Thread-safe.
//
// A kernel may wake a thread on a CPU that is busy, and leave the two there for tens of
// milliseconds while another CPU idles. That is as long as a whole fork takes. So a thread that
// finds another on its CPU moves itself. No thread stays pinned: the kernel still chooses first,
// and can still move a thread out of another program's way.
class ThreadSpreader {
 public:
  // One thread's claim on the CPU that it runs on. Only that thread may use it.
  class Claim {
   public:
    explicit Claim(ThreadSpreader& spreader) : spreader_(spreader) {}
    ~Claim() { Release(); }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;

    // Claims the present CPU, or moves to an unclaimed one if another thread has claimed that too.
    // It makes no system call unless the thread moves.
    void Renew();
    // Call before the thread sleeps.
    void Release();
    int cpu() const { return cpu_; }

   private:
    static constexpr int kNoCpu = -1;

    void MoveToUnclaimedCpu();

    ThreadSpreader& spreader_;
    int cpu_ = kNoCpu;
  };

  ThreadSpreader();

 private:
  std::atomic<int> cpu_count_ = 0;     // That were allowed, when a thread last looked.
  std::atomic<int> claimed_cpus_ = 0;  // With one claim or more.
  std::array<std::atomic<int>, CPU_SETSIZE> claims_ = {};
};

}  // namespace coppice
