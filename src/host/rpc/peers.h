#pragma once

#include <absl/cleanup/cleanup.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/mutex.h"
#include "coppice/peer.grpc.pb.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "host/rpc/loop.h"
#include "host/rpc/peer_health.h"
#include "tls/credentials.h"
#include "tree/tree_view.h"

namespace coppice {

using PeerStub = peer::Peer::Stub;
using ApiStub = v1::Coppice::Stub;

// Marks a public call as another host's. Whoever gets it answers for itself, and passes nothing on.
// Its value is the caller's tree::kProtocol.
inline constexpr char kForwardedHeader[] = "coppice-forwarded";
// The name of the host that a call is meant for. Another may have taken over its address.
inline constexpr char kAddresseeHeader[] = "coppice-to-bin";
// "REVISION HOST" of the client's attempt that such a call is part of.
inline constexpr char kArrivalHeader[] = "coppice-arrival-bin";
// "REVISION CLIENT OVERTAKINGS" of the same: see tree::Attempt::follows_inputs_to_revision.
inline constexpr char kOrderHeader[] = "coppice-order-bin";

class TunnelEntrance;

// Marks a call as one host's to the other that is named.
void AddressTo(const std::string& host, grpc::ClientContext& context);

// Whether a call of Peers failed for want of an answer, and not with the handler's own error.
bool IsSilence(const absl::Status& status);

// Calls other hosts by name, over mutual TLS. A connection is made when it is first needed, and
// follows its host to a new address. While a link is cut, its calls go through a third host, from
// soon after the first has failed. Thread-safe: a call suspends a fiber or blocks a thread.
class Peers {
 public:
  // Each has a connection of its own, so that a small call never queues behind pages. A probe
  // asks whether the host is there, when another lane's ping has gone unanswered.
  enum class Lane { kControl, kBulk, kProbe };

  struct Terms {
    WallClock::duration limit = WallClock::duration::zero();  // Zero for none.
    Lane lane = Lane::kControl;
    // Asked several times a second, by the caller's own fiber or thread. False cancels the call.
    std::function<bool()> still_wanted;
    const tree::Attempt* attempt = nullptr;  // If the call is made for a client.
    // For a call that is costly to give up. It outlasts `limit`, by up to a minute, while the host
    // is only slow: that is, it holds its lease and answers the connection's pings.
    bool patient = false;
  };

  // It must last as long as the process.
  Peers(const tree::TreeView& journal, Credentials credentials);

  const Credentials& credentials() const { return credentials_; }

  // For example, Call("h2", &PeerStub::AsyncCut, request, {.limit = 1s}). The error is the
  // handler's own, or Unavailable if the host is down, hangs, or is slower than the terms allow.
  // The call may then have happened or not.
  template <typename Stub, typename Request, typename Reply>
  absl::StatusOr<Reply> Call(const std::string& host,
                             std::unique_ptr<grpc::ClientAsyncResponseReader<Reply>> (
                                 Stub::*method)(grpc::ClientContext*, const Request&,
                                                grpc::CompletionQueue*),
                             const std::type_identity_t<Request>& request, Terms terms) {
    Exchange exchange(*this, host, std::move(terms));
    return CallIn(exchange, method, request);
  }

  // The same for a stream of replies. It is cancelled if `take` returns false.
  template <typename Stub, typename Request, typename Reply>
  absl::Status Stream(const std::string& host,
                      std::unique_ptr<grpc::ClientAsyncReader<Reply>> (Stub::*method)(
                          grpc::ClientContext*, const Request&, grpc::CompletionQueue*, void*),
                      const std::type_identity_t<Request>& request, Terms terms,
                      const std::type_identity_t<std::function<bool(const Reply&)>>& take) {
    Exchange exchange(*this, host, std::move(terms));
    RETURN_IF_ERROR(exchange.Open());
    std::unique_ptr<grpc::ClientAsyncReader<Reply>> stream;
    exchange.Complete([&](void* tag) {
      stream = (exchange.stub<Stub>().*method)(&exchange.context_, request, &queue_, tag);
    });
    for (Reply reply; exchange.Complete([&](void* tag) { stream->Read(&reply, tag); });) {
      bytes_ += reply.ByteSizeLong();
      if (!take(reply)) exchange.context_.TryCancel();
    }
    exchange.Complete([&](void* tag) { stream->Finish(&exchange.ending_, tag); });
    return exchange.Outcome();
  }

  // The same for a stream of requests, and then one of replies. `next` gives each request, and
  // false after the last. If it fails, the call is cancelled, and has that error.
  template <typename Stub, typename Request, typename Reply>
  absl::Status Converse(
      const std::string& host,
      std::unique_ptr<grpc::ClientAsyncReaderWriter<Request, Reply>> (Stub::*method)(
          grpc::ClientContext*, grpc::CompletionQueue*, void*),
      Terms terms, const std::type_identity_t<std::function<absl::StatusOr<bool>(Request&)>>& next,
      const std::type_identity_t<std::function<bool(const Reply&)>>& take) {
    Exchange exchange(*this, host, std::move(terms));
    RETURN_IF_ERROR(exchange.Open());
    std::unique_ptr<grpc::ClientAsyncReaderWriter<Request, Reply>> stream;
    bool is_heard = exchange.Complete([&](void* tag) {
      stream = (exchange.stub<Stub>().*method)(&exchange.context_, &queue_, tag);
    });
    absl::StatusOr<bool> more = true;
    for (Request request; is_heard && (more = next(request)).value_or(false);) {
      bytes_ += request.ByteSizeLong();
      is_heard = exchange.Complete([&](void* tag) { stream->Write(request, tag); });
    }
    if (!more.ok()) {
      exchange.context_.TryCancel();
    } else if (is_heard) {
      exchange.Complete([&](void* tag) { stream->WritesDone(tag); });
    }
    for (Reply reply; exchange.Complete([&](void* tag) { stream->Read(&reply, tag); });) {
      bytes_ += reply.ByteSizeLong();
      if (!take(reply)) exchange.context_.TryCancel();
    }
    exchange.Complete([&](void* tag) { stream->Finish(&exchange.ending_, tag); });
    return more.ok() ? exchange.Outcome() : more.status();
  }

  // The hosts whose leases hold, but for this one, in the order of their names.
  std::vector<std::string> Others() const;
  // So that no fork waits for a handshake, which can take longer than it waits for a host.
  void ConnectAhead();

  // Whether the host replies to a call that does nothing but carry so many bytes each way.
  bool Answers(const std::string& host, WallClock::duration limit, size_t bytes = 0);
  // The third host that carries calls to this one, or an empty string if they go directly.
  std::string CarrierTo(const std::string& host) const;
  PeerHealth& health() { return health_; }
  const PeerHealth& health() const { return health_; }
  // While the result lasts, the host is thought to be down. Those who have a choice ask it last.
  [[nodiscard]] auto Suspect(const std::string& host) {
    health_.SetSuspected(host, true);
    return absl::Cleanup([this, host] { health_.SetSuspected(host, false); });
  }
  bool IsSuspected(const std::string& host) const {
    return health_.Of(host) == PeerHealth::State::kSuspected;
  }
  std::set<std::string> Suspects() const {
    return health_.NoBetterThan(PeerHealth::State::kSuspected);
  }

  // Of the messages, both ways, in the calls that this host has made.
  uint64_t bytes() const { return bytes_; }

 private:
  struct Link {
    std::string address;
    uint64_t epoch = 0;
    std::chrono::milliseconds ping_timeout;
    WallClock::time_point made;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<PeerStub> peer;
    std::unique_ptr<ApiStub> api;
    std::shared_ptr<const TunnelEntrance> tunnel;  // If a third host carries it.
  };

  // gRPC's side of one call.
  class Exchange {
   public:
    // With no `link`, it takes that of its lane.
    Exchange(Peers& peers, const std::string& host, Terms terms,
             std::shared_ptr<const Link> link = nullptr)
        : peers_(peers), host_(host), terms_(std::move(terms)), link_(std::move(link)) {}

    absl::Status Open();
    template <typename Stub>
    Stub& stub() const {
      return *std::get<Stub*>(std::tuple(link_->peer.get(), link_->api.get()));
    }
    // Starts an operation and waits for it.
    bool Complete(absl::FunctionRef<void(void* tag)> start);
    absl::Status Outcome() const;

   private:
    friend class Peers;

    bool IsWanted() const;

    Peers& peers_;
    const std::string host_;
    const Terms terms_;
    WallClock::time_point overdue_at_ = WallClock::time_point::max();
    std::shared_ptr<const Link> link_;
    bool was_connected_ = false;
    grpc::ClientContext context_;
    grpc::Status ending_;
  };

  template <typename Stub, typename Request, typename Reply>
  absl::StatusOr<Reply> CallIn(Exchange& exchange,
                               std::unique_ptr<grpc::ClientAsyncResponseReader<Reply>> (
                                   Stub::*method)(grpc::ClientContext*, const Request&,
                                                  grpc::CompletionQueue*),
                               const std::type_identity_t<Request>& request) {
    RETURN_IF_ERROR(exchange.Open());
    const auto pending = (exchange.stub<Stub>().*method)(&exchange.context_, request, &queue_);
    Reply reply;
    exchange.Complete([&](void* tag) { pending->Finish(&reply, &exchange.ending_, tag); });
    bytes_ += request.ByteSizeLong() + reply.ByteSizeLong();
    RETURN_IF_ERROR(exchange.Outcome());
    return reply;
  }

  absl::StatusOr<std::shared_ptr<const Link>> LinkTo(const std::string& host, Lane lane);
  // The host's address and epoch.
  absl::StatusOr<std::pair<std::string, uint64_t>> Locate(const std::string& host) const;
  std::shared_ptr<const Link> NewLink(const std::string& address, uint64_t epoch,
                                      std::chrono::milliseconds ping_timeout,
                                      std::shared_ptr<const TunnelEntrance> tunnel) const;
  // A ping queues behind the data in its socket. So if the host answers on another connection, the
  // link is only slow, and its next connection waits longer for pings. It does not wait.
  void NoteUnansweredPing(const std::string& host, Lane lane, std::shared_ptr<const Link> link);

  // In peers_detours.cc.
  struct Detour {
    std::string carrier;
    std::shared_ptr<const TunnelEntrance> tunnel;
  };
  // Starts KeepDetour, unless that is running for the host. It does not wait.
  void NoteBrokenLink(const std::string& host);
  // Leads calls through a third host while only that reaches this one, and waits for as long.
  void KeepDetour(const std::string& host);
  // These two wait for probes.
  std::optional<Detour> FindDetour(const std::string& host);
  bool AnswersAfresh(const std::string& host, std::shared_ptr<const TunnelEntrance> tunnel);
  // Calls that are under way keep their connections.
  void SetDetour(const std::string& host, Detour detour);

  const tree::TreeView& journal_;
  const Credentials credentials_;
  grpc::CompletionQueue queue_;
  std::atomic<uint64_t> bytes_ = 0;
  PeerHealth health_;

  mutable Mutex mutex_;
  std::map<std::pair<std::string, Lane>, std::shared_ptr<const Link>> links_
      ABSL_GUARDED_BY(mutex_);
  // Of each host for which KeepDetour is running. It is empty while calls go directly.
  std::map<std::string, Detour> detours_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
