// A fork is: reserve; cut; one journal transaction; start. Nothing is visible before the
// transaction, and nothing can be refused after it. Requests for single copies of one parent take
// those steps together, if they come together.

#include <fmt/ranges.h>

#include "base/fault_point.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/past.h"
#include "host/api/pending_group.h"
#include "host/api/request_ids.h"
#include "host/api/unattended_tasks.h"
#include "host/api/users.h"
#include "host/api/views.h"
#include "host/fleet/migration_source.h"
#include "host/fleet/preload_sender.h"
#include "host/placement/fork_admission.h"
#include "host/placement/load_monitor.h"
#include "host/recovery/checkpointer.h"
#include "host/rpc/calls.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"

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

// One attempt at a client's request. It may outlast the call, so it owns all of this.
struct ForkAttempt {
  v1::ForkRequest request;
  Deadline deadline;
  tree::Attempt call;
  ForkAdmission::Attempt in_queue;

  bool is_of_the_past() const { return request.has_replay_to() || request.has_at_ns(); }
  bool has_client() const { return !call.caller_has_gone || !*call.caller_has_gone; }
  bool is_wanted() const { return has_client() && !deadline.passed(); }
};

}  // namespace

// A fork whose turn has come. It holds no room yet.
struct PreparedFork {
  const ForkAttempt& attempt;
  std::shared_ptr<const void> detained;  // Keeps the parent on this host.
  LoadedClusterPtr parent;
  tree::Settings settings;  // The children's.
  ForkAdmission::Turn turn;
  std::optional<LoadedCut> past;  // Replayed, and not yet checked.
  StepTimes times;
  absl::StatusOr<v1::ForkReply> reply = absl::InternalError("the fork has not been tried");
};

namespace {

// One fork, or several that have the same BatchKey. The first stands for them all.
using Forks = std::span<PreparedFork* const>;

// Prices the fork, sees whether it is its turn, and replays the past that it asks for.
absl::StatusOr<PreparedFork> Prepare(const ForkParts& host, const ForkAttempt& attempt) {
  const v1::ForkRequest& request = attempt.request;
  PreparedFork fork{attempt};
  // Only the parent's owner can record the fork, so a move would throw a replay away.
  if (attempt.is_of_the_past()) fork.detained = host.migration_source.Detain(request.cluster());
  ASSIGN_OR_RETURN(fork.parent,
                   host.cluster_table.Get(request.cluster(), [&] { return attempt.has_client(); }));
  // Otherwise the children would inherit such tasks, and nothing could end them.
  if (!attempt.is_of_the_past()) {
    RETURN_IF_ERROR(AwaitUnattendedTasks({&fork.parent, 1}, request.request_id(), attempt.deadline,
                                         [&] { return attempt.has_client(); }));
  }
  ASSIGN_OR_RETURN(const tree::Node parent, host.journal.Get(request.cluster()));
  ASSIGN_OR_RETURN(fork.settings, SettingsFrom(request.settings(), &parent));
  fork.settings.set_reseeded(request.reseed());
  host.load_monitor.PriceFork(parent, request.count(), attempt.in_queue.waits, fork.settings);
  host.load_monitor.SetFirstCharge(parent, request.count(), fork.settings);
  RETURN_IF_ERROR(
      CheckQuotaAhead(host, fork.settings.user(), tree::UsageOf(fork.settings, request.count())));
  auto placement = PlacementRequestFor(parent, request.count(), request.settings(), fork.settings);
  placement.warm_hosts = host.preload_sender.HostsOf(parent.id());
  ASSIGN_OR_RETURN(fork.turn, host.fork_admission.TakeTurn(std::move(placement), attempt.in_queue));
  RETURN_IF_ERROR(host.journal.Health());
  RETURN_IF_ERROR(host.router.CatchUpToGrant(request.settings().ttl_us()));
  fork.times.End("prepare");
  if (!attempt.is_of_the_past()) return fork;

  // A move may be waiting for this replay, so it must not outlast its client.
  absl::StatusOr<LoadedCut> past =
      Recompute(host, fork.parent, request, [&] { return attempt.is_wanted(); });
  if (attempt.deadline.passed()) return TooLate(attempt.deadline);
  ASSIGN_OR_RETURN(fork.past, std::move(past));
  fork.times.End("replay");
  return fork;
}

// Has the engine make this host's share of the children, from a cut of the parent. One of the past
// is checked only now that there is room, which the check's own replay might otherwise take.
absl::StatusOr<LoadedCut> CutParent(const ForkParts& host, PreparedFork& fork,
                                    GroupPlacer::GroupReservation room, PendingGroup& children) {
  const ForkAttempt& attempt = fork.attempt;
  if (!fork.past) return children.StartFrom(std::move(room), *fork.parent);
  const auto prolonged = room.Prolong();
  const absl::Status checked =
      CheckRecomputed(host, fork.parent, *fork.past, attempt.request.allow_unchecked(),
                      [&] { return attempt.is_wanted(); });
  if (attempt.deadline.passed()) return TooLate(attempt.deadline);
  RETURN_IF_ERROR(checked);
  fork.times.End("check");
  RETURN_IF_ERROR(children.StartFrom(std::move(room), *fork.past));
  return *fork.past;
}

// Deals the children out among the forks, and records each fork as a group of its own.
absl::StatusOr<std::vector<tree::Group>> Record(tree::TreeStore& journal, Forks forks,
                                                const LoadedCut& cut,
                                                const PendingGroup& children) {
  LoadedCluster& parent = *forks[0]->parent;
  std::vector<tree::ForkRequest> records;
  auto next = children.members().begin();
  for (const PreparedFork* fork : forks) {
    const v1::ForkRequest& request = fork->attempt.request;
    records.push_back({request.request_id(),
                       parent.life(),
                       OriginAt(cut),
                       {next, next + request.count()},
                       fork->settings,
                       cut.taken.frames_in_flight(),
                       DigestOf(request),
                       fork->attempt.call});
    next += request.count();
  }
  records[0].parent_requests = MarkRecentRequests(parent);
  const uint64_t changes = parent.tasks().changes();
  ASSIGN_OR_RETURN(std::vector<tree::Group> groups,
                   WithEtcd([&] { return journal.ForkTogether(records); }));
  FaultPoint("fork.recorded");
  parent.NoteFork(changes);
  return groups;
}

// Makes all of the forks and gives each its reply, or else makes none.
absl::Status Make(const ForkParts& host, Forks forks) {
  PreparedFork& first = *forks[0];
  const LoadedClusterPtr& parent = first.parent;
  const auto end_step = [&](std::string_view name) {
    for (PreparedFork* fork : forks) fork->times.End(name);
  };

  ForkAdmission::Turn turn = first.turn;
  turn.placement.count *= forks.size();
  ASSIGN_OR_RETURN(GroupPlacer::GroupReservation room, host.fork_admission.Reserve(turn));
  end_step("reserve");

  PendingGroup children(host.cluster_table, first.settings);
  ASSIGN_OR_RETURN(const LoadedCut cut, CutParent(host, first, std::move(room), children));
  FaultPoint("fork.reserved");
  for (const PreparedFork* fork : forks) {
    if (fork->attempt.deadline.passed()) return TooLate(fork->attempt.deadline);
  }
  const bool is_recorded = !first.settings.unrecorded();
  const bool to_be_checkpointed =
      is_recorded && Checkpointer::IsWorthOne(cut.taken.replay_cost_ns(), first.settings.paused(),
                                              children.CountHosts());
  if (children.spans_hosts()) {
    host.preload_sender.Announce(parent->life(), cut, children.members(), to_be_checkpointed);
  }
  end_step("cut");

  ASSIGN_OR_RETURN(const std::vector<tree::Group> groups,
                   Record(host.journal, forks, cut, children));
  end_step("record");

  children.Launch(groups[0]);
  FaultPoint("fork.started");
  if (is_recorded) host.digester.NoteFork(cut, children.members());
  if (to_be_checkpointed) host.checkpointer.TakeSoon(parent->life(), cut);

  for (size_t i = 0; PreparedFork * fork : forks) {
    fork->reply = DescribeFork(host.journal, fork->attempt.request, groups[i++]);
    if (!fork->reply.ok()) continue;
    fork->reply->set_parent_pause_us(cut.taken.pause_wall_ns() / 1000);
    fork->times.End("start");
    host.calls.NoteSteps("Fork", parent->id(), fork->times, kSlowFork);
  }
  return absl::OkStatus();
}

// Whatever refuses a batch may concern only one of its forks, or only their number. So each is then
// made alone, and gets the answer that it would have had without the others.
void MakeTogetherOrAlone(const ForkParts& host, Forks forks) {
  if (forks.size() > 1 && Make(host, forks).ok()) return;
  InParallel(forks.size(), [&](size_t i) {
    if (absl::Status made = Make(host, forks.subspan(i, 1)); !made.ok()) forks[i]->reply = made;
  });
}

// Forks with one key differ only in what the journal alone keeps: labels and times to live. Empty
// for a fork that is always made alone.
std::string BatchKey(const PreparedFork& fork) {
  v1::ForkRequest request = fork.attempt.request;
  // Several named hosts would share a batch, where each single copy goes to the first.
  if (request.count() > 1 || fork.past || request.settings().hosts_size() > 1) return "";
  request.mutable_settings()->clear_labels();
  request.mutable_settings()->clear_ttl_us();
  return fmt::format("{} {} {} {}", fmt::ptr(fork.parent.get()), DigestOf(request),
                     fork.attempt.in_queue.waits,
                     fmt::join(fork.turn.placement.avoided_hosts, " "));
}

absl::StatusOr<v1::ForkReply> ForkOnce(const ForkParts& host, const ForkAttempt& attempt) {
  ASSIGN_OR_RETURN(PreparedFork fork, Prepare(host, attempt));
  if (const std::string key = BatchKey(fork); key.empty()) {
    RETURN_IF_ERROR(Make(host, std::array{&fork}));
  } else {
    host.single_forks.Join(key, fork, [&](Forks forks) { MakeTogetherOrAlone(host, forks); });
  }
  return std::move(fork.reply);
}

std::string UserOfChildren(const tree::TreeView& journal, const v1::ForkRequest& request) {
  if (request.settings().has_user()) return request.settings().user();
  return journal.Read([&](const tree::Tree& tree) {
    const tree::Node* parent = tree.Find(request.cluster());
    return parent != nullptr ? parent->settings().user() : "";
  });
}

absl::StatusOr<v1::ForkReply> ForkUnlessDone(const ForkParts& host, const ForkAttempt& attempt) {
  const v1::ForkRequest& request = attempt.request;
  const auto only_attempt = host.requests.Take(request.request_id());
  ASSIGN_OR_RETURN(const std::optional<tree::Group> earlier,
                   FindEarlier(host.journal, attempt.call, request.request_id(), tree::Group::FORK,
                               DigestOf(request)));
  if (earlier) return DescribeFork(host.journal, request, *earlier);
  absl::StatusOr<v1::ForkReply> reply = ForkOnce(host, attempt);
  // A checkpoint of the parent overtook the cut, and the history before it may be gone.
  return absl::IsAborted(reply.status()) ? ForkOnce(host, attempt) : reply;
}

}  // namespace

absl::StatusOr<v1::ForkReply> Fork(const ForkParts& host, const v1::ForkRequest& request,
                                   Call& call) {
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
          .user = UserOfChildren(host.journal, request),
          .hosts = {request.settings().hosts().begin(), request.settings().hosts().end()},
          .since = request.wait_us() > 0 ? call.began() - waited : WallClock::now(),
          .until = std::min(call.began() + longest_wait, deadline.at()),
          .is_single = request.count() == 1});
  // Its client learns in time that it has not run, and so can repeat it if this host fails.
  const WallClock::time_point report_at = call.attempt().first_sent_revision == INT64_MAX
                                              ? WallClock::time_point::max()
                                              : call.began() + timings().retention / 4;
  absl::StatusOr<v1::ForkReply> reply;
  for (;;) {
    const int64_t revision = host.journal.revision();
    const bool is_report_due = WallClock::now() >= report_at;
    const ForkAttempt attempt{.request = request,
                              .deadline = deadline,
                              .call = call.attempt(),
                              .in_queue = {.ticket = place->ticket(),
                                           .waits = request.wait_us() > 0,
                                           .is_last = place->is_last_attempt(),
                                           .cores = place->cores()}};
    reply = WhileJournalAnswers(host.journal,
                                [&host, attempt] { return ForkUnlessDone(host, attempt); });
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
