#include "host/rpc/rpc_layer.h"

#include "host/rpc/tunnel.h"
#include "tree/backup_marks.h"

namespace coppice {

using namespace std::chrono_literals;

RpcLayer::RpcLayer(tree::Journal& tree_journal, Peers& host_peers)
    : journal(tree_journal), peers(host_peers) {}

void RpcLayer::StartJobs(Jobs& jobs) {
  jobs.Every("connecting", 1s, [this] { peers.ConnectAhead(); });
}

void RpcLayer::Serve(RpcServer& server) {
  server.SetHostName(journal.host().name());
  server.OnArrival([this] { return journal.NewAttempt(); },
                   [this] { return journal.latest_revision(); },
                   [this] { return journal.Read(tree::LatestRestore); });
  server.UseReceipts([this] { return journal.IssueReceipt(); },
                     [this](std::string_view it) { return journal.CheckReceipt(it); });

  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestPing,
               [this](const peer::Done& done, Call&) -> absl::StatusOr<peer::Done> {
                 if (is_stuck()) return absl::UnavailableError("this host is stuck");
                 RETURN_IF_ERROR(router.CatchUp());
                 return done;
               });
  server.Serve(
      &Service::RequestEcho,
      [](const peer::Padding& sent, Call&) -> absl::StatusOr<peer::Padding> { return sent; });
  server.Serve(&Service::RequestTunnel, std::bind_front(CarryTunnel, std::cref(journal)));
}

void RpcLayer::AddCounters(Counters& counters) {
  counters["peer_call_bytes"] = peers.bytes();
  counters["journal_reachable"] = journal.Health().ok() ? 1 : 0;
  counters["etcd_lost_writes"] = journal.HasEtcdLostWrites() ? 1 : 0;
  counters["etcd_used_bytes"] = journal.space().used_bytes;
  counters["etcd_quota_bytes"] = journal.space().quota_bytes;
}

}  // namespace coppice
