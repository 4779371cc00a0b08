// Empties a host: its clusters move to others, and then its copies of checkpoints do.

#include "host/api/api.h"
#include "host/loop/errors.h"
#include "host/loop/patience.h"

namespace coppice::api {
namespace {

constexpr size_t kMovesAtOnce = 4;
constexpr std::chrono::milliseconds kRestWhileAwaited{50};

// Forks that were under way may add clusters meanwhile.
absl::StatusOr<v1::DrainReply> MoveAll(Host& host, const Call& call) {
  v1::DrainReply reply;
  absl::Status status;
  while (status.ok() && !call.abandoned()) {
    const bool awaits_more = host.gauge.promised_clusters() > 0;
    RETURN_IF_ERROR(host.router.CatchUp());
    std::vector<tree::ClusterId> ids = host.residents.Hosted();
    if (ids.empty() && !awaits_more) {
      RETURN_IF_ERROR(host.replicator.Evacuate());
      return reply;
    }
    if (ids.empty()) Sleep(kRestWhileAwaited);

    InParallel(kMovesAtOnce, [&](size_t) {
      while (!ids.empty() && status.ok() && !call.abandoned()) {
        const tree::ClusterId id = std::move(ids.back());
        ids.pop_back();
        const absl::Status moved =
            WhileJournalAnswers(host.journal, [&host, id] { return host.mover.Move(id); });
        if (moved.ok()) reply.add_moved(id);
        if (!absl::IsNotFound(moved)) status.Update(moved);
      }
    });
  }
  return status.ok() ? absl::CancelledError("the client has gone") : status;
}

absl::Status SetDrained(Host& host, const std::string& name, bool drained) {
  return WhileJournalAnswers(host.journal, [&host, name, drained] {
    return Blocking([&] { return host.journal.SetDrained(name, drained); });
  });
}

// A fleet that has no room for this host's clusters needs the host, so a refusal ends the drain.
absl::StatusOr<v1::DrainReply> DrainThisHost(Host& host, const Call& call) {
  const std::string& name = host.options.name;
  const auto turn = host.requests.Take("drain/");
  RETURN_IF_ERROR(SetDrained(host, name, true));  // The drain before this may have been refused.
  absl::StatusOr<v1::DrainReply> reply = MoveAll(host, call);
  if (reply.ok() || ToError(reply.status()).reason() != v1::Error::BUDGET_EXCEEDED) return reply;
  RETURN_IF_ERROR(SetDrained(host, name, false));
  return Refuse(v1::Error::BUDGET_EXCEEDED,
                "{} is not drained, though the clusters that have left it stay away: {}", name,
                std::string(reply.status().message()));
}

}  // namespace

absl::StatusOr<v1::DrainReply> Drain(Host& host, const v1::DrainRequest& request, Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  if (request.host() == host.options.name && !request.undo()) return DrainThisHost(host, call);
  if (!call.forwarded()) RETURN_IF_ERROR(SetDrained(host, request.host(), !request.undo()));
  if (request.undo()) return v1::DrainReply();

  // One that is down is emptied by others' adopting its clusters.
  const bool done = host.journal.Read([&](const tree::Tree& tree) {
    return !tree.IsAlive(request.host()) && tree.OwnedBy(request.host()).empty();
  });
  if (done) return v1::DrainReply();
  return host.peers.Call(request.host(), &ApiStub::AsyncDrain, request,
                         {.still_wanted = [&] { return !call.abandoned(); }});
}

}  // namespace coppice::api
