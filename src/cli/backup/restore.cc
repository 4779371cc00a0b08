#include <set>
#include <utility>

#include "base/fault_point.h"
#include "base/threads.h"
#include "base/units.h"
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
// A host takes two million fields in a request, and each takes two bytes or more.
constexpr size_t kPlanPageBytes = 512_KiB;

class RestoreRun {
 public:
  RestoreRun(const BackupFolder& folder, bool paused, Meter& meter)
      : folder_(folder), paused_(paused), meter_(meter) {}

  // Tries the hosts in turn, from the one at `first`, until one has taken all the clusters.
  absl::Status RestoreBatch(const Client& client, const std::vector<std::string>& addresses,
                            size_t first, SavedClusters rest) {
    absl::Status failure;
    for (const std::string& address : ListInTurn(addresses, first)) {
      // The client's folder may not list it, and the listed ones may be those that fail.
      const Client host =
          failed_hosts().empty() ? client.At(address) : client.At(address).Via(address);
      failure = RestoreAt(host, address, rest);
      if (failure.ok() || !MayBeOfOneHost(failure)) return failure;
      RemoveRestored(rest);
      // The folder's disk may have gone bad since it was checked, or the whole fleet may be down.
      for (const absl::Status& found : folder_.CheckWhole(rest)) RETURN_IF_ERROR(found);
      if (!client.Call(&Stub::Environments, {}).ok()) return failure;
      const Lock lock(mutex_);
      failed_hosts_.insert(address);
    }
    return failure;
  }

  RestoreOutcome outcome() const {
    const Lock lock(mutex_);
    return outcome_;
  }

 private:
  static bool MayBeOfOneHost(const absl::Status& failure) {
    return ReasonOf(failure) == v1::Error::Reason_Name(v1::Error::DISK_FULL) ||
           absl::IsUnavailable(failure) || absl::IsDataLoss(failure) || absl::IsInternal(failure);
  }

  std::set<std::string> failed_hosts() const {
    const Lock lock(mutex_);
    return failed_hosts_;
  }

  // Those that have failed another batch come last.
  std::vector<std::string> ListInTurn(std::vector<std::string> addresses, size_t first) const {
    if (addresses.empty()) return {""};
    std::ranges::rotate(addresses, addresses.begin() + static_cast<int>(first % addresses.size()));
    const std::set<std::string> failed = failed_hosts();
    std::ranges::stable_partition(addresses, [&](const auto& it) { return !failed.contains(it); });
    return addresses;
  }

  void RemoveRestored(SavedClusters& clusters) const {
    const std::vector<std::string> restored = outcome().restored;
    std::erase_if(clusters, [&](const v1::SavedCluster& each) {
      return std::ranges::count(restored, each.cluster().id()) > 0;
    });
  }

  absl::Status RestoreAt(const Client& host, const std::string& address, SavedClusters rest) {
    for (int sends = 0; sends < kSendsPerCluster; ++sends) {
      // A second send checks each blob here too, so that the folder's store learns of any damage.
      const auto read = sends > 0 ? &Store::ReadSound : &Store::ReadUnchecked;
      RETURN_IF_ERROR(Upload(std::bind_front(read, &folder_.store()), RootsOf(rest), host, meter_));
      ASSIGN_OR_RETURN(rest, RestoreEach(host, rest));
      if (rest.empty()) return absl::OkStatus();
      for (const absl::Status& found : folder_.CheckWhole(rest)) RETURN_IF_ERROR(found);
    }
    return absl::UnavailableError(fmt::format(
        "The host at {} could not read back the pages of cluster {} that it was sent, and no other "
        "host could take them. Run `coppice doctor`.",
        address, rest[0].cluster().id()));
  }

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
  std::set<std::string> failed_hosts_ ABSL_GUARDED_BY(mutex_);  // By address.
};

struct Plan {
  std::set<std::string> present;
  std::vector<std::string> addresses;
};

// The fleet changes only with the last page, so a refusal of any leaves it as it was. `clusters`
// must be in order of id.
absl::StatusOr<Plan> PlanInPages(const Client& client, const SavedClusters& clusters,
                                 const backup::Index& index, bool has_resaved) {
  Plan plan;
  std::string after;
  auto next = clusters.begin();
  do {
    v1::PlanRestoreRequest page;
    page.set_has_resaved(has_resaved);
    page.set_after(after);
    for (size_t bytes = 0; next != clusters.end() && bytes < kPlanPageBytes; ++next) {
      after = next->cluster().id();
      v1::SavedCluster& saved = *page.add_saved();
      saved.mutable_cluster()->set_id(after);
      saved.set_node(next->node());
      saved.set_checkpoint(next->checkpoint());
      bytes += saved.ByteSizeLong();
      const auto note = index.notes().find(after);
      if (note != index.notes().end() && note->second.is_of_other_series()) {
        page.add_of_other_series(after);
      }
    }
    if (next != clusters.end()) page.set_through(after);
    ASSIGN_OR_RETURN(const v1::PlanRestoreReply reply, client.Call(&Stub::PlanRestore, page));
    plan.present.insert(reply.restored().begin(), reply.restored().end());
    plan.addresses.assign(reply.addresses().begin(), reply.addresses().end());
  } while (next != clusters.end());
  return plan;
}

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
                                               const OnAccepted& once_accepted) {
  const std::map<Shelf, bool> shelves = ShelvesOf(clusters, folder.index());
  // What the fleet lacked at the last backup may come back beside what that backup saved again.
  const auto is_awaited = [](const auto& each) { return each.second.is_awaited(); };
  bool has_resaved = false;
  if (shelves.contains(Shelf::kRetired) ||
      std::ranges::any_of(folder.index().notes(), is_awaited)) {
    ASSIGN_OR_RETURN(has_resaved, HasMarkOf(client, folder.index()));
  }
  ASSIGN_OR_RETURN(const std::string start_mark, MarkStartOfRestore(client));
  std::ranges::sort(clusters, {}, [](const auto& each) -> auto& { return each.cluster().id(); });
  ASSIGN_OR_RETURN(const Plan plan, PlanInPages(client, clusters, folder.index(), has_resaved));
  for (const auto& [shelf, is_whole] : shelves) RETURN_IF_ERROR(MarkRestoreBegun(client, shelf));
  RETURN_IF_ERROR(once_accepted(plan.addresses));
  const std::set<std::string>& present = plan.present;
  std::erase_if(clusters, [&](const auto& each) { return present.contains(each.cluster().id()); });
  std::ranges::sort(clusters, {}, [](const auto& each) { return each.cluster().created_us(); });

  FaultPoint("restore.begun");
  meter.BeginCopying("Restored", clusters.size());
  RestoreRun run(folder, paused, meter);
  const size_t batches = (clusters.size() + kClustersPerCopy - 1) / kClustersPerCopy;
  RETURN_IF_ERROR(ForEachOnThreads(batches, kBatchesAtOnce, [&](size_t i) {
    const std::span rest = std::span(clusters).subspan(i * kClustersPerCopy);
    const std::span batch = rest.first(std::min(rest.size(), kClustersPerCopy));
    return run.RestoreBatch(client, plan.addresses, i * kHostsPerCopy,
                            {batch.begin(), batch.end()});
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
