#pragma once

#include "host/cold/thawer.h"
#include "host/rpc/rpc_server.h"

namespace coppice::api {

// Every cluster that a request needs in the mirror. It goes by the names of the fields, so a new
// call is covered if it uses them. A list reads cold clusters where they are.
template <typename Request>
Thawer::Named ClustersNeededBy(const Request& request) {
  Thawer::Named named;
  const auto add = [&](const std::string& id) {
    if (!id.empty()) named.ids.push_back(id);
  };
  if constexpr (requires { request.cluster().size(); }) add(request.cluster());
  if constexpr (requires { request.other().size(); }) add(request.other());
  if constexpr (requires { request.target().cluster(); }) add(request.target().cluster());
  if constexpr (requires { request.clusters(0).size(); }) {
    std::ranges::for_each(request.clusters(), add);
  }
  if constexpr (requires { request.targets(0).cluster(); }) {
    for (const v1::Target& target : request.targets()) add(target.cluster());
  }
  if constexpr (requires { request.alongside(0).cluster(); }) {
    for (const v1::Target& target : request.alongside()) add(target.cluster());
  }
  if constexpr (requires { request.saved(0).cluster().id(); }) {
    for (const v1::SavedCluster& saved : request.saved()) add(saved.cluster().id());
  } else if constexpr (requires { request.saved().cluster().id(); }) {
    add(request.saved().cluster().id());
  }
  if constexpr (std::is_same_v<Request, v1::ForkRequest>) named.made_by = request.request_id();
  if constexpr (std::is_same_v<Request, v1::PruneRequest>) {
    if (request.force()) named.gives_up = Thawer::Named::GivesUp::kThoseOfPruned;
    if (request.recursive()) named.with_descendants = named.ids;
    std::ranges::for_each(request.protect(), add);
  }
  return named;
}

// An RpcServer whose handlers never meet a cold cluster (see Thawer).
class ThawingServer {
  static absl::Status StatusOf(const absl::Status& status) { return status; }
  template <typename Reply>
  static absl::Status StatusOf(const absl::StatusOr<Reply>& reply) {
    return reply.status();
  }

  template <typename Handler>
  auto Thawing(Handler handle) {
    return [&thawer = thawer_, handle]<typename Request>(const Request& request, auto&&... rest) {
      using Result = decltype(handle(request, rest...));
      constexpr bool kOnlyLooks =
          std::is_same_v<Request, v1::ListRequest> || std::is_same_v<Request, v1::EventsRequest>;
      if (kOnlyLooks || !thawer.MayHaveCold()) return Result(handle(request, rest...));
      std::optional<Result> result;
      const absl::Status status = thawer.WhileThawed(ClustersNeededBy(request), [&] {
        return StatusOf(result.emplace(handle(request, rest...)));
      });
      return status.ok() ? *std::move(result) : Result(status);
    };
  }

 public:
  ThawingServer(RpcServer& server, Thawer& thawer) : server_(server), thawer_(thawer) {}

  template <typename Accept, typename Handler>
  void Serve(Accept accept, Handler handle) {
    server_.Serve(accept, Thawing(std::move(handle)));
  }
  // For calls that name no cluster.
  template <typename... Arguments>
  void ServeOffLoop(Arguments... arguments) {
    server_.ServeOffLoop(arguments...);
  }
  void ServeEnvelopes(RpcServer::Enclosable handlers) {
    handlers.fork = Thawing(handlers.fork);
    handlers.exec = Thawing(handlers.exec);
    server_.ServeEnvelopes(handlers);
  }

 private:
  RpcServer& server_;
  Thawer& thawer_;
};

}  // namespace coppice::api
