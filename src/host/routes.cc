#include "host/routes.h"

#include <functional>

#include "host/api/backup.h"
#include "host/api/middleware.h"
#include "host/operations/site.h"
#include "host/operations/standard_services.h"
#include "host/rpc/tunnel.h"
#include "tree/backup_marks.h"

namespace coppice::api {
namespace {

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
  server.Serve(&Service::RequestTunnel, With(host.journal, CarryTunnel));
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
  server.Serve(&Service::RequestPreparePause, AtOwner(host.for_tree, &PeerStub::AsyncPreparePause,
                                                      With(host.for_inputs, PreparePause)));
  server.Serve(&Service::RequestSettlePause, AtOwner(host.for_tree, &PeerStub::AsyncSettlePause,
                                                     With(host.for_inputs, SettlePause)));
  server.Serve(&Service::RequestCut,
               AtOwner(host.for_tree, &PeerStub::AsyncCut, With(host.for_state, CutForPeer)));
}

ThreadPool PoolForFetch(const peer::FetchRequest& request) {
  return request.bulk() ? ThreadPool::kGeneral : ThreadPool::kFaults;
}

void ServeStorage(Host& host, RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.ServeOffLoop(&Service::RequestFetch,
                      std::bind_front(&BlobService::Fetch, &host.blob_service), PoolForFetch);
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
               AtOwner(host.for_tree, &ApiStub::AsyncSave, With(host.for_state, SaveCluster)));
  server.ServeOffLoop(&Service::RequestReadBlobs, With(host.for_state, ReadBlobs));
  server.Serve(&Service::RequestPlanRestore, Plain(host.for_creates, PlanRestore));
  server.ServeOffLoop(&Service::RequestFindBlobs, With(host.for_state, FindBlobs));
  server.ServeOffLoop(&Service::RequestWriteBlobs, With(host.for_state, WriteBlobs));
  server.Serve(&Service::RequestRestore, Writing(host.for_creates, Restore));
  server.Serve(&Service::RequestBackupMarks, Plain(host.for_state, BackupMarks));
}

}  // namespace

void Serve(Host& host, RpcServer& server) {
  using Service = RpcServer::Service;
  const auto at_owner = [&](auto method, auto handle) {
    return AtOwner(host.for_tree, method, handle);
  };

  server.SetHostName(host.journal.host().name());
  server.OnArrival([&host] { return host.journal.NewAttempt(); },
                   [&host] { return host.journal.latest_revision(); },
                   [&host] { return host.journal.Read(tree::LatestRestore); });
  server.UseReceipts([&host] { return host.journal.IssueReceipt(); },
                     [&host](std::string_view it) { return host.journal.CheckReceipt(it); });
  server.Serve(&Service::RequestCreate, [&host](const auto& read, const auto& write, Call& call) {
    return SettleRefusal(host.for_tree, call, Create(host.for_creates, read, write, call));
  });
  server.Serve(&Service::RequestFork,
               Settling<v1::ForkRequest>(
                   host.for_tree, at_owner(&ApiStub::AsyncFork, With(host.for_forks, Fork))));
  server.Serve(&Service::RequestList, Plain(host.for_tree, List));
  server.Serve(&Service::RequestUpdate, Writing(host.for_inputs, Update));
  server.Serve(&Service::RequestPrune, Writing(host.for_tree, Prune));
  server.Serve(
      &Service::RequestAdvance,
      Repeatable<v1::AdvanceRequest>(
          host.for_tree, Remembered(host.for_inputs, Scattered(host.for_inputs, ScatterAdvance))));

  server.Serve(
      &Service::RequestExec,
      Repeatable<v1::ExecRequest>(
          host.for_tree, Remembered(host.for_inputs, Scattered(host.for_inputs, ScatterExec))));
  server.Serve(&Service::RequestStart,
               at_owner(&ApiStub::AsyncStart, With(host.for_inputs, Start)));
  server.Serve(&Service::RequestSend, at_owner(&ApiStub::AsyncSend, With(host.for_inputs, Send)));
  server.Serve(&Service::RequestReceive, With(host.for_inputs, RelayReceive));
  server.Serve(&Service::RequestCancel, Scattered(host.for_inputs, ScatterCancel));

  server.Serve(
      &Service::RequestInject,
      Repeatable<v1::InjectRequest>(
          host.for_tree, Remembered(host.for_inputs, Scattered(host.for_inputs, ScatterInject))));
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
  server.Serve(&Service::RequestCapture,
               StreamAtOwner(host.for_state, &ApiStub::AsyncCapture, Capture));
  server.Serve(&Service::RequestExport,
               StreamAtOwner(host.for_state, &ApiStub::AsyncExport, Export));

  server.Serve(&Service::RequestHosts, With(host.for_reports, Hosts));
  server.Serve(&Service::RequestEvents, [&host](const v1::EventsRequest& request,
                                                const Writer<v1::Event>& write, Call& call) {
    return host.events.Stream(request, write, call, [&] { return host.journal.Health(); });
  });
  server.Serve(&Service::RequestCheck, With(host.for_checks, Check));
  server.Serve(&Service::RequestDrain, With(host.for_drains, Drain));
  server.Serve(&Service::RequestMove, With(host.for_drains, Move));
  server.Serve(&Service::RequestRebind, Writing(host.for_tree, Rebind));
  server.Serve(&Service::RequestRemoveHost, Writing(host.for_drains, RemoveHost));
  server.Serve(&Service::RequestEnvironments, Plain(host.for_tree, ListEnvironments));
  server.Serve(&Service::RequestRemoveEnvironment, Writing(host.for_tree, RemoveEnvironment));
  server.Serve(&Service::RequestPage, Plain(host.for_site, Page));

  ServeBackups(host, server);
  ServePeers(host, server);
  ServeStorage(host, server);
  ServeHealth(host.journal, server);
  ServeReflection(server);
}

}  // namespace coppice::api
