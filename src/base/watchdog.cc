#include "base/watchdog.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "base/thread_role.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kIdleHeartbeatEvery{2};

// Only their own thread writes these, so counting needs no locked instruction.
struct Counters {
  std::atomic<uint64_t> heartbeats = 0;
  std::atomic<uint64_t> outside_waits = 0;  // Beginnings and ends, so it is odd during one.
  std::atomic<uint64_t> finite_jobs = 0;    // Likewise.
  std::atomic<uint64_t> tag = 0;
};
constinit thread_local Counters own_counters;

void Count(std::atomic<uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

class WatchedThread;

struct Registry {
  Mutex mutex;
  std::set<WatchedThread*> threads ABSL_GUARDED_BY(mutex);
};

// Threads may outlive main, so it is never destroyed.
Registry& TheRegistry() {
  static auto& registry = *new Registry;
  return registry;
}

class WatchedThread {
 public:
  WatchedThread(const char* name, SignOfLife sign) : name_(name), sign_(sign) {
    ::pthread_getcpuclockid(::pthread_self(), &cpu_clock_);
    const Lock lock(TheRegistry().mutex);
    TheRegistry().threads.insert(this);
  }
  ~WatchedThread() {
    const Lock lock(TheRegistry().mutex);
    TheRegistry().threads.erase(this);
  }

  // The rest are for the watchdog, under the registry's lock.
  void Sample() {
    timespec cpu{};
    ::clock_gettime(cpu_clock_, &cpu);
    before_ = std::exchange(
        now_, {counters_.heartbeats.load(std::memory_order_relaxed),
               counters_.outside_waits.load(std::memory_order_relaxed),
               counters_.finite_jobs.load(std::memory_order_relaxed),
               std::chrono::seconds(cpu.tv_sec) + std::chrono::nanoseconds(cpu.tv_nsec)});
    if (now_.jobs % 2 == 0 || now_.jobs != before_.jobs || now_.waits != before_.waits) {
      cpu_time_at_progress_ = now_.cpu_time;
    }
  }

  // One long wait, or one step that has made many short ones.
  bool in_slow_wait() const {
    if (now_.waits == before_.waits) return waits_outside();
    return sign_ == SignOfLife::kHeartbeats && !has_beaten();
  }
  bool in_long_job() const { return sign_ == SignOfLife::kCpuTime && !has_beaten() && has_run(); }

  // Jobs wait for one another, and for threads that they start. Steps are never meant to.
  void Judge(bool any_slow_wait, bool any_long_job) {
    const bool does_jobs = sign_ == SignOfLife::kCpuTime;
    if (has_beaten() || waits_outside() || now_.waits != before_.waits ||
        (sign_ != SignOfLife::kHeartbeats && has_run())) {
      stuck_looks_ = 0;
    } else if (has_run() || !(any_slow_wait || (does_jobs && any_long_job))) {
      ++stuck_looks_;
    }
  }

  std::chrono::nanoseconds cpu_time_in_job() const { return now_.cpu_time - cpu_time_at_progress_; }

  // Of threads that stuck at the same look, one that spins is more likely the cause.
  std::pair<int, bool> stuckness() const { return {stuck_looks_, has_run()}; }
  Hang hang() const { return {name_, id_, counters_.tag.load(std::memory_order_relaxed)}; }

 private:
  struct Reading {
    uint64_t heartbeats = 0;
    uint64_t waits = 0;
    uint64_t jobs = 0;
    std::chrono::nanoseconds cpu_time = {};
  };

  bool has_beaten() const { return now_.heartbeats != before_.heartbeats; }
  bool has_run() const { return now_.cpu_time != before_.cpu_time; }
  bool waits_outside() const { return now_.waits % 2 == 1; }

  const char* const name_;
  const SignOfLife sign_;
  const pid_t id_ = ::gettid();
  const Counters& counters_ = own_counters;
  clockid_t cpu_clock_{};
  Reading before_;
  Reading now_;
  std::chrono::nanoseconds cpu_time_at_progress_ = {};
  int stuck_looks_ = 0;
};

std::optional<Hang> LookAt(const std::set<WatchedThread*>& threads,
                           std::chrono::nanoseconds longest_job) {
  for (WatchedThread* thread : threads) thread->Sample();
  for (const WatchedThread* thread : threads) {
    if (thread->cpu_time_in_job() > longest_job) return thread->hang();
  }
  const bool any_slow_wait = std::ranges::any_of(threads, &WatchedThread::in_slow_wait);
  const bool any_long_job = std::ranges::any_of(threads, &WatchedThread::in_long_job);
  for (WatchedThread* thread : threads) thread->Judge(any_slow_wait, any_long_job);

  const auto worst = std::ranges::max_element(threads, {}, &WatchedThread::stuckness);
  if (worst == threads.end() || (*worst)->stuckness().first < kLooksUntilHung) return std::nullopt;
  return (*worst)->hang();
}

std::optional<Hang> Look(std::chrono::nanoseconds longest_job) {
  const Lock lock(TheRegistry().mutex);
  return LookAt(TheRegistry().threads, longest_job);
}

}  // namespace

void WatchThisThread(const char* name, SignOfLife sign) {
  thread_local WatchedThread watched(name, sign);
}

void Heartbeat() { Count(own_counters.heartbeats); }

void WaitIdle(Lock& lock, std::condition_variable& changed,
              std::chrono::steady_clock::time_point deadline) {
  Heartbeat();
  lock.WaitUntil(changed,
                 std::min(deadline, std::chrono::steady_clock::now() + kIdleHeartbeatEvery));
}

void TagThisThread(uint64_t tag) { own_counters.tag.store(tag, std::memory_order_relaxed); }

OutsideWait::OutsideWait() { Count(own_counters.outside_waits); }
OutsideWait::~OutsideWait() { Count(own_counters.outside_waits); }

FiniteJob::FiniteJob() { Count(own_counters.finite_jobs); }
FiniteJob::~FiniteJob() { Count(own_counters.finite_jobs); }

Watchdog::Watchdog(std::function<void(const Hang&)> on_hang, std::chrono::milliseconds look_every,
                   std::chrono::nanoseconds longest_job)
    : thread_([this, on_hang = std::move(on_hang), look_every,
               longest_job](const std::stop_token& stop) {
        TakeRole(ThreadRole::kPrompt);
        for (; !stop.stop_requested(); std::this_thread::sleep_for(look_every)) {
          const std::optional<Hang> hang = Look(longest_job);
          sees_hang_ = hang.has_value();
          if (hang) on_hang(*hang);
        }
      }) {}

}  // namespace coppice
