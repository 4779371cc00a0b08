// Keeping track of which clusters are awake and which are absent, at a cost in proportion to what
// has changed. Both follow from two lists of changes: the tree's, and the loaded clusters' own.

#include <algorithm>

#include "engine/reserved_bytes.h"
#include "host/recovery/cluster_table.h"

namespace coppice {
namespace {

// Long enough for each job that runs every second to have seen what last happened to it.
constexpr std::chrono::milliseconds kRestsAfter{1500};

// Whether the daemon counts no wall time for any of its tasks or requests.
bool NeedsNoUpkeep(const TaskLog& tasks) {
  return !tasks.has_running() && !tasks.HasUndatedRequests();
}

bool HasStopped(const tree::Settings& settings, const engine::ClusterStatus& status) {
  if (status.paused() != settings.paused() || !status.stalled().empty()) return false;
  return status.paused() || status.idle() || (settings.stepped() && !status.in_use());
}

}  // namespace

void ClusterTable::FollowChanges() const {
  std::vector<tree::ClusterId> ids = std::exchange(*stirred_, {});
  const WallClock::time_point now = WallClock::now();
  journal_.Read([&](const tree::Tree& tree) {
    const tree::ChangeLog& changes = tree.changed_clusters();
    if (next_change_ && *next_change_ >= changes.first()) {
      for (uint64_t i = *next_change_; i < changes.end(); ++i) ids.push_back(changes.at(i));
    } else {
      absentees_ = {};
      for (const tree::Node* node : tree.OwnedBy(journal_.host().name())) ids.push_back(node->id());
    }
    next_change_ = changes.end();
    for (const tree::ClusterId& id : ids) {
      if (const auto found = table_.find(id); found != table_.end()) {
        found->second->ReportNextStir();
        rounds_.Wake(id, now);
      } else {
        rounds_.Remove(id);
      }
      NoteWhetherAbsent(tree, id);
    }
  });
}

void ClusterTable::NoteWhetherAbsent(const tree::Tree& tree, const tree::ClusterId& id) const {
  const tree::Node* node = tree.Find(id);
  const bool is_own = node != nullptr && !node->pruned() && node->owner() == journal_.host().name();
  if (!is_own || Find(id) != nullptr || (IsUnloaded(id) && MayBeUnloaded(node->settings()))) {
    return absentees_.Remove(id);
  }
  const tree::Settings& settings = node->settings();
  const bool rests = settings.paused() || settings.stepped();
  // An old kept cluster may never be loaded.
  if (IsUnloaded(id) || absl::IsDataLoss(LastFailure(id)) || !settings.quarantined().empty() ||
      (rests && MayStayUnloaded(tree, *node))) {
    return absentees_.Add(*node, 0);
  }
  const uint64_t room_bytes =
      ReservedBytes(node->machines_size(), node->memory_bytes(), settings.paused());
  absentees_.Add(*node, rests && !settings.paused() ? LeastRestingBytes(room_bytes) : room_bytes);
}

const Absentees& ClusterTable::absentees() const {
  FollowChanges();
  return absentees_;
}

std::vector<LoadedClusterPtr> ClusterTable::FindEach(std::span<const tree::ClusterId> ids) const {
  std::vector<LoadedClusterPtr> clusters;
  for (const tree::ClusterId& id : ids) {
    if (LoadedClusterPtr cluster = Find(id)) clusters.push_back(std::move(cluster));
  }
  largest_round_ = std::max(largest_round_, clusters.size());
  return clusters;
}

std::vector<LoadedClusterPtr> ClusterTable::AllAwake() const {
  FollowChanges();
  return FindEach(rounds_.ListUndisturbedSince(WallClock::time_point::max()));
}

// One that ends wakes up, so all that rest are open.
size_t ClusterTable::CountOpen() const {
  const size_t awake = AllAwake().size();
  return awake + rounds_.resting();
}

std::vector<LoadedClusterPtr> ClusterTable::NextRound(Rounds::Place& place) const {
  FollowChanges();
  return FindEach(rounds_.NextRound(place));
}

absl::Status ClusterTable::LetStoppedOnesRest() {
  last_largest_round_ = std::exchange(largest_round_, 0);
  if (table_.size() <= Rounds::kRestingInRound) return absl::OkStatus();
  FollowChanges();
  const WallClock::time_point since = WallClock::now() - kRestsAfter;
  const std::vector<LoadedClusterPtr> clusters = FindEach(rounds_.ListUndisturbedSince(since));
  ASSIGN_OR_RETURN(const ClusterStatuses statuses,
                   ReadStatuses(*std::shared_ptr(engine_), clusters));

  FollowChanges();
  std::vector<tree::ClusterId> undisturbed = rounds_.ListUndisturbedSince(since);
  std::ranges::sort(undisturbed);
  journal_.Read([&](const tree::Tree& tree) {
    for (const LoadedClusterPtr& cluster : clusters) {
      const tree::Node* node = tree.Find(cluster->id());
      const engine::ClusterStatus* status = statuses.Find(*cluster);
      if (node != nullptr && status != nullptr && HasStopped(node->settings(), *status) &&
          NeedsNoUpkeep(cluster->tasks()) &&
          std::ranges::binary_search(undisturbed, cluster->id())) {
        rounds_.Rest(cluster->id());
      }
    }
  });
  return absl::OkStatus();
}

}  // namespace coppice
