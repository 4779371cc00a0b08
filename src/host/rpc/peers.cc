#include "host/rpc/peers.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/thread_role.h"
#include "host/rpc/completions.h"
#include "host/rpc/errors.h"
#include "host/rpc/tunnel.h"
#include "tree/protocol.h"
#include "tree/receipts.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// These read sockets, decrypt and parse.
constexpr int kClientThreads = 2;
constexpr auto kAskEvery = 100ms;
constexpr auto kLongestPatience = 60s;
// The next hosts by name. In a larger fleet, most pairs of hosts seldom speak.
constexpr size_t kMaxConnectedAhead = 127;

// On a link that has proved slow, the timeout on pings grows by this factor, for a while.
constexpr int kPingTimeoutGrowth = 8;
constexpr auto kLongestPingTimeout = 10min;
constexpr auto kLinkStaysSlowFor = 10min;
constexpr auto kProbeLimit = 2s;

// Every tag on the completion queue is one of these, and is deleted once it has been called.
using Tag = absl::AnyInvocable<void(bool ok)>;

constexpr char kSilencePayload[] = "coppice.silence";

}  // namespace

void AddressTo(const std::string& host, grpc::ClientContext& context) {
  context.AddMetadata(kForwardedHeader, std::to_string(tree::kProtocol));
  context.AddMetadata(kAddresseeHeader, host);
}

bool IsSilence(const absl::Status& status) {
  return status.GetPayload(kSilencePayload).has_value();
}

Peers::Peers(const tree::TreeView& journal, Credentials credentials)
    : journal_(journal), credentials_(std::move(credentials)) {
  for (int i = 0; i < kClientThreads; ++i) {
    std::thread([this] {
      pthread_setname_np(pthread_self(), "peers");
      WatchThisThread("peers", SignOfLife::kHeartbeats);
      TakeRole(ThreadRole::kPrompt);
      void* tag = nullptr;
      for (bool ok = false; NextCompletion(queue_, tag, ok);) {
        (*std::unique_ptr<Tag>(static_cast<Tag*>(tag)))(ok);
      }
    }).detach();
  }
}

std::vector<std::string> Peers::Others() const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::vector<std::string> names;
    for (const auto& [name, host] : tree.hosts()) {
      if (name != journal_.host().name() && tree.IsAlive(name)) names.push_back(name);
    }
    return names;
  });
}

void Peers::ConnectAhead() {
  std::vector<std::string> others = Others();
  std::ranges::rotate(others, std::ranges::lower_bound(others, journal_.host().name()));
  others.resize(std::min(others.size(), kMaxConnectedAhead));
  for (const std::string& host : others) {
    for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
      if (const auto link = LinkTo(host, lane); link.ok()) {
        (*link)->channel->GetState(/*try_to_connect=*/true);
      }
    }
  }
}

bool Peers::Answers(const std::string& host, WallClock::duration limit, size_t bytes) {
  peer::Padding padding;
  padding.mutable_padding()->resize(bytes);
  return !absl::IsUnavailable(Call(host, &PeerStub::AsyncEcho, padding, {.limit = limit}).status());
}

absl::StatusOr<std::pair<std::string, uint64_t>> Peers::Locate(const std::string& host) const {
  auto place = journal_.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(host);
    if (found == tree.hosts().end()) return std::pair<std::string, uint64_t>();
    return std::pair(found->second.address(), found->second.epoch());
  });
  if (place.first.empty()) return absl::UnavailableError(fmt::format("there is no host {}", host));
  return place;
}

// A host that has started again gets a new connection, which has no failures to back off from.
absl::StatusOr<std::shared_ptr<const Peers::Link>> Peers::LinkTo(const std::string& host,
                                                                 Lane lane) {
  ASSIGN_OR_RETURN(const auto place, Locate(host));
  const auto& [address, epoch] = place;

  const Lock lock(mutex_);
  std::shared_ptr<const Link>& link = links_[{host, lane}];
  if (link != nullptr && link->epoch < epoch) health_.ForgetSilence(host);
  if (link == nullptr || link->epoch < epoch ||
      (link->ping_timeout > Credentials::kPingTimeout &&
       WallClock::now() > link->made + link->ping_timeout + kLinkStaysSlowFor)) {
    const auto detour = detours_.find(host);
    link = NewLink(address, epoch, Credentials::kPingTimeout,
                   detour == detours_.end() ? nullptr : detour->second.tunnel);
  }
  return link;
}

std::shared_ptr<const Peers::Link> Peers::NewLink(
    const std::string& address, uint64_t epoch, std::chrono::milliseconds ping_timeout,
    std::shared_ptr<const TunnelEntrance> tunnel) const {
  const std::shared_ptr<grpc::Channel> channel =
      credentials_.ConnectToHost(tunnel ? tunnel->address() : address, ping_timeout);
  return std::make_shared<Link>(address, epoch, ping_timeout, WallClock::now(), channel,
                                peer::Peer::NewStub(channel), v1::Coppice::NewStub(channel),
                                std::move(tunnel));
}

void Peers::NoteUnansweredPing(const std::string& host, Lane lane,
                               std::shared_ptr<const Link> link) {
  if (lane == Lane::kProbe || link->ping_timeout * kPingTimeoutGrowth > kLongestPingTimeout) return;
  Work probe = [this, host, lane, link = std::move(link)] {
    if (!Call(host, &PeerStub::AsyncEcho, {}, {.limit = kProbeLimit, .lane = Lane::kProbe}).ok()) {
      return;
    }
    const Lock lock(mutex_);
    links_.erase({host, Lane::kProbe});
    std::shared_ptr<const Link>& current = links_[{host, lane}];
    if (current != link) return;
    current =
        NewLink(link->address, link->epoch, link->ping_timeout * kPingTimeoutGrowth, link->tunnel);
    spdlog::warn("the link to {} is slow, so its pings may take {} s", host,
                 current->ping_timeout / 1s);
  };
  Post([probe = std::move(probe)]() mutable { Spawn(std::move(probe)); });
}

absl::Status Peers::Exchange::Open() {
  if (link_ == nullptr) {
    ASSIGN_OR_RETURN(link_, peers_.LinkTo(host_, terms_.lane));
  }
  was_connected_ = link_->channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY;
  AddressTo(host_, context_);
  if (const tree::Attempt* attempt = terms_.attempt; attempt != nullptr && !attempt->host.empty()) {
    context_.AddMetadata(kAttemptHeader, std::to_string(attempt->number));
    context_.AddMetadata(kFirstSentHeader, std::to_string(attempt->first_sent_revision));
    if (attempt->known_restore) context_.AddMetadata(kFleetHeader, "/" + *attempt->known_restore);
    context_.AddMetadata(kArrivalHeader, fmt::format("{} {}", attempt->revision, attempt->host));
    context_.AddMetadata(kOrderHeader, fmt::format("{} {} {}", attempt->follows_inputs_to_revision,
                                                   attempt->client, attempt->overtakings));
  }
  if (terms_.limit == WallClock::duration::zero()) return absl::OkStatus();
  // Pages on a slow link wait behind other pages, as its pings do.
  const int64_t slowness =
      terms_.lane == Lane::kBulk ? link_->ping_timeout / Credentials::kPingTimeout : 1;
  overdue_at_ = WallClock::now() + terms_.limit * slowness;
  const auto allowed = terms_.limit * slowness + (terms_.patient ? kLongestPatience : 0s);
  // On the monotonic clock, which nobody can set.
  context_.set_deadline(
      gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(allowed / 1ns, GPR_TIMESPAN)));
  return absl::OkStatus();
}

bool Peers::Exchange::IsWanted() const {
  if (terms_.still_wanted && !terms_.still_wanted()) return false;
  if (!terms_.patient || WallClock::now() < overdue_at_) return true;
  return link_->channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY &&
         peers_.journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host_); });
}

// A fiber's future would serve threads too. But whoever keeps its promise goes on using the woken
// thread's scheduler, and a spare thread may have ended by then.
bool Peers::Exchange::Complete(absl::FunctionRef<void(void* tag)> start) {
  const auto await = [&](auto is_done_soon) {
    while ((terms_.still_wanted || terms_.patient) && !is_done_soon()) {
      if (!IsWanted()) context_.TryCancel();
    }
  };
  if (IsOnLoop()) {
    Awaited<bool> done;
    start(new Tag([&](bool ok) { done.Supply(ok); }));
    await([&] { return done.AwaitFor(kAskEvery); });
    return done.Take();
  }
  std::promise<bool> promise;
  std::future<bool> done = promise.get_future();
  start(new Tag([promise = std::move(promise)](bool ok) mutable { promise.set_value(ok); }));
  await([&] { return done.wait_for(kAskEvery) == std::future_status::ready; });
  return done.get();
}

absl::Status Peers::Exchange::Outcome() const {
  const auto& trailers = context_.GetServerTrailingMetadata();
  if (terms_.attempt != nullptr && terms_.attempt->others_receipt != nullptr && IsOnLoop()) {
    std::string& kept = *terms_.attempt->others_receipt;
    if (const auto receipt = trailers.find(kReceiptHeader); receipt != trailers.end()) {
      kept =
          std::string(tree::LaterReceipt(kept, {receipt->second.data(), receipt->second.size()}));
    }
  }
  if (ending_.ok()) return absl::OkStatus();
  const auto found = trailers.find(kErrorTrailer);
  v1::Error error;
  if (found != trailers.end() && error.ParseFromArray(found->second.data(), found->second.size())) {
    return trailers.contains(kOvertakenTrailer) ? tree::AsOvertaken(FromError(error))
                                                : FromError(error);
  }
  // gRPC has no code for this.
  if (ending_.error_message().find("keepalive watchdog timeout") != std::string::npos) {
    peers_.NoteUnansweredPing(host_, terms_.lane, link_);
  }
  if (ending_.error_code() == grpc::StatusCode::UNAVAILABLE ||
      link_->channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
    peers_.NoteBrokenLink(host_);
  }
  absl::Status silence = absl::UnavailableError(fmt::format(
      "host {} at {} did not answer: {}", host_, link_->address, ending_.error_message()));
  silence.SetPayload(kSilencePayload, {});
  const bool broke = was_connected_ && ending_.error_code() == grpc::StatusCode::UNAVAILABLE;
  return broke ? AsInterruption(silence) : silence;
}

}  // namespace coppice
