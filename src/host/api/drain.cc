// Empties a host: its clusters move to others, and then its copies of checkpoints do.

#include "host/api/api.h"
#include "host/blobs/holders.h"
#include "host/blobs/replicator.h"
#include "host/fleet/migration_source.h"
#include "host/placement/load_monitor.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "tree/keys.h"
#include "tree/processors.h"

namespace coppice::api {
namespace {

using Shortfall = Replicator::Shortfall;

constexpr size_t kMovesAtOnce = 4;
constexpr std::chrono::milliseconds kRestWhileAwaited{50};
// A cluster that has moved keeps the room of a running one until it has rested for 10 s.
constexpr std::chrono::seconds kRoomComesWithin{15};
constexpr std::chrono::seconds kAskForRoomEvery{1};

bool IsStillDrained(const DrainParts& host) {
  const std::string& name = host.journal.host().name();
  return host.journal.Read([&](const tree::Tree& tree) { return tree.IsDrained(name); });
}

absl::Status Undone(const std::string& name) {
  return Refuse(v1::Error::INVALID_REQUEST, "the drain of {} was undone meanwhile", name);
}

// Hosts of earlier releases may still add the clusters of forks that were under way.
absl::StatusOr<v1::DrainReply> MoveAll(const DrainParts& host, const Call& call) {
  const auto still_wanted = [&host, own = Call(call.attempt())] {
    return !own.abandoned() && IsStillDrained(host);
  };
  v1::DrainReply reply;
  absl::Status status;
  WallClock::time_point moved_at;
  while (status.ok() && still_wanted()) {
    const bool awaits_more = host.load_monitor.promised_clusters() > 0;
    RETURN_IF_ERROR(host.router.CatchUp());
    std::vector<tree::ClusterId> ids = host.cluster_table.Hosted();
    if (ids.empty() && !awaits_more) return reply;
    if (ids.empty()) Sleep(kRestWhileAwaited);

    InParallel(kMovesAtOnce, [&](size_t) {
      while (!ids.empty() && status.ok() && still_wanted()) {
        const tree::ClusterId id = std::move(ids.back());
        ids.pop_back();
        const absl::Status moved = WhileJournalAnswers(host.journal, [&host, id, still_wanted] {
          return host.migration_source.Move(id, {.still_wanted = still_wanted});
        });
        if (!absl::IsNotFound(moved)) status.Update(moved);
        if (!moved.ok()) continue;
        reply.add_moved(id);
        moved_at = WallClock::now();
      }
    });
    const bool may_gain_room =
        reply.moved_size() > 0 && WallClock::now() < moved_at + kRoomComesWithin;
    if (may_gain_room && ToError(status).reason() == v1::Error::BUDGET_EXCEEDED) {
      status = absl::OkStatus();
      Sleep(kAskForRoomEvery);
    }
  }
  return status.ok() ? absl::CancelledError("the client has gone") : status;
}

absl::Status SetDrained(const DrainParts& host, const std::string& name, bool drained,
                        const tree::Attempt& attempt) {
  // An attempt that was overtaken did nothing. Any other may have begun the drain, or undone it.
  const bool was_undone = host.journal.Read([&](const tree::Tree& tree) {
    const int64_t undone_at = tree.RevisionOf(tree::keys::Of(tree::keys::kUndrained, name));
    return attempt.number > attempt.overtakings && undone_at > attempt.first_sent_revision &&
           !(drained && tree.IsDrained(name));
  });
  if (was_undone) return drained ? Undone(name) : absl::OkStatus();
  return WhileJournalAnswers(host.journal, [&host, name, drained, attempt] {
    return WithEtcd([&] { return host.journal.SetDrained(name, drained, attempt); });
  });
}

int64_t RevisionOfDrain(const DrainParts& host, const std::string& name) {
  return host.journal.Read([&](const tree::Tree& tree) { return tree.RevisionOfDrain(name); });
}

// Unavailable has the client begin again, which it must not do after an undo.
absl::Status FinishDrain(const DrainParts& host, const std::string& name, int64_t drain_revision) {
  absl::Status status = WhileJournalAnswers(host.journal, [&host, name, drain_revision] {
    return WithEtcd([&] { return host.journal.FinishDrain(name, drain_revision); });
  });
  if (!absl::IsFailedPrecondition(status)) return status;
  if (RevisionOfDrain(host, name) != 0) return absl::UnavailableError(status.message());
  return Undone(name);
}

// Has a host read all that it holds, and fetch again what is damaged.
absl::Status Scrub(const DrainParts& host, const std::string& holder) {
  peer::KeepRequest request;
  request.set_claimant(host.journal.host().name());
  request.set_claimant_epoch(host.journal.host().epoch());
  request.set_scrub_first(true);
  const absl::Status status =
      holder == host.journal.host().name()
          ? host.maintenance.Scrub().status()
          : host.peers.Call(holder, &PeerStub::AsyncKeep, request, {}).status();
  if (status.ok()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{} would have the only copies, and cannot read them: {}", holder,
                  std::string(status.message())));
}

absl::Status Evacuate(const DrainParts& host, const std::string& name, int64_t drain_revision,
                      Shortfall accepted) {
  RETURN_IF_ERROR(host.replicator.Evacuate(name, accepted));
  // A count takes each store's word for what it has, which will not do for a last copy.
  const std::vector<std::string> remaining =
      host.journal.Read([](const tree::Tree& tree) { return holders::Keepers(tree); });
  if (remaining.size() == 1) {
    RETURN_IF_ERROR(Scrub(host, remaining[0]));
    RETURN_IF_ERROR(host.replicator.Evacuate(name, accepted));
  }
  return FinishDrain(host, name, drain_revision);
}

Shortfall AcceptedBy(const v1::DrainRequest& request) {
  return request.accept_loss() ? Shortfall::kLoss : Shortfall::kHostsDown;
}

absl::Status Evacuate(const DrainParts& host, const v1::DrainRequest& request) {
  const std::string& name = request.host();
  return Evacuate(host, name, RevisionOfDrain(host, name), AcceptedBy(request));
}

// A fleet that cannot take this host's clusters needs the host, so a refusal ends the drain.
absl::StatusOr<v1::DrainReply> DrainThisHost(const DrainParts& host,
                                             const v1::DrainRequest& request, const Call& call) {
  const std::string& name = host.journal.host().name();
  const auto turn = host.requests.Take("drain/");
  if (!call.forwarded()) RETURN_IF_ERROR(SetDrained(host, name, true, call.attempt()));
  // The host that passed this on has recorded it, and whatever has undone that is the later.
  if (!IsStillDrained(host)) {
    return absl::UnavailableError(fmt::format("the drain of {} was undone. Ask again", name));
  }
  absl::StatusOr<v1::DrainReply> reply = MoveAll(host, call);
  if (!IsStillDrained(host)) return Undone(name);
  if (reply.ok()) RETURN_IF_ERROR(Evacuate(host, request));
  const v1::Error::Reason reason = ToError(reply.status()).reason();
  if (reply.ok() || reason == v1::Error::FLEET_UNAVAILABLE) return reply;
  RETURN_IF_ERROR(SetDrained(host, name, false, host.journal.NewAttempt()));
  return Refuse(reason, "{} is not drained, though the clusters that have left it stay away: {}",
                name, std::string(reply.status().message()));
}

}  // namespace

absl::StatusOr<v1::DrainReply> Drain(const DrainParts& host, const v1::DrainRequest& request,
                                     Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  if (request.host() == host.journal.host().name() && !request.undo())
    return DrainThisHost(host, request, call);
  if (!call.forwarded())
    RETURN_IF_ERROR(SetDrained(host, request.host(), !request.undo(), call.attempt()));
  if (request.undo()) return v1::DrainReply();

  // One that is down is emptied by others' adopting its clusters, and copying from each other.
  const bool is_gone = host.journal.Read([&](const tree::Tree& tree) {
    return !tree.IsAlive(request.host()) && tree.OwnedBy(request.host()).empty();
  });
  if (is_gone) {
    RETURN_IF_ERROR(Evacuate(host, request));
    return v1::DrainReply();
  }
  RETURN_IF_ERROR(host.journal.Read([&](const tree::Tree& tree) {
    for (const tree::Node* node : tree.OwnedBy(request.host())) {
      const std::string stranded = tree::ExplainIfStranded(tree, *node);
      if (!stranded.empty()) return absl::UnavailableError(stranded);
    }
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(v1::DrainReply reply,
                   host.peers.Call(request.host(), &ApiStub::AsyncDrain, request,
                                   {.still_wanted = [&] { return !call.abandoned(); }}));
  RETURN_IF_ERROR(host.router.CatchUp());  // So that this host shows the drain as finished.
  return reply;
}

absl::Status VerifyEarlierDrain(const DrainParts& host, const std::string& name,
                                Shortfall accepted) {
  const int64_t drain_revision = host.journal.Read([&](const tree::Tree& tree) {
    const bool is_due = tree.IsDrainUnverified(name) && tree.OwnedBy(name).empty();
    return is_due ? tree.RevisionOfDrain(name) : 0;
  });
  if (drain_revision == 0) return absl::OkStatus();
  return Evacuate(host, name, drain_revision, accepted);
}

absl::Status VerifyEarlierDrains(const DrainParts& host) {
  std::vector<std::string> names;
  host.journal.Read([&](const tree::Tree& tree) {
    // Each count asks every host about every object, so one host counts for all.
    const std::vector<std::string> usable = holders::From(tree, "");
    if (usable.empty() || usable.front() != host.journal.host().name()) return;
    for (const auto& [name, record] : tree.hosts()) names.push_back(name);
  });
  absl::Status status;
  // Nobody has asked for this, so nobody has given up the hosts that are down.
  for (const std::string& name : names) {
    status.Update(VerifyEarlierDrain(host, name, Shortfall::kNone));
  }
  return status;
}

}  // namespace coppice::api
