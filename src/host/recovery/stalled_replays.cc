#include "host/recovery/stalled_replays.h"

#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kLookForStallEvery{500};
constexpr int kLooksUntilStalled = 20;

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
    uint64_t seen_ns = 0;
    int looks = 0;
    for (Sleep(kLookForStallEvery); !*over; Sleep(kLookForStallEvery)) {
      const engine::ClusterStatus status = StatusOfReplay(*engine, id);
      if (*over) return;
      const uint64_t instant_ns = status.position().instant_ns();
      const bool has_moved = std::exchange(seen_ns, instant_ns) != instant_ns;
      looks = has_moved || status.stalled().empty() ? 0 : looks + 1;
      if (looks < kLooksUntilStalled) {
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
