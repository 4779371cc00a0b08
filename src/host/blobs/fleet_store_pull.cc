// Copying whole objects from other hosts.

#include <algorithm>
#include <deque>
#include <thread>

#include "base/cause.h"
#include "base/thread_role.h"
#include "host/blobs/fleet_store.h"
#include "pages/node.h"

namespace coppice {
namespace {

// All the hosts of a group begin at the same moment, and most pulls are short.
constexpr size_t kBatchesAtFirst = 4;
constexpr size_t kBatchesToEarnAnother = 4;
// A delta costs both hosts about twice the CPU time. After one that saves under this share of the
// bytes, so many batches go as plain frames.
constexpr double kLeastSaving = 0.05;
constexpr int kPlainBatchesAfterPoorDelta = 32;

// A blob that the pull has yet to see to.
struct Item {
  enum class Kind {
    kPage,
    kUnknown,   // It must be read, to find what it names.
    kDeferred,  // A branch that has come, and whose pages were left until last.
  };
  Hash hash;
  Hash base;
  Kind kind = Kind::kUnknown;
};

std::vector<Hash> Column(const auto& rows, auto field) {
  std::vector<Hash> hashes;
  hashes.reserve(rows.size());
  for (const auto& row : rows) hashes.push_back(row.*field);
  return hashes;
}

}  // namespace

bool IsBlobUnheld(const absl::Status& pull) { return CauseOf(pull) == Cause::kBlobUnheld; }

// Walks an object from the top down, so that it passes over whatever is whole here already, and
// deepest first, so that it has little to remember. Each thread that calls Work takes batches.
//
// Long runs of pages come last. A machine that scans those is read ahead of, whereas it would wait
// a round trip for each branch and each scattered page.
class FleetStore::Puller {
 public:
  Puller(FleetStore& fleet, std::span<const Hash> roots, const Pulling& how)
      : fleet_(fleet), how_(how) {
    for (const Hash& root : roots) pending_.push_back({root, how.base});
  }

  void Work() {
    for (std::vector<Item> batch; !(batch = TakeBatch()).empty();) {
      const absl::Status status = Fetch(batch);
      const Lock lock(mutex_);
      status_.Update(status);
      --batches_under_way_;
      ++batches_done_;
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
  std::vector<Item> TakeBatch() {
    std::vector<Item> batch;
    Lock lock(mutex_);
    while (status_.ok() && batch.empty()) {
      const bool any_left = !pending_.empty() || !deferred_.empty();
      if (!any_left && batches_under_way_ == 0) return {};
      if (any_left &&
          batches_under_way_ < kBatchesAtFirst + batches_done_ / kBatchesToEarnAnother) {
        status_.Update(FillBatch(batch));
      } else {
        lock.Wait(changed_);
      }
    }
    if (!status_.ok()) return {};
    ++batches_under_way_;
    return batch;
  }

  absl::Status FillBatch(std::vector<Item>& batch) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    while (!pending_.empty() && batch.size() < kMaxBlobsPerFetch) {
      const std::span next =
          std::span(pending_).last(std::min(pending_.size(), kMaxBlobsPerFetch - batch.size()));
      ASSIGN_OR_RETURN(const std::vector<bool> whole, fleet_.Has(Column(next, &Item::hash)));
      for (size_t i = 0; i < next.size(); ++i) {
        if (!whole[i]) batch.push_back(next[i]);
      }
      pending_.resize(pending_.size() - next.size());
    }
    if (!batch.empty()) return absl::OkStatus();
    const auto end = deferred_.begin() + std::min<ptrdiff_t>(std::ssize(deferred_), kFanout);
    batch.assign(deferred_.begin(), end);
    deferred_.erase(deferred_.begin(), end);
    return absl::OkStatus();
  }

  absl::Status Fetch(std::vector<Item>& batch) {
    if (how_.still_wanted && !how_.still_wanted()) {
      return absl::CancelledError("it is no longer wanted");
    }
    fleet_.YieldToEngine();
    const auto is_page = [](const Item& item) { return item.kind == Item::Kind::kPage; };
    const bool only_pages = std::ranges::all_of(batch, is_page);
    const bool plain = only_pages && plain_batches_left_ > 0 && plain_batches_left_-- > 0;
    const PeerBlobs::Bases bases = plain ? PeerBlobs::Bases() : ReadBases(batch);
    Asking asking = fleet_.AskPeers(Column(batch, &Item::hash), how_.from,
                                    how_.base == kHoleHash ? nullptr : &bases);
    const uint64_t bytes = asking.fetched.bytes;
    bytes_ += bytes;
    if (only_pages && !bases.empty() && bytes > asking.plain_bytes * (1 - kLeastSaving)) {
      plain_batches_left_ = kPlainBatchesAfterPoorDelta;
    }

    std::erase_if(batch,
                  [&](const Item& item) { return is_page(item) && fleet_.Contains(item.hash); });
    std::vector<std::string> blobs(batch.size());
    const std::vector<Hash> hashes = Column(batch, &Item::hash);
    Lacking lacking = fleet_.FillFetched(hashes, std::move(asking.fetched), blobs);
    if (how_.is_for_engine && lacking.doubt.ok()) fleet_.FillFromCache(hashes, blobs, lacking);
    if (how_.falls_back_on_ram) fleet_.FillFromRam(hashes, blobs, lacking);
    RETURN_IF_ERROR(lacking.doubt);
    RETURN_IF_ERROR(WithCause(PresenceOf(lacking).status(), Cause::kBlobUnheld));
    for (size_t i = 0; i < batch.size(); ++i) {
      RETURN_IF_ERROR(Expand(batch[i], blobs[i], PeerBlobs::BaseOf(batch[i].hash, bases).blob));
    }
    // While one thread waits for the disk, the others keep the link busy.
    return fleet_.ClaimFlush() ? fleet_.FlushClaimed() : absl::OkStatus();
  }

  static Presence PresenceOf(const Lacking& lacking) {
    if (lacking.hashes.empty()) return Presence::Found();
    const std::string why = "no host that answers has blob " + ToHex(lacking.hashes.front());
    return lacking.unheard.empty() ? Presence::Absent(why) : Presence::Unknown(why);
  }

  // Leaves out the bases that cannot be read here.
  PeerBlobs::Bases ReadBases(std::span<const Item> batch) {
    std::vector<std::string> blobs = fleet_.OwnBlobs(Column(batch, &Item::base)).parts;
    PeerBlobs::Bases bases;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!blobs[i].empty()) bases[batch[i].hash] = {batch[i].base, std::move(blobs[i])};
    }
    return bases;
  }

  // Notes the blobs that a branch names, unless it has been seen before.
  absl::Status Expand(const Item& item, std::string_view blob, std::string_view base) {
    ASSIGN_OR_RETURN(const std::vector<BasedHash> references, PairReferences(blob, base));
    if (references.empty()) return absl::OkStatus();
    const bool was_deferred = item.kind == Item::Kind::kDeferred;
    const bool names_pages = IsNodeBlob(blob, 1);
    const bool defer = !was_deferred && names_pages && IsRunOfLackingPages(references);
    const Lock lock(mutex_);
    if (!was_deferred && !seen_.insert(item.hash).second) return absl::OkStatus();
    if (defer) {
      deferred_.push_back({item.hash, item.base, Item::Kind::kDeferred});
      return absl::OkStatus();
    }
    for (auto below = references.rbegin(); below != references.rend(); ++below) {
      pending_.push_back(
          {below->hash, below->base, names_pages ? Item::Kind::kPage : Item::Kind::kUnknown});
    }
    return absl::OkStatus();
  }

  bool IsRunOfLackingPages(std::span<const BasedHash> pages) {
    return pages.size() == kFanout && std::ranges::none_of(pages, [&](const BasedHash& page) {
             return page.hash == page.base || fleet_.own_.Contains(page.hash);
           });
  }

  FleetStore& fleet_;
  const Pulling& how_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<int> plain_batches_left_ = 0;

  Mutex mutex_;
  std::condition_variable changed_;
  std::vector<Item> pending_ ABSL_GUARDED_BY(mutex_);
  std::deque<Item> deferred_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> seen_ ABSL_GUARDED_BY(mutex_);
  size_t batches_under_way_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t batches_done_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<uint64_t> FleetStore::Pull(std::span<const Hash> roots, const Pulling& how) {
  const Store::Hold hold = own_.TakeHold();
  Puller puller(*this, roots, how);
  std::vector<std::jthread> others;
  // The caller's thread may run ahead of the guests, and no machine waits for deltas.
  const bool works_here = how.base == kHoleHash;
  while (others.size() + (works_here ? 1 : 0) < how.threads) {
    others.emplace_back([&] {
      TakeRole(works_here ? ThreadRole::kBackground : ThreadRole::kBulk);
      puller.Work();
    });
  }
  if (works_here) puller.Work();
  others.clear();
  ASSIGN_OR_RETURN(const uint64_t bytes, puller.Outcome());
  RETURN_IF_ERROR(Flush());
  for (const Hash& root : roots) {
    const absl::Status kept = own_.Find(root);
    if (kept.ok()) continue;
    // Every blob has been here. Another caller's flush has failed, or damage has just been found.
    const Lock flushing(flushing_);
    RETURN_IF_ERROR(last_write_);
    return absl::UnavailableError(kept.message());
  }
  return bytes;
}

}  // namespace coppice
