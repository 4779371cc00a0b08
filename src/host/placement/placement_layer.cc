#include "host/placement/placement_layer.h"

#include <fstream>

namespace coppice {

namespace {

using namespace std::chrono_literals;

// What the kernel could give to any program without swapping. Zero if it does not say.
uint64_t MachineAvailableBytes() {
  std::ifstream words("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; words >> word;) {
    if (word == "MemAvailable:" && words >> kib) break;
  }
  return kib * 1024;
}

}  // namespace

PlacementLayer::PlacementLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster,
                               RecoveryLayer& recovery, std::filesystem::path store_dir,
                               double overcommit)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      recovery_(recovery),
      store_dir_(std::move(store_dir)),
      overcommit_(overcommit) {}

void PlacementLayer::StartJobs(Jobs& jobs) {
  MeasureDisk().IgnoreError();
  jobs.Every("measuring the disk", 250ms, [this] { return MeasureDisk(); });
  jobs.Every("measuring the load", 500ms, [this] {
    return load_monitor.Measure(*std::shared_ptr(cluster_.engine),
                                blobs_.storage.fleet().traffic().inherited_bytes);
  });
  jobs.Every("reading peers' loads", 500ms, [this] { peer_loads.AskSome(); });
  jobs.Every("telling of waiting forks", 0ms, [this] { fork_queue.ShareWhenDue(); });
}

void PlacementLayer::Serve(RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestReserve, [this](const peer::ReserveRequest& request, Call&) {
    return reservations.Reserve(request);
  });
  server.Serve(&Service::RequestReadLoad,
               [this](const peer::Done&, Call&) { return load_monitor.report(); });
  server.Serve(&Service::RequestShareWaitingForks, [this](const peer::WaitingForks& theirs, Call&) {
    return fork_queue.Exchange(theirs);
  });
  server.Serve(&Service::RequestRelease, [this](const peer::ReleaseRequest& request, Call&) {
    reservations.Release(request.first_cluster());
    return peer::Done();
  });
  server.Serve(&Service::RequestProlong, [this](const peer::ReleaseRequest& request, Call&) {
    reservations.Prolong(request.first_cluster());
    return peer::Done();
  });
}

void PlacementLayer::AddCounters(Counters& counters) {
  const CpuBalance balance = load_monitor.balance();
  counters["claimed_millicores"] =
      std::llround(1000 * balance.claimed_cores * (1 + balance.overhead));
  counters["overhead_millicores"] = std::llround(1000 * balance.claimed_cores * balance.overhead);
  counters["claimable_millicores"] = std::llround(1000 * balance.capacity_cores);
  const peer::Headroom headroom = load_monitor.headroom();
  counters["claimed_disk_bytes"] = std::llround(std::max(ClaimedDiskBytes(headroom), 0.0));
  counters["claimable_disk_bytes"] = static_cast<uint64_t>(headroom.free_disk_bytes());
  counters["machine_available_bytes"] = MachineAvailableBytes();
  counters["waiting_forks"] = fork_queue.size();
  counters["other_fork_queues"] = fork_queue.CountOtherQueues();
}

void PlacementLayer::OnChange(const std::optional<tree::Node>& before,
                              const std::optional<tree::Node>& after) {
  load_monitor.OnChange(before, after);
  if (before && (!after || after->pruned() || after->owner() != before->owner())) {
    fork_queue.NoteDeparture(before->id());
  }
  if (after && after->owner() == rpc_.journal.host().name()) reservations.NoteArrival();
}

absl::Status PlacementLayer::MeasureDisk() {
  std::error_code error;
  LoadMonitor::Disk disk{.collections = recovery_.maintenance.collections()};
  disk_free_bytes = Blocking([&] {
    disk.free_bytes = blobs_.storage.store().FreeBytes();
    return std::filesystem::space(store_dir_, error).available;
  });
  disk.held_bytes = blobs_.storage.store().usage().disk_bytes;
  load_monitor.NoteDisk(disk);
  return absl::ErrnoToStatus(error.value(), store_dir_.string());
}

}  // namespace coppice
