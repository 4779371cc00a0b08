// Connects each call of the API to its handler, and gives that only its family's parts.

#include "host/api/api_layer.h"
#include "host/api/authorize.h"
#include "host/api/backup.h"
#include "host/api/middleware.h"
#include "host/api/thawing_server.h"
#include "host/api/users.h"

namespace coppice::api {
namespace {

// An owner's part in a request that names other hosts' clusters too.
void ServeOwners(ApiLayer& host, RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestPreparePause, AtOwner(host.for_tree, &PeerStub::AsyncPreparePause,
                                                      With(host.for_inputs, PreparePause)));
  server.Serve(&Service::RequestSettlePause, AtOwner(host.for_tree, &PeerStub::AsyncSettlePause,
                                                     With(host.for_inputs, SettlePause)));
  server.Serve(&Service::RequestCut,
               AtOwner(host.for_tree, &PeerStub::AsyncCut, With(host.for_state, CutForPeer)));
}

void ServeBackups(ApiLayer& host, ThawingServer& server) {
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

void ServeUsers(ApiLayer& host, RpcServer& server) {
  using Service = RpcServer::Service;
  server.AuthorizeUsersWith(With(host.for_tree, Authorize));
  server.Serve(&Service::RequestAddUser, Writing(host.for_tree, AddUser));
  server.Serve(&Service::RequestUpdateUser, Writing(host.for_tree, UpdateUser));
  server.Serve(&Service::RequestUsers, Plain(host.for_tree, ListUsers));
}

void ServeClients(ApiLayer& host, ThawingServer& server) {
  using Service = RpcServer::Service;
  const auto at_owner = [&](auto method, auto handle) {
    return AtOwner(host.for_tree, method, handle);
  };

  server.Serve(&Service::RequestCreate, [&host](const auto& read, const auto& write, Call& call) {
    return SettleRefusal(host.for_tree, call, Create(host.for_creates, read, write, call));
  });
  const auto fork = Settling<v1::ForkRequest>(
      host.for_tree, at_owner(&ApiStub::AsyncFork, With(host.for_forks, Fork)));
  server.Serve(&Service::RequestFork, fork);
  server.Serve(&Service::RequestPreload,
               at_owner(&ApiStub::AsyncPreload, With(host.for_forks, Preload)));
  server.Serve(&Service::RequestList, Plain(host.for_tree, List));
  server.Serve(&Service::RequestUpdate, Writing(host.for_inputs, Update));
  server.Serve(&Service::RequestPrune, Writing(host.for_tree, Prune));
  server.Serve(
      &Service::RequestAdvance,
      Repeatable<v1::AdvanceRequest>(
          host.for_tree, Remembered(host.for_inputs, Scattered(host.for_inputs, ScatterAdvance))));

  const auto exec = Repeatable<v1::ExecRequest>(
      host.for_tree, Remembered(host.for_inputs, Scattered(host.for_inputs, ScatterExec)));
  server.Serve(&Service::RequestExec, exec);
  server.ServeEnvelopes({fork, exec, Plain(host.for_tree, ListEnvironments)});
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

  server.Serve(&Service::RequestServe,
               at_owner(&ApiStub::AsyncServe, With(host.for_clusters, Serve)));
  server.Serve(&Service::RequestTakeRequests,
               at_owner(&ApiStub::AsyncTakeRequests, With(host.for_clusters, TakeRequests)));
  server.Serve(&Service::RequestAnswer,
               at_owner(&ApiStub::AsyncAnswer, With(host.for_clusters, Answer)));
  server.Serve(&Service::RequestRequests,
               at_owner(&ApiStub::AsyncRequests, With(host.for_clusters, Requests)));
  server.Serve(&Service::RequestAllow,
               at_owner(&ApiStub::AsyncAllow, With(host.for_clusters, Allow)));
  server.Serve(&Service::RequestSetAgentActs,
               at_owner(&ApiStub::AsyncSetAgentActs, With(host.for_clusters, SetAgentActs)));
  server.Serve(&Service::RequestReadRecording, Plain(host.for_tree, ReadRecording));
  server.Serve(&Service::RequestReadPiece, Plain(host.for_recordings, ReadPiece));
  server.Serve(&Service::RequestWritePiece, Plain(host.for_recordings, WritePiece));
  server.Serve(&Service::RequestAddToRecording, Plain(host.for_recordings, AddToRecording));
  server.Serve(&Service::RequestRecordings, Plain(host.for_tree, ListRecordings));
  server.Serve(&Service::RequestRemoveRecording, Writing(host.for_tree, RemoveRecording));

  server.Serve(&Service::RequestInspect,
               at_owner(&ApiStub::AsyncInspect, With(host.for_state, Inspect)));
  server.Serve(&Service::RequestConsole,
               at_owner(&ApiStub::AsyncConsole, With(host.for_clusters, Console)));
  server.Serve(&Service::RequestDigest, Scattered(host.for_inputs, ScatterDigest));
  server.Serve(&Service::RequestDigestDisk,
               at_owner(&ApiStub::AsyncDigestDisk, With(host.for_clusters, DigestDisk)));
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
    return host.events.Stream(request, write, call, [&] { return host.for_tree.journal.Health(); });
  });
  server.Serve(&Service::RequestCheck, With(host.for_checks, Check));
  server.Serve(&Service::RequestDrain, With(host.for_drains, Drain));
  server.Serve(&Service::RequestMove, With(host.for_drains, Move));
  server.Serve(&Service::RequestRebind, Writing(host.for_tree, Rebind));
  server.Serve(&Service::RequestRemoveHost, Writing(host.for_drains, RemoveHost));
  server.Serve(&Service::RequestEnvironments, Plain(host.for_tree, ListEnvironments));
  server.Serve(&Service::RequestRemoveEnvironment, Writing(host.for_tree, RemoveEnvironment));
}

}  // namespace
}  // namespace coppice::api

void coppice::ApiLayer::Serve(RpcServer& server) {
  server_ = &server;
  api::ServeUsers(*this, server);
  api::ThawingServer thawing(server, for_tree.thawer);
  api::ServeClients(*this, thawing);
  api::ServeBackups(*this, thawing);
  api::ServeOwners(*this, server);
}
