#include "host/fleet/fleet_layer.h"

#include "host/fleet/handover.h"
#include "tree/protocol.h"

namespace coppice {

namespace {

using namespace std::chrono_literals;

// On a host that always has a replay, each later one would otherwise be longer than the last.
constexpr auto kStandbysYieldFor = 10s;

}  // namespace

FleetLayer::FleetLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster,
                       TransferLayer& transfer, RecoveryLayer& recovery, PlacementLayer& placement,
                       FleetOptions options)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      transfer_(transfer),
      recovery_(recovery),
      placement_(placement),
      options_(options) {}

void FleetLayer::StartJobs(Jobs& jobs) {
  jobs.Every("watching the next host", 0ms, [this] { failure_detector.Look(); });
  jobs.Every("expelling silent hosts", Suspicions::kLookEvery,
             [this] { failure_detector.ExpelOverdue(); });
  jobs.Every("failover", 100ms, [this] { return failover.AdoptOrphans(); });
  jobs.Every("evicting outdated hosts", 100ms, [this] {
    if (rpc_.journal.Read(tree::OutdatedHosts).empty()) return absl::OkStatus();
    return WithEtcd([this] { return rpc_.journal.EvictOutdatedHosts(); });
  });
  recovery_.replayer.OnProgress(std::bind_front(&Standbys::SaveProgress, &standbys));
  jobs.Every("sending standbys", 500ms, [this, no_replay_at = WallClock::now()]() mutable {
    // Each cluster that is adopted needs a new one, but those still being replayed come first.
    if (recovery_.replayer.queue().empty()) {
      no_replay_at = WallClock::now();
    } else if (WallClock::now() < no_replay_at + kStandbysYieldFor) {
      return absl::OkStatus();
    }
    return standbys.SendDue(*std::shared_ptr(cluster_.engine), options_.standby_every_cpu_seconds);
  });
  jobs.Every("warming", 250ms,
             [this] { return preload_sender.SendDue(*std::shared_ptr(cluster_.engine)); });
  if (options_.rebalance) {
    jobs.Every("rebalancing", 250ms, [this] { rebalancer.MoveDue(); });
  }
  if (!UnsuitedClusters(rpc_.journal).empty()) {
    jobs.Every("handing over clusters that need another processor", 1s,
               [this] { return HandOverUnsuited(rpc_.journal, migration_source); });
  }
  jobs.Every("forgetting moves that were given up", 1s, [this] { migration_target.Sweep(); });
}

void FleetLayer::Serve(RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestWarn,
               [this](const peer::Warning& warning, Call&) -> absl::StatusOr<peer::Done> {
                 speculation.Begin(warning);
                 return peer::Done();
               });
  server.Serve(&Service::RequestFollow, [this](const peer::FollowRequest& request, Call& call) {
    return migration_target.Follow(request, call);
  });
}

void FleetLayer::AddCounters(Counters& counters) {
  counters["standbys_sent"] = standbys.sent();
  counters["standby_sent_bytes"] = standbys.sent_bytes();
  counters["clusters_moving"] = migration_source.moving().size();
  counters["moves_out"] = migration_source.counts().moved;
  counters["moves_in"] = migration_target.arrived();
  counters["moves_failed"] = migration_source.counts().failed;
  counters["moves_stopped_and_copied"] = migration_source.counts().stopped_and_copied;
  counters["move_stopped_us"] = migration_source.counts().stopped_us;
  counters["moves_to_rebalance"] = rebalancer.moved();
  counters["speculative_replays"] = speculation.replayed();
  counters["preloads_sent"] = preload_sender.sent();
  counters["preload_sent_bytes"] = preload_sender.sent_bytes();
  counters["hosts_accused"] = failure_detector.accusations();
  counters["hosts_expelled"] = failure_detector.expulsions();
}

void FleetLayer::OnChange(const std::optional<tree::Node>& before,
                          const std::optional<tree::Node>& after) {
  preload_sender.OnChange(before, after);
  if (before && after && before->owner() != rpc_.journal.host().name() &&
      after->owner() == rpc_.journal.host().name()) {
    migration_target.NoteArrival(after->id(), before->owner());
  }
}

}  // namespace coppice
