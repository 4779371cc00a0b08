#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/thread_role.h"

namespace coppice {

// Threads for jobs that may take long or block, started in the order posted. A thread is made when
// a job first finds none free. Thread-safe.
class WorkQueue {
 public:
  WorkQueue(int max_threads, ThreadRole role) : max_threads_(max_threads), role_(role) {}
  // Finishes the jobs that were posted.
  ~WorkQueue();

  void Post(absl::AnyInvocable<void()> job);
  // Waits until no job is waiting or running.
  void Drain();

 private:
  void Work();

  const int max_threads_;
  const ThreadRole role_;

  Mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable drained_;
  std::deque<absl::AnyInvocable<void()>> jobs_ ABSL_GUARDED_BY(mutex_);
  int unfinished_ ABSL_GUARDED_BY(mutex_) = 0;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

}  // namespace coppice
