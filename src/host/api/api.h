#pragma once

#include "host/api/parts.h"
#include "host/blobs/replicator.h"
#include "host/rpc/rpc_server.h"
#include "tree/input_log.h"

// The calls of proto/coppice/v1/coppice.proto and peer.proto. Each runs in a fiber of its own.
// Those that need a cluster's owner expect to be on it: middleware.h and scatter.cc see to that.
namespace coppice::api {

// create.cc
absl::Status Create(const CreateParts& host, const Reader<v1::CreateRequest>& read,
                    const Writer<v1::CreateReply>& write, Call& call);

// fork.cc
absl::StatusOr<v1::ForkReply> Fork(const ForkParts& host, const v1::ForkRequest& request,
                                   Call& call);
absl::StatusOr<v1::PreloadReply> Preload(const ForkParts& host, const v1::PreloadRequest& request,
                                         Call& call);

// lifecycle.cc
absl::StatusOr<v1::ListReply> List(const TreeParts& host, const v1::ListRequest& request);
absl::StatusOr<v1::UpdateReply> Update(const InputParts& host, const v1::UpdateRequest& request,
                                       const tree::Attempt& attempt);
absl::StatusOr<v1::PruneReply> Prune(const TreeParts& host, const v1::PruneRequest& request,
                                     const tree::Attempt& attempt);
absl::StatusOr<peer::Done> PreparePause(const InputParts& host, const peer::PauseRequest& request,
                                        const Call& call);
absl::StatusOr<peer::Done> SettlePause(const InputParts& host, const peer::PauseRequest& request,
                                       const Call& call);

// advance.cc
absl::StatusOr<v1::AdvanceReply> Advance(const InputParts& host, const v1::AdvanceRequest& request,
                                         Call& call);
// Ends the unfinished advances of those that the journal says are paused, whether or not calls are
// waiting for them. It records that, so that no retry runs the clusters on. It spares those that
// began after the `revision` of the pause.
absl::Status EndAdvances(const InputParts& host, std::span<const tree::ClusterId> ids,
                         int64_t revision, const Call& call);

// cancel.cc
absl::StatusOr<v1::CancelReply> Cancel(const InputParts& host, const v1::CancelRequest& request,
                                       const Call& call);

// scatter.cc
absl::StatusOr<v1::CancelReply> ScatterCancel(const InputParts& host,
                                              const v1::CancelRequest& request, Call& call);
absl::StatusOr<v1::ExecReply> ScatterExec(const InputParts& host, const v1::ExecRequest& request,
                                          Call& call);
absl::StatusOr<v1::AdvanceReply> ScatterAdvance(const InputParts& host,
                                                const v1::AdvanceRequest& request, Call& call);
absl::StatusOr<v1::DigestReply> ScatterDigest(const InputParts& host,
                                              const v1::DigestRequest& request, Call& call);
absl::StatusOr<v1::InjectReply> ScatterInject(const InputParts& host,
                                              const v1::InjectRequest& request, Call& call);

// faults.cc
// Whether the fault suits each of the clusters that exist. Any host can tell.
absl::Status CheckFault(const TreeParts& host, const v1::InjectRequest& request);
absl::StatusOr<v1::InjectReply> Inject(const ClusterParts& host, const v1::InjectRequest& request,
                                       const Call& call);
absl::StatusOr<v1::LinksReply> Links(const ClusterParts& host, const v1::LinksRequest& request,
                                     const Call& call);

// outside.cc
absl::StatusOr<v1::ServeReply> Serve(const ClusterParts& host, const v1::ServeRequest& request,
                                     const Call& call);
absl::StatusOr<v1::TakeRequestsReply> TakeRequests(const ClusterParts& host,
                                                   const v1::TakeRequestsRequest& request,
                                                   Call& call);
absl::StatusOr<v1::AnswerReply> Answer(const ClusterParts& host, const v1::AnswerRequest& request,
                                       const Call& call);
absl::StatusOr<v1::RequestsReply> Requests(const ClusterParts& host,
                                           const v1::RequestsRequest& request, const Call& call);

// downloads.cc
absl::StatusOr<v1::AllowReply> Allow(const ClusterParts& host, const v1::AllowRequest& request,
                                     const Call& call);
absl::StatusOr<v1::AllowReply> SetAgentActs(const ClusterParts& host,
                                            const v1::SetAgentActsRequest& request,
                                            const Call& call);

// recordings.cc
absl::StatusOr<v1::ReadRecordingReply> ReadRecording(const TreeParts& host,
                                                     const v1::ReadRecordingRequest& request);
absl::StatusOr<v1::ReadPieceReply> ReadPiece(const RecordingParts& host,
                                             const v1::ReadPieceRequest& request);
absl::StatusOr<v1::WritePieceReply> WritePiece(const RecordingParts& host,
                                               const v1::WritePieceRequest& request);
absl::StatusOr<v1::AddToRecordingReply> AddToRecording(const RecordingParts& host,
                                                       const v1::AddToRecordingRequest& request);
absl::StatusOr<v1::RecordingsReply> ListRecordings(const TreeParts& host,
                                                   const v1::RecordingsRequest& request);
absl::StatusOr<v1::RemoveReply> RemoveRecording(const TreeParts& host,
                                                const v1::RemoveRecordingRequest& request,
                                                const tree::Attempt& attempt);

// exec.cc
absl::StatusOr<v1::ExecReply> Exec(const InputParts& host, const v1::ExecRequest& request,
                                   Call& call);
// Adds the results of a target on which the task could not start.
void AddFailure(const InputParts& host, const v1::Target& target, const absl::Status& why,
                v1::ExecReply& reply);

// streams.cc
absl::StatusOr<v1::StartReply> Start(const InputParts& host, const v1::StartRequest& request,
                                     Call& call);
absl::StatusOr<v1::SendReply> Send(const InputParts& host, const v1::SendRequest& request,
                                   Call& call);
absl::StatusOr<v1::ReceiveReply> Receive(const InputParts& host, const v1::ReceiveRequest& request,
                                         Call& call);
// The same on any host.
absl::StatusOr<v1::ReceiveReply> RelayReceive(const InputParts& host,
                                              const v1::ReceiveRequest& request, Call& call);

// inspect.cc
absl::StatusOr<v1::InspectReply> Inspect(const StateParts& host, const v1::InspectRequest& request,
                                         const Call& call);
absl::StatusOr<v1::ConsoleReply> Console(const ClusterParts& host,
                                         const v1::ConsoleRequest& request, const Call& call);
absl::StatusOr<v1::DigestReply> Digest(const ClusterParts& host, const v1::DigestRequest& request,
                                       const Call& call);
absl::StatusOr<v1::DigestDiskReply> DigestDisk(const ClusterParts& host,
                                               const v1::DigestDiskRequest& request,
                                               const Call& call);
absl::StatusOr<v1::DiffReply> Diff(const StateParts& host, const v1::DiffRequest& request,
                                   Call& call);
// Reading clusters' pages may be what finds damage in the store. That is then repaired, and those
// of `ids` that can be rebuilt are, in case they lack a page.
absl::Status RecoverIfDamaged(const ClusterParts& host, std::span<const tree::ClusterId> ids,
                              const absl::Status& reading);
absl::StatusOr<tree::Position> CutForPeer(const StateParts& host, const peer::CutRequest& request,
                                          const Call& call);

// history.cc
absl::StatusOr<v1::HistoryReply> History(const ClusterParts& host,
                                         const v1::HistoryRequest& request, const Call& call);
// Describes an input, and adds its size to `bytes`.
absl::StatusOr<v1::RecordedInput> Recall(const ClusterParts& host, const tree::Node& node,
                                         const tree::GivenInput& given, uint64_t* bytes = nullptr);

// capture.cc
absl::Status Capture(const StateParts& host, const v1::CaptureRequest& request,
                     const Writer<v1::CaptureChunk>& write, Call& call);

// parting.cc and guest_files.cc. In this order, they fill in a reply that has its `files`.
struct Compared {
  tree::ClusterId id;
  LoadedCut cut;
};
absl::Status CompareHistories(const ClusterParts& host, std::span<const Compared, 2> pair,
                              v1::DiffReply& reply);
absl::Status CompareGuestFiles(const StateParts& host, std::span<const Compared, 2> pair,
                               v1::DiffReply& reply, Call& call);

// drain.cc
absl::StatusOr<v1::DrainReply> Drain(const DrainParts& host, const v1::DrainRequest& request,
                                     Call& call);
// If an earlier release drained this host, or any, counts the copies, and finishes the drain if the
// host's disk is not needed.
absl::Status VerifyEarlierDrain(const DrainParts& host, const std::string& name,
                                Replicator::Shortfall accepted);
absl::Status VerifyEarlierDrains(const DrainParts& host);

// move.cc. Any host may get it.
absl::StatusOr<v1::MoveReply> Move(const DrainParts& host, const v1::MoveRequest& request,
                                   Call& call);

// rebind.cc
absl::StatusOr<v1::RebindReply> Rebind(const TreeParts& host, const v1::RebindRequest& request,
                                       const tree::Attempt& attempt);

// forgetting.cc
absl::StatusOr<v1::EnvironmentsReply> ListEnvironments(const TreeParts& host,
                                                       const v1::EnvironmentsRequest& request);
absl::StatusOr<v1::RemoveReply> RemoveEnvironment(const TreeParts& host,
                                                  const v1::RemoveEnvironmentRequest& request,
                                                  const tree::Attempt& attempt);
absl::StatusOr<v1::RemoveReply> RemoveHost(const DrainParts& host,
                                           const v1::RemoveHostRequest& request,
                                           const tree::Attempt& attempt);

// hosts.cc
absl::StatusOr<v1::HostsReply> Hosts(const ReportParts& host, const v1::HostsRequest& request,
                                     Call& call);

// check.cc
absl::StatusOr<v1::CheckReply> Check(const CheckParts& host, const v1::CheckRequest& request,
                                     Call& call);

}  // namespace coppice::api
