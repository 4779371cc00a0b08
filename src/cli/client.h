#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "coppice/v1/coppice.grpc.pb.h"

namespace coppice::cli {

using Stub = v1::Coppice::Stub;

std::string NewRequestId();
// A failure that the API reported, and the name of its v1::Error::Reason.
absl::Status ToStatus(const v1::Error& error);
std::string ReasonOf(const absl::Status& status);

// Calls a fleet's API, at the owner of the cluster that it last looked up. While that one is
// unavailable it tries each host in turn, until its patience runs out. It is thread-safe.
class Client {
 public:
  static absl::StatusOr<Client> Open(const std::filesystem::path& folder,
                                     std::chrono::nanoseconds patience);

  // Gives the request an id if it takes one, so that a retry cannot make it happen twice.
  template <typename Request, typename Reply>
  absl::StatusOr<Reply> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                          Reply*),
                             std::type_identity_t<Request> request) const {
    if constexpr (requires { request.request_id(); }) {
      if (request.request_id().empty()) request.set_request_id(NewRequestId());
    }
    Reply reply;
    RETURN_IF_ERROR(Retry([&](Stub& stub, grpc::ClientContext& context) {
      return (stub.*method)(&context, request, &reply);
    }));
    return reply;
  }

  // For streams. `attempt` makes the whole call, and may be run again.
  absl::Status Retry(absl::FunctionRef<grpc::Status(Stub&, grpc::ClientContext&)> attempt) const;

  // Users may shorten an id to any prefix that only one cluster has.
  absl::StatusOr<std::string> Resolve(const std::string& prefix) const;
  absl::Status Resolve(const std::vector<std::string>& prefixes,
                       google::protobuf::RepeatedPtrField<std::string>* ids) const;
  absl::StatusOr<v1::Cluster> Find(const std::string& prefix) const;
  // With no machine named, the cluster's first.
  absl::StatusOr<v1::Target> Target(const std::string& prefix, const std::string& machine) const;

 private:
  struct Endpoint {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<Stub> stub;
  };

  std::filesystem::path folder_;
  std::chrono::nanoseconds patience_{};
  std::vector<Endpoint> endpoints_;
  std::unique_ptr<std::atomic<size_t>> first_ = std::make_unique<std::atomic<size_t>>();
};

}  // namespace coppice::cli
