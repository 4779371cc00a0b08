#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "cli/disk_reserve.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "tls/credentials.h"

namespace coppice::cli {

class TransferChannels;

using Stub = v1::Coppice::Stub;

std::string NewRequestId();
// A failure that the API reported, and the name of its v1::Error::Reason.
absl::Status ToStatus(const v1::Error& error);
std::string ReasonOf(const absl::Status& status);
// Whether a connection's task ended because the guest's end reset it.
bool IsGuestsReset(const absl::Status& status);
// Whether a call failed because its clusters have owners that cannot reach each other.
bool NeedsDividing(const absl::Status& status);

// Calls a fleet's API, at the owner of the cluster that it last looked up. While that one is
// unavailable it tries each host in turn, until its patience runs out. If none that the folder
// lists can be reached, it tries those that the fleet has named. It is thread-safe.
class Client {
 public:
  using Attempt = absl::FunctionRef<grpc::Status(Stub&, grpc::ClientContext&)>;

  static absl::StatusOr<Client> Open(const std::filesystem::path& folder,
                                     std::chrono::nanoseconds patience);

  // The same connections, for calls that fail with DeadlineExceeded once `allowed` has passed from
  // now. Zero means no limit. A host has `grace` more to say what happened.
  Client Within(std::chrono::nanoseconds allowed, std::chrono::nanoseconds grace = kGrace) const;
  // The same, but the deadline passes only when its grace ends.
  Client ThroughGrace() const;
  // The same connections, for calls that fail with Cancelled once a stop is requested.
  Client Until(std::stop_token stop) const;
  const std::stop_token& stop() const { return stop_; }
  // The same, for requests that are large enough to hold up a ping on a slow link.
  Client ForTransfer() const;
  // The same, for a download. A Receive fails if its output would go into the reserve.
  Client Keeping(const DiskReserve& reserve) const;
  // The same, for calls that end as soon as NeedsDividing holds.
  Client Divisible() const;
  // The same, for calls that go first to this host, if it is known, whichever other calls go to.
  Client At(const std::string& address) const;
  // The same, for calls that go to this host for as long as it answers, known or not.
  Client Via(const std::string& address) const;
  // A new connection to one address, for a call that no other host can answer.
  std::unique_ptr<Stub> StubAt(const std::string& address) const;
  // The same by new connections, for calls that must not queue behind a transfer.
  absl::StatusOr<Client> Reconnected() const;
  // Waits until the connection to the host that calls go to first is made, or has failed. A call
  // passes over a host that takes more than a moment, which a transfer cannot afford.
  void AwaitConnection() const;
  // An error if the deadline has passed or the stop has come. `cause` is a clause, or empty.
  absl::Status CheckLimits(const std::string& cause = "") const;
  // Waits for input, as far as those two allow, and until `stop`.
  absl::Status AwaitReadable(int fd, const std::stop_token& stop) const;

  // Gives the request an id if it takes one, so that a retry cannot make it happen twice. If it is
  // ended by the deadline or the stop, so is its work.
  template <typename Request, typename Reply>
  absl::StatusOr<Reply> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                          Reply*),
                             std::type_identity_t<Request> request) const {
    if constexpr (requires { request.request_id(); }) {
      if (request.request_id().empty()) request.set_request_id(NewRequestId());
    }
    if (!is_transfer_ && request.ByteSizeLong() >= kTransferBytes) {
      return ForTransfer().Call(method, std::move(request));
    }
    Reply reply;
    const auto attempt = [&](Stub& stub, grpc::ClientContext& context) {
      if constexpr (requires { request.deadline(); }) {
        if (deadline_) *request.mutable_deadline() = DeadlineNow();
      }
      SendSeen(context);
      const auto asked_at = std::chrono::system_clock::now();
      grpc::Status call = (stub.*method)(&context, request, &reply);
      NoteSeen(context);
      // A host that is cut off from etcd still answers Hosts.
      if (call.ok() && !std::is_same_v<Request, v1::HostsRequest>) NoteRevision(context, asked_at);
      return call;
    };
    const std::vector<std::string> about = ClustersOf(request);
    constexpr bool kIsDated =
        requires { request.request_id(); } || std::is_same_v<Request, v1::DrainRequest>;
    const absl::Status status = kIsDated ? RetryChange(attempt, about) : Retry(attempt, about);
    // A fork leaves no work running in a cluster, and a Receive starts none.
    if constexpr (requires { request.deadline(); } && !std::is_same_v<Request, v1::ForkRequest> &&
                  !std::is_same_v<Request, v1::ReceiveRequest>) {
      CancelIfGivenUp(status, request.request_id(), about);
    }
    RETURN_IF_ERROR(status);
    Learn(HostsNamedIn(reply));
    if constexpr (std::is_same_v<Reply, v1::ReceiveReply>) {
      if (reserve_) RETURN_IF_ERROR(reserve_->Check(reply.stdout().size() + reply.stderr().size()));
    }
    return reply;
  }

  // Ends a request's work, if `outcome` comes of the deadline or the stop. It tries only briefly.
  void CancelIfGivenUp(const absl::Status& outcome, const std::string& request_id,
                       const std::vector<std::string>& clusters) const;

  // For streams. `attempt` makes the whole call, and may be run again. One that gives the call up
  // for reasons of its own must not return CANCELLED, which is how a host that is stopping ends it.
  // If a host cannot reach the owner of the clusters that it is `about`, the call goes there
  // itself.
  absl::Status Retry(Attempt attempt, const std::vector<std::string>& about = {}) const {
    return Repeat(attempt, about, std::nullopt);
  }
  // The same for a request with an id, which then happens at most once however late an attempt is.
  absl::Status RetryChange(Attempt attempt, const std::vector<std::string>& about = {}) const;

  // Users may shorten an id to any prefix that only one cluster has.
  absl::StatusOr<std::string> Resolve(const std::string& prefix) const;
  absl::Status Resolve(const std::vector<std::string>& prefixes,
                       google::protobuf::RepeatedPtrField<std::string>* ids) const;
  absl::StatusOr<v1::Cluster> Find(const std::string& prefix) const;
  // Groups the ids by their owner's address.
  absl::StatusOr<std::map<std::string, std::vector<std::string>>> ByOwner(
      const std::vector<std::string>& ids) const;
  // With no machine named, the cluster's first.
  absl::StatusOr<v1::Target> Target(const std::string& prefix, const std::string& machine) const;

 private:
  static constexpr std::chrono::seconds kGrace{2};
  static constexpr size_t kTransferBytes = 64 << 10;

  struct Endpoint {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::shared_ptr<Stub> stub;
  };
  struct Deadline {
    std::chrono::nanoseconds allowed;
    std::chrono::steady_clock::time_point at;
    std::chrono::nanoseconds grace;  // How much longer it waits for a host to say what happened.
  };

  struct FleetRevision {
    int64_t number = 0;
    std::string fleet_id;
  };
  // The kSeenHeader of the latest reply.
  struct Seen {
    Mutex mutex;
    const std::string client = NewRequestId();  // For the kClientHeader.
    std::string header ABSL_GUARDED_BY(mutex) = "0";
    // The latest revision from a host that was in touch with etcd. This clock counts a sleep.
    FleetRevision revision ABSL_GUARDED_BY(mutex);
    std::chrono::system_clock::time_point revision_at ABSL_GUARDED_BY(mutex);
  };
  // A host that is called in place of the listed ones, until it fails.
  struct Detour {
    Mutex mutex;
    std::optional<Endpoint> endpoint ABSL_GUARDED_BY(mutex);
  };

  Endpoint Dial(const std::string& address) const;
  std::optional<Endpoint> detour() const;
  void SetDetour(std::optional<Endpoint> endpoint) const;
  std::set<std::string> ListedAddresses() const;
  void Learn(std::set<std::string> addresses) const;
  bool HasListedConnection() const;
  // `dialled` keeps the connections between looks.
  std::optional<Endpoint> FindLearned(std::vector<Endpoint>& dialled) const;
  // After a `failure` of a host to reach these clusters' owners. An error ends the call.
  absl::Status TurnToOwner(const std::vector<std::string>& about, absl::Status failure) const;
  Endpoint ForThisTraffic(const Endpoint& usual) const;
  std::vector<std::shared_ptr<Stub>> StubsBut(const std::string& address) const;
  bool HasFreshRevision() const;
  FleetRevision LatestRevision() const;
  absl::Status Repeat(Attempt attempt, const std::vector<std::string>& about,
                      std::optional<FleetRevision> first_sent) const;
  void SendSeen(grpc::ClientContext& context) const;
  void NoteSeen(const grpc::ClientContext& context) const;
  // A reply may have waited long in its socket, so its age counts from its call's start.
  void NoteRevision(const grpc::ClientContext& context,
                    std::chrono::system_clock::time_point asked_at) const;

  template <typename Request>
  static std::vector<std::string> ClustersOf(const Request& request) {
    if constexpr (requires { request.targets(); }) {
      std::vector<std::string> ids;
      for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
      return ids;
    } else if constexpr (requires { request.target(); }) {
      return {request.target().cluster()};
    } else if constexpr (requires { std::string(request.cluster()); }) {
      return {request.cluster()};
    } else if constexpr (std::is_same_v<Request, v1::UpdateRequest>) {
      const auto& ids = request.part().empty() ? request.clusters() : request.part();
      return {ids.begin(), ids.end()};
    } else if constexpr (requires { std::string(request.clusters(0)); }) {
      return {request.clusters().begin(), request.clusters().end()};
    } else {
      return {};
    }
  }
  template <typename Reply>
  static std::set<std::string> HostsNamedIn(const Reply& reply) {
    std::set<std::string> addresses;
    if constexpr (requires { reply.clusters(0).host_address(); }) {
      for (const auto& cluster : reply.clusters()) addresses.insert(cluster.host_address());
    } else if constexpr (std::is_same_v<Reply, v1::HostsReply>) {
      for (const v1::Host& host : reply.hosts()) {
        if (host.serving()) addresses.insert(host.address());
      }
    }
    return addresses;
  }
  v1::Deadline DeadlineNow() const;

  std::filesystem::path folder_;
  std::chrono::nanoseconds patience_{};
  std::vector<Endpoint> endpoints_;
  std::shared_ptr<const Credentials> credentials_;
  std::shared_ptr<TransferChannels> transfer_channels_;
  bool is_transfer_ = false;
  bool is_divisible_ = false;
  std::shared_ptr<Detour> detour_ = std::make_shared<Detour>();
  std::shared_ptr<std::atomic<size_t>> first_ = std::make_shared<std::atomic<size_t>>();
  std::shared_ptr<Seen> seen_ = std::make_shared<Seen>();
  std::optional<Deadline> deadline_;
  std::optional<DiskReserve> reserve_;
  std::stop_token stop_;
};

}  // namespace coppice::cli
