#include "engine/blob_server.h"

#include <poll.h>

#include "base/thread_role.h"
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
  if (call.kind() == engine::BlobCall::STORED_SIZES) {
    ASSIGN_OR_RETURN(const std::vector<uint32_t> sizes, store.StoredSizes(hashes));
    answer.mutable_stored_sizes()->Add(sizes.begin(), sizes.end());
    return absl::OkStatus();
  }
  return store.Put(TakeBlobs(*call.mutable_blobs()));
}

}  // namespace

BlobServer::BlobServer(std::vector<FileDescriptor> sockets, BlobStore& store) : store_(store) {
  for (FileDescriptor& socket : sockets) lines_.emplace_back(std::move(socket));
  thread_ = std::jthread([this] { AwaitFirstCalls(); });
}

BlobServer::~BlobServer() {
  for (Line& line : lines_) line.channel.Shutdown();
}

// A socket that is shut down counts as a call, so this ends then too.
void BlobServer::AwaitFirstCalls() {
  std::vector<pollfd> unused;
  for (const Line& line : lines_) unused.push_back({.fd = line.socket, .events = POLLIN});
  for (size_t served = 0; served < lines_.size();) {
    if (::poll(unused.data(), unused.size(), -1) <= 0) continue;
    for (auto polled = unused.begin(); Line & line : lines_) {
      if (polled->revents != 0) {
        line.thread = std::jthread([this, &line] { Serve(line.channel); });
        polled->fd = -1;
        ++served;
      }
      ++polled;
    }
  }
}

void BlobServer::Serve(Channel& channel) {
  for (bool is_first = true;; is_first = false) {
    engine::BlobCall call;
    if (!channel.Receive(call).ok()) return channel.Shutdown();
    // The engine uses a socket either for reads or for writes. A machine waits for a read, while
    // writes can keep a core busy for as long as a guest goes on allocating.
    if (is_first) {
      TakeRole(call.kind() == engine::BlobCall::GET ? ThreadRole::kPrompt
                                                    : ThreadRole::kBackground);
    }
    engine::BlobAnswer answer;
    *answer.mutable_error() = ToWire(Answer(call, store_, answer));
    channel.SendAndWait(answer);
    if (call.eager()) channel.Expect();
  }
}

}  // namespace coppice
