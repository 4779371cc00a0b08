#include <set>
#include <utility>

#include "base/fault_point.h"
#include "base/threads.h"
#include "cli/backup/backup.h"
#include "cli/backup/marks.h"
#include "cli/backup/transfer.h"

namespace coppice::cli {
namespace {

// One is sent while the hosts copy another among themselves.
constexpr size_t kBatchesAtOnce = 2;
constexpr size_t kRestoresAtOnce = 8;
// A cluster is sent again if the host that was given it is lost, or has collected it meanwhile.
constexpr int kSendsPerCluster = 5;
// A host passes what it is given on to the next two, so only every third is sent any.
constexpr size_t kHostsPerCopy = 3;

class RestoreRun {
 public:
  RestoreRun(const BackupFolder& folder, bool paused, Meter& meter)
      : folder_(folder), paused_(paused), meter_(meter) {}

  absl::Status RestoreBatch(const Client& client, SavedClusters rest) {
    for (int sends = 0; sends < kSendsPerCluster; ++sends) {
      // A second send checks each blob here too, so that the folder's store learns of any damage.
      const auto read = sends > 0 ? &Store::ReadSound : &Store::ReadUnchecked;
      RETURN_IF_ERROR(
          Upload(std::bind_front(read, &folder_.store()), RootsOf(rest), client, meter_));
      ASSIGN_OR_RETURN(rest, RestoreEach(client, rest));
      if (rest.empty()) return absl::OkStatus();
      // The folder's disk may have gone bad since it was checked.
      for (const absl::Status& found : folder_.CheckWhole(rest)) RETURN_IF_ERROR(found);
    }
    return absl::UnavailableError(fmt::format(
        "No host kept the pages of cluster {} for long enough.", rest[0].cluster().id()));
  }

  void RemoveRestored(SavedClusters& clusters) const {
    const std::vector<std::string> restored = outcome().restored;
    std::erase_if(clusters, [&](const v1::SavedCluster& each) {
      return std::ranges::count(restored, each.cluster().id()) > 0;
    });
  }

  RestoreOutcome outcome() const {
    const Lock lock(mutex_);
    return outcome_;
  }

 private:
  // Returns those whose blobs the host turned out to lack.
  absl::StatusOr<SavedClusters> RestoreEach(const Client& client, const SavedClusters& clusters) {
    SavedClusters lacking;
    RETURN_IF_ERROR(ForEachOnThreads(clusters.size(), kRestoresAtOnce, [&](size_t i) {
      v1::RestoreRequest request;
      *request.mutable_saved() = clusters[i];
      request.set_paused(paused_);
      ASSIGN_OR_RETURN(const v1::RestoreReply reply, client.Call(&Stub::Restore, request));
      FaultPoint("restore.answered");
      const Lock lock(mutex_);
      if (!reply.has_cluster()) {
        lacking.push_back(clusters[i]);
        return absl::OkStatus();
      }
      outcome_.restored.push_back(reply.cluster().id());
      if (reply.cluster().paused() && !paused_ && !clusters[i].cluster().paused()) {
        outcome_.paused.push_back(reply.cluster().id());
      }
      meter_.AddClusters(1);
      return absl::OkStatus();
    }));
    return lacking;
  }

  const BackupFolder& folder_;
  const bool paused_;
  Meter& meter_;
  mutable Mutex mutex_;
  RestoreOutcome outcome_ ABSL_GUARDED_BY(mutex_);
};

// The shelves that these clusters are from, and whether they are all of each.
std::map<Shelf, bool> ShelvesOf(const SavedClusters& clusters, const backup::Index& index) {
  const std::set<std::string> ids = IdsOf(clusters);
  const auto is_among = [&](const auto& each) { return ids.contains(each.cluster().id()); };
  std::map<Shelf, bool> shelves = {
      {Shelf::kCurrent, std::ranges::all_of(index.clusters(), is_among)}};
  if (std::ranges::any_of(index.retired(), is_among)) {
    shelves[Shelf::kRetired] = std::ranges::all_of(index.retired(), is_among);
  }
  return shelves;
}

}  // namespace

absl::StatusOr<RestoreOutcome> RestoreClusters(const Client& client, const BackupFolder& folder,
                                               SavedClusters clusters, bool paused, Meter& meter,
                                               const std::function<absl::Status()>& once_accepted) {
  v1::PlanRestoreRequest request;
  request.mutable_saved()->Assign(clusters.begin(), clusters.end());
  const std::map<Shelf, bool> shelves = ShelvesOf(clusters, folder.index());
  // What the fleet lacked at the last backup may come back beside what that backup saved again.
  const auto is_awaited = [](const auto& each) { return each.second.is_awaited(); };
  if (shelves.contains(Shelf::kRetired) ||
      std::ranges::any_of(folder.index().notes(), is_awaited)) {
    ASSIGN_OR_RETURN(const bool has_those_states, HasMarkOf(client, folder.index()));
    request.set_has_resaved(has_those_states);
    for (const auto& [id, note] : folder.index().notes()) {
      if (note.is_of_other_series()) request.add_of_other_series(id);
    }
  }
  ASSIGN_OR_RETURN(const std::string start_mark, MarkStartOfRestore(client));
  ASSIGN_OR_RETURN(const v1::PlanRestoreReply plan, client.Call(&Stub::PlanRestore, request));
  for (const auto& [shelf, is_whole] : shelves) RETURN_IF_ERROR(MarkRestoreBegun(client, shelf));
  if (once_accepted) RETURN_IF_ERROR(once_accepted());
  const std::set present(plan.restored().begin(), plan.restored().end());
  std::erase_if(clusters, [&](const auto& each) { return present.contains(each.cluster().id()); });
  std::ranges::sort(clusters, {}, [](const auto& each) { return each.cluster().created_us(); });

  FaultPoint("restore.begun");
  meter.BeginCopying("Restored", clusters.size());
  RestoreRun run(folder, paused, meter);
  const size_t batches = (clusters.size() + kClustersPerCopy - 1) / kClustersPerCopy;
  RETURN_IF_ERROR(ForEachOnThreads(batches, kBatchesAtOnce, [&](size_t i) {
    const std::span rest = std::span(clusters).subspan(i * kClustersPerCopy);
    const std::span batch = rest.first(std::min(rest.size(), kClustersPerCopy));
    const auto& hosts = plan.addresses();
    SavedClusters to_restore(batch.begin(), batch.end());
    for (size_t tries = 1, next = i * kHostsPerCopy;; ++tries, ++next) {
      const std::string host = hosts.empty() ? "" : hosts[static_cast<int>(next % hosts.size())];
      absl::Status status = run.RestoreBatch(client.At(host), to_restore);
      const bool is_full = ReasonOf(status) == v1::Error::Reason_Name(v1::Error::DISK_FULL);
      if (!is_full || std::cmp_greater_equal(tries, hosts.size())) return status;
      run.RemoveRestored(to_restore);
    }
  }));
  ASSIGN_OR_RETURN(const std::string end_mark,
                   MarkEndOfRestore(client, start_mark, IdsOf(clusters)));
  for (const auto& [shelf, is_whole] : shelves) {
    if (is_whole) RETURN_IF_ERROR(MarkRestoreFinished(client, shelf, folder.index_hash()));
  }
  RETURN_IF_ERROR(CheckRestoreHasLasted(client, end_mark));
  RestoreOutcome outcome = run.outcome();
  outcome.copied_bytes = meter.bytes();
  outcome.present.assign(present.begin(), present.end());
  return outcome;
}

}  // namespace coppice::cli
