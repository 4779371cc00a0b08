#include "engine/cold_page_scanner.h"

namespace coppice {
namespace {

using std::chrono::seconds;

// Scans begin this part of the budget ahead of the Reclaimer.
constexpr int64_t kScanLeadPart = 16;
// A cluster that has not run for this long is left to the Compressor.
constexpr WallDuration kRunning = seconds(10);
// A new fork holds less than this, and its first commands must not wait for a scan.
constexpr uint64_t kLeastNewBytes = 32_MiB;
constexpr WallDuration kShortestInterval = seconds(10);
// Pages grow cold even if their cluster allocates nothing.
constexpr WallDuration kLongestInterval = seconds(40);

}  // namespace

ColdPageScanner::ColdPageScanner(Pager& pager, Budget& budget, Roster<ClusterTask>& tasks,
                                 Ages ages, int threads)
    : pager_(pager),
      budget_(budget),
      tasks_(tasks),
      ages_(ages),
      threads_(threads),
      queue_(threads, ThreadRole::kBackground) {}

int64_t ColdPageScanner::lead_bytes() const { return budget_.limit_bytes() / kScanLeadPart; }

int64_t ColdPageScanner::shortage_bytes() const {
  return budget_.excess_for_light_bytes() + lead_bytes();
}

void ColdPageScanner::StartIfShort() {
  const Lock lock(mutex_);
  // One thread keeps up with steady growth. The others join in as the lead is used up.
  while (open_scans_ < threads_ && shortage_bytes() > lead_bytes() * open_scans_ / threads_) {
    const std::shared_ptr<ClusterTask> chosen = ChooseCluster();
    if (!chosen) return;
    last_scans_[chosen->id()] = {WallClock::now(), chosen->reservation().allocated_bytes()};
    ++open_scans_;
    queue_.Post([this, cluster = std::weak_ptr(chosen)] {
      Scan(cluster);
      --open_scans_;
    });
  }
}

std::shared_ptr<ClusterTask> ColdPageScanner::ChooseCluster() {
  const WallTime now = WallClock::now();
  std::shared_ptr<ClusterTask> chosen;
  uint64_t most_new_bytes = 0;
  absl::flat_hash_map<uint64_t, LastScan> of_living;
  for (std::shared_ptr<ClusterTask>& task : tasks_.All()) {
    uint64_t new_bytes = task->reservation().allocated_bytes();
    bool is_due = new_bytes >= kLeastNewBytes;
    if (const auto last = last_scans_.find(task->id()); last != last_scans_.end()) {
      of_living.insert(*last);
      new_bytes -= last->second.allocated_bytes;
      is_due = now - last->second.began >=
               (new_bytes >= kLeastNewBytes ? kShortestInterval : kLongestInterval);
    }
    if (!is_due || new_bytes < most_new_bytes || !task->IsActive(kRunning)) continue;
    chosen = std::move(task);
    most_new_bytes = new_bytes;
  }
  last_scans_ = std::move(of_living);
  return chosen;
}

// The merge changes the clone's branches. So it misses the few pages whose branch the cluster has
// copied meanwhile, which the next scan finds hashed already.
void ColdPageScanner::Scan(const std::weak_ptr<ClusterTask>& cluster) {
  const auto wanted = [&] { return !cluster.expired() && shortage_bytes() > -lead_bytes(); };
  const std::vector<PageTree> trees = ClonePagesIfAlive(cluster);
  // A page that cannot be fetched is for whoever needs it to report.
  if (!pager_.MergeCold(trees, ages_.merge_ticks, wanted).ok()) return;
  // Compressing takes twice as much CPU time for each page that it frees.
  if (shortage_bytes() > 0)
    pager_.CompressMerged(trees, ages_.compress_ticks, wanted).IgnoreError();
}

}  // namespace coppice
