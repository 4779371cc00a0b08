#include "cli/backup/transfer.h"

#include "cli/backup/folder.h"

namespace coppice::cli {
namespace {

// One thread does all of a connection's encryption.
constexpr size_t kConnections = 4;

// A host's store, as a client reads and writes it. It is thread-safe.
class RemoteStore {
 public:
  RemoteStore(const std::string& roots, Meter& meter) : roots_(roots), meter_(meter) {}

  absl::Status Connect(const Client& host) {
    while (connections_.size() < kConnections) {
      ASSIGN_OR_RETURN(const Client apart, host.Reconnected());
      apart.AwaitConnection();
      connections_.push_back(apart.ForTransfer());
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<FramedBlob>> Read(std::span<const Hash> hashes) {
    std::vector<FramedBlob> blobs;
    ASSIGN_OR_RETURN(const std::vector<Hash> damaged, ReadOnce(hashes, /*checked=*/false, blobs));
    if (!damaged.empty()) RETURN_IF_ERROR(ReadOnce(damaged, /*checked=*/true, blobs).status());
    return blobs;
  }

  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) {
    v1::FindBlobsRequest request;
    request.set_roots(roots_);
    request.set_hashes(std::string(HashesBytes(hashes)));
    ASSIGN_OR_RETURN(const v1::FindBlobsReply reply, Next().Call(&Stub::FindBlobs, request));
    return std::vector<bool>(reply.whole().begin(), reply.whole().end());
  }

  absl::Status Put(std::span<const FramedBlob> blobs) {
    v1::WriteBlobsRequest request;
    request.set_roots(roots_);
    uint64_t bytes = 0;
    for (const FramedBlob& blob : blobs) {
      request.add_frames(blob.frame);
      bytes += blob.frame.size();
    }
    RETURN_IF_ERROR(Next().Call(&Stub::WriteBlobs, std::move(request)).status());
    meter_.AddBytes(bytes);
    return absl::OkStatus();
  }

 private:
  const Client& Next() { return connections_[calls_++ % connections_.size()]; }

  // Adds the sound ones to `blobs`, and returns those that came damaged.
  absl::StatusOr<std::vector<Hash>> ReadOnce(std::span<const Hash> hashes, bool checked,
                                             std::vector<FramedBlob>& blobs) {
    v1::ReadBlobsRequest request;
    request.set_roots(roots_);
    request.set_hashes(std::string(HashesBytes(hashes)));
    request.set_checked(checked);
    ASSIGN_OR_RETURN(v1::ReadBlobsReply reply, Next().Call(&Stub::ReadBlobs, request));
    std::vector<Hash> sent = HashesFromBytes(reply.hashes());
    sent.resize(reply.frames_size());
    std::vector<Hash> damaged;
    uint64_t bytes = 0;
    const std::vector<std::string_view> frames(reply.frames().begin(), reply.frames().end());
    for (int i = 0; std::optional<FrameContents> & contents : ExamineFrames(frames)) {
      const Hash& hash = sent[i];
      std::string& frame = *reply.mutable_frames(i++);
      bytes += frame.size();
      if (contents && contents->hash == hash) {
        blobs.push_back({hash, std::move(contents->unless_page), std::move(frame)});
      } else {
        damaged.push_back(hash);
      }
    }
    meter_.AddBytes(bytes);
    return damaged;
  }

  const std::string& roots_;
  Meter& meter_;
  std::vector<Client> connections_;
  std::atomic<size_t> calls_ = 0;
};

}  // namespace

absl::Status Download(const Client& host, const std::string& roots, const BlobSink& to,
                      Meter& meter) {
  RemoteStore remote(roots, meter);
  RETURN_IF_ERROR(remote.Connect(host));
  return CopyBlobs(std::bind_front(&RemoteStore::Read, &remote), to, HashesFromBytes(roots),
                   kCopyThreads);
}

absl::Status Upload(const BlobSource& from, const std::string& roots, const Client& host,
                    Meter& meter) {
  RemoteStore remote(roots, meter);
  RETURN_IF_ERROR(remote.Connect(host));
  const BlobSink sink{.has = std::bind_front(&RemoteStore::Has, &remote),
                      .put = std::bind_front(&RemoteStore::Put, &remote)};
  return CopyBlobs(from, sink, HashesFromBytes(roots), kCopyThreads);
}

absl::Status WithApiReason(const absl::Status& status) {
  const bool is_ours = ReasonOf(status) == v1::Error::Reason_Name(v1::Error::INVALID_REQUEST);
  if (!is_ours || !(absl::IsDataLoss(status) || absl::IsResourceExhausted(status))) return status;
  v1::Error error;
  error.set_reason(absl::IsDataLoss(status) ? v1::Error::DATA_LOSS : v1::Error::DISK_FULL);
  error.set_message(std::string(status.message()));
  return ToStatus(error);
}

}  // namespace coppice::cli
