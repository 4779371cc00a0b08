// A mark in each cluster's log says where an Advance began, so a retry ends at the same instant.
// The cluster runs only while a call waits for it.

#include <algorithm>
#include <functional>

#include "base/size.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/group_calls.h"
#include "host/api/request_ids.h"
#include "host/api/unattended_tasks.h"
#include "host/api/views.h"
#include "host/recovery/pauses.h"
#include "host/rpc/errors.h"

namespace coppice::api {
namespace {

constexpr uint64_t kLongestAdvanceNs = uint64_t{1} << 55;  // Over a year.

bool IsPaused(const InputParts& host, const tree::ClusterId& id) {
  const absl::StatusOr<tree::Node> node = host.journal.Get(id);
  return node.ok() && node->settings().paused();
}

// Negative if the mirror lacks a pause that came before the request.
int64_t CountPausesSince(const InputParts& host, const v1::AdvanceRequest& request,
                         const tree::ClusterId& id) {
  const uint64_t now =
      host.journal.Read([&](const tree::Tree& tree) { return tree.PauseCountOf(id); });
  return static_cast<int64_t>(now - request.pause_counts().at(id));
}

absl::Status ReadWindowIfUnknown(const LoadedClusterPtr& cluster) {
  if (cluster->window_ns() != 0) return absl::OkStatus();
  return Control({&cluster, 1}, engine::Control::RUN_UNCHANGED);
}

// The instant at which an undisturbed advance stops. A cluster that is stopped between the end of
// the duration and this has not arrived, since its siblings run on.
uint64_t EndOfAdvanceNs(const LoadedCluster& cluster, uint64_t from_ns, uint64_t duration_ns) {
  if (duration_ns == 0) return from_ns;
  const uint64_t window_ns = std::max<uint64_t>(cluster.window_ns(), 1);
  return (from_ns + duration_ns + window_ns - 1) / window_ns * window_ns;
}

// Returns, for each of the part's clusters, why it has no mark.
absl::StatusOr<std::vector<absl::Status>> GiveMarks(const InputParts& host, const OwnersPart& part,
                                                    const v1::AdvanceRequest& request,
                                                    const Call& call) {
  const std::string& id = request.request_id();
  const auto turn = host.requests.Take(id);
  RETURN_IF_ERROR(part.Admit());
  std::vector<Recorder::Delivery> marks;
  std::vector<size_t> marked;
  std::vector<absl::Status> outcomes(part.clusters().size());
  for (size_t i = 0; i < part.clusters().size(); ++i) {
    const LoadedClusterPtr& cluster = part.clusters()[i];
    const std::string key = part.KeyIn(*cluster);
    outcomes[i] = CheckNotForgotten(host.journal, *cluster, key, call.attempt());
    if (!outcomes[i].ok() || FindCancellation(*cluster, id) != nullptr) continue;
    if (cluster->tasks().FindRequest(key) == nullptr && IsPaused(host, cluster->id())) {
      // If it has left, it takes no mark either.
      cluster->NoteAdvanceInPause(key, host.journal.revision()).IgnoreError();
    }
    Input mark;
    mark.mutable_mark()->set_advance_ns(request.duration_ns());
    marks.push_back({cluster, key, std::move(mark), part.digest()});
    marked.push_back(i);
  }
  const auto taken = host.recorder.Give(std::move(marks), &call.attempt());
  if (!taken.ok()) return part.Fail(taken.status());
  for (size_t i = 0; i < marked.size(); ++i) outcomes[marked[i]] = (*taken)[i];
  return outcomes;
}

Cancellation ByPause() {
  Cancellation cancellation;
  cancellation.set_paused(true);
  return cancellation;
}

// Returns early, with no error, if the request is cancelled, its deadline passes, its client goes
// or it is `to_be_repeated`. Aborted if the cluster is paused.
absl::Status RunUntil(LoadedCluster& cluster, uint64_t until_ns, const std::string& request_id,
                      const Deadline& deadline, const bool& to_be_repeated, Call& call) {
  engine::Request request;
  request.mutable_advance()->set_cluster(cluster.engine_id());
  request.mutable_advance()->set_until_ns(until_ns);
  request.mutable_advance()->set_tag(cluster.engine()->NewId());
  std::optional<absl::StatusOr<engine::Reply>> reply;
  bool sent = false;
  Spawn([&] {
    sent = true;
    cluster.changed().Notify();
    reply = cluster.Call(request);
    cluster.changed().Notify();
  });
  cluster.changed().Await([&] { return sent; });
  const auto over = [&] {
    return reply || to_be_repeated || FindCancellation(cluster, request_id) != nullptr;
  };
  call.Await(cluster.changed(), over, deadline.left());
  if (!reply) {
    request.mutable_advance()->set_stop(true);
    cluster.engine()->Tell(request);
    cluster.changed().Await([&] { return reply.has_value(); });
  }
  if (reply->ok()) cluster.Reached(ToRecord((*reply)->position()));
  return reply->status();
}

// The same, but a pause ends it only if that is recorded. It goes on after one that is refused.
absl::Status RunUnlessPaused(const InputParts& host, const LoadedClusterPtr& cluster,
                             uint64_t until_ns, const v1::AdvanceRequest& request,
                             const Deadline& deadline, const bool& to_be_repeated, Call& call) {
  const std::string& request_id = request.request_id();
  const auto end_by_pause = [&] {
    return LeaveOpen(CancelWork(host, {&cluster, 1}, request_id, ByPause()));
  };
  const auto has_ended = [&] {
    return to_be_repeated || !cluster->status().ok() ||
           FindCancellation(*cluster, request_id) != nullptr;
  };
  const auto is_decided = [&] {
    return has_ended() || host.is_stopping || !host.pauses.IsUndecided(cluster->id());
  };
  for (;;) {
    // The pause may have come before the mark, or its host have died before it could end this.
    if (CountPausesSince(host, request, cluster->id()) > 0 &&
        cluster->position().instant_ns() < until_ns) {
      return end_by_pause();
    }
    absl::Status ran = RunUntil(*cluster, until_ns, request_id, deadline, to_be_repeated, call);
    if (!absl::IsAborted(ran)) return ran;
    call.Await(cluster->changed(), is_decided, deadline.left());
    // A host that stops halts its clusters as a pause does, but a retry is to go on from there.
    if (host.is_stopping) {
      return absl::UnavailableError("the host is stopping. Send the request again");
    }
    if (has_ended() || call.abandoned() || deadline.passed()) return absl::OkStatus();
  }
}

absl::Status AdvanceFromMark(const InputParts& host, const OwnersPart& part,
                             const LoadedClusterPtr& cluster, const v1::AdvanceRequest& request,
                             const bool& to_be_repeated, Call& call) {
  RETURN_IF_ERROR(ReadWindowIfUnknown(cluster));
  RETURN_IF_ERROR(cluster->status());
  const std::string& id = request.request_id();
  const RequestRecord* mark = cluster->tasks().FindRequest(part.KeyIn(*cluster));
  const RequestRecord* cancelled = FindCancellation(*cluster, id);
  if (mark == nullptr) {
    if (cancelled == nullptr) return absl::OkStatus();  // A very late retry. The mark has expired.
    return DescribeCancellation(cancelled->cancellation(),
                                fmt::format("cluster {} was not advanced", cluster->id()));
  }
  const uint64_t from_ns = mark->instant_ns();
  const uint64_t until_ns = EndOfAdvanceNs(*cluster, from_ns, request.duration_ns());

  if (cancelled == nullptr) {
    const Deadline deadline(request.deadline(), call);
    RETURN_IF_ERROR(
        RunUnlessPaused(host, cluster, until_ns, request, deadline, to_be_repeated, call));
    const bool arrived = cluster->position().instant_ns() >= until_ns;
    if (!arrived && deadline.passed()) {
      RETURN_IF_ERROR(LeaveOpen(CancelWork(host, {&cluster, 1}, id, deadline.cancellation())));
    }
    cancelled = FindCancellation(*cluster, id);
    if (cancelled == nullptr) {
      RETURN_IF_ERROR(cluster->status());
      return arrived ? absl::OkStatus() : absl::CancelledError("the client has gone");
    }
  }
  if (cancelled->instant_ns() >= until_ns) return absl::OkStatus();
  return DescribeCancellation(
      cancelled->cancellation(),
      fmt::format("cluster {} was stopped after {} of its {} guest seconds", cluster->id(),
                  FormatInstant(cancelled->instant_ns() - from_ns),
                  FormatInstant(request.duration_ns())));
}

}  // namespace

absl::StatusOr<v1::AdvanceReply> Advance(const InputParts& host, const v1::AdvanceRequest& sent,
                                         Call& call) {
  const v1::AdvanceRequest request = WithPauseCounts(host.journal, sent);
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  if (request.duration_ns() > kLongestAdvanceNs) {
    return Refuse(v1::Error::INVALID_REQUEST, "cannot advance by {} ns: the limit is {}",
                  request.duration_ns(), kLongestAdvanceNs);
  }
  // Or else that earlier pause might end the advance here, and not on the other hosts.
  const auto lacks_pause = [&](const auto& id) { return CountPausesSince(host, request, id) < 0; };
  if (std::ranges::any_of(request.clusters(), lacks_pause)) RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(const OwnersPart part, OwnersPart::Open(host, request, call));
  // An advance cannot be undone, but it must not run a command that was reported as ended.
  RETURN_IF_ERROR(AwaitUnattendedTasks(part.clusters(), request.request_id(),
                                       Deadline(request.deadline(), call), call.still_wanted(),
                                       Awaited::kThoseWithDeadlines));
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  ASSIGN_OR_RETURN(std::vector<absl::Status> outcomes, GiveMarks(host, part, request, call));
  for (const absl::Status& outcome : outcomes) {
    if (IsOutage(outcome)) return outcome;
  }

  // A member that has moved, or is being recovered, goes on only once the request is sent again.
  // So the others stop where they are, and go on then too.
  bool to_be_repeated = false;
  InParallel(outcomes.size(), [&](size_t i) {
    if (!outcomes[i].ok()) return;
    outcomes[i] = AdvanceFromMark(host, part, part.clusters()[i], request, to_be_repeated, call);
    if (!IsOutage(outcomes[i]) || std::exchange(to_be_repeated, true)) return;
    for (const LoadedClusterPtr& other : part.clusters()) other->changed().Notify();
  });
  // Before Conclude, which passes over that member if it has been pruned since.
  if (to_be_repeated) return *std::ranges::find_if(outcomes, IsOutage);
  if (Combine(outcomes).ok()) {
    RETURN_IF_ERROR(host.digester.AwaitDigestsOfAnswer(part.clusters(), call.still_wanted(),
                                                       Deadline(request.deadline(), call).at()));
  }
  RETURN_IF_ERROR(part.Conclude(outcomes));
  return v1::AdvanceReply();
}

absl::Status EndAdvances(const InputParts& host, std::span<const tree::ClusterId> ids,
                         int64_t revision, const Call& call) {
  std::vector<tree::ClusterId> paused;
  std::ranges::copy_if(ids, std::back_inserter(paused), std::bind_front(IsPaused, std::cref(host)));
  ASSIGN_OR_RETURN(const auto opened, host.cluster_table.GetEach(paused, call.still_wanted()));
  std::vector<LoadedClusterPtr> clusters;
  paused.clear();
  for (const absl::StatusOr<LoadedClusterPtr>& cluster : opened) {
    if (!cluster.ok()) continue;
    RETURN_IF_ERROR(LeaveOpen(ReadWindowIfUnknown(*cluster)));
    if ((*cluster)->AdvancesBefore(revision).empty()) continue;
    clusters.push_back(*cluster);
    paused.push_back((*cluster)->id());
  }
  if (clusters.empty()) return absl::OkStatus();
  // An advance may have begun, or gone on, since the pause was prepared.
  RETURN_IF_ERROR(host.pauses.Prepare(paused, /*paused=*/true));

  std::map<std::string, std::vector<LoadedClusterPtr>> unfinished;  // By request.
  for (const LoadedClusterPtr& cluster : clusters) {
    for (const std::string& key : cluster->AdvancesBefore(revision)) {
      unfinished[TaskLog::RequestIdOfInput(key)].push_back(cluster);
    }
  }
  if (unfinished.empty()) return absl::OkStatus();
  for (const auto& [id, advancing] : unfinished) {
    RETURN_IF_ERROR(CancelWork(host, advancing, id, ByPause()));
  }
  return ConfirmUnpruned(host, clusters);
}

}  // namespace coppice::api
