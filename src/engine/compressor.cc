#include "engine/compressor.h"

#include <algorithm>

namespace coppice {
namespace {

// Compression begins this part of the budget ahead of the Reclaimer.
constexpr int64_t kLeadPart = 16;

// How many forks lie between two clusters, by way of their nearest common ancestor.
size_t ForksBetween(const std::vector<AccountId>& left, const std::vector<AccountId>& right) {
  const auto common = std::ranges::find_first_of(left, right);
  if (common == left.end()) return SIZE_MAX;
  return (common - left.begin()) + (std::ranges::find(right, *common) - right.begin());
}

}  // namespace

Compressor::Compressor(Pager& pager, Budget& budget, Roster<ClusterTask>& tasks, Rest rest,
                       int threads)
    : pager_(pager),
      budget_(budget),
      tasks_(tasks),
      rest_(rest),
      threads_(threads),
      queue_(threads, ThreadRole::kBackground) {}

bool Compressor::IsBusy() {
  const Lock lock(mutex_);
  return !expected_bytes_.empty();
}

bool Compressor::IsAtRest(const ClusterTask& task) const {
  return WallClock::now() - task.resting_since() >= rest_.duration &&
         !task.IsActive(rest_.duration);
}

bool Compressor::IsPending(const ClusterTask& task) {
  if (!IsAtRest(task)) return false;
  const WallTime since = task.resting_since();
  const Lock lock(mutex_);
  const auto begun = begun_.find(task.id());
  return begun == begun_.end() || begun->second != since || expected_bytes_.contains(task.id());
}

int64_t Compressor::shortage_bytes() const {
  return budget_.excess_bytes() + static_cast<int64_t>(budget_.limit_bytes()) / kLeadPart;
}

void Compressor::StartIfShort() {
  const auto wants_more = [&] {
    const Lock lock(mutex_);
    int64_t bytes = shortage_bytes();
    for (const auto& [cluster, expected] : expected_bytes_) bytes -= expected;
    return bytes > 0 && std::ssize(expected_bytes_) < threads_;
  };
  const Lock choosing(choosing_);
  if (!wants_more()) return;
  const std::vector<Resting> resting = ListResting();
  for (const Resting& each : resting) {
    if (each.compressed) continue;
    Start(each, NearestRelative(*each.task, resting));
    if (!wants_more()) return;
  }
}

void Compressor::ShrinkReservations() {
  for (const std::shared_ptr<ClusterTask>& task : tasks_.All()) {
    if (!IsAtRest(*task)) continue;
    task->reservation().ShrinkWhileResting(task->account().use().resident_bytes());
  }
}

// Those that have rested longest come first.
std::vector<Compressor::Resting> Compressor::ListResting() {
  std::vector<Resting> resting;
  for (std::shared_ptr<ClusterTask>& task : tasks_.All()) {
    const WallTime since = task->resting_since();
    if (!IsAtRest(*task)) continue;
    resting.push_back({std::move(task), since});
  }
  std::ranges::sort(resting, {},
                    [](const Resting& each) { return std::pair(each.since, each.task->id()); });

  absl::flat_hash_map<uint64_t, WallTime> still_valid;
  const Lock lock(mutex_);
  for (Resting& each : resting) {
    const auto begun = begun_.find(each.task->id());
    if (begun != begun_.end() && begun->second == each.since) still_valid.insert(*begun);
    each.compressed =
        still_valid.contains(each.task->id()) || expected_bytes_.contains(each.task->id());
  }
  begun_ = std::move(still_valid);
  return resting;
}

// Only one that is compressed already, since its copies are the bases. Among equals it is the one
// that has rested longest, so that a group of siblings all choose the same.
std::shared_ptr<ClusterTask> Compressor::NearestRelative(const ClusterTask& of,
                                                         std::span<const Resting> resting) {
  std::shared_ptr<ClusterTask> nearest;
  size_t least_forks = SIZE_MAX;
  for (const Resting& each : resting) {
    if (!each.compressed) continue;
    const size_t forks = ForksBetween(of.account().lineage(), each.task->account().lineage());
    if (forks < least_forks) std::tie(nearest, least_forks) = std::tie(each.task, forks);
  }
  return nearest;
}

void Compressor::Start(const Resting& chosen, const std::shared_ptr<ClusterTask>& relative) {
  const uint64_t id = chosen.task->id();
  const MemoryUse use = chosen.task->account().use();
  {
    const Lock lock(mutex_);
    begun_[id] = chosen.since;
    expected_bytes_[id] =
        use.resident_bytes() - std::min(use.resident_bytes(), use.compressed_bytes);
  }
  queue_.Post([this, id, cluster = std::weak_ptr(chosen.task), since = chosen.since,
               relative = std::weak_ptr(relative)] {
    const bool finished = Compress(cluster, since, relative);
    {
      const Lock lock(mutex_);
      expected_bytes_.erase(id);
      if (!finished) begun_.erase(id);
    }
    StartIfShort();
  });
}

// Returns false if it gave up because the cluster ran or went, or because room appeared.
bool Compressor::Compress(const std::weak_ptr<ClusterTask>& cluster, WallTime since,
                          const std::weak_ptr<ClusterTask>& relative) {
  if (const std::shared_ptr<ClusterTask> alive = cluster.lock())
    alive->HibernateIfIdle(rest_.duration);
  const std::vector<PageTree> trees = ClonePagesIfAlive(cluster);
  const std::vector<PageTree> similar = ClonePagesIfAlive(relative);
  Pager::Compression how = {.spared_ticks = rest_.spared_ticks, .wanted = [&] {
                              const std::shared_ptr<ClusterTask> alive = cluster.lock();
                              return alive && alive->resting_since() == since &&
                                     shortage_bytes() >
                                         -static_cast<int64_t>(budget_.limit_bytes()) / kLeadPart;
                            }};
  for (size_t i = 0; i < trees.size(); ++i) {
    how.similar = i < similar.size() ? &similar[i] : nullptr;
    // A page that cannot be fetched is for whoever needs it to report.
    if (absl::IsCancelled(pager_.Compress(trees[i], how))) return false;
  }
  if (const std::shared_ptr<ClusterTask> alive = cluster.lock()) {
    alive->reservation().ShrinkWhileResting(alive->account().use().resident_bytes());
  }
  return true;
}

}  // namespace coppice
