#pragma once

#include <grpcpp/grpcpp.h>

#include <chrono>
#include <deque>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/status.h"
#include "tls/credentials.h"

namespace coppice {

// Accepts the TCP connections of a gRPC server. gRPC's own listener stops for good when the process
// runs out of descriptors, and lets peers with no certificate hold any number of connections.
//
// A connection is unauthenticated until it makes its first call. Only so many of those are kept:
// the next waits, and unless real clients are getting through, the oldest is closed to make room.
class TlsListener {
 public:
  // Listens on "address:port", for the server that `builder` will make. Port 0 is any free one.
  static absl::StatusOr<std::unique_ptr<TlsListener>> Open(const std::string& address,
                                                           const Credentials& credentials,
                                                           grpc::ServerBuilder& builder);
  ~TlsListener() { Stop(); }

  // It accepts between these two, which must fall between the server's start and its shutdown.
  void Start();
  void Stop();
  // The server must call this for each call, with its context's peer(). Any thread.
  void NoteCallFrom(const std::string& peer);

  int port() const { return port_; }

 private:
  // gRPC owns the socket and may have closed it, so the descriptor counts only if the inode agrees.
  struct Unauthenticated {
    int fd = -1;
    ino_t inode = 0;
    std::string peer;
    std::chrono::steady_clock::time_point accepted;
  };

  TlsListener() = default;

  void Run();
  // These two are false if it is better to wait a little before trying again.
  bool MakeRoom();
  bool Accept(int listening_fd);

  std::vector<FileDescriptor> sockets_;
  FileDescriptor stop_;  // An eventfd.
  int port_ = 0;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> server_;
  Mutex mutex_;
  std::deque<Unauthenticated> unauthenticated_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  std::chrono::steady_clock::time_point patient_until_ ABSL_GUARDED_BY(mutex_);
  std::chrono::steady_clock::time_point rush_ends_ ABSL_GUARDED_BY(mutex_);
  std::thread thread_;
};

}  // namespace coppice
