#include "host/recovery/stalled_replays.h"

#include <deque>

#include "base/units.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kLookForStallEvery{500};
constexpr size_t kLooksUntilStalled = 20;
// Less of both in so many looks is no progress. With a full disk, compression still frees about a
// MiB a second, and so lets a replay creep on for minutes.
constexpr uint64_t kProgressBytes = 32_MiB;
constexpr uint64_t kProgressCpuNs = 1'000'000'000;

// The latest looks at one replay that have all found it waiting for room.
class StalledLooks {
 public:
  // Returns whether the replay now counts as stalled.
  bool Add(const engine::ClusterStatus& status) {
    if (status.stalled().empty()) looks_.clear();
    looks_.push_back({status.allocated_bytes(), status.cpu_ns()});
    if (looks_.size() <= kLooksUntilStalled) return false;
    const Look first = looks_.front();
    looks_.pop_front();
    return status.allocated_bytes() < first.allocated_bytes + kProgressBytes &&
           status.cpu_ns() < first.cpu_ns + kProgressCpuNs;
  }

 private:
  struct Look {
    uint64_t allocated_bytes;
    uint64_t cpu_ns;
  };
  std::deque<Look> looks_;
};

// Empty if the engine no longer has the cluster.
engine::ClusterStatus StatusOfReplay(EngineLink& engine, uint64_t cluster) {
  engine::Request request;
  request.mutable_read_status()->add_clusters(cluster);
  const engine::Reply reply = engine.Call(std::move(request)).value_or(engine::Reply());
  return reply.status().clusters().empty() ? engine::ClusterStatus() : reply.status().clusters(0);
}

}  // namespace

std::shared_ptr<const void> StalledReplays::Watch(LoadedCluster& scratch, Purpose purpose) {
  const auto over = std::make_shared<bool>(false);
  Spawn([this, &scratch, purpose, over, engine = scratch.engine(), id = scratch.engine_id()] {
    StalledLooks looks;
    for (Sleep(kLookForStallEvery); !*over; Sleep(kLookForStallEvery)) {
      const engine::ClusterStatus status = StatusOfReplay(*engine, id);
      if (*over) return;
      if (!looks.Add(status)) {
        recoveries_.erase(&scratch);
      } else if (purpose == Purpose::kRecovery) {
        recoveries_[&scratch] = status.stalled();
      } else {
        return scratch.End(Refuse(v1::Error::BUDGET_EXCEEDED,
                                  "the replay does not fit in memory or on the disk: {}",
                                  status.stalled()));
      }
    }
  });
  return {nullptr, [this, &scratch, over](const void*) {
            *over = true;
            recoveries_.erase(&scratch);
          }};
}

absl::Status StalledReplays::CheckRecoveries() const {
  if (recoveries_.empty()) return absl::OkStatus();
  return absl::UnavailableError("a recovery on its host is stalled: " +
                                recoveries_.begin()->second);
}

}  // namespace coppice
