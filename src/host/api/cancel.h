#pragma once

#include <span>
#include <string>
#include <string_view>

#include "host/api/parts.h"
#include "host/rpc/rpc_server.h"

// Ending a request's work early. It is always done by a recorded input, so a replay ends it at the
// same instant, and a retry of the request gets the same answer from any host.
namespace coppice::api {

// A request's limit in wall time, on this host's clock.
class Deadline {
 public:
  Deadline(const v1::Deadline& deadline, const Call& call);
  explicit Deadline(const LoadedCluster::StreamDeadline& kept)
      : allowed_us_(kept.allowed_us), at_(kept.at) {}

  bool is_set() const { return allowed_us_ != 0; }
  WallClock::time_point at() const { return at_; }
  bool passed() const { return left() <= WallClock::duration::zero(); }
  WallClock::duration left() const { return at_ - WallClock::now(); }  // Years, if it is not set.
  Cancellation cancellation() const;

 private:
  uint64_t allowed_us_;
  WallClock::time_point at_;
};

// Kills the request's running tasks. A cluster in which it has no task is given a mark instead,
// which stops an advance and refuses a request that comes late. It takes the request's turn, and
// does not wait for the journal.
absl::Status CancelWork(const ClusterParts& host, std::span<const LoadedClusterPtr> clusters,
                        const std::string& request_id, const Cancellation& cancellation);

// Does that in the background, unless the request's tasks in the cluster end first.
void CancelAtDeadline(const ClusterParts& host, const LoadedClusterPtr& cluster,
                      const std::string& request_id, const Deadline& deadline);

// No call waits for a streaming task, so no retry would tell the cluster's next owner its deadline.
// The first of these queues it for the journal. The second, each second or so, queues the time that
// is left, and sets the timers of a cluster that has been recovered.
absl::Status KeepStreamDeadline(LoadedCluster& cluster, const TaskRecord& task,
                                const Deadline& deadline);
absl::Status TendStreamDeadlines(const ClusterParts& host, const LoadedClusterPtr& cluster);

// Sets the timers of the Execs that a recovery or a move has brought here, and whose clients have
// not called. No host knows how much of such a deadline is left, so it is all allowed again.
void RenewExecDeadlines(const ClusterParts& host, const LoadedClusterPtr& cluster);

// The mark that CancelWork gave, or null.
const RequestRecord* FindCancellation(LoadedCluster& cluster, const std::string& request_id);

// The client's error. `outcome` is a clause that says what became of the work.
absl::Status DescribeCancellation(const Cancellation& cancellation, std::string_view outcome);

}  // namespace coppice::api
