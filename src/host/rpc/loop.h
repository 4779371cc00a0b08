#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/fiber/condition_variable.hpp>
#include <chrono>
#include <future>
#include <optional>
#include <type_traits>
#include <utility>

// How the daemon does many things at once. All of its state belongs to one thread, the loop, on
// which each request is a fiber: straight-line code that gives way to others only where it waits.
// Between two waits nothing changes, so only work that spans waits needs a lock (fiber_locks.h).
// Whatever would block the thread goes through WithEtcd if it is a call of the journal, and
// otherwise through Blocking.
namespace coppice {

using WallClock = std::chrono::steady_clock;
using Work = absl::AnyInvocable<void()>;

inline double SecondsSince(WallClock::time_point began) {
  return std::chrono::duration<double>(WallClock::now() - began).count();
}

// Runs `work` on the loop, after all that was posted before it. It must not wait. Any thread.
void Post(Work work);

// Whether this is the loop's thread.
bool IsOnLoop();

// Runs `work` in a new fiber, once the caller has given way. On the loop only, as is all below.
void Spawn(Work work);

void Sleep(WallClock::duration duration);
// Gives each other fiber that is ready one turn.
void Yield();

// Calls `work(i)` for each i below `count`, in as many fibers (up to 4,096, which take the
// rest in turn), and waits for them all.
void InParallel(size_t count, absl::AnyInvocable<void(size_t)> work);

// Lets fibers wait for something that other fibers change.
class Condition {
 public:
  void Notify() { waiters_.notify_all(); }

  template <typename Predicate>
  void Await(Predicate holds) {
    waiters_.wait(unlocked_, std::move(holds));
  }

  // False if it still does not hold after `limit`.
  template <typename Predicate>
  bool AwaitFor(WallClock::duration limit, Predicate holds) {
    return waiters_.wait_for(unlocked_, limit, std::move(holds));
  }

 private:
  struct NoLock {
    void lock() {}
    void unlock() {}
  };

  NoLock unlocked_;
  boost::fibers::condition_variable_any waiters_;
};

// A value that another thread will supply, once. The fiber must Take it before dropping this.
template <typename T>
class Awaited {
 public:
  void Supply(T value) {
    Post([this, value = std::move(value)]() mutable {
      value_ = std::move(value);
      supplied_.Notify();
    });
  }

  // False if it has still not been supplied after `limit`.
  bool AwaitFor(WallClock::duration limit) {
    return supplied_.AwaitFor(limit, [this] { return value_.has_value(); });
  }

  T Take() {
    supplied_.Await([this] { return value_.has_value(); });
    return *std::exchange(value_, std::nullopt);
  }

 private:
  std::optional<T> value_;
  Condition supplied_;
};

// Spare threads come in pools of bounded size. Work waits only for other work of its own pool.
enum class ThreadPool {
  kGeneral,  // Disks, other hosts and long computations. A hung disk may take all of it.
  kJournal,  // Only calls of the journal, so that those go on for as long as etcd answers.
  kFaults,   // Pages that a machine on another host is waiting for.
};

// Runs `work` on a spare thread, starting one if none is idle.
void RunOnSpareThread(Work work, ThreadPool pool = ThreadPool::kGeneral);

// Waits for `work` to run on a spare thread. It must not touch the loop's state.
template <typename Function>
std::invoke_result_t<Function> Blocking(Function work, ThreadPool pool = ThreadPool::kGeneral) {
  Awaited<std::invoke_result_t<Function>> result;
  RunOnSpareThread([&] { result.Supply(work()); }, pool);
  return result.Take();
}

// The same, for calls of the journal. `work` must not wait for the store, a peer or the loop.
template <typename Function>
std::invoke_result_t<Function> WithEtcd(Function work) {
  return Blocking(std::move(work), ThreadPool::kJournal);
}

// For a thread other than the loop: blocks until `work` has run in a fiber.
template <typename Function>
std::invoke_result_t<Function> OnLoop(Function work) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(work));
  auto result = task.get_future();
  Post([&task] { Spawn(std::move(task)); });
  return result.get();
}

}  // namespace coppice
