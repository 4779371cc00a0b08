#pragma once

#include "base/status.h"
#include "cluster/messages.pb.h"

namespace coppice::api {

// Starts the guest's listener for an exposed port. v1::Task::expose_port describes what it says to
// its client.
absl::StatusOr<Input::Start::Run> ListenOn(uint32_t port);

}  // namespace coppice::api
