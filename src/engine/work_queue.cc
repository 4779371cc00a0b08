#include "engine/work_queue.h"

#include <algorithm>
#include <utility>

#include "base/watchdog.h"

namespace coppice {

WorkQueue::~WorkQueue() {
  Lock lock(mutex_);
  stopping_ = true;
  posted_.notify_all();
}

void WorkQueue::Post(absl::AnyInvocable<void()> job) {
  Lock lock(mutex_);
  jobs_.push_back(std::move(job));
  ++unfinished_;
  if (!stopping_ && std::ssize(threads_) < std::min(unfinished_, max_threads_)) {
    threads_.emplace_back([this] { Work(); });
  }
  posted_.notify_one();
}

void WorkQueue::Drain() {
  Lock lock(mutex_);
  while (unfinished_ > 0) lock.Wait(drained_);
}

void WorkQueue::Work() {
  TakeRole(role_);
  WatchThisThread("jobs", SignOfLife::kCpuTime);
  while (true) {
    absl::AnyInvocable<void()> job;
    {
      Lock lock(mutex_);
      while (jobs_.empty() && !stopping_) WaitIdle(lock, posted_);
      if (jobs_.empty()) return;
      job = std::move(jobs_.front());
      jobs_.pop_front();
    }
    std::exchange(job, nullptr)();
    Lock lock(mutex_);
    if (--unfinished_ == 0) drained_.notify_all();
  }
}

}  // namespace coppice
