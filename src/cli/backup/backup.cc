#include "cli/backup/backup.h"

#include <future>
#include <set>

#include "base/fault_point.h"
#include "base/threads.h"
#include "cli/backup/transfer.h"
#include "cli/output.h"
#include "tree/tree.h"

namespace coppice::cli {
namespace {

constexpr size_t kSavesAtOnce = 4;
// A copy comes up short if its host is lost with the only checkpoint, or meets damage.
constexpr int kCopiesPerCluster = 4;
// A trainer prunes a winner once it has protected a better one. So if a cluster has gone before its
// turn, the fleet is listed again, or the backup would have neither.
constexpr int kMostListings = 16;

// Clusters of one host, which are saved and then copied together.
struct Batch {
  Client client;
  std::vector<std::string> ids;
};

std::vector<Batch> InBatches(const Client& client, std::span<const v1::Cluster> clusters) {
  std::vector<Batch> batches;
  std::map<std::string, size_t> open;  // By the host's address.
  for (const v1::Cluster& cluster : clusters) {
    const auto [found, is_new] = open.try_emplace(cluster.host_address(), batches.size());
    if (is_new) batches.push_back({client.At(cluster.host_address()), {}});
    std::vector<std::string>& ids = batches[found->second].ids;
    ids.push_back(cluster.id());
    if (ids.size() == kClustersPerCopy) open.erase(found);
  }
  return batches;
}

// For each of a batch's ids. An error that is not the cluster's own fails the whole.
using Saves = std::vector<absl::StatusOr<v1::SavedCluster>>;

absl::StatusOr<Saves> SaveEach(const Batch& batch) {
  batch.client.AwaitConnection();
  Saves saves(batch.ids.size());
  RETURN_IF_ERROR(ForEachOnThreads(saves.size(), kSavesAtOnce, [&](size_t i) {
    v1::SaveRequest request;
    request.set_cluster(batch.ids[i]);
    saves[i] = batch.client.Call(&Stub::Save, request);
    if (saves[i].ok() || absl::IsNotFound(saves[i].status())) return absl::OkStatus();
    return batch.client.Call(&Stub::Environments, {}).status();
  }));
  return saves;
}

class BackupRun {
 public:
  BackupRun(const Client& client, BackupFolder& folder, Meter& meter)
      : client_(client), folder_(folder), meter_(meter) {}

  absl::Status CopyAll(v1::PlanBackupReply plan) {
    meter_.BeginCopying("Saved", plan.clusters_size());
    std::set<std::string> listed;
    for (int listings = 1;; ++listings) {
      std::vector<v1::Cluster> fresh;
      for (const v1::Cluster& cluster : plan.clusters()) {
        if (listed.insert(cluster.id()).second) fresh.push_back(cluster);
      }
      // Siblings share the most, so they should go in one batch.
      std::ranges::sort(fresh, {}, &v1::Cluster::created_us);
      RETURN_IF_ERROR(CopyBatches(InBatches(client_, fresh)));
      if (pruned_.empty()) return absl::OkStatus();
      if (listings == kMostListings) break;
      pruned_.clear();
      ASSIGN_OR_RETURN(plan, client_.Call(&Stub::PlanBackup, {}));
    }
    for (const std::string& id : pruned_) {
      unsaved_[id] = "protected clusters kept being pruned before they could be saved";
    }
    return absl::OkStatus();
  }

  absl::StatusOr<BackupOutcome> Commit(const std::string& fleet_id, bool prune) {
    BackupOutcome outcome{.copied_bytes = meter_.bytes(), .unsaved = unsaved_};
    const bool may_drop = prune && unsaved_.empty() && !saved_.empty();
    backup::Index index;
    for (const v1::SavedCluster& earlier : folder_.Clusters(/*with_retired=*/true)) {
      const std::string& id = earlier.cluster().id();
      if (unsaved_.contains(id)) saved_[id] = earlier;
      if (saved_.contains(id)) continue;
      if (may_drop) {
        ++outcome.dropped;
      } else {
        *index.add_retired() = earlier;
      }
    }
    index.set_fleet_id(fleet_id);
    index.set_made_unix_ms(tree::NowUnixMs());
    for (const auto& [id, cluster] : saved_) *index.add_clusters() = cluster;
    index.mutable_missing()->insert(unsaved_.begin(), unsaved_.end());
    FaultPoint("backup.copied");
    RETURN_IF_ERROR(folder_.Commit(std::move(index)));
    FaultPoint("backup.committed");
    return outcome;
  }

 private:
  // The next batch is saved while one is copied.
  absl::Status CopyBatches(const std::vector<Batch>& batches) {
    std::future<absl::StatusOr<Saves>> next;
    for (size_t i = 0; i < batches.size(); ++i) {
      ASSIGN_OR_RETURN(Saves saves, i == 0 ? SaveEach(batches[i]) : next.get());
      if (i + 1 < batches.size()) next = std::async(std::launch::async, SaveEach, batches[i + 1]);
      Batch rest = batches[i];
      for (int copies = 1;; ++copies) {
        ASSIGN_OR_RETURN(rest.ids, Copy(rest, saves));
        if (rest.ids.empty() || copies == kCopiesPerCluster) break;
        ASSIGN_OR_RETURN(saves, SaveEach(rest));
      }
      for (const std::string& id : rest.ids) unsaved_[id] = "no host sent some of its pages";
      meter_.AddClusters(batches[i].ids.size());
    }
    return absl::OkStatus();
  }

  // Returns the clusters whose copies came up short.
  absl::StatusOr<std::vector<std::string>> Copy(const Batch& batch, const Saves& saves) {
    SavedClusters clusters;
    for (size_t i = 0; i < saves.size(); ++i) {
      if (saves[i].ok()) {
        clusters.push_back(*saves[i]);
      } else if (absl::IsNotFound(saves[i].status())) {
        pruned_.push_back(batch.ids[i]);
      } else {
        unsaved_[batch.ids[i]] = std::string(saves[i].status().message());
      }
    }
    RETURN_IF_ERROR(Download(batch.client, RootsOf(clusters), folder_.store(), meter_));
    std::vector<std::string> short_ones;
    for (size_t i = 0; const absl::Status& found : folder_.CheckWhole(clusters)) {
      const v1::SavedCluster& cluster = clusters[i++];
      if (found.ok()) {
        saved_[cluster.cluster().id()] = cluster;
      } else {
        short_ones.push_back(cluster.cluster().id());
      }
    }
    return short_ones;
  }

  const Client& client_;
  BackupFolder& folder_;
  Meter& meter_;
  std::map<std::string, v1::SavedCluster> saved_;
  Problems unsaved_;
  std::vector<std::string> pruned_;  // Since the last listing.
};

// After a disaster, a scheduled backup may meet an empty or half-restored fleet. The next restore
// would then leave most clusters out.
absl::Status CheckLosesNothing(const BackupFolder& folder, const v1::PlanBackupReply& plan) {
  const bool is_same_fleet =
      !plan.fleet_id().empty() && plan.fleet_id() == folder.index().fleet_id();
  if (is_same_fleet && !plan.clusters().empty()) return absl::OkStatus();
  std::set<std::string> dropped;
  for (const v1::SavedCluster& each : folder.index().clusters())
    dropped.insert(each.cluster().id());
  for (const v1::Cluster& cluster : plan.clusters()) dropped.erase(cluster.id());
  if (dropped.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "That would retire {} in {}, since {}. Restore the backup first, or choose another folder.",
      Count(dropped.size(), "cluster"), folder.path().string(),
      is_same_fleet ? "the fleet now has no protected cluster" : "it is another fleet's backup"));
}

}  // namespace

absl::StatusOr<BackupOutcome> BackUp(const Client& client, BackupFolder& folder, bool prune,
                                     Meter& meter) {
  RETURN_IF_ERROR(folder.Scrub(meter));
  client.AwaitConnection();
  ASSIGN_OR_RETURN(const v1::PlanBackupReply plan, client.Call(&Stub::PlanBackup, {}));
  RETURN_IF_ERROR(CheckLosesNothing(folder, plan));
  BackupRun run(client, folder, meter);
  const absl::Status copied = run.CopyAll(plan);
  if (absl::IsResourceExhausted(copied)) {
    folder.Collect().IgnoreError();
    return absl::ResourceExhaustedError(
        fmt::format("The disk that holds {} is full. Free some space, or choose another. Any "
                    "earlier backup there is as it was.",
                    folder.path().string()));
  }
  RETURN_IF_ERROR(copied);
  ASSIGN_OR_RETURN(BackupOutcome outcome, run.Commit(plan.fleet_id(), prune));
  if (const absl::Status collected = folder.Collect(); !collected.ok()) {
    Progress(fmt::format("What the backup no longer needs stays until the next: {}",
                         std::string(collected.message())));
  }
  return outcome;
}

}  // namespace coppice::cli
