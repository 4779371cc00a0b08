// Moves one cluster to the host that a client names.

#include "host/api/api.h"
#include "host/api/views.h"
#include "host/fleet/migration_source.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"

namespace coppice::api {
namespace {

absl::StatusOr<v1::MoveReply> MoveFromHere(const DrainParts& host, const v1::MoveRequest& request,
                                           const Call& call) {
  const tree::ClusterId& id = request.cluster();
  RETURN_IF_ERROR(host.migration_source.MoveAndPin(
      id, {.host = request.host(), .still_wanted = call.still_wanted()}));

  v1::MoveReply reply;
  *reply.mutable_cluster() =
      host.journal.Read([&](const tree::Tree& tree) { return Describe(tree, id); });
  if (reply.cluster().host() == request.host()) return reply;
  return absl::UnavailableError(
      fmt::format("cluster {} has just moved to {}. Ask again", id, reply.cluster().host()));
}

}  // namespace

absl::StatusOr<v1::MoveReply> Move(const DrainParts& host, const v1::MoveRequest& request,
                                   Call& call) {
  if (request.host().empty()) return Refuse(v1::Error::INVALID_REQUEST, "name a host to move to");
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(request.cluster()));
  RETURN_IF_ERROR(host.settings_order.InTurn({&node.id(), 1}, call.attempt(), [&] {
    return host.journal.Read([&](const tree::Tree& tree) {
      return tree::CheckAttemptOn(tree, call.attempt(), {&node.id(), 1});
    });
  }));
  return host.router.AskOwner(
      {&node.id(), 1}, &ApiStub::AsyncMove, request, call, [&]() -> absl::StatusOr<v1::MoveReply> {
        RETURN_IF_ERROR(host.journal.CheckAttempt(call.attempt()));
        return WhileJournalAnswers(host.journal, [&host, request, own = Call(call.attempt())] {
          return MoveFromHere(host, request, own);
        });
      });
}

}  // namespace coppice::api
