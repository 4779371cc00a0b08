// A fork is: reserve; cut; one journal transaction; start. Nothing is visible before the
// transaction, and nothing can be refused after it.

#include "base/fault_point.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/past.h"
#include "host/api/pending_group.h"
#include "host/api/request_ids.h"
#include "host/api/views.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"

namespace coppice::api {
namespace {

// A fork that is told to ask again holds back later ones for this long, while its client does so.
constexpr std::chrono::seconds kPlaceKeptFor{1};
// The log shows the steps of a fork that takes longer.
constexpr std::chrono::milliseconds kSlowFork{25};

absl::Status TooLate(const Deadline& deadline) {
  return Refuse(v1::Error::DEADLINE_EXCEEDED,
                "the deadline of {:g} s of wall time passed, and no fork was made. Allow it "
                "longer, or see whether the parent is stalled or the fleet full with `coppice "
                "status`",
                deadline.cancellation().allowed_us() / 1e6);
}

// If it has left some hosts to earlier forks, it may yet fit on those in its turn. `heard` is
// whether those forks are known to be waiting still.
absl::StatusOr<GroupPlacer::GroupReservation> FindRoom(Host& host,
                                                       const GroupPlacer::PlacementRequest& wish,
                                                       ForkQueue::Ticket ticket,
                                                       const absl::Status& heard) {
  absl::StatusOr<GroupPlacer::GroupReservation> seats = host.seating.Find(wish);
  if (wish.avoided_hosts.empty() || !RetryOf(seats.status())) return seats;
  if (!RetryOf(seats.status())->could_fit) {
    // One that can never fit must not enter the queue, where it would hold back all later forks.
    GroupPlacer::PlacementRequest anywhere = wish;
    anywhere.avoided_hosts.clear();
    const absl::Status in_its_turn = host.seating.Find(anywhere).status();
    const std::optional<Retry> retry = RetryOf(in_its_turn);
    if (retry && !retry->could_fit) return in_its_turn;
  }
  RETURN_IF_ERROR(heard);
  return host.fork_queue.RefuseBehindOthers(ticket);
}

absl::StatusOr<v1::ForkReply> ForkOnce(Host& host, const v1::ForkRequest& request,
                                       ForkQueue::Ticket ticket, bool is_last,
                                       const Deadline& deadline, const tree::Attempt& attempt) {
  StepTimes times;
  const bool in_the_past = request.has_replay_to() || request.has_at_ns();
  // Only the parent's owner can record the fork, so a move would throw the replay away.
  const auto detained = in_the_past ? host.mover.Detain(request.cluster()) : nullptr;
  const auto has_client = [&] { return !attempt.caller_has_gone || !*attempt.caller_has_gone; };
  ASSIGN_OR_RETURN(const LoadedClusterPtr parent,
                   host.residents.Get(request.cluster(), has_client));
  ASSIGN_OR_RETURN(const tree::Node parent_node, host.journal.Get(request.cluster()));
  ASSIGN_OR_RETURN(tree::Settings settings, SettingsFrom(request.settings(), &parent_node));
  settings.set_reseeded(request.reseed());
  settings.set_inherited_cores(static_cast<float>(host.gauge.BackgroundCores(parent->id())));
  *settings.mutable_expected() = host.gauge.ExpectedOfChild(parent_node, settings);
  const bool waits = request.wait_us() > 0;
  if (waits) host.gauge.ExpectRollouts(parent_node, request.count(), settings);
  GroupPlacer::PlacementRequest wish =
      PlacementRequestFor(parent_node, request.count(), request.settings(), settings);
  wish.warm_hosts = host.warmer.HostsOf(parent->id());
  // A paused fork or a single stepped copy, such as the one that scores a rollout, needs no cores.
  // It must not queue behind forks that are waiting for that rollout to end.
  const bool needs_cores = wish.live_cores || settings.expected().has_rollout_cores();
  // One that waits on is woken when a fork before it has gone. Any other has only this attempt.
  const absl::Status heard =
      (needs_cores || waits) && is_last ? host.fork_queue.Refresh() : absl::OkStatus();
  const bool queues = needs_cores || (waits && !host.fork_queue.first_is_overloaded());
  if (queues) {
    auto wanted = host.fork_queue.HostsWantedAhead(ticket, wish.hosts);
    // The forks of a host that is silent may have gone with it.
    if (!wanted.ok()) RETURN_IF_ERROR(heard);
    ASSIGN_OR_RETURN(wish.avoided_hosts, std::move(wanted));
  }
  RETURN_IF_ERROR(host.journal.Health());
  RETURN_IF_ERROR(host.router.CatchUpToGrant(request.settings().ttl_us()));

  LoadedCut cut;
  // A move may be waiting for a replay of the past, so that must not outlast its client.
  const auto still_wanted = [&] { return !deadline.passed() && has_client(); };
  if (in_the_past) {
    auto past = Recompute(host, parent, request, still_wanted);
    if (deadline.passed()) return TooLate(deadline);
    ASSIGN_OR_RETURN(cut, std::move(past));
  }
  times.End("prepare");
  ASSIGN_OR_RETURN(GroupPlacer::GroupReservation seats, FindRoom(host, wish, ticket, heard));
  times.End("reserve");
  if (in_the_past) {
    // Only once there is room, which the check's own replay might otherwise take.
    const auto prolonged = seats.Prolong();
    const absl::Status checked =
        CheckRecomputed(host, parent, cut, request.allow_unchecked(), still_wanted);
    if (deadline.passed()) return TooLate(deadline);
    RETURN_IF_ERROR(checked);
    times.End("check");
  }
  PendingGroup children(host.residents, std::move(seats), settings);
  if (in_the_past) {
    RETURN_IF_ERROR(children.StartFrom(cut));
  } else {
    ASSIGN_OR_RETURN(cut, children.StartFrom(*parent));
  }
  FaultPoint("fork.reserved");
  times.End("cut");
  if (deadline.passed()) return TooLate(deadline);
  const bool to_be_checkpointed = Checkpointer::IsWorthOne(
      cut.taken.replay_cost_ns(), settings.paused(), children.CountHosts());
  if (children.spans_hosts()) {
    host.lender.Offer(parent->id(), cut,
                      {.urgent = true, .to_be_checkpointed = to_be_checkpointed});
    host.warmer.Announce(parent->id(), cut.position, children.members());
  }

  const tree::ForkRequest record{request.request_id(), parent->id(), cut.position,
                                 children.members(),   settings,     cut.taken.frames_in_flight(),
                                 DigestOf(request),    attempt,      MarkRecentRequests(*parent)};
  const uint64_t changes = parent->tasks().changes();
  ASSIGN_OR_RETURN(const tree::Group group, Blocking([&] { return host.journal.Fork(record); }));
  FaultPoint("fork.recorded");
  parent->NoteFork(changes);
  times.End("record");

  children.Launch(group);
  FaultPoint("fork.started");
  host.digester.NoteFork(cut, children.members());
  if (to_be_checkpointed) host.checkpointer.TakeSoon(parent->id(), cut);

  ASSIGN_OR_RETURN(v1::ForkReply reply, DescribeFork(host.journal, request, group));
  reply.set_parent_pause_us(cut.taken.pause_wall_ns() / 1000);
  times.End("start");
  host.calls.NoteSteps("Fork", parent->id(), times, kSlowFork);
  return reply;
}

absl::StatusOr<v1::ForkReply> Attempt(Host& host, const v1::ForkRequest& request,
                                      ForkQueue::Ticket ticket, bool is_last,
                                      const Deadline& deadline, const tree::Attempt& attempt) {
  const auto turn = host.requests.Take(request.request_id());
  ASSIGN_OR_RETURN(const std::optional<tree::Group> earlier,
                   FindEarlier(host.journal, attempt, request.request_id(), tree::Group::FORK,
                               DigestOf(request)));
  if (earlier) return DescribeFork(host.journal, request, *earlier);
  absl::StatusOr<v1::ForkReply> reply = ForkOnce(host, request, ticket, is_last, deadline, attempt);
  // A checkpoint of the parent overtook the cut, and the history before it may be gone.
  if (absl::IsAborted(reply.status()))
    reply = ForkOnce(host, request, ticket, is_last, deadline, attempt);
  return reply;
}

}  // namespace

absl::StatusOr<v1::ForkReply> Fork(Host& host, const v1::ForkRequest& request, Call& call) {
  if (request.count() < 1 || request.count() > tree::kMaxGroupSize) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "cannot fork {} copies: one fork makes from 1 to {}. For more, fork several times",
        request.count(), tree::kMaxGroupSize);
  }
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));

  const std::chrono::microseconds longest_wait(std::min(request.wait_us(), kLongestWaitUs));
  const Deadline deadline(request.deadline(), call);
  // The handler may be run again within one call, and the request may have waited at other hosts.
  const std::chrono::microseconds waited(std::min(request.waited_us(), kLongestWaitUs));
  const auto place = std::make_shared<ForkQueue::Place>(
      host.fork_queue,
      ForkQueue::Fork{
          .parent = request.cluster(),
          .hosts = {request.settings().hosts().begin(), request.settings().hosts().end()},
          .since = request.wait_us() > 0 ? call.began() - waited : WallClock::now(),
          .until = std::min(call.began() + longest_wait, deadline.at())});
  // Its client learns in time that it has not run, and so can repeat it if this host fails.
  const WallClock::time_point report_at = call.attempt().first_sent_revision == INT64_MAX
                                              ? WallClock::time_point::max()
                                              : call.began() + TaskLog::Retention() / 4;
  absl::StatusOr<v1::ForkReply> reply;
  for (;;) {
    const int64_t revision = host.journal.revision();
    const bool is_report_due = WallClock::now() >= report_at;
    reply = WhileJournalAnswers(host.journal,
                                [&host, request, deadline, ticket = place->ticket(),
                                 is_last = place->is_last_attempt(), attempt = call.attempt()] {
                                  return Attempt(host, request, ticket, is_last, deadline, attempt);
                                });
    if (!place->AwaitNextAttempt(reply.status(), call, report_at)) break;
    if (is_report_due) {
      Spawn([place] { Sleep(kPlaceKeptFor); });
      return NotRunBy(revision);
    }
  }
  if (RetryOf(reply.status()) && deadline.passed()) return TooLate(deadline);
  if (reply.ok()) reply->set_waited_us(place->waited() / std::chrono::microseconds(1));
  return reply;
}

}  // namespace coppice::api
