#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <span>
#include <vector>

#include "coppice/v1/coppice.pb.h"
#include "host/api/cancel.h"
#include "host/api/parts.h"
#include "host/api/request_ids.h"

// What running a task to its end and streaming one have in common.
namespace coppice::api {

// One machine of an open cluster.
struct Place {
  LoadedClusterPtr cluster;
  uint32_t machine = 0;
  std::string machine_name;
  bool paused = false;
};

// The place of that machine, or of each machine if the name is empty.
absl::StatusOr<std::vector<Place>> PlacesIn(const ClusterParts& host,
                                            const LoadedClusterPtr& cluster,
                                            const std::string& machine_name);
absl::StatusOr<Place> Locate(const ClusterParts& host, const v1::Target& target, const Call& call);
// The same, for a call about a task that has been started. It never says that nothing has run.
absl::StatusOr<Place> LocateStarted(const ClusterParts& host, const v1::Target& target,
                                    const Call& call);
std::vector<LoadedClusterPtr> ClustersOf(std::span<const Place> places);  // Each of them once.

// How many machines a target names, wherever it is, or why no task can start on them.
absl::StatusOr<size_t> CountMachines(const ClusterParts& host, const v1::Target& target);
bool HasBegun(const std::string& request_id, std::span<const Place> places);
// For a cluster that did not open, since no host has its kind of processor. That refuses a request,
// so this is Unavailable if the cluster's stored history has had it. OK for any other `why`.
absl::Status CheckNotBegunIn(const ClusterParts& host, const tree::ClusterId& id,
                             const absl::Status& why, const std::string& request_id);

// If the disk has damaged an ended task's output, tries to recompute it. It fails only if a later
// try may do better.
absl::Status MendOutput(const ClusterParts& host, const LoadedClusterPtr& cluster,
                        const TaskLog::Task& task, const Call& call);

absl::StatusOr<Input::Start> StartOf(const v1::Task& task);

// What is known of a request beyond the places in which its tasks can start here.
struct RestOfRequest {
  std::function<bool()> has_begun;      // Whether some were started elsewhere. It may be empty.
  std::function<absl::Status()> check;  // Why they cannot all start. It may be empty.
};

// Starts a task in each place, unless this request has already, and gives each one's task or why
// there is none. Unless the request has begun, it is an error, and nothing starts, if a cluster is
// paused or the rest fails its check. Those that are still running at the deadline are cancelled
// then, whether or not a call waits for them. It first waits for the clusters' unattended tasks.
using TaskPtr = std::shared_ptr<TaskLog::Task>;
using StartAt = absl::FunctionRef<const Input::Start&(const Place&)>;
absl::StatusOr<std::vector<absl::StatusOr<TaskPtr>>> StartOnce(
    const ClusterParts& host, const std::string& request_id, RequestDigests digests,
    std::span<const Place> places, StartAt start_at, const Deadline& deadline, const Call& call,
    const RestOfRequest& rest = {});

// The tasks that a request has started in a cluster, and that are still known.
std::vector<TaskPtr> TasksOf(LoadedCluster& cluster, const std::string& request_id);
// The client's request id, from the key under which the task log has one of its tasks.
std::string RequestIdOfTask(const std::string& key);

v1::TaskEnd DescribeEnd(const TaskRecord& task);
// The error for a task that ran, and that has been forgotten or has lost its output.
absl::Status ResultLost();

}  // namespace coppice::api
