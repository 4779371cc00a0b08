// A mark in each cluster's log says where an Advance began, so a retry ends at the same instant.
// The cluster runs only while a call waits for it.

#include "base/size.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/request_ids.h"
#include "host/api/views.h"
#include "host/loop/errors.h"

namespace coppice::api {
namespace {

constexpr uint64_t kLongestAdvanceNs = uint64_t{1} << 55;  // Over a year.

absl::Status GiveMarks(Host& host, std::span<const ResidentPtr> clusters,
                       const v1::AdvanceRequest& request) {
  const std::string& id = request.request_id();
  const auto turn = host.requests.Take(id);
  std::vector<Recorder::Delivery> marks;
  for (const ResidentPtr& cluster : clusters) {
    if (FindCancellation(*cluster, id) != nullptr) continue;
    marks.emplace_back(cluster, id).input.mutable_mark()->set_advance_ns(request.duration_ns());
  }
  ASSIGN_OR_RETURN(const std::vector<absl::Status> taken,
                   host.recorder.Give(std::move(marks), DigestOf(request)));
  for (const absl::Status& status : taken) RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

// Returns early, with no error, if the request is cancelled, its deadline passes or its client
// goes.
absl::Status RunUntil(Resident& cluster, uint64_t until_ns, const std::string& request_id,
                      const Deadline& deadline, Call& call) {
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
  const auto over = [&] { return reply || FindCancellation(cluster, request_id) != nullptr; };
  call.Await(cluster.changed(), over, deadline.left());
  if (!reply) {
    request.mutable_advance()->set_stop(true);
    cluster.engine()->Tell(request);
    cluster.changed().Await([&] { return reply.has_value(); });
  }
  if (absl::IsAborted(reply->status())) {
    return Refuse(v1::Error::PAUSED, "cluster {} was paused before it had advanced", cluster.id());
  }
  if (reply->ok()) cluster.Reached(ToRecord((*reply)->position()));
  return reply->status();
}

absl::Status AdvanceFromMark(Host& host, const ResidentPtr& cluster,
                             const v1::AdvanceRequest& request, Call& call) {
  RETURN_IF_ERROR(cluster->status());
  const std::string& id = request.request_id();
  const RequestRecord* mark = cluster->tasks().FindRequest(id);
  const RequestRecord* cancelled = FindCancellation(*cluster, id);
  if (mark == nullptr) {
    if (cancelled == nullptr) return absl::OkStatus();  // A very late retry. The mark has expired.
    return DescribeCancellation(cancelled->cancellation(),
                                fmt::format("cluster {} was not advanced", cluster->id()));
  }
  const uint64_t from_ns = mark->instant_ns();
  const uint64_t until_ns = from_ns + request.duration_ns();

  if (cancelled == nullptr) {
    const Deadline deadline(request.deadline(), call);
    RETURN_IF_ERROR(RunUntil(*cluster, until_ns, id, deadline, call));
    const bool arrived = cluster->position().instant_ns() >= until_ns;
    if (!arrived && deadline.passed()) {
      RETURN_IF_ERROR(CancelWork(host, {&cluster, 1}, id, deadline.cancellation()));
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

absl::StatusOr<v1::AdvanceReply> Advance(Host& host, const v1::AdvanceRequest& request,
                                         Call& call) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  if (request.duration_ns() > kLongestAdvanceNs) {
    return Refuse(v1::Error::INVALID_REQUEST, "cannot advance by {} ns: the limit is {}",
                  request.duration_ns(), kLongestAdvanceNs);
  }
  const std::set<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  ASSIGN_OR_RETURN(const std::vector<ResidentPtr> clusters,
                   host.residents.Get(std::vector(ids.begin(), ids.end())));
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  RETURN_IF_ERROR(GiveMarks(host, clusters, request));

  std::vector<absl::Status> outcomes(clusters.size());
  InParallel(clusters.size(),
             [&](size_t i) { outcomes[i] = AdvanceFromMark(host, clusters[i], request, call); });
  // An error that says how far a cluster got reveals its clock too.
  RETURN_IF_ERROR(host.recorder.Confirm(clusters));
  for (const absl::Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  return v1::AdvanceReply();
}

}  // namespace coppice::api
