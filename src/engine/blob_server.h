#pragma once

#include <list>
#include <vector>

#include "engine/channel.h"
#include "pages/blob_store.h"

namespace coppice {

// In the daemon: answers the calls that a BlobClient makes. Each socket gets a thread of its own
// when it is first used, which most never are unless many guests wait for pages at once.
class BlobServer {
 public:
  BlobServer(std::vector<FileDescriptor> sockets, BlobStore& store);
  ~BlobServer();

 private:
  struct Line {
    explicit Line(FileDescriptor owned) : socket(owned.get()), channel(std::move(owned)) {}

    const int socket;
    Channel channel;
    std::jthread thread;
  };

  void AwaitFirstCalls();
  void Serve(Channel& channel);

  BlobStore& store_;
  std::list<Line> lines_;
  std::jthread thread_;
};

}  // namespace coppice
