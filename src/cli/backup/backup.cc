#include "cli/backup/backup.h"

#include <atomic>
#include <future>
#include <set>
#include <thread>
#include <utility>

#include "base/fault_point.h"
#include "base/threads.h"
#include "cli/backup/next_answers.h"
#include "cli/backup/transfer.h"
#include "cli/output.h"
#include "tree/tree.h"

namespace coppice::cli {
namespace {

constexpr size_t kSavesAtOnce = 4;
// A cluster that is unavailable for longer must not keep the others from being backed up.
constexpr std::chrono::seconds kLongestRecovery = std::chrono::minutes(3);
// Once one has been waited for in vain, the other clusters of its host are given only this long.
constexpr std::chrono::seconds kShortRecovery{10};
constexpr std::chrono::milliseconds kRestBetweenSaves{200};
// A copy comes up short if its host is lost with the only checkpoint, or meets damage.
constexpr int kCopiesPerCluster = 4;
// A trainer prunes a winner once it has protected a better one. So if a cluster has gone before its
// turn, the fleet is listed again, or the backup would have neither.
constexpr int kMostListings = 64;
// A restart of the hosts may hide that the fleet went back in time, so all is saved again after it.
constexpr int kMostPasses = 4;

// Clusters of one host, which are saved and then copied together.
struct Batch {
  Client client;
  std::string address;
  std::vector<std::string> ids;
};

std::vector<Batch> InBatches(const Client& client, std::span<const v1::Cluster> clusters) {
  std::vector<Batch> batches;
  std::map<std::string, size_t> open;  // By the host's address.
  for (const v1::Cluster& cluster : clusters) {
    const auto [found, is_new] = open.try_emplace(cluster.host_address(), batches.size());
    if (is_new) batches.push_back({client.At(cluster.host_address()), cluster.host_address(), {}});
    std::vector<std::string>& ids = batches[found->second].ids;
    ids.push_back(cluster.id());
    if (ids.size() == kClustersPerCopy) open.erase(found);
  }
  return batches;
}

struct Saves {
  // For each of a batch's ids. An error that is not the cluster's own fails the whole.
  std::vector<absl::StatusOr<v1::SavedCluster>> each;
  // The trail's `lost_marks` after them, unless the fleet may have gone back among them.
  std::optional<int> seal;
};

class BackupRun {
 public:
  BackupRun(const Client& client, BackupFolder& folder, Meter& meter)
      : client_(client), folder_(folder), meter_(meter) {}

  // A later call saves every cluster again, and doubts what it can only keep from an earlier one.
  absl::StatusOr<Harvest> CopyAll(v1::PlanBackupReply plan) {
    const auto earlier = std::exchange(harvest_.saved, {});
    const auto earlier_seals = seals_;
    harvest_.doubted.clear();
    const std::string fleet_id = plan.fleet_id();
    for (int listings = 1;; ++listings) {
      pruned_.clear();
      RETURN_IF_ERROR(CopyBatches(InBatches(client_, StillToSave(plan))));
      ASSIGN_OR_RETURN(plan, client_.Call(&Stub::PlanBackup, {}));
      if (!fleet_id.empty() && plan.fleet_id() != fleet_id) {
        return absl::FailedPreconditionError("Another fleet has taken this one's place meanwhile.");
      }
      if (pruned_.empty() || listings == kMostListings) break;
    }
    for (const std::string& id : pruned_) {
      harvest_.unsaved[id] = "protected clusters kept being pruned before they could be saved";
    }
    for (const v1::Cluster& cluster : plan.clusters()) harvest_.listed.insert(cluster.id());
    harvest_.ended_empty = plan.clusters().empty();
    if (earlier.empty()) return harvest_;
    ASSIGN_OR_RETURN(const SaveTrail::Counts now, trail_.Step(client_));
    for (const auto& [id, cluster] : earlier) {
      const auto [later, is_kept] = harvest_.saved.emplace(id, cluster);
      if (HasGoneBack(cluster, later->second)) return FleetWentBack();
      if (earlier_seals.at(id) != now.lost_marks && !IsProvedToDescend(later->second, cluster)) {
        harvest_.displaced.push_back(cluster);
      }
      if (!is_kept) continue;
      harvest_.doubted.insert(id);
      harvest_.unsaved.erase(id);
    }
    return harvest_;
  }

 private:
  // One that was not found is tried again for as long as the fleet lists it.
  std::vector<v1::Cluster> StillToSave(const v1::PlanBackupReply& plan) {
    std::vector<v1::Cluster> rest;
    for (const v1::Cluster& cluster : plan.clusters()) {
      harvest_.listed.insert(cluster.id());
      if (harvest_.saved.contains(cluster.id()) || harvest_.unsaved.contains(cluster.id()))
        continue;
      rest.push_back(cluster);
    }
    // Siblings share the most, so they should go in one batch.
    std::ranges::sort(rest, {}, &v1::Cluster::created_us);
    return rest;
  }

  absl::StatusOr<Saves> SaveEach(const Batch& batch) {
    batch.client.AwaitConnection();
    Saves saves;
    saves.each.resize(batch.ids.size());
    ASSIGN_OR_RETURN(const SaveTrail::Counts before, trail_.Step(client_));
    RETURN_IF_ERROR(ForEachOnThreads(saves.each.size(), kSavesAtOnce, [&](size_t i) {
      return SaveOnceRecovered(batch, batch.ids[i], saves.each[i]);
    }));
    ASSIGN_OR_RETURN(const SaveTrail::Counts after, trail_.Step(client_));
    if (after == before) saves.seal = after.lost_marks;
    return saves;
  }

  // `save` gets the cluster's own outcome. The result is an error if the fleet does not answer.
  absl::Status SaveOnceRecovered(const Batch& batch, const std::string& id,
                                 absl::StatusOr<v1::SavedCluster>& save) {
    using Clock = std::chrono::steady_clock;
    const bool is_slow = IsSlow(batch.address);
    const std::chrono::seconds wait = is_slow ? kShortRecovery : kLongestRecovery;
    const auto limit = Clock::now() + (BugPlanted("backup.impatient") ? wait / 60 : wait);
    v1::SaveRequest request;
    request.set_cluster(id);
    request.set_unless_stalled(is_slow);
    for (;; std::this_thread::sleep_for(kRestBetweenSaves)) {
      const auto left = duration_cast<std::chrono::microseconds>(limit - Clock::now());
      request.set_recovery_wait_us(std::max<int64_t>(left.count(), 1));
      save = batch.client.Call(&Stub::Save, request);
      if (save.ok() || absl::IsNotFound(save.status())) return absl::OkStatus();
      RETURN_IF_ERROR(batch.client.Call(&Stub::Environments, {}).status());
      if (absl::IsDeadlineExceeded(save.status())) NoteSlow(batch.address);
      if (!absl::IsUnavailable(save.status())) return absl::OkStatus();
      if (Clock::now() > limit && !is_slow) has_waited_in_vain_ = true;
      if (has_waited_in_vain_ || Clock::now() > limit) return absl::OkStatus();
    }
  }

  bool IsSlow(const std::string& address) {
    const Lock lock(mutex_);
    return slow_hosts_.contains(address);
  }
  void NoteSlow(const std::string& address) {
    const Lock lock(mutex_);
    slow_hosts_.insert(address);
  }

  // The next batch is saved while one is copied.
  absl::Status CopyBatches(const std::vector<Batch>& batches) {
    std::future<absl::StatusOr<Saves>> next;
    for (size_t i = 0; i < batches.size(); ++i) {
      ASSIGN_OR_RETURN(Saves saves, i == 0 ? SaveEach(batches[i]) : next.get());
      if (i + 1 < batches.size())
        next = std::async(std::launch::async, &BackupRun::SaveEach, this, batches[i + 1]);
      Batch rest = batches[i];
      for (int copies = 1;; ++copies) {
        ASSIGN_OR_RETURN(rest.ids, Copy(rest, saves));
        if (rest.ids.empty() || copies == kCopiesPerCluster) break;
        ASSIGN_OR_RETURN(saves, SaveEach(rest));
      }
      for (const std::string& id : rest.ids)
        harvest_.unsaved[id] = "no host sent some of its pages";
      meter_.AddClusters(batches[i].ids.size());
    }
    return absl::OkStatus();
  }

  // Returns the clusters whose copies came up short.
  absl::StatusOr<std::vector<std::string>> Copy(const Batch& batch, const Saves& saves) {
    SavedClusters clusters;
    for (size_t i = 0; i < saves.each.size(); ++i) {
      if (saves.each[i].ok()) {
        clusters.push_back(*saves.each[i]);
      } else if (absl::IsNotFound(saves.each[i].status())) {
        pruned_.push_back(batch.ids[i]);
      } else {
        harvest_.unsaved[batch.ids[i]] = std::string(saves.each[i].status().message());
      }
    }
    RETURN_IF_ERROR(Download(batch.client, RootsOf(clusters), SinkOf(folder_.store()), meter_));
    std::vector<std::string> short_ones;
    for (size_t i = 0; const absl::Status& found : folder_.CheckWhole(clusters)) {
      const v1::SavedCluster& cluster = clusters[i++];
      if (absl::IsUnavailable(found))
        return WithContext(found, "Cannot read the backup's own packs");
      if (found.ok()) {
        harvest_.saved[cluster.cluster().id()] = cluster;
        seals_[cluster.cluster().id()] = saves.seal;
      } else {
        short_ones.push_back(cluster.cluster().id());
      }
    }
    return short_ones;
  }

  const Client& client_;
  BackupFolder& folder_;
  Meter& meter_;
  Harvest harvest_;
  SaveTrail trail_;
  std::map<std::string, std::optional<int>> seals_;  // Of the states in `harvest_.saved`.
  std::atomic<bool> has_waited_in_vain_ = false;
  Mutex mutex_;
  std::set<std::string> slow_hosts_ ABSL_GUARDED_BY(mutex_);  // Each let a recovery's time run out.
  std::vector<std::string> pruned_;                           // Since the last listing.
};

absl::Status WouldRetire(size_t count, const BackupFolder& folder, bool is_same_fleet) {
  return absl::FailedPreconditionError(fmt::format(
      "That would retire {} in {}, since {}. Restore the backup first, or choose another folder.",
      Count(count, "cluster"), folder.path().string(),
      is_same_fleet ? "the fleet now has no protected cluster" : "it is another fleet's backup"));
}

// After a disaster, a scheduled backup may meet an empty or half-restored fleet.
absl::Status CheckIsNoDisaster(const BackupFolder& folder, const v1::PlanBackupReply& plan,
                               const BackupMarks& marks, const Deletions& deletions) {
  // One that has had the whole backup restored takes the place of the fleet that made it.
  const bool is_same_fleet =
      (!plan.fleet_id().empty() && plan.fleet_id() == folder.index().fleet_id()) ||
      marks.HasRestored(folder);
  if (is_same_fleet && !plan.clusters().empty()) return absl::OkStatus();
  std::set<std::string> lacking = IdsOf(folder.Clusters(/*with_retired=*/false));
  for (const v1::Cluster& cluster : plan.clusters()) lacking.erase(cluster.id());
  for (const std::string& id : deletions.drop) lacking.erase(id);
  return lacking.empty() ? absl::OkStatus() : WouldRetire(lacking.size(), folder, is_same_fleet);
}

absl::Status CheckCanDrop(const BackupFolder& folder, const v1::PlanBackupReply& plan,
                          const Deletions& deletions) {
  std::set<std::string> droppable = IdsOf(folder.Clusters(/*with_retired=*/true));
  for (const v1::Cluster& cluster : plan.clusters()) droppable.erase(cluster.id());
  for (const backup::SavedAnswer& each : folder.index().answers())
    droppable.insert(each.recording());
  for (const std::string& id : deletions.drop) {
    if (droppable.contains(id)) continue;
    return absl::InvalidArgumentError(
        fmt::format("Cannot drop '{}'. Give the whole id of a cluster that is in the backup, and "
                    "not protected in the fleet, or the name of one of the backup's recordings.",
                    Printable(id)));
  }
  return absl::OkStatus();
}

absl::Status GiveUpOnFullDisk(const BackupFolder& folder) {
  folder.Collect().IgnoreError();
  return absl::ResourceExhaustedError(
      fmt::format("The disk that holds {} is full. Free some space, or choose another. Any earlier "
                  "backup there is as it was.",
                  folder.path().string()));
}

}  // namespace

absl::StatusOr<BackupOutcome> BackUp(const Client& client, BackupFolder& folder,
                                     const Deletions& deletions, Meter& meter) {
  RETURN_IF_ERROR(folder.Scrub(meter));
  client.AwaitConnection();
  ASSIGN_OR_RETURN(BackupMarks marks, BackupMarks::Read(client, folder));
  FaultPoint("backup.begun");
  ASSIGN_OR_RETURN(const v1::PlanBackupReply plan, client.Call(&Stub::PlanBackup, {}));
  RETURN_IF_ERROR(CheckCanDrop(folder, plan, deletions));
  RETURN_IF_ERROR(CheckIsNoDisaster(folder, plan, marks, deletions));
  meter.BeginCopying("Saved", plan.clusters_size());
  BackupRun run(client, folder, meter);
  backup::Index next;
  next.set_fleet_id(plan.fleet_id());
  absl::StatusOr<Harvest> harvest;
  absl::StatusOr<RecordingsHarvest> recordings;
  Standing standing;
  for (int passes = 0; passes < kMostPasses && !standing.has_lasted; ++passes) {
    harvest = run.CopyAll(plan);
    // These come second, so that they have every answer that the saved clusters have had.
    recordings = harvest.ok() ? SaveRecordings(client, folder, meter) : harvest.status();
    if (absl::IsResourceExhausted(recordings.status())) return GiveUpOnFullDisk(folder);
    RETURN_IF_ERROR(recordings.status());
    harvest->unsaved.merge(recordings->unsaved);
    FaultPoint("backup.harvested");
    ASSIGN_OR_RETURN(standing, marks.Renew(client, folder, next));
  }
  if (!standing.has_lasted) next.clear_series();  // The next backup then takes nothing on trust.

  BackupOutcome outcome{.copied_bytes = meter.bytes(), .unsaved = harvest->unsaved};
  for (const auto& [id, cluster] : harvest->saved) outcome.saved.push_back(id);
  next.set_made_unix_ms(tree::NowUnixMs());
  outcome.dropped = FillNextIndex(folder.index(), *harvest, standing, deletions, next);
  FillNextAnswers(folder.index(), *recordings, standing, deletions, next);
  for (const auto& [name, answers] : recordings->saved) outcome.recordings.push_back(name);
  const size_t carried = next.clusters_size() - outcome.saved.size();
  FaultPoint("backup.copied");
  RETURN_IF_ERROR(folder.Commit(std::move(next)));
  FaultPoint("backup.committed");
  // What was saved before the fleet was emptied is kept, since those are the last copies.
  if (harvest->ended_empty && carried > 0)
    return WouldRetire(carried, folder, /*is_same_fleet=*/true);

  outcome.damaged = folder.FindDamaged(/*with_retired=*/true);
  if (const absl::Status collected = folder.Collect(); !collected.ok()) {
    Progress(fmt::format("What the backup no longer needs stays until the next: {}",
                         std::string(collected.message())));
  }
  return outcome;
}

}  // namespace coppice::cli
