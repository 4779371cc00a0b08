#include "host/cluster/cluster_layer.h"

#include <spdlog/spdlog.h>

#include "base/watchdog.h"

namespace coppice {

namespace {

using namespace std::chrono_literals;

constexpr auto kSpillOutputEvery = 100ms;

}  // namespace

ClusterLayer::ClusterLayer(RpcLayer& rpc, BlobLayer& blobs, uint64_t memory_bytes)
    : rpc_(rpc), blobs_(blobs), memory_bytes_(memory_bytes) {}

void ClusterLayer::StartJobs(Jobs&) {
  // Also while the host stops, which a hung engine would put off for ever.
  Spawn([this] {
    for (;; Sleep(kLookForHangsEvery)) engine->KillIfHung();
  });
  // Likewise, since a host that stops may first have to replay.
  Spawn([this] {
    const auto limits = HeldOutput::Limits::ForBudget(memory_bytes_);
    for (absl::Status last;; Sleep(kSpillOutputEvery)) {
      const absl::Status status = HeldOutput::OfThisProcess().Spill(blobs_.storage.store(), limits);
      if (!status.ok() && status.code() != last.code()) {
        spdlog::warn("tasks' output stays in memory: {}", std::string(status.message()));
      }
      last = status;
    }
  });
}

void ClusterLayer::AddCounters(Counters& counters) { counters["engine_exits"] = engine_exits; }

}  // namespace coppice
