// A fork is: cut; reserve; one journal transaction; start. Nothing is visible before the
// transaction, and nothing can be refused after it.

#include "base/fault_point.h"
#include "host/api.h"
#include "host/errors.h"
#include "host/pending_group.h"
#include "host/views.h"

namespace coppice::api {
namespace {

// In one round trip the engine stops the parent at one instant, shares its state with
// the children, reserves their memory, and lets the parent run on.
absl::StatusOr<engine::CutTaken> CutAndReserve(Resident& parent, PendingGroup& children) {
  engine::Request request;
  request.mutable_take_cut()->set_cluster(parent.engine_id());
  *request.mutable_take_cut()->mutable_start() = children.StartRequest();

  const auto at_the_cut = [&](const engine::Reply& reply) {
    const tree::Position cut = ToRecord(reply.cut_taken().position());
    parent.Reached(cut);
    children.BeginAt(cut, parent.tasks().Inherited());
  };
  const absl::StatusOr<engine::Reply> reply = parent.Call(std::move(request), at_the_cut);
  if (!reply.ok()) return AsBudgetRefusal(reply.status());

  // The cut is now part of the parent's history, even if the engine dies before it is recorded.
  RETURN_IF_ERROR(parent.Reveal());
  return reply->cut_taken();
}

// The same for a moment in the parent's past, which is recomputed from the journal.
absl::StatusOr<engine::CutTaken> ReplayAndReserve(Host& host, Resident& parent,
                                                  const v1::Moment& moment,
                                                  PendingGroup& children) {
  tree::Position until;
  until.set_instant_ns(moment.instant_ns());
  until.set_inputs(moment.input_count());
  ASSIGN_OR_RETURN(const Waypoint cut, host.replayer.Revisit(parent, until));
  RETURN_IF_ERROR(children.StartFrom(cut));

  engine::CutTaken taken;
  *taken.mutable_position() = FromRecord(cut.position);
  return taken;
}

absl::StatusOr<v1::ForkReply> ForkOnce(Host& host, const v1::ForkRequest& request) {
  ASSIGN_OR_RETURN(const ResidentPtr parent, host.residents.Get(request.cluster()));
  ASSIGN_OR_RETURN(const tree::Node parent_node, host.journal.Get(request.cluster()));
  ASSIGN_OR_RETURN(tree::Settings settings,
                   SettingsFrom(request.settings(), parent_node.settings().stepped()));
  settings.set_reseeded(request.reseed());
  RETURN_IF_ERROR(host.journal.Health());

  PendingGroup children(host.residents, request.count(), settings);
  ASSIGN_OR_RETURN(const engine::CutTaken cut,
                   request.has_replay_to()
                       ? ReplayAndReserve(host, *parent, request.replay_to(), children)
                       : CutAndReserve(*parent, children));
  FaultPoint("fork.reserved");

  tree::ForkRequest record{.request_id = request.request_id(),
                           .parent = parent->id(),
                           .cut = ToRecord(cut.position()),
                           .settings = settings};
  for (const tree::ClusterId& id : children.ids()) record.members.push_back({.id = id});
  ASSIGN_OR_RETURN(const tree::Group group, Blocking([&] { return host.journal.Fork(record); }));
  FaultPoint("fork.recorded");

  children.Launch(group);
  FaultPoint("fork.started");

  ASSIGN_OR_RETURN(v1::ForkReply reply, DescribeFork(host.journal, request, group));
  reply.set_frames_in_flight(cut.frames_in_flight());
  reply.set_parent_pause_us(cut.pause_wall_ns() / 1000);
  return reply;
}

}  // namespace

absl::StatusOr<v1::ForkReply> Fork(Host& host, const v1::ForkRequest& request) {
  if (request.count() < 1 || request.count() > tree::kMaxGroupSize) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "cannot fork {} copies: one fork makes from 1 to {}. For more, fork several times",
        request.count(), tree::kMaxGroupSize);
  }
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));

  const auto turn = host.requests.Take(request.request_id());
  if (const std::optional<tree::Group> earlier = FindRequest(host.journal, request.request_id())) {
    return DescribeFork(host.journal, request, *earlier);
  }
  absl::StatusOr<v1::ForkReply> reply = ForkOnce(host, request);
  // A checkpoint of the parent overtook the cut, and the history before it may be gone.
  if (absl::IsAborted(reply.status())) reply = ForkOnce(host, request);
  return reply;
}

}  // namespace coppice::api
