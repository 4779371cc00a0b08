#pragma once

#include <functional>

#include "host/api/api.h"
#include "host/api/group_calls.h"
#include "host/api/refusals.h"
#include "host/api/request_ids.h"
#include "host/cluster/waiting_clients.h"
#include "host/rpc/patience.h"
#include "tree/tree_store.h"

// Wrappers that turn a handler of api.h into what RpcServer::Serve takes. They add what many calls
// share: forwarding to a cluster's owner, and the bookkeeping that makes a retry safe.
namespace coppice::api {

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
auto Repeatable(const TreeParts& host, Handler handle) {
  return [&, handle](const Request& request, Call& call) -> decltype(handle(request, call)) {
    if constexpr (requires { ClaimRequestId(host, request); }) {
      if (!call.forwarded()) {
        // Check for a recorded refusal first. Claiming the id would overwrite it, and let a delayed
        // attempt run.
        RETURN_IF_ERROR(CheckNotRefused(host, call));
        RETURN_IF_ERROR(ClaimRequestId(host, request));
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
    if constexpr (std::is_same_v<Request, v1::AdvanceRequest>) {
      if (!call.forwarded() && IsRefusal(reply.status()))
        RETURN_IF_ERROR(ForgetPauseCounts(host, request));
    }
    if constexpr (requires { ClaimRequestId(host, request); }) {
      ASSIGN_OR_RETURN(const bool ask_again, RecordRefusalOfInput(host, call, reply.status()));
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
auto Remembered(const InputParts& host, Handler handle) {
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
auto AtOwner(const TreeParts& host,
             Reader (Stub::*method)(grpc::ClientContext*, const Request&, grpc::CompletionQueue*),
             Handler handle) {
  return Repeatable<Request>(host, [&host, method, handle](const Request& request, Call& call) {
    return host.router.AskOwner(ClustersOf(request), method, request, call,
                                [&] { return handle(request, call); });
  });
}

// The same for a stream. One that has begun cannot begin again elsewhere, unless the client knows.
template <typename Method, typename Request, typename Chunk>
auto StreamAtOwner(const StateParts& host, Method method,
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
        [&] { return begun ? broken : handle(host, request, pass_on, call); },
        [&](const std::string& owner, Peers::Terms terms) {
          terms.lane = Peers::Lane::kBulk;
          return begun ? broken : host.peers.Stream(owner, method, request, terms, pass_on);
        });
  };
}

}  // namespace coppice::api
