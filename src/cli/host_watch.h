#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "coppice/v1/coppice.grpc.pb.h"

namespace coppice::cli {

// While the result lasts, a call that is slow is cancelled as soon as one of the `witnesses` says
// that the host at `address` is silent. They know seconds before a ping would time out.
[[nodiscard]] std::jthread CancelIfSilent(
    grpc::ClientContext& call, std::string address,
    std::vector<std::shared_ptr<v1::Coppice::Stub>> witnesses);

}  // namespace coppice::cli
