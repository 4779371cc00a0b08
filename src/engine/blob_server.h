#pragma once

#include "engine/channel.h"
#include "pages/blob_store.h"

namespace coppice {

// In the daemon: answers the calls that a BlobClient makes on one socket, on a thread of its own.
class BlobServer {
 public:
  BlobServer(FileDescriptor socket, BlobStore& store);
  ~BlobServer() { channel_.Shutdown(); }

 private:
  void Serve();

  Channel channel_;
  BlobStore& store_;
  std::jthread thread_;
};

}  // namespace coppice
