#include "engine/page_prefetcher.h"

#include "engine/blob_client.h"

namespace coppice {

void PagePrefetcher::Recall(const std::shared_ptr<ClusterTask>& task, int member) {
  // Pages that are absent for another reason are on other hosts, and cost more.
  if (pager_.counts().evicted_pages == 0) return;
  queue_.Post([this, weak = std::weak_ptr(task), member] {
    const std::shared_lock working(working_, std::try_to_lock);
    if (!working) return;
    if (const std::shared_ptr<ClusterTask> alive = weak.lock()) Fetch(*alive, member);
  });
}

void PagePrefetcher::Fetch(ClusterTask& task, int member) {
  const int idle_slots = scheduler_.slots() - scheduler_.demand();
  const uint64_t bytes = budget_.RoomForGuesses();
  if (idle_slots <= 0 || bytes == 0) return;
  const PageTree memory = std::move(ClusterTask::Hold(task).driver().ClonePages()[2 * member]);
  // The clone is one parent of what the member has written, and the member may be another.
  pager_.Warm(std::array{&memory},
              {.limit_bytes = pool_.used_bytes() + bytes,
               .threads = static_cast<size_t>(std::min(idle_slots, BlobClient::kBulkReaders)),
               .max_parents = 2});
}

}  // namespace coppice
