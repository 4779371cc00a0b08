#pragma once

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "base/status.h"
#include "coppice/peer.grpc.pb.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "grpc/health/v1/health.grpc.pb.h"
#include "grpc/reflection/v1alpha/reflection.grpc.pb.h"
#include "host/rpc/counted_request.h"
#include "host/rpc/log.h"
#include "host/rpc/loop.h"
#include "tls/listener.h"
#include "tree/attempt.h"

namespace coppice {

// One client's call, as its handler sees it.
class Call {
 public:
  Call() = default;
  // For what is done for an attempt in another fiber, which may outlast the client's call.
  explicit Call(const tree::Attempt& served) : served_has_gone_(served.caller_has_gone) {}

  // Whether the client has cancelled, timed out, vanished or been cut off.
  bool abandoned() const {
    return abandoned_ || cut_off_ || !interruption_.ok() || (served_has_gone_ && *served_has_gone_);
  }
  // The opposite, for work that asks now and then. It must not outlast the call.
  std::function<bool()> still_wanted() const {
    return [this] { return !abandoned(); };
  }
  // Whether another host sent it, in which case it must not be passed on.
  bool forwarded() const { return forwarded_; }
  // The client's attempt at a request that this call is, or is part of.
  const tree::Attempt& attempt() const { return attempt_; }
  // Has the attempt count as arriving at this revision, after a refusal of its own.
  void ArriveAgain(int64_t revision) {
    attempt_.revision = attempt_.sent_after_revision = revision;
  }

  // The request is under way elsewhere, so it is concurrent with whatever other clients send.
  void FollowAnyInput() { attempt_.follows_inputs_to_revision = INT64_MAX; }

  // How long it has been waiting for the client to take or send one message.
  WallClock::duration stalled_for() const {
    return awaiting_client_since_ ? WallClock::now() - *awaiting_client_since_
                                  : WallClock::duration();
  }
  // Ends the call from this side, as a broken connection would.
  void CutOff() {
    cut_off_ = true;
    context_->TryCancel();
  }

  // Has all the work for the call end as if it were abandoned, so that the client can soon be told
  // `why`, and send the request again.
  void Interrupt(const absl::Status& why) {
    interruption_.Update(why);
    for (Condition* awaited : awaited_) awaited->Notify();
  }
  const absl::Status& interruption() const { return interruption_; }

  // Keeps what ReplyMemory gave it until the reply has been sent.
  void KeepReplyMemory(std::shared_ptr<const void> room) { reply_memory_ = std::move(room); }
  void ReleaseReplyMemory() { reply_memory_ = nullptr; }

  WallClock::time_point began() const { return began_; }  // On this host.

  // The request's deadline as it stands now, with the time that this host has had it counted in.
  v1::Deadline Updated(v1::Deadline deadline) const;

  // Waits on `changed` until `holds`. False if the call is abandoned or `limit` passes first.
  // Several fibers may wait at once.
  template <typename Predicate>
  bool Await(Condition& changed, Predicate holds, WallClock::duration limit = kNoLimit) {
    if (holds()) return true;
    has_waited_ = true;
    const auto awaited = awaited_.insert(awaited_.end(), &changed);
    changed.AwaitFor(limit, [&] { return abandoned_ || !interruption_.ok() || holds(); });
    awaited_.erase(awaited);
    return holds();
  }

 private:
  friend class RpcServer;
  static constexpr std::chrono::years kNoLimit{10};

  bool abandoned_ = false;
  bool cut_off_ = false;
  absl::Status interruption_;
  std::shared_ptr<const std::atomic<bool>> served_has_gone_;
  bool forwarded_ = false;
  bool has_waited_ = false;  // For its work, which was therefore under way.
  WallClock::time_point began_;
  tree::Attempt attempt_;
  std::list<Condition*> awaited_;
  std::optional<WallClock::time_point> awaiting_client_since_;
  grpc::ServerContext* context_ = nullptr;
  std::shared_ptr<const void> reply_memory_;
};

// A call of the public API that has been answered.
struct Served {
  std::string_view method;
  std::string cluster;  // The first that it named.
  bool forwarded = false;
  double seconds = 0;
  absl::Status status;
};

// These wait, and return false once the stream has ended.
template <typename Message>
using Reader = std::function<bool(Message&)>;
template <typename Message>
using Writer = std::function<bool(const Message&)>;

// Serves gRPC calls as fibers on the loop, so a call that waits holds no thread.
class RpcServer {
 public:
  using Service = v1::Coppice::AsyncService;
  using PeerService = peer::Peer::AsyncService;  // Its handlers see only calls from hosts.
  using HealthService = grpc::health::v1::Health::AsyncService;
  using ReflectionService = grpc::reflection::v1alpha::ServerReflection::AsyncService;

  absl::Status Listen(const std::string& address, const Credentials& credentials);
  int port() const { return listener_->port(); }

  // From now on it refuses other hosts' calls that are meant for a host of another name.
  void SetHostName(std::string name) { host_name_ = std::move(name); }
  // For the kFleetHeader. Empty if the fleet has none.
  void SetFleetId(std::string id) { fleet_id_ = std::move(id); }

  // Fails every public call, present and future. Other hosts' own calls are still served.
  void Close();

  // False once so many public calls are open that some connection may be refused the next.
  bool HasRoomForCalls() const;

  // A public call that names a cluster is refused while `check` fails.
  void CheckClusterCallsWith(std::function<absl::Status()> check) {
    check_cluster_call_ = std::move(check);
  }
  // If that check fails now, those that are under way end with its error.
  void RecheckClusterCalls();

  // Is given each message of the public API that a user sends, before its handler is. It may wait,
  // and change the message. Until there is one, users are refused.
  using Authorizer = std::function<absl::Status(const UserId&, google::protobuf::Message&)>;
  void AuthorizeUsersWith(Authorizer authorize) { authorize_ = std::move(authorize); }
  // Ends the calls that are under way for each user for whom `check` fails, with its error.
  void RecheckUsers(absl::FunctionRef<absl::Status(const UserId&)> check);

  // `observer` runs in the call's fiber, once the answer is on its way.
  void Observe(std::function<void(const Served&)> observer) { observer_ = std::move(observer); }

  // `arrive` gives each public call its attempt, `latest_revision` its reply's kSeenHeader, and
  // `latest_restore` the token in its kFleetHeader.
  void OnArrival(std::function<tree::Attempt()> arrive, std::function<int64_t()> latest_revision,
                 std::function<std::string()> latest_restore) {
    latest_restore_ = std::move(latest_restore);
    arrive_ = std::move(arrive);
    latest_revision_ = std::move(latest_revision);
  }

  // For each public call's kReceiptHeader. The call is refused if `check`, which may wait, fails.
  void UseReceipts(std::string process_token, std::function<std::string()> issue,
                   std::function<absl::Status(std::string_view)> check) {
    process_token_ = std::move(process_token);
    issue_receipt_ = std::move(issue);
    check_receipt_ = std::move(check);
  }

  // The handler is StatusOr<Reply>(const Request&, Call&).
  template <typename Owner, typename Request, typename Reply, typename Handler, typename... Rest>
  void Serve(void (Owner::*accept)(grpc::ServerContext*, Request*,
                                   grpc::ServerAsyncResponseWriter<Reply>*, Rest...),
             Handler handler) {
    ServeEach(accept, [=](Exchange& exchange, const Request& request, auto& responder) {
      exchange.Identify(request);
      const absl::StatusOr<Reply> reply = exchange.Run<absl::StatusOr<Reply>>(handler, request);
      exchange.Finish(reply.status(), [&](void* tag) { exchange.Answer(responder, reply, tag); });
    });
  }

  // For bulk data. The handler is StatusOr<Reply>(const Request&). It runs on a spare thread, and
  // so does the encryption of its reply. `pool_for` chooses that thread's pool.
  template <typename Owner, typename Request, typename Reply, typename Handler, typename... Rest>
  void ServeOffLoop(void (Owner::*accept)(grpc::ServerContext*, Request*,
                                          grpc::ServerAsyncResponseWriter<Reply>*, Rest...),
                    Handler handler, ThreadPool (*pool_for)(const Request&) = nullptr) {
    ServeEach(accept, [=](Exchange& exchange, const Request& request, auto& responder) {
      const auto without_call = [&](const Request&, Call&) { return handler(request); };
      exchange.Finish(absl::OkStatus(), [&](void* tag) {
        const auto answer = [&] {
          const auto reply = exchange.Run<absl::StatusOr<Reply>>(without_call, request);
          exchange.Answer(responder, reply, tag);
          return true;
        };
        Blocking(answer, pool_for != nullptr ? pool_for(request) : ThreadPool::kGeneral);
      });
    });
  }

  // The handler is Status(const Request&, Writer<Reply>, Call&).
  template <typename Owner, typename Request, typename Reply, typename Handler, typename... Rest>
  void Serve(void (Owner::*accept)(grpc::ServerContext*, Request*, grpc::ServerAsyncWriter<Reply>*,
                                   Rest...),
             Handler handler) {
    ServeEach(accept, [=](Exchange& exchange, const Request& request, auto& stream) {
      exchange.Identify(request);
      const absl::Status status =
          exchange.Run<absl::Status>(handler, request, WriterTo<Reply>(exchange, stream));
      exchange.Finish(status, [&](void* tag) { stream.Finish(exchange.Report(status), tag); });
    });
  }

  // The handler is Status(Reader<Request>, Writer<Reply>, Call&).
  template <typename Owner, typename Request, typename Reply, typename Handler, typename... Rest>
  void Serve(void (Owner::*)(grpc::ServerContext*, grpc::ServerAsyncReaderWriter<Reply, Request>*,
                             Rest...),
             const Handler& handler) {
    const int method = IndexOfMethod(*Request::descriptor(), /*streams_replies=*/true);
    KeepAccepting([=, this](Exchange& exchange) {
      grpc::ServerAsyncReaderWriter<Reply, CountedRequest<Request>> stream(&exchange.context);
      const auto await_call = [&](auto& service, auto* queue, void* tag) {
        service.RequestAsyncBidiStreaming(method, &exchange.context, &stream, queue, queue, tag);
      };
      if (!exchange.Accept<Owner>(*this, await_call)) return;
      Request blank;  // The handler may act before it has read anything.
      exchange.AddRefusal(exchange.Authorize(blank));
      const Reader<Request> read = [&](Request& request) {
        // A caller tells a malformed message from the stream's end by what was parsed of it.
        CountedRequest<Request> counted{.request = std::move(request)};
        const bool more = exchange.AwaitClient([&](void* tag) { stream.Read(&counted, tag); });
        request = std::move(counted.request);
        if (more && counted.refusal.ok()) counted.refusal = exchange.Authorize(request);
        exchange.Identify(request);
        if (!counted.refusal.ok()) exchange.call.Interrupt(counted.refusal);
        return more && counted.refusal.ok();
      };
      const absl::Status status =
          exchange.Run<absl::Status>(handler, read, WriterTo<Reply>(exchange, stream));
      exchange.Finish(status, [&](void* tag) { stream.Finish(exchange.Report(status), tag); });
    });
  }

  // The handlers of the calls that may also come in an envelope.
  struct Enclosable {
    template <typename Request, typename Reply>
    using Handler = std::function<absl::StatusOr<Reply>(const Request&, Call&)>;
    Handler<v1::ForkRequest, v1::ForkReply> fork;
    Handler<v1::ExecRequest, v1::ExecReply> exec;
    Handler<v1::EnvironmentsRequest, v1::EnvironmentsReply> environments;
  };
  void ServeEnvelopes(const Enclosable& handlers);

 private:
  class Envelope;  // In envelopes.cc, as is the above.

  // Every tag on the completion queue points to one of these. It is called on the loop.
  using Tag = std::function<void(bool ok)>;
  using Operation = absl::FunctionRef<void(void* tag)>;

  // gRPC's side of one call.
  class Exchange {
   public:
    Exchange(grpc::ServerCompletionQueue& queue, Work on_accept);
    // Of a call in an envelope, whose own is the `carrier`. All three must outlast this.
    struct Enclosure {
      grpc::ServerContext& carrier;
      const google::protobuf::Map<std::string, std::string>& headers;
      google::protobuf::Map<std::string, std::string>& trailers;
    };
    Exchange(RpcServer& server, Enclosure enclosure);
    ~Exchange();

    // Waits for a call. False if there will be none, or if it has been turned away.
    template <typename Owner, typename AwaitCall>
    bool Accept(RpcServer& server, const AwaitCall& await_call) {
      constexpr bool kPrivate = std::is_base_of_v<Owner, PeerService>;
      constexpr size_t kIndex = kPrivate                                  ? 0
                                : std::is_base_of_v<Owner, Service>       ? 1
                                : std::is_base_of_v<Owner, HealthService> ? 2
                                                                          : 3;
      auto& service = std::get<kIndex>(server.services_);
      if (std::is_base_of_v<Owner, Service>) observed_by_ = &server;
      const bool accepted = Complete([&](void* tag) { await_call(service, &queue_, tag); });
      return accepted && Admit(server, kPrivate);
    }
    // The user who called the public API, unless that is the administrator or a host.
    const std::optional<UserId>& user() const { return user_; }
    // Call it for every message, before Identify. It may wait.
    absl::Status Authorize(google::protobuf::Message& request);
    // By its first message. From then on, whatever its fiber logs carries its request id.
    template <typename Request>
    void Identify(const Request& request) {
      if (!served_.method.empty()) return;
      served_.method = Request::descriptor()->name();
      served_.method = served_.method.substr(0, served_.method.rfind("Request"));
      served_.cluster = FirstClusterOf(request);
      if constexpr (requires { request.request_id(); }) {
        log_scope_.emplace(request.request_id());
        call.attempt_.request_id = request.request_id();
      }
      if constexpr (requires { request.clusters_size(); }) LimitList(request.clusters_size());
      if constexpr (requires { request.targets_size(); }) LimitList(request.targets_size());
      if (counted_by_ != nullptr && !served_.cluster.empty()) {
        refusal_.Update(counted_by_->check_cluster_call_());
      }
    }
    // Calls the handler, unless the call is beyond one of the server's limits.
    template <typename Result, typename Handler, typename... Arguments>
    Result Run(Handler& handler, const Arguments&... arguments) {
      if (!refusal_.ok()) return refusal_;
      is_in_handler_ = true;
      Result result = handler(arguments..., call);
      is_in_handler_ = false;
      if (!call.interruption().ok()) return call.interruption();
      return result;
    }
    void AddRefusal(const absl::Status& refusal) { refusal_.Update(refusal); }
    bool is_in_handler() const { return is_in_handler_; }
    bool is_serving_a_cluster() const { return is_in_handler_ && !served_.cluster.empty(); }
    template <typename Reply>
    void Answer(grpc::ServerAsyncResponseWriter<Reply>& responder,
                const absl::StatusOr<Reply>& reply, void* tag) {
      if (reply.ok()) return responder.Finish(*reply, grpc::Status::OK, tag);
      responder.FinishWithError(Report(reply.status()), tag);
    }
    // Starts a read or a write of the stream, and waits for it.
    bool AwaitClient(Operation start);
    grpc::Status Report(const absl::Status& status);
    void Finish(const absl::Status& status, Operation send_status);
    // The call has been answered or given up.
    void NoteDone();

    grpc::ServerContext context;
    Call call;

   private:
    bool Admit(RpcServer& server, bool hosts_only);
    void Arrive(RpcServer& server, bool hosts_only);
    grpc::ServerContext& carrier() { return enclosure_ ? enclosure_->carrier : context; }
    std::optional<std::string> HeaderOf(const char* name) const;
    void AddTrailer(const char* name, const std::string& value);
    void CountAsOpen(RpcServer& server);
    void LimitList(int length);
    void RefuseForReceipt(const absl::Status& checked);
    void NoteAttempt(tree::Attempt attempt);
    void AwaitDone();

    grpc::ServerCompletionQueue& queue_;
    Work on_accept_;
    const std::optional<Enclosure> enclosure_;
    Tag on_done_;
    std::shared_ptr<std::atomic<bool>> is_done_;  // For the attempt, which may outlast the call.
    const RpcServer* observed_by_ = nullptr;
    RpcServer* counted_by_ = nullptr;
    std::string peer_;
    std::optional<UserId> user_;
    absl::Status refusal_;
    bool is_in_handler_ = false;
    Served served_;
    std::optional<RequestScope> log_scope_;
  };

  template <typename Request>
  static std::string FirstClusterOf(const Request& request) {
    if constexpr (requires { request.cluster().size(); }) return request.cluster();
    if constexpr (requires { request.target().cluster(); }) return request.target().cluster();
    if constexpr (requires { request.clusters(0).size(); }) {
      if (!request.clusters().empty()) return request.clusters(0);
    }
    if constexpr (requires { request.targets(0).cluster(); }) {
      if (!request.targets().empty()) return request.targets(0).cluster();
    }
    return "";
  }

  // Starts an operation and waits for it.
  static bool Complete(Operation start);

  template <typename Reply, typename Stream>
  static Writer<Reply> WriterTo(Exchange& exchange, Stream& stream) {
    return [&](const Reply& reply) {
      return exchange.AwaitClient([&](void* tag) { stream.Write(reply, tag); });
    };
  }

  // For a method whose calls bring one request each.
  template <typename Owner, typename Request, typename Responder, typename Answer, typename... Rest>
  void ServeEach(void (Owner::*accept)(grpc::ServerContext*, Request*, Responder*, Rest...),
                 Answer answer) {
    KeepAccepting([=, this](Exchange& exchange) {
      CountedRequest<Request> counted;
      Responder responder(&exchange.context);
      const auto await_call = [&](auto& service, auto* queue, void* tag) {
        if constexpr (std::is_base_of_v<Owner, PeerService>) {
          (service.*accept)(&exchange.context, &counted.request, &responder, queue, queue, tag);
        } else {
          static const int method = IndexOfMethod(*Request::descriptor(), IsStream(&responder));
          // gRPC accepts a call with a stream of replies in the same way.
          service.RequestAsyncUnary(method, &exchange.context, &counted, &responder, queue, queue,
                                    tag);
        }
      };
      if (!exchange.Accept<Owner>(*this, await_call)) return;
      exchange.AddRefusal(counted.refusal);
      exchange.AddRefusal(exchange.Authorize(counted.request));
      answer(exchange, counted.request, responder);
    });
  }

  template <typename Reply>
  static bool IsStream(const grpc::ServerAsyncWriter<Reply>*) {
    return true;
  }
  static bool IsStream(const void*) { return false; }
  // The position, within its service, of the one method that takes such requests.
  static int IndexOfMethod(const google::protobuf::Descriptor& request, bool streams_replies);

  // Keeps one fiber waiting for the method's next call.
  void KeepAccepting(const std::function<void(Exchange&)>& serve);
  void KeepRefusingUnknownMethods();

  // A generated service parses each request whole. These let it take a CountedRequest instead.
  template <typename Generated>
  struct Counting : Generated {
    using Generated::RequestAsyncBidiStreaming;
    using Generated::RequestAsyncUnary;
  };

  std::tuple<Counting<PeerService>, Counting<Service>, Counting<HealthService>,
             Counting<ReflectionService>>
      services_;
  grpc::AsyncGenericService unknown_methods_;
  std::function<void(const Served&)> observer_;
  Authorizer authorize_;
  std::function<tree::Attempt()> arrive_;
  std::function<absl::Status()> check_cluster_call_ = absl::OkStatus;
  std::function<int64_t()> latest_revision_;
  std::function<std::string()> latest_restore_;
  std::string process_token_;
  std::function<std::string()> issue_receipt_;
  std::function<absl::Status(std::string_view)> check_receipt_;
  std::string fleet_id_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<TlsListener> listener_;
  bool closed_ = false;
  std::string host_name_;
  std::set<Exchange*> public_calls_;
  std::map<std::string, size_t> public_calls_by_peer_;
};

}  // namespace coppice
