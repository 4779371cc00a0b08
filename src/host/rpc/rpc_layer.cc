#include "host/rpc/rpc_layer.h"

#include "host/rpc/tunnel.h"
#include "tree/backup_marks.h"
#include "tree/receipts.h"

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
  server.UseReceipts(
      journal.ProcessToken(), [this] { return journal.IssueReceipt(); },
      [this](std::string_view it) { return CheckReceipt(it); });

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

absl::Status RpcLayer::CheckReceipt(std::string_view receipt) {
  if (std::optional<absl::Status> own = journal.CheckOwnReceipt(receipt)) return *std::move(own);
  RETURN_IF_ERROR(journal.Health());
  if (const absl::Status read = reading_authors_.Run(); !read.ok()) {
    return absl::UnavailableError(read.message());  // DataLoss would be taken for the verdict.
  }
  const Lock lock(authors_mutex_);
  return tree::CheckReceipt(authors_, receipt);
}

absl::Status RpcLayer::ReadAuthors() {
  ASSIGN_OR_RETURN(tree::Authors authors, journal.ReadAuthors());
  const Lock lock(authors_mutex_);
  authors_ = std::move(authors);
  return absl::OkStatus();
}

void RpcLayer::AddCounters(Counters& counters) {
  counters["peer_call_bytes"] = peers.bytes();
  counters["journal_reachable"] = journal.Health().ok() ? 1 : 0;
  counters["etcd_lost_writes"] = journal.HasEtcdLostWrites() ? 1 : 0;
  counters["etcd_used_bytes"] = journal.space().used_bytes;
  counters["etcd_quota_bytes"] = journal.space().quota_bytes;
}

}  // namespace coppice
