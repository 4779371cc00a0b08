#include "engine/blob_server.h"

#include "engine/wire.h"

namespace coppice {
namespace {

// The engine runs hostile guests, so nothing that it sends is taken on trust.
absl::Status Answer(engine::BlobCall& call, BlobStore& store, engine::BlobAnswer& answer) {
  const size_t count = (call.hashes().size() + call.neighbours().size()) / sizeof(Hash);
  if (count > BlobStore::kMaxHashesPerCall ||
      static_cast<size_t>(call.blobs_size()) > BlobStore::kMaxBlobsPerCall) {
    return absl::InvalidArgumentError("too many blobs in one call");
  }
  const std::vector<Hash> hashes = HashesFromBytes(call.hashes());

  if (call.kind() == engine::BlobCall::GET) {
    ASSIGN_OR_RETURN(std::vector<std::string> blobs,
                     store.GetNear(hashes, HashesFromBytes(call.neighbours())));
    for (std::string& blob : blobs) answer.add_blobs(std::move(blob));
    return absl::OkStatus();
  }
  if (call.kind() == engine::BlobCall::HAS || call.kind() == engine::BlobCall::GATHER) {
    const auto ask = call.kind() == engine::BlobCall::HAS ? &BlobStore::Has : &BlobStore::Gather;
    ASSIGN_OR_RETURN(const std::vector<bool> has, (store.*ask)(hashes));
    answer.mutable_has()->Add(has.begin(), has.end());
    return absl::OkStatus();
  }
  return store.Put(TakeBlobs(*call.mutable_blobs()));
}

}  // namespace

BlobServer::BlobServer(FileDescriptor socket, BlobStore& store)
    : channel_(std::move(socket)), store_(store), thread_([this] { Serve(); }) {}

void BlobServer::Serve() {
  while (true) {
    engine::BlobCall call;
    if (!channel_.Receive(call).ok()) return channel_.Shutdown();
    engine::BlobAnswer answer;
    *answer.mutable_error() = ToError(Answer(call, store_, answer));
    channel_.SendAndWait(answer);
  }
}

}  // namespace coppice
