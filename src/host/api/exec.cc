// Runs one task to its end on any number of machines: one request to the engine, and one write to
// the journal.

#include "base/fault_point.h"
#include "host/api/api.h"
#include "host/api/tasks.h"
#include "host/loop/errors.h"

namespace coppice::api {
namespace {

constexpr uint64_t kDefaultOutputBytes = 16_MiB;
// For all the targets together, each way, so that the answer fits in a message.
constexpr uint64_t kMaxTotalBytes = 192_MiB;

absl::StatusOr<Input::Start> StartOf(const v1::ExecRequest& request, size_t places) {
  ASSIGN_OR_RETURN(Input::Start start, api::StartOf(request.task()));
  if (request.ByteSizeLong() > kMaxTotalBytes / places && !request.stdin().empty()) {
    return Refuse(
        v1::Error::INVALID_REQUEST,
        "{} bytes of input for each of {} machines is over the limit of {} in all. Stream "
        "it instead, or write it once before forking",
        request.stdin().size(), places, kMaxTotalBytes);
  }
  start.set_input(request.stdin());
  const uint64_t wanted = request.max_output_bytes();
  start.set_output_bytes(
      std::min(wanted == 0 ? kDefaultOutputBytes : wanted, kMaxTotalBytes / places));
  return start;
}

// Limits are shared among the places of all the request's parts, so that what a sibling is given
// does not depend on where the others are.
absl::StatusOr<size_t> CountPlaces(const Host& host, const v1::ExecRequest& request,
                                   std::span<const Place> places) {
  size_t count = places.size();
  for (const v1::Target& target : request.alongside()) {
    absl::StatusOr<size_t> machines = CountMachines(host, target);
    if (!machines.ok() && !HasBegun(request.request_id(), places)) return machines;
    count += machines.value_or(0);
  }
  return count;
}

// One that was pruned meanwhile does not cost the client the others' results.
absl::Status ConfirmThoseLeft(Host& host, std::span<const Place> places,
                              std::span<absl::StatusOr<TaskPtr>> tasks) {
  for (size_t confirming = SIZE_MAX;;) {
    std::vector<ResidentPtr> clusters;
    for (size_t i = 0; i < places.size(); ++i) {
      const ResidentPtr& cluster = places[i].cluster;
      if (const absl::Status gone = host.journal.Get(cluster->id()).status(); !gone.ok()) {
        tasks[i] = gone;
      } else if (clusters.empty() || clusters.back() != cluster) {
        clusters.push_back(cluster);
      }
    }
    absl::Status status = host.recorder.Confirm(clusters);
    const bool fewer = clusters.size() < std::exchange(confirming, clusters.size());
    if (!absl::IsNotFound(status) || !fewer) return status;
  }
}

v1::ExecReply::Result Describe(const Place& place, const absl::StatusOr<TaskPtr>& task) {
  v1::ExecReply::Result result;
  result.mutable_target()->set_cluster(place.cluster->id());
  result.mutable_target()->set_machine(place.machine_name);
  if (!task.ok()) {
    *result.mutable_end()->mutable_error() = ToError(task.status());
    return result;
  }
  const TaskRecord& record = (*task)->record;
  *result.mutable_end() = DescribeEnd(record);
  result.set_ended_ns(record.ended_ns());
  for (const Output::Data& data : record.output()) {
    (data.is_stderr() ? result.mutable_stderr() : result.mutable_stdout())->append(data.bytes());
  }
  return result;
}

}  // namespace

absl::StatusOr<v1::ExecReply> Exec(Host& host, const v1::ExecRequest& request, Call& call) {
  const std::vector<v1::Target> targets(request.targets().begin(), request.targets().end());
  ASSIGN_OR_RETURN(const std::vector<Place> places, Locate(host, targets));
  if (places.empty()) return v1::ExecReply();
  ASSIGN_OR_RETURN(const size_t all_places, CountPlaces(host, request, places));
  ASSIGN_OR_RETURN(const Input::Start start, StartOf(request, all_places));
  ASSIGN_OR_RETURN(std::vector<absl::StatusOr<TaskPtr>> tasks,
                   StartOnce(host, request.request_id(), places, start));
  for (const absl::StatusOr<TaskPtr>& task : tasks) {
    if (task.ok()) (*task)->awaited = true;
  }

  for (size_t i = 0; i < places.size(); ++i) {
    Resident& cluster = *places[i].cluster;
    const auto over = [&] {
      return !tasks[i].ok() || (*tasks[i])->record.has_ended() || !cluster.status().ok();
    };
    if (!call.Await(cluster.changed(), over)) return absl::CancelledError("the client has gone");
  }
  FaultPoint("command.ended");
  RETURN_IF_ERROR(ConfirmThoseLeft(host, places, tasks));
  FaultPoint("command.confirmed");

  v1::ExecReply reply;
  for (size_t i = 0; i < places.size(); ++i) {
    *reply.add_results() = Describe(places[i], tasks[i]);
    if (tasks[i].ok()) (*tasks[i])->delivered = true;
  }
  return reply;
}

}  // namespace coppice::api
