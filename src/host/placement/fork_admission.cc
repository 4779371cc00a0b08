#include "host/placement/fork_admission.h"

#include "base/fault_point.h"
#include "host/rpc/errors.h"

namespace coppice {

absl::StatusOr<ForkAdmission::Turn> ForkAdmission::TakeTurn(GroupPlacer::PlacementRequest placement,
                                                            const Attempt& attempt) {
  Turn turn{.placement = std::move(placement), .ticket = attempt.ticket};
  if (!turn.placement.paused && !BugPlanted("placement.cold_hosts"))
    turn.placement.base = base_cuts_.NumberFor(turn.placement.like.id());
  if (attempt.waits) *attempt.cores = placer_.CoresFor(turn.placement);
  // A paused fork or a single stepped copy, such as the one that scores a rollout, needs no cores.
  // It must not queue behind forks that are waiting for that rollout to end.
  const bool needs_cores =
      turn.placement.live_cores || turn.placement.expected->has_rollout_cores();
  // Other hosts' queues are refreshed only for the last attempt, whose refusal is final. An earlier
  // one is made again when a fork ahead of it leaves.
  if ((needs_cores || attempt.waits) && attempt.is_last) turn.queues_heard = queue_.Refresh();
  const bool queues = needs_cores || (attempt.waits && !queue_.first_is_overloaded());
  if (!queues) return turn;

  auto wanted = queue_.HostsWantedAhead(attempt.ticket, turn.placement.hosts);
  if (!wanted.ok()) RETURN_IF_ERROR(turn.queues_heard);
  ASSIGN_OR_RETURN(turn.placement.avoided_hosts, std::move(wanted));
  return turn;
}

absl::StatusOr<GroupPlacer::GroupReservation> ForkAdmission::Reserve(const Turn& turn) {
  bursts_.AwaitNewsIfInOne(turn.placement);
  absl::StatusOr<GroupPlacer::GroupReservation> reservation = placer_.Find(turn.placement);
  const std::optional<Retry> retry = RetryOf(reservation.status());
  if (turn.placement.avoided_hosts.empty() || !retry) return reservation;
  if (!retry->could_fit) {
    // A fork that can never fit must not enter the queue, where it would hold back all later ones.
    GroupPlacer::PlacementRequest anywhere = turn.placement;
    anywhere.avoided_hosts.clear();
    absl::Status in_its_turn = placer_.Find(anywhere).status();
    const std::optional<Retry> later = RetryOf(in_its_turn);
    if (later && !later->could_fit) return in_its_turn;
  }
  RETURN_IF_ERROR(turn.queues_heard);
  return queue_.RefuseBehindOthers(turn.ticket);
}

}  // namespace coppice
