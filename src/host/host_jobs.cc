// The daemon's background jobs, and how often each runs.

#include <spdlog/spdlog.h>

#include "base/fault_point.h"
#include "base/watchdog.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/tasks.h"
#include "host/fleet/handover.h"
#include "host/host.h"
#include "host/recovery/unloader.h"
#include "tree/protocol.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr auto kRestAfterFailure = 2s;  // So that a job that keeps failing does not spin.
constexpr auto kSpillOutputEvery = 100ms;
constexpr auto kLongestRenewal = 30s;
constexpr auto kExcuseStreamsEvery = 100ms;
// Longer than an excuse lasts, so that a clock moves however slow a stream's calls are.
constexpr auto kJournalIsHeldUpAfter = 500ms;
constexpr auto kRefusedClientsReturnWithin = 2s;
constexpr auto kExpireEvery = 250ms;
constexpr auto kExpiryIsHeldUpAfter = 4 * kExpireEvery;
// On a host that always has a replay, each later one would otherwise be longer than the last.
constexpr auto kStandbysYieldFor = 10s;

}  // namespace

void Host::StartJobs() {
  // Also while the host stops, which a hung engine would put off for ever.
  Spawn([this] {
    for (;; Sleep(kLookForHangsEvery)) engine->KillIfHung();
  });
  // Likewise, since a host that stops may first have to replay.
  Spawn([this] {
    const auto limits = HeldOutput::Limits::ForBudget(options.memory_bytes);
    for (absl::Status last;; Sleep(kSpillOutputEvery)) {
      const absl::Status status = HeldOutput::OfThisProcess().Spill(storage.store(), limits);
      if (!status.ok() && status.code() != last.code()) {
        spdlog::warn("tasks' output stays in memory: {}", std::string(status.message()));
      }
      last = status;
    }
  });
  RunPeriodically("recovery", 250ms, [this] {
    cluster_table.RecoverTheRest();
    return absl::OkStatus();
  });
  RunPeriodically("watching the next host", 0ms, [this] {
    failure_detector.Look();
    return absl::OkStatus();
  });
  RunPeriodically("expelling silent hosts", Suspicions::kLookEvery, [this] {
    failure_detector.ExpelOverdue();
    return absl::OkStatus();
  });
  RunPeriodically("failover", 100ms, [this] { return failover.AdoptOrphans(); });
  RunPeriodically("evicting outdated hosts", 100ms, [this] {
    if (journal.Read(tree::OutdatedHosts).empty()) return absl::OkStatus();
    return WithEtcd([this] { return journal.EvictOutdatedHosts(); });
  });
  RunPeriodically("connecting", 1s, [this] {
    peers.ConnectAhead();
    return absl::OkStatus();
  });
  RunPeriodically("excusing streams", kExcuseStreamsEvery, [this] {
    ExcuseHeldUpStreams();
    return absl::OkStatus();
  });
  RunPeriodically("expiry", kExpireEvery, [this] { return PruneExpired(); });
  RunPeriodically("repeating lost prunes", 250ms, [this] { return lost_prunes.Repeat(); });
  RunPeriodically("rescuing later checkpoints", 250ms,
                  [this] { return later_checkpoints.Rescue(); });
  RunPeriodically("noting prunes", 500ms, [this] { return lost_prunes.Save(); });
  MeasureDisk().IgnoreError();
  RunPeriodically("measuring the disk", 250ms, [this] { return MeasureDisk(); });
  RunPeriodically("checkpointing", 500ms, [this] { return TakeDueCheckpoints(); });
  RunPeriodically("completing checkpoints", 2s,
                  [this] { return checkpointer.CompleteShortOnes(); });
  RunPeriodically("unloading", 5s, [this] {
    return UnloadUnused(journal, cluster_table, checkpointer, storage, maintenance);
  });
  RunPeriodically("digesting pages", 250ms, [this] { return digester.RecordDue(); });
  RunPeriodically("recording digests of forks", 100ms, [this] { return digester.RecordOrigins(); });
  replayer.OnProgress(std::bind_front(&Standbys::SaveProgress, &standbys));
  RunPeriodically("sending standbys", 500ms, [this, no_replay_at = WallClock::now()]() mutable {
    // Each cluster that is adopted needs a new one, but those still being replayed come first.
    if (replayer.queue().empty()) {
      no_replay_at = WallClock::now();
    } else if (WallClock::now() < no_replay_at + kStandbysYieldFor) {
      return absl::OkStatus();
    }
    return standbys.SendDue(*std::shared_ptr(engine), options.standby_every_cpu_seconds);
  });
  RunPeriodically("sending frames", 500ms, [this] {
    frames.Sweep();
    return frames.Send(*std::shared_ptr(engine), cluster_table.AllOpen());
  });
  RunPeriodically("warming", 250ms,
                  [this] { return preload_sender.SendDue(*std::shared_ptr(engine)); });
  if (!BugPlanted("host.no_settling_of_pauses")) {
    RunPeriodically("settling pauses", 1s, [this] { return pauses.SettleTheRest(); });
  }
  RunPeriodically("measuring the load", 500ms, [this] {
    return load_monitor.Measure(*std::shared_ptr(engine),
                                storage.fleet().traffic().inherited_bytes);
  });
  RunPeriodically("reading peers' loads", 500ms, [this] {
    peer_loads.AskSome();
    return absl::OkStatus();
  });
  RunPeriodically("telling of waiting forks", 0ms, [this] {
    fork_queue.ShareWhenDue();
    return absl::OkStatus();
  });
  if (options.rebalance) {
    RunPeriodically("rebalancing", 250ms, [this] {
      rebalancer.MoveDue();
      return absl::OkStatus();
    });
  }
  if (!UnsuitedClusters(journal).empty()) {
    RunPeriodically("handing over clusters that need another processor", 1s,
                    [this] { return HandOverUnsuited(journal, migration_source); });
  }
  RunPeriodically("forgetting moves that were given up", 1s, [this] {
    migration_target.Sweep();
    return absl::OkStatus();
  });
  RunPeriodically("ending the leases of backups", 1s, [this] {
    copy_leases.Sweep();
    return absl::OkStatus();
  });
  RunPeriodically("sweeping tasks", 1s, [this] { return SweepTasks(); });
  RunPeriodically("dating requests", TaskLog::Retention() / 20, [this] {
    DateRequests();
    return absl::OkStatus();
  });
  if (!BugPlanted("host.no_collection_job")) {
    RunPeriodically("garbage collection", 1s,
                    [this] { return maintenance.CollectIfDue(std::shared_ptr(engine)); });
  }
  RunPeriodically("making room on the disk", 250ms,
                  [this] { return maintenance.MakeRoom(std::shared_ptr(engine)); });
  RunPeriodically("reading the store", 500ms, [this] {
    maintenance.Recheck();
    return storage.store().Doubt();
  });
  RunPeriodically("storing fetched pages", 500ms, [this] {
    offers.Sweep();
    blob_service.Sweep();
    replicas.Sweep();
    return Blocking([&] { return storage.fleet().Flush(); });
  });
  RunPeriodically("keeping base cuts open", 1s, [this] {
    base_cuts.Tend(std::shared_ptr(engine));
    return absl::OkStatus();
  });
  RunPeriodically("fetching environments", 500ms, [this] { return spreader.FetchDue(); });
  RunPeriodically("replication", 500ms, [this] { return replicator.RepairIfDue(); });
  RunPeriodically("verifying earlier drains", 1s,
                  [this] { return api::VerifyEarlierDrains(for_drains); });
  if (!BugPlanted("host.no_repair_job")) {
    RunPeriodically("repair", 1s, [this] { return maintenance.RepairIfNeeded(); });
  }
}

void Host::RunPeriodically(std::string name, WallClock::duration rest,
                           std::function<absl::Status()> job) {
  Spawn([this, name = std::move(name), rest, job = std::move(job)] {
    for (absl::Status last; !stopping_; Sleep(last.ok() ? rest : kRestAfterFailure)) {
      const absl::Status status = job();
      if (!status.ok() && status.code() != last.code()) {
        spdlog::warn("{} failed, and will be tried again: {}", name, std::string(status.message()));
        events.Add("warning", "", options.name, name + ": " + std::string(status.message()));
      }
      last = status;
    }
  });
}

// It waits in every queue that a renewal waits in: for the loop, a slot and a journal's thread.
absl::Status Host::PruneExpired() {
  const auto slot = background_writes.Take();
  RETURN_IF_ERROR(WithEtcd([&] { return journal.PruneExpired(); }).status());
  if (has_room_for_calls()) renewable_at_ = WallClock::now();
  return absl::OkStatus();
}

bool Host::CanServeRenewals() const {
  return WallClock::now() < renewable_at_.load() + kExpiryIsHeldUpAfter;
}

absl::Status Host::MeasureDisk() {
  const std::filesystem::path folder = options.dir / "store";
  std::error_code error;
  LoadMonitor::Disk disk{.collections = maintenance.collections()};
  disk_free_bytes = Blocking([&] {
    disk.free_bytes = storage.store().FreeBytes();
    return std::filesystem::space(folder, error).available;
  });
  disk.held_bytes = storage.store().usage().disk_bytes;
  load_monitor.NoteDisk(disk);
  return absl::ErrnoToStatus(error.value(), folder.string());
}

absl::Status Host::TakeDueCheckpoints() {
  for (bool more = true; more && !stopping_;) {
    ASSIGN_OR_RETURN(more, checkpointer.TakeMostDue(*engine));
  }
  return absl::OkStatus();
}

// An Exec with no targets does nothing, but counts as a call for its id.
void Host::Renew(const WaitingClients::Renewal& renewal) {
  std::set<std::string> owners;
  journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : renewal.clusters) {
      const tree::Node* node = tree.Find(id);
      if (node != nullptr && !node->pruned()) owners.insert(node->owner());
    }
  });
  owners.erase(options.name);
  v1::ExecRequest reminder;
  reminder.set_request_id(renewal.request_id);
  for (const std::string& owner : owners) {
    Spawn([this, owner, reminder] {
      peers.Call(owner, &ApiStub::AsyncExec, reminder, {.limit = kLongestRenewal}).IgnoreError();
    });
  }
}

// A failure only puts off the time at which those requests can be forgotten.
void Host::DateRequests() {
  std::vector<std::pair<LoadedClusterPtr, uint64_t>> undated;
  for (const LoadedClusterPtr& cluster : cluster_table.AllOpen()) {
    const TaskLog& log = cluster->tasks();
    if (log.HasUndatedRequests()) undated.emplace_back(cluster, log.changes());
  }
  if (undated.empty() || !journal.Health().ok() || !recorder.Sync().ok()) return;
  const int64_t revision = journal.latest_revision();
  for (const auto& [cluster, changes] : undated) cluster->tasks().DateRequests(changes, revision);
}

void Host::ExcuseHeldUpStreams() {
  const bool is_refusing = !journal.Health().ok();
  const auto waiting = recorder.ListHeldUpStreams(kJournalIsHeldUpAfter);
  if (!is_refusing && waiting.empty()) return;
  const WallClock::duration held_up =
      is_refusing ? kRefusedClientsReturnWithin : 3 * kExcuseStreamsEvery;
  engine::Request request;
  request.mutable_control()->set_streams_held_up_ns(held_up / 1ns);
  for (const LoadedClusterPtr& cluster : cluster_table.AllOpen()) {
    if (is_refusing ? cluster->tasks().has_running() : waiting.contains(cluster.get()))
      cluster->Tell(engine::Control::RUN_UNCHANGED, *request.mutable_control());
  }
  if (!request.control().clusters().empty()) engine->Tell(std::move(request));
}

absl::Status Host::SweepTasks() {
  // No client can wait for its task while the journal is out of reach, so that time does not count.
  if (!journal.Health().ok()) return absl::OkStatus();
  for (const WaitingClients::Renewal& renewal : waiting_clients.Sweep()) Renew(renewal);
  const auto is_asked_for = std::bind_front(&WaitingClients::IsAskedFor, &waiting_clients);
  std::vector<Recorder::Delivery> cancels;
  for (const LoadedClusterPtr& cluster : cluster_table.AllOpen()) {
    for (const auto& task : cluster->tasks().Sweep(is_asked_for)) {
      const std::string key = cluster->tasks().RequestOf(task->record);
      if (waiting_clients.Has(api::RequestIdOfTask(key))) continue;
      Input& cancel = cancels.emplace_back(cluster).input;
      cancel.set_machine(task->record.machine());
      cancel.mutable_cancel()->set_command(task->record.command());
      cancel.mutable_cancel()->mutable_cancellation()->set_abandoned(true);
    }
    api::TendStreamDeadlines(for_clusters, cluster).IgnoreError();  // It may have left.
    cluster->ReportCharge();
  }
  if (cancels.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(recorder.Give(std::move(cancels)).status());
  return recorder.Sync();
}

}  // namespace coppice
