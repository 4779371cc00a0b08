#include "host/host.h"

#include <spdlog/spdlog.h>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/not_found.h"
#include "base/watchdog.h"
#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/tasks.h"
#include "host/blobs/holders.h"
#include "host/fleet/handover.h"
#include "host/recovery/unloader.h"
#include "tree/protocol.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// So that a job that keeps failing, or an engine that keeps crashing, does not spin.
constexpr auto kRestAfterFailure = 2s;
constexpr auto kSignalsApart = 300ms;  // When all the hosts are told to stop.
constexpr auto kShortestEngineLife = 200ms;
constexpr auto kSpillOutputEvery = 100ms;
constexpr auto kLongestRenewal = 30s;
// On a host that always has a replay, each later one would otherwise be longer than the last.
constexpr auto kStandbysYieldFor = 10s;

}  // namespace

Host::Host(HostOptions host_options, tree::Journal& tree_journal, Peers& host_peers,
           std::unique_ptr<Store> store)
    : options(std::move(host_options)),
      uploads(options.dir / "uploads"),
      journal(tree_journal),
      peers(host_peers),
      storage(std::move(store), journal, peers, [this] { maintenance.AwaitRoom(engine); }),
      recorder(journal, storage, replicator),
      replayer(journal, storage, replicas, recorder, frames),
      cluster_table(
          journal, replayer, quarantine, engine, [this] { return maintenance.Scrub().ok(); },
          std::bind_front(&Checkpointer::TakeAt, &checkpointer)),
      checkpointer(journal, storage, replicator, recorder, replayer, cluster_table, replicas),
      environments(journal, storage, copies, replicator, recorder),
      maintenance(journal, storage, copies, replicator, replicas, environments, checkpointer,
                  cluster_table, [this](const tree::ClusterId& id, const tree::Position& position) {
                    return Recompute(id, position, [this] { return !stopping_; });
                  }) {}

absl::Status Host::Start() {
  std::error_code ignored;
  std::filesystem::remove_all(uploads, ignored);
  RETURN_IF_ERROR(StartEngine());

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
    return Blocking([this] { return journal.EvictOutdatedHosts(); });
  });
  RunPeriodically("connecting", 1s, [this] {
    peers.ConnectAhead();
    return absl::OkStatus();
  });
  RunPeriodically("expiry", 250ms,
                  [this] { return Blocking([&] { return journal.PruneExpired(); }).status(); });
  MeasureDisk().IgnoreError();
  RunPeriodically("measuring the disk", 250ms, [this] { return MeasureDisk(); });
  RunPeriodically("checkpointing", 500ms, [this] { return TakeDueCheckpoints(); });
  RunPeriodically("unloading", 5s,
                  [this] { return UnloadUnused(journal, cluster_table, checkpointer, storage); });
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
  RunPeriodically("garbage collection", 1s,
                  [this] { return maintenance.CollectIfDue(std::shared_ptr(engine)); });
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
  return absl::OkStatus();
}

void Host::HandOver() {
  if (peers.Others().empty()) return;
  reservations.Close();
  Sleep(kSignalsApart);  // Hosts that were told to stop at the same time are then refusing too.
  // A cluster's memory here may be the only whole copy of its checkpoint.
  if (!maintenance.RepairBeforeStopping().ok()) return;
  HandOverClusters(journal, router, cluster_table, load_monitor, migration_source);
}

absl::Status Host::Stop() {
  stopping_ = true;
  reservations.Close();
  const WallClock::time_point began = WallClock::now();
  absl::Status status = [&] {
    const auto turn = last_checkpoints_.Take("stop");
    absl::Status taken = checkpointer.StopAndTakeAll();
    // What is in RAM may be the last copy of a checkpoint that seemed to need no writing.
    absl::Status repaired = maintenance.RepairBeforeStopping();
    for (int tries = 0; absl::IsUnavailable(repaired); ++tries) {
      if (tries % 10 == 0) {
        spdlog::error("process {} {}, and stops once that is saved. If it is killed, {}", getpid(),
                      kHasLastCopy, std::string(repaired.message()));
      }
      Sleep(std::chrono::seconds(1));
      repaired = maintenance.RepairBeforeStopping();
      if (repaired.ok()) taken = checkpointer.StopAndTakeAll();
    }
    taken.Update(repaired);
    return taken;
  }();
  // If the whole fleet is stopping, the hosts before this one still need it for their copies.
  std::vector<std::string> others = journal.Read(
      [&](const tree::Tree& tree) { return holders::ForCopiesOf(tree, options.name); });
  std::erase(others, options.name);
  std::ranges::reverse(others);
  others.resize(std::min(others.size(), journal.Read(holders::Wanted)));
  if (!others.empty()) Sleep(began + kSignalsApart - WallClock::now());
  InParallel(others.size(), [&](size_t i) {
    peers.Call(others[i], &PeerStub::AsyncAwaitCheckpoints, {}, {}).IgnoreError();
  });
  return status;
}

void Host::AwaitCheckpoints() { const auto turn = last_checkpoints_.Take("stop"); }

// Saving it brings back every page that the engine expects to find elsewhere.
absl::Status Host::Recompute(const tree::ClusterId& id, const tree::Position& position,
                             const Replayer::StillWanted& still_wanted) {
  const AsyncStore::Hold hold = storage.TakeHold();
  ASSIGN_OR_RETURN(const LoadedCut cut,
                   replayer.Reach(std::shared_ptr(engine), {.cluster = id,
                                                            .until = position,
                                                            .still_wanted = still_wanted,
                                                            .for_descendants = true}));
  return Save(cut, /*background=*/false).status();
}

void Host::OnChanges(std::span<const tree::NodeChange> changes) {
  events.AddChanges(changes);
  for (const tree::NodeChange& change : changes) {
    recorder.OnChange(change);
    OnChange(change.before, change.after);
  }
  StartNewGroups(changes);
}

// This host's own forks and creates are in the table before the journal has them.
void Host::StartNewGroups(std::span<const tree::NodeChange> changes) {
  std::map<std::string, std::vector<tree::ClusterId>> groups;
  for (const auto& change : changes) {
    const std::optional<tree::Node>& node = change.after;
    if (change.before || !node || node->owner() != options.name || node->epoch() != 1) continue;
    if (!node->parent_id().empty()) groups[node->group_id()].push_back(node->id());
  }
  for (const auto& [group, ids] : groups) cluster_table.StartGroup(ids);
}

void Host::OnChange(const std::optional<tree::Node>& before,
                    const std::optional<tree::Node>& after) {
  load_monitor.OnChange(before, after);
  preload_sender.OnChange(before, after);
  if (before && (!after || after->pruned() || after->owner() != before->owner())) {
    fork_queue.NoteDeparture(before->id());
  }
  if (after && after->owner() == options.name) {
    reservations.NoteArrival();
    if (before && before->owner() != options.name) migration_target.NoteArrival(after->id());
  }
  if (before && after && before->epoch() != after->epoch() && before->owner() == options.name) {
    cluster_table.Remove(
        before->id(), absl::UnavailableError(
                          fmt::format("cluster {} has moved to {}", after->id(), after->owner())));
  }
  // Another host may have decided that, while it replayed the cluster's past for a client.
  if (after && !after->settings().quarantined().empty() &&
      cluster_table.Find(after->id()) != nullptr) {
    cluster_table.Remove(after->id(), absl::UnavailableError("the cluster is being quarantined"));
  }
  if (before && !after) replayer.ForgetCluster(before->id());  // A restore may use its id again.
  if (!before || before->pruned() || (after && !after->pruned())) return;
  cluster_table.Remove(before->id(),
                       ClusterNotFound(fmt::format("cluster {} was pruned", before->id())));
  maintenance.NoteGarbage();
}

absl::Status Host::StartEngine() {
  engine_started_ = WallClock::now();
  EngineProcess::Options engine_options;
  engine_options.store = &storage.fleet();
  engine_options.budget_bytes = options.memory_bytes;
  engine_options.threads = options.threads;
  ASSIGN_OR_RETURN(engine, EngineLink::Start(std::move(engine_options),
                                             std::bind_front(&Host::OnEngineExit, this)));
  return absl::OkStatus();
}

// Every loaded cluster has ended with it. They are recovered as after a restart.
void Host::OnEngineExit(const absl::Status& why, const tree::ClusterId& culprit) {
  spdlog::error("the engine stopped{}: {}", culprit.empty() ? "" : " while running " + culprit,
                why.ToString());
  ++engine_exits;
  events.Add("engine stopped", culprit, options.name, std::string(why.message()));
  if (!culprit.empty()) quarantine.Blame(culprit, why);
  maintenance.NoteGarbage();
  Spawn([this] {
    Sleep(engine_started_ + kShortestEngineLife - WallClock::now());
    for (absl::Status status; !(status = StartEngine()).ok(); Sleep(kRestAfterFailure)) {
      spdlog::error("cannot start an engine: {}", status.ToString());
    }
  });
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

// An Exec with no targets does nothing, on a host of any release, but counts as a call for its id.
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
