// Copying whole objects from other hosts.

#include <algorithm>
#include <thread>

#include "base/thread_role.h"
#include "base/units.h"
#include "host/storage/fleet_store.h"

namespace coppice {
namespace {

constexpr uint64_t kPackBytes = 8_MiB;  // Before compression.

std::vector<Hash> Column(std::span<const BasedHash> pairs, Hash BasedHash::*field) {
  std::vector<Hash> hashes;
  hashes.reserve(pairs.size());
  for (const BasedHash& pair : pairs) hashes.push_back(pair.*field);
  return hashes;
}

}  // namespace

// Walks an object from the top down, so that it passes over whatever is whole here already, and
// deepest first, so that it has little to remember. Each thread that calls Work takes batches.
class FleetStore::Puller {
 public:
  Puller(FleetStore& fleet, std::span<const Hash> roots, const Pulling& how)
      : fleet_(fleet), how_(how) {
    for (const Hash& root : roots) pending_.push_back({root, how.base});
  }

  void Work() {
    for (std::vector<BasedHash> batch; !(batch = TakeBatch()).empty();) {
      const absl::Status status = Fetch(batch);
      const Lock lock(mutex_);
      status_.Update(status);
      --batches_under_way_;
      changed_.notify_all();
    }
  }

  absl::StatusOr<uint64_t> Outcome() {
    const Lock lock(mutex_);
    RETURN_IF_ERROR(status_);
    return bytes_.load();
  }

 private:
  // A fetch's worth of blobs that are not whole here, or none if the work is over.
  std::vector<BasedHash> TakeBatch() {
    std::vector<BasedHash> batch;
    Lock lock(mutex_);
    while (status_.ok() && batch.size() < kMaxBlobsPerFetch) {
      if (!pending_.empty()) {
        status_.Update(MoveLacking(batch));
      } else if (batch.empty() && batches_under_way_ > 0) {
        lock.Wait(changed_);
      } else {
        break;
      }
    }
    if (!status_.ok() || batch.empty()) return {};
    ++batches_under_way_;
    return batch;
  }

  absl::Status MoveLacking(std::vector<BasedHash>& batch) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const std::span next =
        std::span(pending_).last(std::min(pending_.size(), kMaxBlobsPerFetch - batch.size()));
    ASSIGN_OR_RETURN(const std::vector<bool> whole, fleet_.Has(Column(next, &BasedHash::hash)));
    for (size_t i = 0; i < next.size(); ++i) {
      if (!whole[i]) batch.push_back(next[i]);
    }
    pending_.resize(pending_.size() - next.size());
    return absl::OkStatus();
  }

  absl::Status Fetch(std::span<const BasedHash> batch) {
    if (how_.still_wanted && !how_.still_wanted()) {
      return absl::CancelledError("it is no longer wanted");
    }
    fleet_.YieldToEngine();
    const std::vector<Hash> hashes = Column(batch, &BasedHash::hash);
    const Sources::Bases bases = ReadBases(batch);
    const uint64_t replies_in_doubt = fleet_.traffic_.replies_in_doubt;
    bytes_ += fleet_.Prefetch(hashes, how_.from, bases);

    std::vector<std::string> blobs(hashes.size());
    const auto [lacking, doubt] = fleet_.FillFetched(hashes, replies_in_doubt, blobs);
    RETURN_IF_ERROR(doubt);
    if (!lacking.empty()) {
      return absl::DataLossError(
          fmt::format("no host that answers has blob {}", ToHex(lacking.front())));
    }
    for (size_t i = 0; i < hashes.size(); ++i) {
      RETURN_IF_ERROR(Expand(hashes[i], blobs[i], Sources::BaseOf(hashes[i], bases).blob));
    }
    // While one thread waits for the disk, the others keep the link busy.
    if (fleet_.arrived_bytes() < kPackBytes || flushing_.exchange(true)) return absl::OkStatus();
    absl::Status flushed = fleet_.Flush();
    flushing_ = false;
    return flushed;
  }

  // Leaves out the bases that cannot be read here.
  Sources::Bases ReadBases(std::span<const BasedHash> batch) {
    std::vector<std::string> blobs = fleet_.OwnBlobs(Column(batch, &BasedHash::base)).parts;
    Sources::Bases bases;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!blobs[i].empty()) bases[batch[i].hash] = {batch[i].base, std::move(blobs[i])};
    }
    return bases;
  }

  // Notes the blobs that a branch names, unless it has been seen before.
  absl::Status Expand(const Hash& hash, std::string_view blob, std::string_view base) {
    ASSIGN_OR_RETURN(const std::vector<BasedHash> references, PairReferences(blob, base));
    if (references.empty()) return absl::OkStatus();
    const Lock lock(mutex_);
    if (seen_.insert(hash).second) {
      pending_.insert(pending_.end(), references.rbegin(), references.rend());
    }
    return absl::OkStatus();
  }

  FleetStore& fleet_;
  const Pulling& how_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<bool> flushing_ = false;

  Mutex mutex_;
  std::condition_variable changed_;
  std::vector<BasedHash> pending_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> seen_ ABSL_GUARDED_BY(mutex_);
  int batches_under_way_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<uint64_t> FleetStore::Pull(std::span<const Hash> roots, const Pulling& how) {
  const Store::Hold hold = own_.TakeHold();
  Puller puller(*this, roots, how);
  std::vector<std::jthread> others;
  while (others.size() + 1 < how.threads) {
    others.emplace_back([&puller] {
      TakeRole(ThreadRole::kBackground);
      puller.Work();
    });
  }
  puller.Work();
  others.clear();
  ASSIGN_OR_RETURN(const uint64_t bytes, puller.Outcome());
  RETURN_IF_ERROR(Flush());
  for (const Hash& root : roots) RETURN_IF_ERROR(own_.Find(root));
  return bytes;
}

}  // namespace coppice
