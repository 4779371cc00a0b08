#include "host/rpc/loop.h"

#include <pthread.h>

#include <array>
#include <boost/fiber/fiber.hpp>
#include <boost/fiber/fixedsize_stack.hpp>
#include <boost/fiber/operations.hpp>
#include <boost/fiber/protected_fixedsize_stack.hpp>
#include <deque>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/thread_role.h"
#include "base/units.h"
#include "host/rpc/log.h"

namespace coppice {
namespace {

// gRPC encrypts and writes on its caller's stack. Only the pages that a fiber touches are resident.
constexpr size_t kStackBytes = 256_KiB;
constexpr size_t kMaxIdleStacks = 256;
// A guarded stack takes two of the 65,530 mappings that Linux allows a process. Fibers beyond this
// many have theirs on the heap.
constexpr size_t kMaxGuardedStacks = 20'000;
constexpr size_t kMaxParallelFibers = 4096;
constexpr size_t kThreadPools = static_cast<size_t>(ThreadPool::kFaults) + 1;
constexpr size_t kMaxSpareThreads = 64;  // In each pool.
// Beyond this many that are idle, threads end, once they have not run short for a while.
constexpr size_t kIdleSpareThreads = 4;
constexpr std::chrono::seconds kKeepSpareThreads{10};

thread_local bool is_loop = false;

// Guarded stacks, reused because mapping and faulting in a new one costs more than most requests.
class Stacks {
 public:
  static boost::context::stack_context allocate() {
    ++in_use_;
    if (Idle().empty()) return boost::fibers::protected_fixedsize_stack(kStackBytes).allocate();
    const boost::context::stack_context stack = Idle().back();
    Idle().pop_back();
    return stack;
  }

  static void deallocate(boost::context::stack_context& stack) {
    --in_use_;
    if (Idle().size() < kMaxIdleStacks) return Idle().push_back(stack);
    boost::fibers::protected_fixedsize_stack(kStackBytes).deallocate(stack);
  }

  static bool has_room() { return in_use_ < kMaxGuardedStacks; }

 private:
  static inline size_t in_use_ = 0;

  static std::vector<boost::context::stack_context>& Idle() {
    static auto& idle = *new std::vector<boost::context::stack_context>;
    return idle;
  }
};

class Loop {
 public:
  Loop() {
    std::thread([this] { Run(); }).detach();
  }

  void Post(Work work) {
    const std::scoped_lock lock(mutex_);
    posted_.push_back(std::move(work));
    if (posted_.size() == 1) arrived_.notify_one();
  }

 private:
  [[noreturn]] void Run() {
    pthread_setname_np(pthread_self(), "loop");
    is_loop = true;
    TakeRole(ThreadRole::kPrompt);
    for (std::vector<Work> batch;; batch.clear()) {
      {
        std::unique_lock lock(mutex_);
        arrived_.wait(lock, [this] { return !posted_.empty(); });
        batch.swap(posted_);
      }
      for (Work& work : batch) work();
      boost::this_fiber::yield();
    }
  }

  std::mutex mutex_;
  boost::fibers::condition_variable_any arrived_;  // Other fibers run while this is waited on.
  std::vector<Work> posted_;
};

class SpareThreads {
 public:
  void Run(Work work) {
    const Lock lock(mutex_);
    queue_.push_back(std::move(work));
    if (queue_.size() >= idle_) ran_short_ = WallClock::now();
    if (queue_.size() > idle_ && started_ < kMaxSpareThreads) {
      ++started_;
      std::thread([this] { Serve(); }).detach();
    }
    queued_.notify_one();
  }

 private:
  void Serve() {
    pthread_setname_np(pthread_self(), "spare");
    TakeRole(ThreadRole::kPrompt);
    while (Work work = Next()) work();
  }

  // Empty if the thread should end.
  Work Next() {
    Lock lock(mutex_);
    if (idle_ >= queue_.size() + kIdleSpareThreads &&
        WallClock::now() > ran_short_ + kKeepSpareThreads) {
      --started_;
      return nullptr;
    }
    ++idle_;
    while (queue_.empty()) lock.Wait(queued_);
    --idle_;
    Work work = std::move(queue_.front());
    queue_.pop_front();
    return work;
  }

  Mutex mutex_;
  std::condition_variable queued_;
  std::deque<Work> queue_ ABSL_GUARDED_BY(mutex_);
  size_t started_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t idle_ ABSL_GUARDED_BY(mutex_) = 0;
  WallClock::time_point ran_short_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

// The threads run until the process exits, so what they use is never destroyed.
void Post(Work work) {
  static auto& loop = *new Loop;
  loop.Post(std::move(work));
}

bool IsOnLoop() { return is_loop; }

void RunOnSpareThread(Work work, ThreadPool pool) {
  static auto& pools = *new std::array<SpareThreads, kThreadPools>;
  pools.at(static_cast<size_t>(pool)).Run(std::move(work));
}

void Spawn(Work work) {
  if (std::string id = RequestScope::Current(); !id.empty()) {
    work = [id = std::move(id), work = std::move(work)]() mutable {
      const RequestScope scope(std::move(id));
      work();
    };
  }
  if (Stacks::has_room()) {
    boost::fibers::fiber(std::allocator_arg, Stacks(), std::move(work)).detach();
  } else {
    boost::fibers::fiber(std::allocator_arg, boost::fibers::fixedsize_stack(kStackBytes),
                         std::move(work))
        .detach();
  }
}

void Sleep(WallClock::duration duration) { boost::this_fiber::sleep_for(duration); }

void Yield() { boost::this_fiber::yield(); }

void InParallel(size_t count, absl::AnyInvocable<void(size_t)> work) {
  if (count == 1) return work(0);
  const size_t fibers = std::min(count, kMaxParallelFibers);
  size_t running = fibers;
  size_t next = fibers;
  Condition finished;
  for (size_t i = 0; i < fibers; ++i) {
    Spawn([&, i] {
      work(i);
      while (next < count) work(next++);
      if (--running == 0) finished.Notify();
    });
  }
  finished.Await([&] { return running == 0; });
}

}  // namespace coppice
