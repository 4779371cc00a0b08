#include "store/copier.h"

#include <absl/container/flat_hash_set.h>

#include "base/threads.h"

namespace coppice {
namespace {

// Branches go in smaller batches than pages, so that every thread soon has work.
constexpr size_t kLeastBlobsPerBatch = 64;

// Walks the graph deepest first, so that it has little to remember and pages stay in order.
class Copier {
 public:
  Copier(const BlobSource& from, const BlobSink& to, std::span<const Hash> roots, size_t threads)
      : from_(from), to_(to), threads_(threads) {
    const Lock lock(mutex_);
    Add(roots);
  }

  absl::Status Work() {
    for (std::vector<Hash> batch; !(batch = TakeBatch()).empty();) {
      const absl::StatusOr<std::vector<Hash>> below = Copy(batch);
      const Lock lock(mutex_);
      --batches_under_way_;
      changed_.notify_all();
      has_failed_ |= !below.ok();
      RETURN_IF_ERROR(below.status());
      Add(*below);
    }
    return absl::OkStatus();
  }

  static absl::StatusOr<std::vector<Hash>> Lacking(const BlobSink& to, std::span<const Hash> rest) {
    std::vector<Hash> lacking;
    while (!rest.empty()) {
      const std::span asked = rest.first(std::min(rest.size(), BlobStore::kMaxHashesPerCall));
      rest = rest.subspan(asked.size());
      ASSIGN_OR_RETURN(std::vector<bool> whole, to.has(asked));
      whole.resize(asked.size());
      for (size_t i = 0; i < asked.size(); ++i) {
        if (!whole[i]) lacking.push_back(asked[i]);
      }
    }
    return lacking;
  }

 private:
  void Add(std::span<const Hash> hashes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (auto hash = hashes.rbegin(); hash != hashes.rend(); ++hash) {
      if (seen_.insert(*hash).second) pending_.push_back(*hash);
    }
  }

  // Empty once the work is over.
  std::vector<Hash> TakeBatch() {
    Lock lock(mutex_);
    while (pending_.empty() && batches_under_way_ > 0 && !has_failed_) lock.Wait(changed_);
    if (pending_.empty() || has_failed_) return {};
    const size_t share = std::clamp(pending_.size() / (threads_ - batches_under_way_),
                                    kLeastBlobsPerBatch, kMaxBlobsPerBatch);
    const size_t count = std::min(pending_.size(), share);
    std::vector<Hash> batch(pending_.rbegin(), pending_.rbegin() + static_cast<ptrdiff_t>(count));
    pending_.resize(pending_.size() - count);
    ++batches_under_way_;
    return batch;
  }

  // Returns the blobs that these name, and that are not whole at the destination.
  absl::StatusOr<std::vector<Hash>> Copy(std::span<const Hash> batch) {
    ASSIGN_OR_RETURN(const std::vector<FramedBlob> blobs, from_(batch));
    RETURN_IF_ERROR(to_.put(blobs));
    std::vector<Hash> below;
    for (const FramedBlob& framed : blobs) {
      if (framed.blob.empty()) continue;
      ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOf(framed.blob));
      below.insert(below.end(), references.begin(), references.end());
    }
    return Lacking(to_, below);
  }

  const BlobSource& from_;
  const BlobSink& to_;
  const size_t threads_;

  Mutex mutex_;
  std::condition_variable changed_;
  std::vector<Hash> pending_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> seen_ ABSL_GUARDED_BY(mutex_);
  size_t batches_under_way_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_failed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace

BlobSink SinkOf(Store& store) {
  return {.has = std::bind_front(&Store::Has, &store),
          .put = [&store](std::span<const FramedBlob> blobs) {
            std::vector<const FramedBlob*> each;
            for (const FramedBlob& blob : blobs) each.push_back(&blob);
            return store.PutFrames(each);
          }};
}

absl::Status CopyBlobs(const BlobSource& from, const BlobSink& to, std::span<const Hash> roots,
                       size_t threads) {
  ASSIGN_OR_RETURN(const std::vector<Hash> lacking, Copier::Lacking(to, roots));
  Copier copier(from, to, lacking, threads);
  return ForEachOnThreads(threads, threads, [&](size_t) { return copier.Work(); });
}

absl::Status CopyCheckpoint(Store& from, Store& to, const Hash& checkpoint) {
  RETURN_IF_ERROR(CopyBlobs(std::bind_front(&Store::ReadSound, &from), SinkOf(to), {&checkpoint, 1},
                            /*threads=*/1));
  absl::Status whole = to.Find(checkpoint);
  if (!whole.ok()) RETURN_IF_ERROR(from.Doubt());
  return whole;
}

}  // namespace coppice
