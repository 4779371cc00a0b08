#pragma once

#include "base/status.h"
#include "cluster/messages.pb.h"
#include "host/api/parts.h"
#include "host/cluster/loaded_cluster.h"
#include "host/rpc/rpc_server.h"

namespace coppice::api {

// Starts the guest's listener for an exposed port. v1::Task::expose_port describes what it says to
// its client.
absl::StatusOr<Input::Start::Run> ListenOn(uint32_t port);

// Serves v1::SendRequest::renew_port. It first waits for as long as the fleet holds up a piece of
// one of the cluster's streams, and then until the client should ask again.
absl::Status RenewPort(const InputParts& host, LoadedCluster& cluster, TaskLog::Task& listener,
                       std::chrono::microseconds wanted_period, Call& call);

}  // namespace coppice::api
