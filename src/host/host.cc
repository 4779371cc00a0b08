#include "host/host.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "host/fleet/handover.h"
#include "host/rpc/patience.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// So that an engine that cannot start does not spin.
constexpr auto kRestAfterFailedStart = 2s;
constexpr auto kSignalsApart = 300ms;  // When all the hosts are told to stop.
constexpr auto kShortestEngineLife = 200ms;
// A host whose disk stays hung soon loses its clusters anyway, and they then wait for a replay.
constexpr auto kDiskGivenUpAfter = 10s;
// At a stop. `coppice down` may only just have started etcd again.
constexpr auto kEtcdGivenUpAfter = 20s;

// Repeats `save` for as long as it is Unavailable, and says in the log why the host stays.
absl::Status StayUntilSaved(absl::FunctionRef<absl::Status()> save) {
  for (int tries = 0;; ++tries, Sleep(1s)) {
    absl::Status saved = save();
    if (!absl::IsUnavailable(saved)) return saved;
    if (tries % 10 != 0) continue;
    spdlog::error("process {} {}, and stops once that is saved. If it is killed, {}", getpid(),
                  kHasLastCopy, std::string(saved.message()));
  }
}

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
                  cluster_table, lost_prunes, later_checkpoints,
                  [this](const tree::ClusterId& id, const tree::Position& position) {
                    return Recompute(id, position, [this] { return !stopping_; });
                  }) {}

absl::Status Host::Start() {
  std::error_code ignored;
  std::filesystem::remove_all(uploads, ignored);
  storage.fleet().MendWith([this](std::span<const Hash> hashes) {
    engine::Request request;
    request.mutable_peek()->set_hashes(std::string(HashesBytes(hashes)));
    const engine::Reply reply = OnLoop([&] {
      return std::shared_ptr(engine)->Call(std::move(request)).value_or(engine::Reply());
    });
    return std::vector(reply.peeked().blobs().begin(), reply.peeked().blobs().end());
  });
  RETURN_IF_ERROR(StartEngine());
  // With other hosts it must hear from those first, and a job does it.
  if (journal.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; })) {
    lost_prunes.Repeat().IgnoreError();
  }
  StartJobs();
  return absl::OkStatus();
}

void Host::HandOver() {
  if (peers.Others().empty()) return;
  reservations.Close();
  Sleep(kSignalsApart);  // Hosts that were told to stop at the same time are then refusing too.
  // A cluster's memory here may be the only whole copy of its checkpoint.
  const absl::Status repaired =
      WhileDiskAnswers(kDiskGivenUpAfter, [this] { return maintenance.RepairBeforeStopping(); });
  if (!repaired.ok() && !absl::IsDeadlineExceeded(repaired)) return;
  HandOverClusters(journal, router, cluster_table, load_monitor, migration_source);
}

absl::Status Host::Stop() {
  stopping_ = true;
  reservations.Close();
  const WallClock::time_point began = WallClock::now();
  absl::Status status = [&] {
    const auto turn = last_checkpoints_.Take("stop");
    // A write that was on its way when etcd went has no outcome until etcd is back.
    const auto take_all = [this] {
      WallClock::time_point healthy_at = WallClock::now();
      const auto health = [&] {
        const absl::Status now = journal.Health();
        if (now.ok()) healthy_at = WallClock::now();
        return WallClock::now() < healthy_at + kEtcdGivenUpAfter ? absl::OkStatus() : now;
      };
      return WhileHealthy(health, [this] { return checkpointer.StopAndTakeAll(); });
    };
    absl::Status taken = take_all();
    // What is in RAM may be the last copy of a checkpoint that seemed to need no writing.
    int tries = 0;
    const absl::Status repaired = StayUntilSaved([&] {
      ++tries;
      return maintenance.RepairBeforeStopping();
    });
    if (repaired.ok() && tries > 1) taken = take_all();
    taken.Update(repaired);
    return taken;
  }();
  // If the whole fleet is stopping, any other host may still need this one for pages or copies.
  const std::vector<std::string> others = peers.Others();
  if (!others.empty()) Sleep(began + kSignalsApart - WallClock::now());
  InParallel(others.size(), [&](size_t i) {
    peers.Call(others[i], &PeerStub::AsyncAwaitCheckpoints, {}, {}).IgnoreError();
  });
  RescueLastCopies();  // Other hosts may have adopted some meanwhile.
  return status;
}

void Host::RescueLastCopies() {
  StayUntilSaved([this] { return maintenance.Rescue(options.dir / "rescued"); }).IgnoreError();
}

void Host::AwaitCheckpoints() { const auto turn = last_checkpoints_.Take("stop"); }

// Saving it brings back every page that the engine expects to find elsewhere.
absl::Status Host::Recompute(const tree::ClusterId& id, const tree::Position& position,
                             const Replayer::StillWanted& still_wanted) {
  const auto find = [&](const tree::Tree& tree) { return tree::LifeWithCutAt(tree, id, position); };
  ASSIGN_OR_RETURN(const tree::Life life, journal.Read(find));
  const AsyncStore::Hold hold = storage.TakeHold();
  ASSIGN_OR_RETURN(const LoadedCut cut,
                   replayer.Reach(std::shared_ptr(engine), {.life = life,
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
    if (before && before->owner() != options.name) {
      migration_target.NoteArrival(after->id(), before->owner());
    }
  }
  // One that is still open has been adopted, so this host is deposed, and ends in RescueLastCopies.
  const auto may_need_rescue = [&] {
    return cluster_table.Find(before->id()) != nullptr && maintenance.HasMetDamage();
  };
  if (before && after && before->epoch() != after->epoch() && before->owner() == options.name &&
      !may_need_rescue()) {
    cluster_table.Remove(
        before->id(), absl::UnavailableError(
                          fmt::format("cluster {} has moved to {}", after->id(), after->owner())));
  }
  // Another host may have decided that, while it replayed the cluster's past for a client.
  if (after && !after->settings().quarantined().empty() &&
      cluster_table.Find(after->id()) != nullptr) {
    cluster_table.Remove(after->id(), absl::UnavailableError("the cluster is being quarantined"));
  }
  if (before && !after) replayer.ForgetCluster(tree::LifeOf(*before));
  if (!before || before->pruned() || (after && !after->pruned())) return;
  if (const LoadedClusterPtr open = cluster_table.Find(before->id());
      open != nullptr && open->life().number == tree::LifeOf(*before).number) {
    maintenance.SecureDescendants(*open, ClusterTable::WasPruned(before->id()));
  }
  cluster_table.RemovePruned(tree::LifeOf(*before));
  maintenance.NoteGarbage();
}

absl::Status Host::RescueStored(const tree::ClusterId& id, const tree::Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks, replayer.LoadTasks(checkpoint));
  return maintenance.RescueStored(id, checkpoint, tasks, options.dir / "rescued");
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
    for (absl::Status status; !(status = StartEngine()).ok(); Sleep(kRestAfterFailedStart)) {
      spdlog::error("cannot start an engine: {}", status.ToString());
    }
  });
}

}  // namespace coppice
