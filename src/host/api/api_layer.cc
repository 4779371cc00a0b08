#include "host/api/api_layer.h"

#include "host/api/api.h"
#include "host/api/authorize.h"
#include "host/api/task_upkeep.h"
#include "host/rpc/timings.h"

namespace coppice {

namespace {

using namespace std::chrono_literals;

constexpr auto kExpireEvery = 250ms;
constexpr auto kExpiryIsHeldUpAfter = 4 * kExpireEvery;

}  // namespace

ApiLayer::ApiLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, TransferLayer& transfer,
                   RecoveryLayer& recovery, ColdLayer& cold, PlacementLayer& placement,
                   FleetLayer& fleet, const Reach& reach, std::filesystem::path uploads,
                   uint64_t memory_bytes, std::function<void(Counters&)> add_counters)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      transfer_(transfer),
      recovery_(recovery),
      cold_(cold),
      placement_(placement),
      fleet_(fleet),
      reach_(reach),
      uploads_(std::move(uploads)),
      memory_bytes_(memory_bytes),
      add_counters_(std::move(add_counters)) {}

void ApiLayer::StartJobs(Jobs& jobs) {
  jobs.Every("pausing the timeouts of streams", api::kPauseStreamsEvery,
             [this] { api::PauseStreamTimeouts(for_inputs, *cluster_.engine); });
  jobs.Every("expiry", kExpireEvery, [this] { return PruneExpired(); });
  jobs.Every("ending the leases of backups", 1s, [this] { copy_leases.Sweep(); });
  jobs.Every("ending the calls of revoked users", 1s, [this] {
    if (server_ == nullptr) return;
    server_->RecheckUsers([this](const UserId& user) {
      return rpc_.journal.Read(
          [&](const tree::Tree& tree) { return api::CheckCredential(tree, user); });
    });
  });
  jobs.Every("sweeping tasks", 1s, [this, place = Rounds::Place()]() mutable {
    return api::SweepTasks(for_inputs, place);
  });
  jobs.Every("dating requests", timings().retention / 20,
             [this] { api::StampRequestRevisions(for_inputs); });
  jobs.Every("verifying earlier drains", 1s,
             [this] { return api::VerifyEarlierDrains(for_drains); });
}

// It waits in every queue that a renewal waits in: for the loop, a slot and a journal's thread.
absl::Status ApiLayer::PruneExpired() {
  const auto slot = background_writes.Take();
  RETURN_IF_ERROR(WithEtcd([&] { return rpc_.journal.PruneExpired(); }).status());
  if (rpc_.has_room_for_calls()) renewable_at_ = WallClock::now();
  return absl::OkStatus();
}

bool ApiLayer::CanServeRenewals() const {
  return WallClock::now() < renewable_at_.load() + kExpiryIsHeldUpAfter;
}

}  // namespace coppice
