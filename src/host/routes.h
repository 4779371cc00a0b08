#pragma once

#include "host/host.h"
#include "host/rpc/rpc_server.h"

namespace coppice::api {

// Connects each call of the API and of peer.proto to its handler, and gives that its parts.
void Serve(Host& host, RpcServer& server);

}  // namespace coppice::api
