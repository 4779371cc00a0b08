#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "coppice/peer.grpc.pb.h"
#include "host/rpc/rpc_server.h"
#include "tree/tree_view.h"

// Connections between two hosts that cannot reach each other, carried by a third. TLS and pings go
// from end to end, so the third sees only bytes, and calls behave as on a direct connection.
namespace coppice {

// The caller's end: a socket for this process alone, each connection to which is a call of Tunnel.
class TunnelEntrance {
 public:
  using Stream = grpc::ClientReaderWriter<peer::TunnelBytes, peer::TunnelBytes>;
  // Begins such a call. It runs in the connection's own thread, which may outlast the entrance.
  using Dial = std::function<std::unique_ptr<Stream>(grpc::ClientContext&)>;

  static absl::StatusOr<std::unique_ptr<TunnelEntrance>> Open(std::string to_host, Dial dial);
  // Connections that have been made last until either side closes them.
  ~TunnelEntrance();

  // For a channel of gRPC.
  const std::string& address() const { return address_; }

 private:
  TunnelEntrance() = default;

  std::shared_ptr<FileDescriptor> listener_;
  std::string address_;
};

// The third host's part. It waits until either side has ended the connection.
absl::Status CarryTunnel(const tree::TreeView& journal, const Reader<peer::TunnelBytes>& read,
                         const Writer<peer::TunnelBytes>& write, Call& call);

}  // namespace coppice
