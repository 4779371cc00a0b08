#include "cli/client.h"

#include <optional>
#include <thread>

#include "cli/local_fleet.h"
#include "host/loop/errors.h"
#include "tls/credentials.h"
#include "tree/journal.h"

namespace coppice::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

absl::Status WithReason(absl::Status status, v1::Error::Reason reason) {
  status.SetPayload(kErrorTrailer, absl::Cord(v1::Error::Reason_Name(reason)));
  return status;
}

absl::Status FromCall(const grpc::Status& call, const grpc::ClientContext& context) {
  absl::Status status(static_cast<absl::StatusCode>(call.error_code()), call.error_message());
  const auto trailer = context.GetServerTrailingMetadata().find(kErrorTrailer);
  v1::Error error;
  if (trailer == context.GetServerTrailingMetadata().end() ||
      !error.ParseFromArray(trailer->second.data(), trailer->second.size())) {
    return status;
  }
  return WithReason({status.code(), error.message().empty() ? status.message() : error.message()},
                    error.reason());
}

}  // namespace

std::string NewRequestId() { return "cli-" + tree::NewClusterId() + tree::NewClusterId(); }

absl::Status ToStatus(const v1::Error& error) {
  return WithReason(absl::AbortedError(error.message()), error.reason());
}

std::string ReasonOf(const absl::Status& status) {
  if (const auto reason = status.GetPayload(kErrorTrailer)) return std::string(*reason);
  if (absl::IsCancelled(status)) return "INTERRUPTED";
  return v1::Error::Reason_Name(absl::IsUnavailable(status) ? v1::Error::FLEET_UNAVAILABLE
                                : absl::IsNotFound(status)  ? v1::Error::NOT_FOUND
                                : absl::IsInternal(status)  ? v1::Error::INTERNAL
                                                            : v1::Error::INVALID_REQUEST);
}

absl::StatusOr<Client> Client::Open(const std::filesystem::path& folder,
                                    std::chrono::nanoseconds patience) {
  const std::vector<std::string> addresses = ReadAddresses(folder / kEndpoints);
  if (addresses.empty()) return NoFleetError(folder);
  ASSIGN_OR_RETURN(const auto credentials, Credentials::Load(folder / "tls", Role::kClient));
  Client client;
  client.folder_ = folder;
  client.patience_ = patience;
  for (const std::string& address : addresses) {
    const auto channel = credentials.ConnectToHost(address);
    client.endpoints_.push_back({address, channel, v1::Coppice::NewStub(channel)});
  }
  return client;
}

absl::Status Client::Retry(
    absl::FunctionRef<grpc::Status(Stub&, grpc::ClientContext&)> attempt) const {
  Clock::time_point give_up;
  for (size_t tries = 0, next = *first_;; ++tries, ++next) {
    // A host that hangs would hold the call for seconds.
    for (size_t left = endpoints_.size(); left > 0 && (tries > 0 || left > 1); --left) {
      grpc::Channel& channel = *endpoints_[next % endpoints_.size()].channel;
      if (channel.WaitForConnected(std::chrono::system_clock::now() + 200ms)) break;
      ++next;
    }
    const Endpoint& endpoint = endpoints_[*first_ = next % endpoints_.size()];
    grpc::ClientContext context;
    const Clock::time_point began = Clock::now();
    const grpc::Status call = attempt(*endpoint.stub, context);
    if (call.ok()) return absl::OkStatus();
    absl::Status status = FromCall(call, context);
    if (!absl::IsUnavailable(status)) return status;

    const bool answered = status.GetPayload(kErrorTrailer).has_value();
    // A call that was under way for long before its connection broke starts the count again.
    if (tries == 0 || (!answered && Clock::now() - began > 30s)) give_up = Clock::now() + patience_;
    if (const auto local = LocalFleet::Load(folder_); local.ok() && local->stopped()) {
      return absl::UnavailableError(
          fmt::format("The fleet in {} is down. Start it with `coppice up`.", folder_.string()));
    }
    if (Clock::now() >= give_up && (!answered || tries + 1 >= endpoints_.size())) {
      if (answered) return status;
      return absl::UnavailableError(
          fmt::format("No host answers ({}: {}). `coppice up` restarts those that have stopped.",
                      endpoint.address, call.error_message()));
    }
    if (tries + 1 >= endpoints_.size()) std::this_thread::sleep_for(50ms);
  }
}

absl::StatusOr<std::string> Client::Resolve(const std::string& prefix) const {
  if (prefix.empty() || prefix.size() >= tree::NewClusterId().size()) return prefix;
  v1::ListRequest request;
  request.set_with_pruned_ancestors(true);
  ASSIGN_OR_RETURN(const v1::ListReply all, Call(&Stub::List, request));
  std::vector<std::string> matches;
  for (const v1::Cluster& cluster : all.clusters()) {
    if (cluster.id().starts_with(prefix)) matches.push_back(cluster.id());
  }
  if (matches.size() <= 1) return matches.empty() ? prefix : matches[0];
  return absl::InvalidArgumentError(
      fmt::format("{} clusters begin with '{}', such as {} and {}. Give more of the id.",
                  matches.size(), prefix, matches[0], matches[1]));
}

absl::Status Client::Resolve(const std::vector<std::string>& prefixes,
                             google::protobuf::RepeatedPtrField<std::string>* ids) const {
  for (const std::string& prefix : prefixes) {
    ASSIGN_OR_RETURN(*ids->Add(), Resolve(prefix));
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::Cluster> Client::Find(const std::string& prefix) const {
  v1::ListRequest request;
  ASSIGN_OR_RETURN(*request.add_clusters(), Resolve(prefix));
  ASSIGN_OR_RETURN(const v1::ListReply found, Call(&Stub::List, request));
  const auto owner =
      std::ranges::find(endpoints_, found.clusters(0).host_address(), &Endpoint::address);
  if (owner != endpoints_.end()) *first_ = owner - endpoints_.begin();
  return found.clusters(0);
}

absl::StatusOr<v1::Target> Client::Target(const std::string& prefix,
                                          const std::string& machine) const {
  ASSIGN_OR_RETURN(const v1::Cluster cluster, Find(prefix));
  if (!machine.empty() && std::ranges::count(cluster.machines(), machine) == 0) {
    return absl::NotFoundError(fmt::format("cluster {} has no machine '{}'. Its machines are {}",
                                           cluster.id(), machine,
                                           fmt::join(cluster.machines(), ", ")));
  }
  v1::Target target;
  target.set_cluster(cluster.id());
  target.set_machine(machine.empty() ? cluster.machines(0) : machine);
  return target;
}

}  // namespace coppice::cli
