#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "engine/thread_role.h"

namespace coppice {

// Threads for jobs that may take long or block, started in the order posted. Thread-safe.
class WorkQueue {
 public:
  WorkQueue(int threads, ThreadRole role);
  // Finishes the jobs that were posted.
  ~WorkQueue();

  void Post(absl::AnyInvocable<void()> job);
  // Waits until no job is waiting or running.
  void Drain();

 private:
  void Work(ThreadRole role);

  Mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable drained_;
  std::deque<absl::AnyInvocable<void()>> jobs_ ABSL_GUARDED_BY(mutex_);
  int unfinished_ ABSL_GUARDED_BY(mutex_) = 0;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

}  // namespace coppice
