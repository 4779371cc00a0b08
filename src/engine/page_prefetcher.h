#pragma once

#include <shared_mutex>

#include "engine/cluster_task.h"
#include "engine/work_queue.h"
#include "pages/pager.h"

namespace coppice {

// A cluster that was spilled while at rest needs thousands of pages back, and asks for one at a
// time. This has idle cores fetch all that a member has written, which takes less time than that.
// It is only a guess, so it gives way when cores or memory are short. Thread-safe.
class PagePrefetcher {
 public:
  PagePrefetcher(Pool& pool, Pager& pager, Budget& budget, Scheduler& scheduler)
      : pool_(pool), pager_(pager), budget_(budget), scheduler_(scheduler) {}

  // It does not wait.
  void Recall(const std::shared_ptr<ClusterTask>& task, int member);
  // It holds no page and no task for as long as the result exists.
  [[nodiscard]] auto Halt() { return std::unique_lock(working_); }

 private:
  void Fetch(ClusterTask& task, int member);

  Pool& pool_;
  Pager& pager_;
  Budget& budget_;
  Scheduler& scheduler_;

  std::shared_mutex working_;
  WorkQueue queue_{3, ThreadRole::kGuests};
};

}  // namespace coppice
