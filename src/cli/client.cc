#include "cli/client.h"

#include <charconv>
#include <optional>
#include <thread>

#include "base/fault_point.h"
#include "cli/host_watch.h"
#include "cli/local_fleet.h"
#include "cli/signals.h"
#include "cli/transfer_channels.h"
#include "host/rpc/errors.h"
#include "tls/credentials.h"
#include "tree/tree_store.h"

namespace coppice::cli {
namespace {

constexpr char kGuestResetPayload[] = "coppice.guest_reset";

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// An attempt that fails sooner than this does not show that an outage had ended.
constexpr auto kServed = 1s;
// An attempt that has lasted this long had a connection, since making one is given less.
constexpr auto kConnected = 6s;
// How often a request that others have overtaken is sent again before that counts as an outage.
constexpr size_t kMostOvertakings = 32;
// An older revision is as safe, but would use up much of the time in which a request can be
// repeated.
constexpr auto kFreshFor = 10s;
constexpr char kNeedsDividingPayload[] = "coppice.cli.needs_dividing";

absl::Status WithReason(absl::Status status, v1::Error::Reason reason) {
  status.SetPayload(kErrorTrailer, absl::Cord(v1::Error::Reason_Name(reason)));
  return status;
}

std::optional<v1::Error> AnswerOf(const grpc::ClientContext& context) {
  const auto trailer = context.GetServerTrailingMetadata().find(kErrorTrailer);
  v1::Error error;
  if (trailer == context.GetServerTrailingMetadata().end() ||
      !error.ParseFromArray(trailer->second.data(), trailer->second.size())) {
    return std::nullopt;
  }
  return error;
}

absl::Status FromCall(const grpc::Status& call, const std::optional<v1::Error>& answer) {
  absl::Status status(static_cast<absl::StatusCode>(call.error_code()), call.error_message());
  // A host that is stopping cancels its calls.
  if (!answer) return absl::IsCancelled(status) ? absl::UnavailableError(status.message()) : status;
  return WithReason(
      {status.code(), answer->message().empty() ? status.message() : answer->message()},
      answer->reason());
}

// On the monotonic clock, which nobody can set.
gpr_timespec ToGrpc(Clock::time_point at) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos((at - Clock::now()) / 1ns, GPR_TIMESPAN));
}

}  // namespace

// The prefix spares the fleet a write to make sure that no other request has had this id.
std::string NewRequestId() { return "random:" + tree::NewClusterId() + tree::NewClusterId(); }

absl::Status ToStatus(const v1::Error& error) {
  absl::Status status = WithReason(absl::AbortedError(error.message()), error.reason());
  if (error.error_number() == ECONNRESET) status.SetPayload(kGuestResetPayload, {});
  return status;
}

bool IsGuestsReset(const absl::Status& status) {
  return status.GetPayload(kGuestResetPayload).has_value();
}

std::string ReasonOf(const absl::Status& status) {
  if (const auto reason = status.GetPayload(kErrorTrailer)) return std::string(*reason);
  if (absl::IsCancelled(status)) return "INTERRUPTED";
  return v1::Error::Reason_Name(absl::IsUnavailable(status) ? v1::Error::FLEET_UNAVAILABLE
                                : absl::IsNotFound(status)  ? v1::Error::NOT_FOUND
                                : absl::IsInternal(status)  ? v1::Error::INTERNAL
                                                            : v1::Error::INVALID_REQUEST);
}

bool NeedsDividing(const absl::Status& status) {
  return status.GetPayload(kNeedsDividingPayload).has_value();
}

absl::StatusOr<Client> Client::Open(const std::filesystem::path& folder,
                                    std::chrono::nanoseconds patience) {
  const std::vector<std::string> addresses = ReadAddresses(folder / kEndpoints);
  if (addresses.empty()) return NoFleetError(folder);
  ASSIGN_OR_RETURN(const auto credentials, Credentials::Load(folder / "tls", Role::kClient));
  Client client;
  client.folder_ = folder;
  client.patience_ = patience;
  client.credentials_ = std::make_shared<Credentials>(credentials);
  client.transfer_channels_ = std::make_shared<TransferChannels>(credentials);
  for (const std::string& address : addresses) client.endpoints_.push_back(client.Dial(address));
  return client;
}

Client::Endpoint Client::Dial(const std::string& address) const {
  const auto channel = credentials_->ConnectToHost(
      address, BugPlanted("cli.long_ping") ? 1h : Credentials::kPingTimeout);
  return {address, channel, v1::Coppice::NewStub(channel)};
}

std::optional<Client::Endpoint> Client::detour() const {
  Lock lock(detour_->mutex);
  return detour_->endpoint;
}

void Client::SetDetour(std::optional<Endpoint> endpoint) const {
  Lock lock(detour_->mutex);
  detour_->endpoint = std::move(endpoint);
}

std::set<std::string> Client::ListedAddresses() const {
  std::set<std::string> addresses;
  for (const Endpoint& listed : endpoints_) addresses.insert(listed.address);
  return addresses;
}

void Client::Learn(std::set<std::string> addresses) const {
  addresses.erase("");
  for (const Endpoint& listed : endpoints_) addresses.erase(listed.address);
  if (!addresses.empty()) LearnEndpoints(folder_, ListedAddresses(), addresses);
}

bool Client::HasListedConnection() const {
  return std::ranges::any_of(endpoints_, [](const Endpoint& each) {
    return each.channel->GetState(/*try_to_connect=*/true) == GRPC_CHANNEL_READY;
  });
}

std::optional<Client::Endpoint> Client::FindLearned(std::vector<Endpoint>& dialled) const {
  if (dialled.empty()) {
    for (const std::string& address : ReadLearnedEndpoints(folder_, ListedAddresses())) {
      dialled.emplace_back(Dial(address)).channel->GetState(/*try_to_connect=*/true);
    }
  }
  const gpr_timespec limit = ToGrpc(Clock::now() + 200ms);
  const auto found = std::ranges::find_if(
      dialled, [&](const Endpoint& each) { return each.channel->WaitForConnected(limit); });
  if (found == dialled.end()) return std::nullopt;
  std::rotate(dialled.begin(), found + 1, dialled.end());  // If it fails, others come first.
  return dialled.back();
}

Client Client::Within(std::chrono::nanoseconds allowed, std::chrono::nanoseconds grace) const {
  Client limited = *this;
  if (allowed > 0s) limited.deadline_ = {allowed, Clock::now() + allowed, grace};
  return limited;
}

Client Client::ThroughGrace() const {
  Client later = *this;
  if (deadline_) later.deadline_ = {deadline_->allowed, deadline_->at + deadline_->grace, 0s};
  return later;
}

Client Client::Until(std::stop_token stop) const {
  Client stoppable = *this;
  stoppable.stop_ = std::move(stop);
  return stoppable;
}

Client Client::ForTransfer() const {
  Client patient = *this;
  patient.is_transfer_ = true;
  return patient;
}

Client Client::Keeping(const DiskReserve& reserve) const {
  Client careful = *this;
  careful.reserve_ = reserve;
  return careful;
}

Client Client::Divisible() const {
  Client divisible = *this;
  divisible.is_divisible_ = true;
  return divisible;
}

Client Client::At(const std::string& address) const {
  Client directed = *this;
  const auto host = std::ranges::find(endpoints_, address, &Endpoint::address);
  const size_t first = host != endpoints_.end() ? host - endpoints_.begin() : first_->load();
  directed.first_ = std::make_shared<std::atomic<size_t>>(first);
  return directed;
}

Client Client::Via(const std::string& address) const {
  Client directed = *this;
  directed.detour_ = std::make_shared<Detour>();
  directed.SetDetour(Dial(address));
  return directed;
}

std::unique_ptr<Stub> Client::StubAt(const std::string& address) const {
  return v1::Coppice::NewStub(credentials_->ConnectToHost(address));
}

absl::StatusOr<Client> Client::Reconnected() const {
  ASSIGN_OR_RETURN(Client opened, Open(folder_, patience_));
  const std::optional<Endpoint> unlisted = detour();
  Client apart = unlisted ? Via(unlisted->address) : *this;
  apart.endpoints_ = std::move(opened.endpoints_);
  return apart;
}

void Client::AwaitConnection() const {
  const Endpoint first = detour().value_or(endpoints_[*first_]);
  grpc::Channel& channel = *first.channel;
  const gpr_timespec limit = ToGrpc(Clock::now() + kConnected);
  while (true) {
    const grpc_connectivity_state state = channel.GetState(/*try_to_connect=*/true);
    if (state != GRPC_CHANNEL_IDLE && state != GRPC_CHANNEL_CONNECTING) return;
    if (!channel.WaitForStateChange(state, limit)) return;
  }
}

Client::Endpoint Client::ForThisTraffic(const Endpoint& usual) const {
  const auto channel = is_transfer_ ? transfer_channels_->To(usual.address) : nullptr;
  return channel ? Endpoint{usual.address, channel, v1::Coppice::NewStub(channel)} : usual;
}

std::vector<std::shared_ptr<Stub>> Client::StubsBut(const std::string& address) const {
  std::vector<std::shared_ptr<Stub>> stubs;
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.address != address) stubs.push_back(endpoint.stub);
  }
  return stubs;
}

v1::Deadline Client::DeadlineNow() const {
  v1::Deadline deadline;
  deadline.set_allowed_us(std::chrono::ceil<std::chrono::microseconds>(deadline_->allowed).count());
  deadline.set_spent_us((deadline_->allowed - (deadline_->at - Clock::now())) / 1us);
  return deadline;
}

absl::Status Client::CheckLimits(const std::string& cause) const {
  if (stop_.stop_requested()) return absl::CancelledError("Interrupted.");
  if (!deadline_ || Clock::now() < deadline_->at) return absl::OkStatus();
  return WithReason(
      absl::DeadlineExceededError(fmt::format(
          "The deadline of {:g} s of wall time passed{}. What is left of the work is being "
          "cancelled. Allow it longer, or see whether the cluster is slow, stalled or out of reach "
          "with `coppice status`.",
          deadline_->allowed / 1.0s, cause)),
      v1::Error::DEADLINE_EXCEEDED);
}

absl::Status Client::AwaitReadable(int fd, const std::stop_token& stop) const {
  RETURN_IF_ERROR(CheckLimits());
  while (!cli::AwaitReadable(fd, stop, 100ms)) {
    if (stop.stop_requested()) return absl::CancelledError("Interrupted.");
    RETURN_IF_ERROR(CheckLimits());
  }
  return absl::OkStatus();
}

void Client::CancelIfGivenUp(const absl::Status& outcome, const std::string& request_id,
                             const std::vector<std::string>& clusters) const {
  const bool late = deadline_ && absl::IsDeadlineExceeded(outcome);
  if (!late && !(absl::IsCancelled(outcome) && stop_.stop_requested())) return;
  v1::CancelRequest request;
  request.set_cancelled_request_id(request_id);
  request.mutable_clusters()->Assign(clusters.begin(), clusters.end());
  if (late) request.set_allowed_us(DeadlineNow().allowed_us());
  Client brief = Until({});
  brief.deadline_ = {kGrace, (late ? deadline_->at : Clock::now()) + kGrace, 0s};
  brief.Call(&Stub::Cancel, request).IgnoreError();
}

void Client::SendSeen(grpc::ClientContext& context) const {
  Lock lock(seen_->mutex);
  context.AddMetadata(kSeenHeader, seen_->header);
}

void Client::NoteSeen(const grpc::ClientContext& context) const {
  const auto trailer = context.GetServerTrailingMetadata().find(kSeenHeader);
  if (trailer == context.GetServerTrailingMetadata().end()) return;
  Lock lock(seen_->mutex);
  seen_->header.assign(trailer->second.data(), trailer->second.size());
}

void Client::NoteRevision(const grpc::ClientContext& context,
                          std::chrono::system_clock::time_point asked_at) const {
  if (!context.GetServerTrailingMetadata().contains(kProtocolTrailer)) return;
  const auto trailer = context.GetServerTrailingMetadata().find(kSeenHeader);
  if (trailer == context.GetServerTrailingMetadata().end()) return;
  Lock lock(seen_->mutex);
  if (asked_at < seen_->revision_at && seen_->revision_at <= std::chrono::system_clock::now())
    return;
  std::from_chars(trailer->second.begin(), trailer->second.end(), seen_->revision.number);
  const auto fleet = context.GetServerTrailingMetadata().find(kFleetHeader);
  if (fleet != context.GetServerTrailingMetadata().end()) {
    seen_->revision.fleet_id.assign(fleet->second.data(), fleet->second.size());
  }
  seen_->revision_at = asked_at;
}

bool Client::HasFreshRevision() const {
  Lock lock(seen_->mutex);
  return std::chrono::abs(std::chrono::system_clock::now() - seen_->revision_at) < kFreshFor;
}

Client::FleetRevision Client::LatestRevision() const {
  Lock lock(seen_->mutex);
  return seen_->revision;
}

absl::Status Client::RetryChange(Attempt attempt, const std::vector<std::string>& about) const {
  // This is the smallest request for which a host catches up with etcd.
  if (!HasFreshRevision()) RETURN_IF_ERROR(Call(&Stub::Environments, {}).status());
  // An earlier build would carry out the request without the fields that it does not know.
  if (LatestRevision().number == 0) {
    return WithReason(absl::FailedPreconditionError(
                          "The fleet runs an earlier build than this command. Upgrade its hosts "
                          "first: for a fleet on this machine, run `coppice up`."),
                      v1::Error::INVALID_REQUEST);
  }
  return Repeat(attempt, about, LatestRevision());
}

absl::Status Client::Repeat(Attempt attempt, const std::vector<std::string>& about,
                            std::optional<FleetRevision> first_sent) const {
  Clock::time_point give_up;
  std::string cause;
  size_t overtakings = 0;
  std::vector<Endpoint> learned;
  bool met_cut_link = false;  // At a listed host, in a call that has no owner to turn to.
  for (size_t tries = 0, next = *first_;;) {
    std::optional<Endpoint> unlisted = detour();
    // A host that hangs would hold the call for seconds.
    for (size_t left = endpoints_.size(); !unlisted && left > 0 && (tries > 0 || left > 1);
         --left) {
      grpc::Channel& channel = *endpoints_[next % endpoints_.size()].channel;
      if (channel.WaitForConnected(std::chrono::system_clock::now() + 200ms)) break;
      RETURN_IF_ERROR(CheckLimits(cause));
      ++next;
    }
    if (!unlisted && tries > 0 && (met_cut_link || !HasListedConnection())) {
      unlisted = FindLearned(learned);
      if (unlisted) SetDetour(unlisted);
    }
    RETURN_IF_ERROR(CheckLimits(cause));
    *first_ = next % endpoints_.size();
    const Endpoint endpoint =
        ForThisTraffic(unlisted.value_or(endpoints_[next % endpoints_.size()]));
    grpc::ClientContext context;
    if (const size_t before = tries + overtakings; before > 0) {
      context.AddMetadata(kAttemptHeader, std::to_string(before));
    }
    context.AddMetadata(kClientHeader, fmt::format("{} {}", seen_->client, overtakings));
    if (first_sent) {
      context.AddMetadata(kFirstSentHeader, std::to_string(first_sent->number));
      context.AddMetadata(kFleetHeader, first_sent->fleet_id);
    }
    if (deadline_) context.set_deadline(ToGrpc(deadline_->at + deadline_->grace));
    const std::stop_callback cancel(stop_, [&] { context.TryCancel(); });
    const bool connected = endpoint.channel->GetState(false) == GRPC_CHANNEL_READY;
    const Clock::time_point began = Clock::now();
    std::jthread watch = CancelIfSilent(context, endpoint.address, StubsBut(endpoint.address));
    const grpc::Status call = attempt(*endpoint.stub, context);
    watch = {};
    if (call.ok()) return absl::OkStatus();
    const std::optional<v1::Error> answer = AnswerOf(context);
    const bool answered = answer.has_value();
    absl::Status status = FromCall(call, answer);
    if (!answered) RETURN_IF_ERROR(CheckLimits(", and " + endpoint.address + " has not answered"));
    if (!absl::IsUnavailable(status)) return status;
    if (first_sent && answered && answer->not_run_by_revision() != 0) {
      first_sent->number = answer->not_run_by_revision();
      give_up = Clock::now() + patience_;
      continue;
    }
    const bool overtaken = context.GetServerTrailingMetadata().contains(kOvertakenTrailer);
    if (overtaken && ++overtakings <= kMostOvertakings) continue;

    if (unlisted) SetDetour(std::nullopt);
    met_cut_link = !unlisted && answered && answer->owner_out_of_reach() && about.empty();
    if (answered && answer->owner_out_of_reach() && !about.empty()) {
      RETURN_IF_ERROR(TurnToOwner(about, status));
    }
    cause = fmt::format(" while the fleet was unavailable ({})", std::string(status.message()));
    // Patience is for one outage, and a call that was being served has met a new one.
    const Clock::duration lasted = Clock::now() - began;
    if (is_transfer_ && !answered) transfer_channels_->NoteUnanswered(lasted);
    const bool was_served = answered ? answer->interrupted() : connected || lasted > kConnected;
    if (tries == 0 || (was_served && lasted > kServed)) give_up = Clock::now() + patience_;
    if (const auto local = LocalFleet::Load(folder_); local.ok() && local->stopped()) {
      return absl::UnavailableError(
          fmt::format("The fleet in {} is down. Start it with `coppice up`.", folder_.string()));
    }
    if (Clock::now() >= give_up && (!answered || tries + 1 >= endpoints_.size())) {
      if (answered) return status;
      return absl::UnavailableError(fmt::format("No host answers ({}: {}). {}", endpoint.address,
                                                call.error_message(), HowToStart(folder_, "host")));
    }
    if (++tries >= endpoints_.size()) std::this_thread::sleep_for(50ms);
    ++next;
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

absl::StatusOr<std::map<std::string, std::vector<std::string>>> Client::ByOwner(
    const std::vector<std::string>& ids) const {
  v1::ListRequest request;
  request.mutable_clusters()->Assign(ids.begin(), ids.end());
  ASSIGN_OR_RETURN(const v1::ListReply found, Call(&Stub::List, request));
  std::map<std::string, std::vector<std::string>> shares;
  for (const v1::Cluster& each : found.clusters()) shares[each.host_address()].push_back(each.id());
  return shares;
}

absl::Status Client::TurnToOwner(const std::vector<std::string>& about,
                                 absl::Status failure) const {
  const auto shares = ByOwner(about);
  if (!shares.ok() || shares->empty()) return absl::OkStatus();  // The next attempt will say why.
  if (shares->size() == 1) {
    SetDetour(Dial(shares->begin()->first));
    return absl::OkStatus();
  }
  if (!is_divisible_) return absl::OkStatus();
  failure.SetPayload(kNeedsDividingPayload, {});
  return failure;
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
