#include "host/api.h"

#include <functional>

namespace coppice::api {
namespace {

constexpr std::chrono::milliseconds kHealthCheckEvery{250};

template <typename Request, typename Reply>
using Handler = absl::StatusOr<Reply> (*)(Host&, const Request&);

template <typename Request, typename Reply>
auto Plain(Host& host, Handler<Request, Reply> handle) {
  return [&host, handle](const Request& request, Call&) { return handle(host, request); };
}

// A write that was on its way when etcd went down has no outcome until etcd is back. The client is
// told so, while the request waits on by itself to finish or undo its work; a retry finds which.
template <typename Request, typename Reply>
auto Writing(Host& host, Handler<Request, Reply> handle) {
  return [&host, handle](const Request& request, Call&) -> absl::StatusOr<Reply> {
    RETURN_IF_ERROR(host.journal.Health());
    struct Outcome {
      std::optional<absl::StatusOr<Reply>> reply;
      Condition known;
    };
    const auto outcome = std::make_shared<Outcome>();
    Spawn([&host, handle, request, outcome] {
      outcome->reply = handle(host, request);
      outcome->known.Notify();
    });
    while (
        !outcome->known.AwaitFor(kHealthCheckEvery, [&] { return outcome->reply.has_value(); })) {
      RETURN_IF_ERROR(host.journal.Health());
    }
    return *std::move(outcome->reply);
  };
}

}  // namespace

void Serve(Host& host, RpcServer& server) {
  using Service = RpcServer::Service;
  const auto with_call = [&](auto handle) { return std::bind_front(handle, std::ref(host)); };

  server.Serve(&Service::RequestCreate, with_call(Create));
  server.Serve(&Service::RequestFork, Writing(host, Fork));
  server.Serve(&Service::RequestList, Plain(host, List));
  server.Serve(&Service::RequestUpdate, Writing(host, Update));
  server.Serve(&Service::RequestPrune, Writing(host, Prune));
  server.Serve(&Service::RequestAdvance, Plain(host, Advance));

  server.Serve(&Service::RequestExec, with_call(Exec));
  server.Serve(&Service::RequestStart, Plain(host, Start));
  server.Serve(&Service::RequestSend, with_call(Send));
  server.Serve(&Service::RequestReceive, with_call(Receive));

  server.Serve(&Service::RequestInspect, Plain(host, Inspect));
  server.Serve(&Service::RequestConsole, Plain(host, Console));
  server.Serve(&Service::RequestDigest, Plain(host, Digest));
  server.Serve(&Service::RequestDiff, Plain(host, Diff));
  server.Serve(&Service::RequestExport, with_call(Export));

  server.Serve(&Service::RequestHosts, Plain(host, Hosts));
  server.Serve(&Service::RequestEvents, std::bind_front(&EventLog::Stream, &host.events));
  server.Serve(&Service::RequestCheck, Plain(host, Check));

  using PeerService = RpcServer::PeerService;
  server.Serve(&PeerService::RequestReadLoad,
               [](const peer::ReadLoadRequest&, Call&) { return peer::Load(); });
}

}  // namespace coppice::api
