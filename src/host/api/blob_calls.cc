// This host's end of a client's copy (store/copier.h).

#include <numeric>

#include "base/fault_point.h"
#include "base/size.h"
#include "host/api/backup.h"
#include "host/api/copy_leases.h"
#include "host/rpc/background.h"
#include "host/rpc/errors.h"
#include "store/copier.h"

namespace coppice::api {
namespace {

// Before compression. A batch of pages has a quarter of this.
constexpr uint64_t kMaxBatchBytes = 32_MiB;

absl::StatusOr<std::vector<Hash>> ParseHashes(const std::string& bytes, size_t most) {
  if (bytes.size() % sizeof(Hash) == 0 && bytes.size() / sizeof(Hash) <= most) {
    return HashesFromBytes(bytes);
  }
  return Refuse(v1::Error::INVALID_REQUEST,
                "{} bytes are not a list of up to {} hashes of {} bytes", bytes.size(), most,
                sizeof(Hash));
}

absl::Status RenewLeases(const StateParts& host, const std::string& roots) {
  ASSIGN_OR_RETURN(const std::vector<Hash> hashes, ParseHashes(roots, kMaxBlobsPerBatch));
  OnLoop([&] {
    for (const Hash& hash : hashes) host.copy_leases.Renew(std::string(HashBytes(hash)));
  });
  return absl::OkStatus();
}

absl::Status BatchTooLarge() {
  return Refuse(v1::Error::INVALID_REQUEST, "a call may carry {} blobs, of {} in all",
                kMaxBlobsPerBatch, FormatSize(kMaxBatchBytes));
}

// What other hosts send is only passed on, so that a backup fills no disk of the fleet.
void FetchTheRest(FleetStore& fleet, std::span<const Hash> hashes, std::vector<FramedBlob>& blobs) {
  std::set<Hash> lacking(hashes.begin(), hashes.end());
  for (const FramedBlob& blob : blobs) lacking.erase(blob.hash);
  while (!lacking.empty()) {
    std::vector<Hash> part;
    while (!lacking.empty() && part.size() < FleetStore::kMaxBlobsPerFetch) {
      part.push_back(lacking.extract(lacking.begin()).value());
    }
    std::ranges::move(fleet.sources().Fetch(std::move(part), "").blobs, std::back_inserter(blobs));
  }
}

}  // namespace

absl::StatusOr<v1::ReadBlobsReply> ReadBlobs(const StateParts& host,
                                             const v1::ReadBlobsRequest& request) {
  ASSIGN_OR_RETURN(const auto hashes, ParseHashes(request.hashes(), kMaxBlobsPerBatch));
  RETURN_IF_ERROR(RenewLeases(host, request.roots()));
  FaultPoint("backup.blobs_asked_for");
  return InBackground([&]() -> absl::StatusOr<v1::ReadBlobsReply> {
    Store& store = host.storage.store();
    ASSIGN_OR_RETURN(const std::vector<uint32_t> sizes, store.StoredSizes(hashes));
    if (std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) > kMaxBatchBytes)
      return BatchTooLarge();
    std::vector<FramedBlob> blobs =
        request.checked() ? store.ReadSound(hashes) : store.ReadUnchecked(hashes);
    if (blobs.size() < hashes.size()) FetchTheRest(host.storage.fleet(), hashes, blobs);
    v1::ReadBlobsReply reply;
    for (FramedBlob& blob : blobs) {
      reply.mutable_hashes()->append(HashBytes(blob.hash));
      reply.add_frames(std::move(blob.frame));
    }
    return reply;
  });
}

absl::StatusOr<v1::FindBlobsReply> FindBlobs(const StateParts& host,
                                             const v1::FindBlobsRequest& request) {
  ASSIGN_OR_RETURN(const auto hashes, ParseHashes(request.hashes(), BlobStore::kMaxHashesPerCall));
  RETURN_IF_ERROR(RenewLeases(host, request.roots()));
  ASSIGN_OR_RETURN(const std::vector<bool> whole, host.storage.store().Has(hashes));
  v1::FindBlobsReply reply;
  for (const bool is_whole : whole) reply.add_whole(is_whole);
  return reply;
}

absl::StatusOr<v1::WriteBlobsReply> WriteBlobs(const StateParts& host,
                                               const v1::WriteBlobsRequest& request) {
  if (std::cmp_greater(request.frames_size(), kMaxBlobsPerBatch)) return BatchTooLarge();
  RETURN_IF_ERROR(RenewLeases(host, request.roots()));
  const AsyncStore::Hold hold = OnLoop([&] { return host.storage.TakeHoldToWrite(); });
  RETURN_IF_ERROR(InBackground([&] {
    std::vector<FramedBlob> blobs;
    uint64_t bytes = 0;
    const std::vector<std::string_view> frames(request.frames().begin(), request.frames().end());
    for (const std::string_view frame : frames) {
      bytes += std::max(BlobBytesOfFrame(frame).value_or(0), frame.size());
    }
    if (bytes > kMaxBatchBytes) return BatchTooLarge();
    for (std::optional<FrameContents>& contents : ExamineFrames(frames)) {
      const std::string_view frame = frames[blobs.size()];
      // A pack that lists a much larger frame counts as damaged.
      if (!contents || frame.size() > kMaxBlobBytes * 3 / 2) {
        return Refuse(v1::Error::INVALID_REQUEST, "frame {} is not that of a blob", blobs.size());
      }
      blobs.push_back({contents->hash, std::move(contents->unless_page), std::string(frame)});
    }
    return SinkOf(host.storage.store()).put(blobs);
  }));
  FaultPoint("restore.blobs_written");
  return v1::WriteBlobsReply();
}

}  // namespace coppice::api
