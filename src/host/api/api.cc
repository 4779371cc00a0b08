#include "host/api/api.h"

#include <functional>

#include "host/api/backup.h"
#include "host/api/refusals.h"
#include "host/api/request_ids.h"
#include "host/host.h"
#include "host/operations/site.h"
#include "host/operations/standard_services.h"
#include "host/rpc/patience.h"

namespace coppice::api {
namespace {

template <typename Parts, typename Handler>
auto With(Parts& host, Handler handle) {
  return std::bind_front(handle, std::ref(host));
}

template <typename Parts, typename Request, typename Reply>
auto Plain(Parts& host, absl::StatusOr<Reply> (*handle)(Parts&, const Request&)) {
  return [&host, handle](const Request& request, Call&) { return handle(host, request); };
}

// For a request that changes the tree, so that its refusal is final.
template <typename Request, typename Handler>
auto Settling(const TreeParts& host, Handler handle) {
  return [&host, handle](const Request& request, Call& call) -> decltype(handle(request, call)) {
    auto reply = handle(request, call);
    RETURN_IF_ERROR(SettleRefusal(host, call, reply.status()));
    return reply;
  };
}

template <typename Parts, typename Request, typename Reply>
auto Writing(Parts& host,
             absl::StatusOr<Reply> (*handle)(Parts&, const Request&, const tree::Attempt&)) {
  return Settling<Request>(host, [&host, handle](const Request& request, Call& call) {
    return WhileJournalAnswers(host.journal, [&host, handle, request, attempt = call.attempt()] {
      return handle(host, request, attempt);
    });
  });
}

template <typename Request>
std::vector<tree::ClusterId> ClustersOf(const Request& request) {
  if constexpr (requires { request.target(); }) {
    return {request.target().cluster()};
  } else if constexpr (requires { request.clusters(); }) {
    return {request.clusters().begin(), request.clusters().end()};
  } else {
    return {request.cluster()};
  }
}

// A request may be repeated on its way to an owner, so one that has no id is given one. An id
// that the client chose is claimed here, where the request is still whole.
template <typename Request, typename Handler>
auto Repeatable(Host& host, Handler handle) {
  return [&, handle](const Request& request, Call& call) -> decltype(handle(request, call)) {
    if constexpr (requires { ClaimRequestId(host.for_tree, request); }) {
      if (!call.forwarded()) {
        // A claim would take the place of the refusal that makes a late attempt void.
        RETURN_IF_ERROR(CheckNotRefused(host.for_tree, call));
        RETURN_IF_ERROR(ClaimRequestId(host.for_tree, request));
      }
    }
    if constexpr (requires { request.request_id(); }) {
      if (request.request_id().empty()) {
        Request named = request;
        named.set_request_id(tree::NewClusterId());
        return handle(named, call);
      }
    }
    auto reply = handle(request, call);
    if constexpr (requires { ClaimRequestId(host.for_tree, request); }) {
      ASSIGN_OR_RETURN(const bool ask_again,
                       RecordRefusalOfInput(host.for_tree, call, reply.status()));
      if (ask_again) return handle(request, call);
    }
    return reply;
  };
}

// For a request that may name several clusters. If some of them move, it is shared out afresh.
template <typename Request, typename Reply>
auto Scattered(const InputParts& host,
               absl::StatusOr<Reply> (*scatter)(const InputParts&, const Request&, Call&)) {
  return [&host, scatter](const Request& request, Call& call) {
    absl::StatusOr<Reply> reply = scatter(host, request, call);
    while (IsMoving(reply.status()) && !call.forwarded() && !call.abandoned()) {
      reply = scatter(host, request, call);
    }
    if (!call.interruption().ok()) reply = call.interruption();
    return reply;
  };
}

// Keeps a request remembered in all of its clusters while `handle` is answering it.
template <typename Handler>
auto Remembered(Host& host, Handler handle) {
  return [&host, handle](const auto& request, Call& call) {
    std::vector<tree::ClusterId> ids;
    if constexpr (requires { request.targets(); }) {
      for (const v1::Target& target : request.targets()) ids.push_back(target.cluster());
      for (const v1::Target& target : request.alongside()) ids.push_back(target.cluster());
    } else {
      ids = ClustersOf(request);
    }
    const auto waiting = host.waiting_clients.Add(request.request_id(), std::move(ids));
    return handle(request, call);
  };
}

// `handle` runs on the owner of the request's clusters, which `method` reaches.
template <typename Reader, typename Stub, typename Request, typename Handler>
auto AtOwner(Host& host,
             Reader (Stub::*method)(grpc::ClientContext*, const Request&, grpc::CompletionQueue*),
             Handler handle) {
  return Repeatable<Request>(host, [&host, method, handle](const Request& request, Call& call) {
    return host.router.AskOwner(ClustersOf(request), method, request, call,
                                [&] { return handle(request, call); });
  });
}

// The same for a stream. One that has begun cannot begin again elsewhere, unless the client knows.
template <typename Method, typename Request, typename Chunk>
auto StreamAtOwner(Host& host, Method method,
                   absl::Status (*handle)(const StateParts&, const Request&, const Writer<Chunk>&,
                                          Call&)) {
  return [&host, method, handle](const Request& request, const Writer<Chunk>& write, Call& call) {
    bool begun = false;
    const Writer<Chunk> pass_on = [&](const Chunk& chunk) {
      begun = true;
      return write(chunk);
    };
    const absl::Status broken = absl::UnavailableError("the answer broke off. Ask for it again");
    return host.router.Follow(
        ClustersOf(request), call,
        [&] { return begun ? broken : handle(host.for_state, request, pass_on, call); },
        [&](const std::string& owner, Peers::Terms terms) {
          terms.lane = Peers::Lane::kBulk;
          return begun ? broken : host.peers.Stream(owner, method, request, terms, pass_on);
        });
  };
}

void ServePeers(Host& host, RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestPing,
               [&host](const peer::Done& done, Call&) -> absl::StatusOr<peer::Done> {
                 if (host.is_stuck()) return absl::UnavailableError("this host is stuck");
                 RETURN_IF_ERROR(host.router.CatchUp());
                 return done;
               });
  server.Serve(&Service::RequestEcho,
               [](const peer::Done& done, Call&) -> absl::StatusOr<peer::Done> { return done; });
  server.Serve(&Service::RequestWarn,
               [&host](const peer::Warning& warning, Call&) -> absl::StatusOr<peer::Done> {
                 host.speculation.Begin(warning);
                 return peer::Done();
               });
  server.Serve(&Service::RequestHoldFrames, [&host](const peer::FrameBatch& batch, Call&) {
    host.frames.Hold(batch);
    return peer::Done();
  });
  server.Serve(&Service::RequestReadFrames, [&host](const peer::ReadFramesRequest& request, Call&) {
    return host.frames.Read(request);
  });
  server.Serve(&Service::RequestReserve, [&host](const peer::ReserveRequest& request, Call&) {
    return host.reservations.Reserve(request);
  });
  server.Serve(&Service::RequestReadLoad,
               [&host](const peer::Done&, Call&) { return host.load_monitor.report(); });
  server.Serve(&Service::RequestShareWaitingForks,
               [&host](const peer::WaitingForks& theirs, Call&) {
                 return host.fork_queue.Exchange(theirs);
               });
  server.Serve(&Service::RequestRelease, [&host](const peer::ReleaseRequest& request, Call&) {
    host.reservations.Release(request.first_cluster());
    return peer::Done();
  });
  server.Serve(&Service::RequestProlong, [&host](const peer::ReleaseRequest& request, Call&) {
    host.reservations.Prolong(request.first_cluster());
    return peer::Done();
  });
  server.Serve(&Service::RequestFollow, [&host](const peer::FollowRequest& request, Call& call) {
    return host.migration_target.Follow(request, call);
  });
  server.Serve(&Service::RequestPreparePause,
               AtOwner(host, &PeerStub::AsyncPreparePause, With(host.for_inputs, PreparePause)));
  server.Serve(&Service::RequestSettlePause,
               AtOwner(host, &PeerStub::AsyncSettlePause, With(host.for_inputs, SettlePause)));
  server.Serve(&Service::RequestCut,
               AtOwner(host, &PeerStub::AsyncCut, With(host.for_state, CutForPeer)));
}

void ServeStorage(Host& host, RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.ServeOffLoop(&Service::RequestFetch,
                      std::bind_front(&BlobService::Fetch, &host.blob_service));
  server.Serve(&Service::RequestPrepare, [&host](const peer::PrepareRequest& request, Call& call) {
    return host.replicas.Prepare(request, call.still_wanted());
  });
  server.Serve(&Service::RequestStreamCut,
               std::bind_front(&BlobService::StreamCut, &host.blob_service));
  server.Serve(&Service::RequestKeep,
               [&host](const peer::KeepRequest& request, Call& call) -> absl::StatusOr<peer::Kept> {
                 if (request.scrub_first()) RETURN_IF_ERROR(host.maintenance.Scrub().status());
                 return host.copies.Keep(request, call);
               });
  server.Serve(&Service::RequestFindCopies,
               [&host](const peer::Objects& objects, Call&) { return host.copies.Find(objects); });
  server.Serve(&Service::RequestDropCopies, [&host](const peer::Objects& objects, Call&) {
    host.copies.Drop(objects);
    return peer::Done();
  });
  server.Serve(&Service::RequestListClaims,
               [&host](const peer::Done&, Call&) { return host.copies.ListClaims(); });
  server.Serve(&Service::RequestAwaitCheckpoints, [&host](const peer::Done&, Call&) {
    host.AwaitCheckpoints();
    return peer::Done();
  });
}

void ServeBackups(Host& host, RpcServer& server) {
  using Service = RpcServer::Service;
  server.Serve(&Service::RequestPlanBackup, Plain(host.for_state, PlanBackup));
  server.Serve(&Service::RequestSave,
               AtOwner(host, &ApiStub::AsyncSave, With(host.for_state, SaveCluster)));
  server.ServeOffLoop(&Service::RequestReadBlobs, With(host.for_state, ReadBlobs));
  server.Serve(&Service::RequestPlanRestore, Plain(host.for_creates, PlanRestore));
  server.ServeOffLoop(&Service::RequestFindBlobs, With(host.for_state, FindBlobs));
  server.ServeOffLoop(&Service::RequestWriteBlobs, With(host.for_state, WriteBlobs));
  server.Serve(&Service::RequestRestore, Writing(host.for_creates, Restore));
}

}  // namespace

void Serve(Host& host, RpcServer& server) {
  using Service = RpcServer::Service;
  const auto at_owner = [&](auto method, auto handle) { return AtOwner(host, method, handle); };

  server.SetHostName(host.journal.host().name());
  server.OnArrival([&host] { return host.journal.NewAttempt(); },
                   [&host] { return host.journal.latest_revision(); });
  server.Serve(&Service::RequestCreate, [&host](const auto& read, const auto& write, Call& call) {
    return SettleRefusal(host.for_tree, call, Create(host.for_creates, read, write, call));
  });
  server.Serve(&Service::RequestFork,
               Settling<v1::ForkRequest>(
                   host.for_tree, at_owner(&ApiStub::AsyncFork, With(host.for_forks, Fork))));
  server.Serve(&Service::RequestList, Plain(host.for_tree, List));
  server.Serve(&Service::RequestUpdate, Writing(host.for_inputs, Update));
  server.Serve(&Service::RequestPrune, Writing(host.for_tree, Prune));
  server.Serve(&Service::RequestAdvance,
               Repeatable<v1::AdvanceRequest>(
                   host, Remembered(host, Scattered(host.for_inputs, ScatterAdvance))));

  server.Serve(
      &Service::RequestExec,
      Repeatable<v1::ExecRequest>(host, Remembered(host, Scattered(host.for_inputs, ScatterExec))));
  server.Serve(&Service::RequestStart,
               at_owner(&ApiStub::AsyncStart, With(host.for_inputs, Start)));
  server.Serve(&Service::RequestSend, at_owner(&ApiStub::AsyncSend, With(host.for_inputs, Send)));
  server.Serve(&Service::RequestReceive, With(host.for_inputs, RelayReceive));
  server.Serve(&Service::RequestCancel, Scattered(host.for_inputs, ScatterCancel));

  server.Serve(&Service::RequestInject,
               Repeatable<v1::InjectRequest>(
                   host, Remembered(host, Scattered(host.for_inputs, ScatterInject))));
  server.Serve(&Service::RequestLinks,
               at_owner(&ApiStub::AsyncLinks, With(host.for_clusters, Links)));

  server.Serve(&Service::RequestInspect,
               at_owner(&ApiStub::AsyncInspect, With(host.for_state, Inspect)));
  server.Serve(&Service::RequestConsole,
               at_owner(&ApiStub::AsyncConsole, With(host.for_clusters, Console)));
  server.Serve(&Service::RequestDigest, Scattered(host.for_inputs, ScatterDigest));
  server.Serve(&Service::RequestDiff, at_owner(&ApiStub::AsyncDiff, With(host.for_state, Diff)));
  server.Serve(&Service::RequestHistory,
               at_owner(&ApiStub::AsyncHistory, With(host.for_clusters, History)));
  server.Serve(&Service::RequestCapture, StreamAtOwner(host, &ApiStub::AsyncCapture, Capture));
  server.Serve(&Service::RequestExport, StreamAtOwner(host, &ApiStub::AsyncExport, Export));

  server.Serve(&Service::RequestHosts, With(host, Hosts));
  server.Serve(&Service::RequestEvents, [&host](const v1::EventsRequest& request,
                                                const Writer<v1::Event>& write, Call& call) {
    return host.events.Stream(request, write, call, [&] { return host.journal.Health(); });
  });
  server.Serve(&Service::RequestCheck, With(host, Check));
  server.Serve(&Service::RequestDrain, With(host.for_drains, Drain));
  server.Serve(&Service::RequestMove, With(host.for_drains, Move));
  server.Serve(&Service::RequestRemoveHost, Writing(host.for_drains, RemoveHost));
  server.Serve(&Service::RequestEnvironments, Plain(host.for_tree, ListEnvironments));
  server.Serve(&Service::RequestRemoveEnvironment, Writing(host.for_tree, RemoveEnvironment));
  server.Serve(&Service::RequestPage, Plain(host, Page));

  ServeBackups(host, server);
  ServePeers(host, server);
  ServeStorage(host, server);
  ServeHealth(host.journal, server);
  ServeReflection(server);
}

}  // namespace coppice::api
