#include "engine/work_queue.h"

#include <utility>

namespace coppice {

WorkQueue::WorkQueue(int threads, ThreadRole role) {
  for (int i = 0; i < threads; ++i) threads_.emplace_back([this, role] { Work(role); });
}

WorkQueue::~WorkQueue() {
  Lock lock(mutex_);
  stopping_ = true;
  posted_.notify_all();
}

void WorkQueue::Post(absl::AnyInvocable<void()> job) {
  Lock lock(mutex_);
  jobs_.push_back(std::move(job));
  ++unfinished_;
  posted_.notify_one();
}

void WorkQueue::Drain() {
  Lock lock(mutex_);
  while (unfinished_ > 0) lock.Wait(drained_);
}

void WorkQueue::Work(ThreadRole role) {
  TakeRole(role);
  while (true) {
    absl::AnyInvocable<void()> job;
    {
      Lock lock(mutex_);
      while (jobs_.empty() && !stopping_) lock.Wait(posted_);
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
