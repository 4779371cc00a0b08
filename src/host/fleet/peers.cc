#include "host/fleet/peers.h"

#include <pthread.h>

#include <boost/fiber/future.hpp>
#include <thread>

#include "base/thread_role.h"
#include "host/loop/errors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// These read sockets, decrypt and parse.
constexpr int kNetworkThreads = 2;
constexpr auto kAskEvery = 100ms;
// In a larger fleet, most pairs of hosts seldom speak.
constexpr size_t kMaxConnectedAhead = 63;

// Every tag on the completion queue is one of these, and is deleted once it has been kept.
using Promise = boost::fibers::promise<bool>;

}  // namespace

Peers::Peers(const tree::Journal& journal, Credentials credentials)
    : journal_(journal), credentials_(std::move(credentials)) {
  for (int i = 0; i < kNetworkThreads; ++i) {
    std::thread([this] {
      pthread_setname_np(pthread_self(), "peers");
      TakeRole(ThreadRole::kPrompt);
      void* tag = nullptr;
      for (bool ok = false; queue_.Next(&tag, &ok);) {
        std::unique_ptr<Promise>(static_cast<Promise*>(tag))->set_value(ok);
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
  const std::vector<std::string> others = Others();
  if (others.size() > kMaxConnectedAhead) return;
  for (const std::string& host : others) {
    for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
      if (const auto link = LinkTo(host, lane); link.ok()) {
        (*link)->channel->GetState(/*try_to_connect=*/true);
      }
    }
  }
}

// A host that has started again gets a new connection, which has no failures to back off from.
absl::StatusOr<std::shared_ptr<const Peers::Link>> Peers::LinkTo(const std::string& host,
                                                                 Lane lane) {
  const auto [address, epoch] = journal_.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(host);
    if (found == tree.hosts().end()) return std::pair<std::string, uint64_t>();
    return std::pair(found->second.address(), found->second.epoch());
  });
  if (address.empty()) return absl::UnavailableError(fmt::format("there is no host {}", host));

  const Lock lock(mutex_);
  std::shared_ptr<const Link>& link = links_[{host, lane}];
  if (link == nullptr || link->epoch < epoch) {
    const std::shared_ptr<grpc::Channel> channel = credentials_.ConnectToHost(address);
    link = std::make_shared<Link>(address, epoch, channel, peer::Peer::NewStub(channel),
                                  v1::Coppice::NewStub(channel));
  }
  return link;
}

absl::Status Peers::Exchange::Open() {
  ASSIGN_OR_RETURN(link_, peers_.LinkTo(host_, terms_.lane));
  context_.AddMetadata(kForwardedHeader, "yes");
  if (terms_.limit == WallClock::duration::zero()) return absl::OkStatus();
  // On the monotonic clock, which nobody can set.
  context_.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                     gpr_time_from_nanos(terms_.limit / 1ns, GPR_TIMESPAN)));
  return absl::OkStatus();
}

bool Peers::Exchange::Complete(absl::FunctionRef<void(void* tag)> start) {
  auto promise = std::make_unique<Promise>();
  boost::fibers::future<bool> done = promise->get_future();
  start(promise.release());
  while (terms_.still_wanted && done.wait_for(kAskEvery) != boost::fibers::future_status::ready) {
    if (!terms_.still_wanted()) context_.TryCancel();
  }
  return done.get();
}

absl::Status Peers::Exchange::Outcome() const {
  if (ending_.ok()) return absl::OkStatus();
  const auto& trailers = context_.GetServerTrailingMetadata();
  const auto found = trailers.find(kErrorTrailer);
  v1::Error error;
  if (found != trailers.end() && error.ParseFromArray(found->second.data(), found->second.size())) {
    return Refusal(error.reason(), error.message());
  }
  return absl::UnavailableError(fmt::format("host {} at {} did not answer: {}", host_,
                                            link_->address, ending_.error_message()));
}

}  // namespace coppice
