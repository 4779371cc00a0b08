#include "host/host.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/invariant.h"
#include "host/fleet/handover.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr char kUploadsFolder[] = "uploads";
// So that an engine that cannot start does not spin.
constexpr auto kRestAfterFailedStart = 2s;
constexpr auto kSignalsApart = 300ms;  // When all the hosts are told to stop.
constexpr auto kShortestEngineLife = 200ms;

// Whether the host's last process began to serve within a minute, and did not stop cleanly.
bool HasJustCrashed(const std::filesystem::path& dir) {
  std::error_code absent;
  const auto began = std::filesystem::last_write_time(dir / kRunningMark, absent);
  return !absent && std::chrono::abs(std::chrono::file_clock::now() - began) < 1min;
}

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

Host::Host(HostOptions host_options, tree::Journal& journal, Peers& peers,
           std::unique_ptr<Store> store, std::unique_ptr<Bucket> objects)
    : options(std::move(host_options)),
      rpc(journal, peers),
      blobs(rpc, std::move(store), [this] { recovery.maintenance.AwaitRoom(cluster.engine); }),
      cluster(rpc, blobs, options.memory_bytes),
      outside(rpc, blobs, cluster, Reach::Parse(options.outside).value()),
      transfer(
          rpc, blobs, cluster, options.memory_bytes,
          [this](const tree::ClusterId& id, const tree::Position& position) {
            return recovery.checkpointer.BasesFor(id, position);
          },
          std::bind_front(&RecoveryLayer::Recompute, &recovery)),
      recovery(rpc, blobs, cluster, transfer, options.dir, options.memory_bytes),
      cold(rpc, blobs, recovery, std::move(objects)),
      placement(rpc, blobs, cluster, transfer, recovery,
                {.dir = options.dir,
                 .overcommit = options.overcommit,
                 .checkups = options.checkups,
                 .has_just_crashed = HasJustCrashed(options.dir)}),
      fleet(rpc, blobs, cluster, transfer, recovery, placement,
            {.warm_hosts = options.warm_hosts,
             .rebalance = options.rebalance,
             .standby_every_cpu_seconds = options.standby_every_cpu_seconds}),
      api(rpc, blobs, cluster, transfer, recovery, cold, placement, fleet, outside.reach(),
          options.dir / kUploadsFolder, options.memory_bytes,
          [this](Counters& counters) {
            for (Layer* layer : layers_) layer->AddCounters(counters);
          }),
      operations(rpc, api),
      jobs_(rpc.is_stopping) {}

absl::Status Host::Start() {
  INVARIANT(IsOnLoop() && cluster.engine == nullptr);
  std::error_code ignored;
  std::filesystem::remove_all(options.dir / kUploadsFolder, ignored);
  blobs.storage.fleet().MendWith([this](std::span<const Hash> hashes) {
    engine::Request request;
    request.mutable_peek()->set_hashes(std::string(HashesBytes(hashes)));
    const engine::Reply reply = OnLoop([&] {
      return std::shared_ptr(cluster.engine)->Call(std::move(request)).value_or(engine::Reply());
    });
    return std::vector(reply.peeked().blobs().begin(), reply.peeked().blobs().end());
  });
  RETURN_IF_ERROR(StartEngine());
  // With other hosts it must hear from those first, and a job does it.
  if (rpc.journal.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; })) {
    recovery.lost_clusters.RepeatPrunes();
  }
  for (Layer* layer : layers_) layer->StartJobs(jobs_);
  return absl::OkStatus();
}

void Host::Serve(RpcServer& server) {
  INVARIANT(IsOnLoop() && cluster.engine != nullptr);
  for (Layer* layer : layers_) layer->Serve(server);
  server.Serve(&RpcServer::PeerService::RequestAwaitCheckpoints, [this](const peer::Done&, Call&) {
    needs_peers_no_more_.Await([this] { return !needs_peers_to_stop_; });
    return peer::Done();
  });
}

void Host::BeginStopping() {
  needs_peers_to_stop_ = true;
  placement.reservations.Close();
}

void Host::HandOver() {
  BeginStopping();
  is_leaving_ = true;
  // Clusters can move meanwhile. No copy is counted until this has succeeded.
  Spawn([this] {
    while (!blobs.leaver.RecordLeaving().ok()) Sleep(kHealthCheckEvery);
  });
  if (!MayHandOver(rpc.journal)) return;
  Sleep(kSignalsApart);  // Hosts that were told to stop at the same time are then refusing too.
  // A cluster's memory here may be the only whole copy of its checkpoint. If this fails to mend it,
  // that cluster's move is refused, and the others go on.
  WhileDiskAnswers(timings().handover_skips_disk, [this] {
    return recovery.maintenance.RepairBeforeStopping();
  }).IgnoreError();
  HandOverClusters(rpc.journal, etcd_patience_, rpc.router, recovery.cluster_table,
                   placement.load_monitor, fleet.migration_source);
}

absl::Status Host::TakeLastCheckpoints() {
  // A write that was on its way when etcd went has no outcome until etcd is back.
  const auto take_all = [this] {
    return WhileHealthy([this] { return etcd_patience_.Check(); },
                        [this] { return recovery.checkpointer.StopAndTakeAll(); });
  };
  absl::Status taken = take_all();
  // What is in RAM may be the last copy of a checkpoint that seemed to need no writing.
  int tries = 0;
  const absl::Status repaired = StayUntilSaved([&] {
    ++tries;
    return recovery.maintenance.RepairBeforeStopping();
  });
  if (repaired.ok() && tries > 1) taken = take_all();
  taken.Update(repaired);
  return taken;
}

Stopped Host::Stop() {
  rpc.is_stopping = true;
  BeginStopping();
  const WallClock::time_point began = WallClock::now();
  const absl::Status taken =
      WithContext(TakeLastCheckpoints(), "the next start will need a replay");
  if (!taken.ok()) spdlog::error("{}", std::string(taken.message()));
  if (is_leaving_) blobs.leaver.CopyAhead();
  AwaitOthersCheckpoints(began);
  RescueLastCopies();  // Other hosts may have adopted some meanwhile.
  Stopped stopped = is_leaving_ ? LeaveDisk() : Stopped{.why_disk_is_needed = "it had SIGINT"};
  if (!taken.ok()) stopped.failure = taken;
  return stopped;
}

// If the whole fleet is stopping, any other host may still need this one for pages or copies.
void Host::AwaitOthersCheckpoints(WallClock::time_point stopping_since) {
  needs_peers_to_stop_ = false;
  needs_peers_no_more_.Notify();
  const std::vector<std::string> others = rpc.peers.Others();
  if (!others.empty()) Sleep(stopping_since + kSignalsApart - WallClock::now());
  InParallel(others.size(), [&](size_t i) {
    rpc.peers.Call(others[i], &PeerStub::AsyncAwaitCheckpoints, {}, {}).IgnoreError();
  });
}

Stopped Host::LeaveDisk() {
  const Leaver::Verdict verdict = blobs.leaver.Finish(etcd_patience_);
  Stopped stopped{.why_disk_is_needed = verdict.why};
  if (verdict.disk == Leaver::Verdict::Disk::kWasRefused) {
    stopped.failure = absl::UnavailableError(verdict.why);
  }
  if (verdict.disk != Leaver::Verdict::Disk::kMayGo) return stopped;
  const absl::Status holds_no_lead = CheckHoldsNoLead();
  if (!holds_no_lead.ok()) return {.why_disk_is_needed = std::string(holds_no_lead.message())};
  return {.why_disk_is_needed = std::nullopt};
}

absl::Status Host::CheckHoldsNoLead() {
  RETURN_IF_ERROR(WhileDiskAnswers(timings().handover_skips_disk, [this] {
    return WhileJournalAnswers(rpc.journal, [this] { return recovery.notes.ReadLeads().status(); });
  }));
  const auto is_here = [this](const std::string& root) {
    return blobs.storage.store().Lists(HashFromBytes(root).value_or(kHoleHash));
  };
  if (std::ranges::none_of(recovery.notes.Roots(), is_here)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "it has a checkpoint that the journal lacks, from which a cluster may come back");
}

void Host::RescueLastCopies() {
  StayUntilSaved([this] { return recovery.maintenance.Rescue(); }).IgnoreError();
}

void Host::OnChanges(std::span<const tree::NodeChange> changes) {
  INVARIANT(IsOnLoop());
  api.events.AddChanges(changes);
  for (const tree::NodeChange& change : changes) {
    cluster.recorder.OnChange(change);
    transfer.OnChange(change.after);
    placement.OnChange(change.before, change.after);
    fleet.OnChange(change.before, change.after);
    recovery.OnChange(change.before, change.after);
  }
  recovery.StartNewGroups(changes);
}

absl::Status Host::StartEngine() {
  engine_started_ = WallClock::now();
  EngineProcess::Options engine_options;
  engine_options.store = &blobs.storage.fleet();
  engine_options.budget_bytes = options.memory_bytes;
  engine_options.threads = options.threads;
  ASSIGN_OR_RETURN(cluster.engine, EngineLink::Start(std::move(engine_options),
                                                     std::bind_front(&Host::OnEngineExit, this)));
  cluster.engine->on_held_requests = std::bind_front(&OutsideLayer::AnswerUnserved, &outside);
  return absl::OkStatus();
}

// Every loaded cluster has ended with it. They are recovered as after a restart.
void Host::OnEngineExit(const absl::Status& why, const tree::ClusterId& culprit) {
  spdlog::error("the engine stopped{}: {}", culprit.empty() ? "" : " while running " + culprit,
                why.ToString());
  ++cluster.engine_exits;
  if (!culprit.empty()) recovery.quarantine.Blame(culprit, why);
  recovery.maintenance.NoteGarbage();
  Spawn([this] {
    Sleep(engine_started_ + kShortestEngineLife - WallClock::now());
    for (absl::Status status; !(status = StartEngine()).ok(); Sleep(kRestAfterFailedStart)) {
      spdlog::error("cannot start an engine: {}", status.ToString());
    }
  });
}

}  // namespace coppice
