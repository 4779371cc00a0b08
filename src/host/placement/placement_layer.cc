#include "host/placement/placement_layer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/open_file.h"
#include "host/rpc/patience.h"

namespace coppice {

namespace {

using namespace std::chrono_literals;

// A host that keeps crashing never lives long enough to fail five checks.
constexpr auto kSickAfterCrashFor = 30s;

absl::Status WriteAndSync(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(file.WriteAt(0, std::array<std::byte, 1>{}));
  return file.Sync();
}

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
                               TransferLayer& transfer, RecoveryLayer& recovery,
                               PlacementOptions options)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      transfer_(transfer),
      recovery_(recovery),
      options_(std::move(options)) {}

void PlacementLayer::StartJobs(Jobs& jobs) {
  MeasureDisk().IgnoreError();
  jobs.Every("measuring the disk", 250ms, [this] { return MeasureDisk(); });
  jobs.Every("measuring the load", 500ms, [this] {
    return load_monitor.Measure(*std::shared_ptr(cluster_.engine),
                                blobs_.storage.fleet().traffic().inherited_bytes);
  });
  jobs.Every("charging users", 2s, [this] { return Recharge(); });
  jobs.Every("reading peers' loads", 500ms, [this] { peer_loads.AskSome(); });
  jobs.Every("telling of waiting forks", 0ms, [this] { fork_queue.ShareWhenDue(); });
  jobs.Every("sharing its diagnosis", 250ms, [this] { ShareDiagnosis(); });
  if (!options_.checkups) return;
  if (options_.has_just_crashed) {
    diagnosis_.Declare(Sickness::kRestarts, kSickAfterCrashFor, WallClock::now());
  }
  jobs.Every("checking its CPU", 0ms, [this] { checkups_.CheckCpu(); });
  jobs.Every("checking its link", 0ms, [this] { checkups_.CheckLink(); });
  jobs.Every("checking its disk", 0ms, [this] { checkups_.CheckDisk(); });
}

absl::Status PlacementLayer::Recharge() {
  const std::map<tree::ClusterId, tree::Charge> due = load_monitor.recharges().Due();
  return due.empty() ? absl::OkStatus() : WithEtcd([&] { return rpc_.journal.Recharge(due); });
}

void PlacementLayer::ShareDiagnosis() {
  const std::optional<Sickness> sickness = load_monitor.sickness();
  peer_loads.NoteOwnHealth(sickness.has_value());
  if (std::exchange(logged_sickness_, sickness) == sickness) return;
  if (sickness) {
    spdlog::warn("this host is sick: {}. See `coppice doctor`", NameOf(*sickness));
  } else {
    spdlog::info("this host is well again");
  }
}

Checkups::Surroundings PlacementLayer::SurroundingsOfCheckups() {
  return {.witnesses = [this] { return peer_loads.Witnesses(); },
          .echoes =
              [this](const std::string& host, size_t bytes, WallClock::duration limit) {
                return rpc_.peers.Answers(host, limit, bytes);
              },
          // A disk that is full or fails is reported by the store.
          .sync_disk =
              [this] {
                Blocking([&] { return WriteAndSync(options_.dir / "checkup"); }).IgnoreError();
              },
          .stolen_part = [this] { return load_monitor.stolen_part(); }};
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
  counters["waiting_millicores"] = std::llround(1000 * fork_queue.WantedCores());
  counters["other_fork_queues"] = fork_queue.CountOtherQueues();
}

void PlacementLayer::OnChange(const std::optional<tree::Node>& before,
                              const std::optional<tree::Node>& after) {
  load_monitor.OnChange(before, after);
  if (before && (!after || after->pruned() || after->owner() != before->owner())) {
    fork_queue.NoteDeparture(before->id());
  }
  fork_queue.ReconsiderOrder();
  if (after && after->owner() == rpc_.journal.host().name()) reservations.NoteArrival();
}

ForkBursts::Surroundings PlacementLayer::SurroundingsOfBursts() {
  const auto count_here = [this](const ForkBursts::Fork& fork) -> std::shared_ptr<const void> {
    // Only its CPU counts. A claim on memory or the disk could get another fork refused.
    AdmissionRequest waiting;
    waiting.each.set_cores(DemandOfNew(fork.like, *fork.expected, fork.paused).cores());
    auto promise =
        load_monitor.Promise(waiting, fork.paused ? 0 : fork.like.machines_size(), fork.count);
    return std::make_shared<decltype(promise)>(std::move(promise));
  };
  return {.could_all_stay = [this](const auto& fork) { return placer.AdmitsAllHere(fork); },
          .would_all_stay = [this](const auto& fork) { return placer.WouldAllStay(fork); },
          .count_here = count_here,
          .ask_others = [this] { return peer_loads.AskAgain(CapacitySearch::kPromptly); }};
}

absl::Status PlacementLayer::MeasureDisk() {
  const std::filesystem::path store_dir = options_.dir / "store";
  std::error_code error;
  LoadMonitor::Disk disk{.collections = recovery_.maintenance.collections()};
  disk_free_bytes = Blocking([&] {
    disk.free_bytes = blobs_.storage.store().FreeBytes();
    return std::filesystem::space(store_dir, error).available;
  });
  disk.held_bytes = blobs_.storage.store().usage().disk_bytes;
  load_monitor.NoteDisk(disk);
  return absl::ErrnoToStatus(error.value(), store_dir.string());
}

}  // namespace coppice
