#include "host/recovery/checkpoint_policy.h"

#include <algorithm>
#include <vector>

namespace coppice {
namespace {

// Clusters should answer within 30 s. Finding a hang takes 12 of those, and loading pages some.
constexpr double kMaxRecoverySeconds = 15;
// The rest of a recovering host goes to loading pages, and to the clusters that are already back.
constexpr double kShareOfCoresForReplays = 0.5;
// With less to replay than this, checkpoints would take over a tenth of the host's CPU time.
constexpr double kLeastCpuSeconds = 10;

// When the last of these jobs ends, if all begin at once, share the cores equally, and can each use
// one. The longest has a core to itself only towards the end.
double SecondsToRunAll(std::vector<double> jobs, double cores) {
  std::ranges::sort(jobs);
  double seconds = 0;
  double done = 0;
  for (size_t i = 0; i < jobs.size(); ++i) {
    seconds += (jobs[i] - done) * std::max(1.0, static_cast<double>(jobs.size() - i) / cores);
    done = jobs[i];
  }
  return seconds;
}

}  // namespace

void CheckpointPolicy::Update(std::span<const Cluster> clusters, double wall_seconds, int cores) {
  std::unordered_map<uint64_t, Debt> debts;
  std::vector<double> jobs;
  double all_cpu_seconds = 0;
  most_cpu_seconds_ = 0;
  for (const Cluster& cluster : clusters) {
    Debt& debt = debts[cluster.id] = {cluster, cluster.cpu_seconds};
    // With cores to spare, a replay takes no longer than the first run did.
    if (const auto last = debts_.find(cluster.id); last != debts_.end()) {
      const double added = cluster.cpu_seconds - last->second.cluster.cpu_seconds;
      debt.alone_seconds = std::min(
          cluster.cpu_seconds, last->second.alone_seconds + std::clamp(added, 0.0, wall_seconds));
    }
    if (!cluster.in_use) continue;
    jobs.push_back(debt.alone_seconds);
    all_cpu_seconds += cluster.cpu_seconds;
    most_cpu_seconds_ = std::max(most_cpu_seconds_, cluster.cpu_seconds);
  }
  debts_ = std::move(debts);
  const double replay_cores = std::max(1.0, cores * kShareOfCoresForReplays);
  recovery_seconds_ =
      std::max(SecondsToRunAll(std::move(jobs), replay_cores), all_cpu_seconds / replay_cores);
}

double CheckpointPolicy::Urgency(uint64_t id) const {
  const auto found = debts_.find(id);
  if (found == debts_.end()) return 0;
  const Cluster& cluster = found->second.cluster;
  const double worth = cluster.cpu_seconds / kLeastCpuSeconds;
  if (!cluster.in_use) return worth / kUnusedDebtFactor;
  // One checkpoint may be enough for all, so the costliest cluster goes first.
  if (cluster.cpu_seconds < most_cpu_seconds_) return 0;
  return std::min(worth, recovery_seconds_ / kMaxRecoverySeconds);
}

}  // namespace coppice
