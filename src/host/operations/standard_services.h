#pragma once

#include "host/rpc/rpc_server.h"
#include "tree/tree_view.h"

// gRPC's own services, as fibers. The versions in its library bring threads of their own.
namespace coppice {

// A host is SERVING while it can reach etcd.
void ServeHealth(const tree::TreeView& journal, RpcServer& server);
// Describes the public services to tools such as grpcurl.
void ServeReflection(RpcServer& server);

}  // namespace coppice
