#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "host/api/copy_leases.h"
#include "host/api/event_log.h"
#include "host/api/parts.h"
#include "host/blobs/environment_spreader.h"
#include "host/cluster/waiting_clients.h"
#include "host/fleet/failover.h"
#include "host/fleet/failure_detector.h"
#include "host/fleet/migration_target.h"
#include "host/fleet/preload_sender.h"
#include "host/fleet/rebalancer.h"
#include "host/fleet/standbys.h"
#include "host/operations/parts.h"
#include "host/options.h"
#include "host/placement/fork_admission.h"
#include "host/recovery/page_digests.h"
#include "host/recovery/pauses.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/calls.h"
#include "host/rpc/reply_memory.h"
#include "host/rpc/stream_slots.h"
#include "host/transfer/blob_service.h"
#include "host/transfer/offer_surroundings.h"
#include "host/transfer/replica_surroundings.h"
#include "tree/journal.h"

namespace coppice {

// Builds the daemon's parts and joins them. A part is given those before it, and reaches a later
// one only through a callback. They belong to the loop, and last as long as the process.
class Host {
 public:
  Host(HostOptions options, tree::Journal& journal, Peers& peers, std::unique_ptr<Store> store);

  // Starts the engine and the background work.
  absl::Status Start();
  // Follows the journal.
  void OnChanges(std::span<const tree::NodeChange> changes);
  // Takes no more clusters, and moves those that it has to other hosts, as far as they have room.
  void HandOver();
  // Checkpoints every cluster, so that the next start needs no replay.
  absl::Status Stop();
  // For a host that is about to end. Waits until no cluster has its last copy in this one's RAM.
  void RescueLastCopies();
  bool is_stopping() const { return stopping_; }
  // Waits, if this host is doing that.
  void AwaitCheckpoints();
  // Whether a request to renew a time to live would have got through just now. Any thread.
  bool CanServeRenewals() const;

  const HostOptions options;
  const std::filesystem::path uploads;

  tree::Journal& journal;
  Peers& peers;
  AsyncStore storage;
  // Replaced if it crashes, so keep a copy across a wait.
  std::shared_ptr<EngineLink> engine;
  LocalReplicas copies{journal, peers, storage};
  Replicator replicator{journal, peers, storage, copies};
  EnvironmentSpreader spreader{journal, storage, copies};
  Clock clock;
  BaseCuts base_cuts{journal, storage};
  OfferSurroundings offer_surroundings{
      journal,   peers,  storage,
      base_cuts, engine, std::bind_front(&Checkpointer::BasesFor, &checkpointer)};
  CutOffers offers{clock, offer_surroundings};
  ReplicaSurroundings replica_surroundings{
      journal, peers, storage, base_cuts, engine, std::bind_front(&Host::Recompute, this)};
  CutReplicas replicas{clock, replica_surroundings, options.memory_bytes};
  BlobService blob_service{storage, engine, offers, replicas};
  Recorder recorder;
  RecordedFrames frames{journal, peers, options.memory_bytes / 64};
  Replayer replayer;
  Quarantine quarantine{journal, options.dir / "crashes"};
  ClusterTable cluster_table;
  Checkpointer checkpointer;
  PageDigester digester{journal, cluster_table};
  Environments environments;
  LostPrunes lost_prunes{journal, options.dir / "pruned",
                         [this](const tree::ClusterId& id) { return maintenance.FindDataOf(id); }};
  LaterCheckpoints later_checkpoints{
      journal, storage, options.dir / "latest-checkpoints",
      [this](const tree::ClusterId& id) { return maintenance.FindDataOf(id); },
      std::bind_front(&Host::RescueStored, this)};
  StoreMaintenance maintenance;
  Router router{journal, peers};
  Pauses pauses{journal, recorder, cluster_table};
  LoadMonitor load_monitor{journal, cluster_table, options.overcommit};
  Reservations reservations{journal, engine, router, cluster_table, load_monitor};
  PeerLoads peer_loads{journal, peers};
  GroupPlacer placer{journal, peers, router, load_monitor, peer_loads, reservations};
  ForkQueue fork_queue{journal, peers};
  ForkAdmission fork_admission{fork_queue, placer};
  Standbys standbys{journal,   peers.health(), storage,       replicator,   blob_service,
                    base_cuts, recorder,       cluster_table, checkpointer, peer_loads};
  PreloadSender preload_sender{journal,       peers,        offers, storage.link(),
                               cluster_table, load_monitor, placer, options.warm_hosts};
  MigrationTarget migration_target{journal,       engine,       router,      replayer,
                                   cluster_table, load_monitor, reservations};
  MigrationSource migration_source{journal,      peers,  recorder, replayer,   cluster_table,
                                   load_monitor, placer, standbys, maintenance};
  Rebalancer rebalancer{journal, peers, load_monitor, peer_loads, migration_source};
  SpeculativeReplay speculation{journal, peers, replayer, cluster_table, engine};
  FailureDetector failure_detector{journal, peers, router, peer_loads, speculation};
  Failover failover{journal, peers, placer, speculation};
  CopyLeases copy_leases{copies};
  EventLog events{journal.revision()};
  Calls calls;
  ClusterSeries cluster_series;
  // Whether it is letting its lease lapse, so that other hosts take its clusters.
  std::function<bool()> is_stuck = [] { return false; };
  // Whether the server would take one more call from any client.
  std::function<bool()> has_room_for_calls = [] { return true; };
  uint64_t engine_exits = 0;
  uint64_t disk_free_bytes = 0;  // As of a moment ago, since asking may block.

  KeyedMutex requests;  // By request id.
  KeyedMutex streams;   // By task and direction.
  WaitingClients waiting_clients;
  ReplyMemory reply_memory{options.memory_bytes};
  // For the replies that it passes on or gathers. Whoever has room here waits for room in other
  // hosts' `reply_memory`, so if the two were one, two hosts could wait for each other.
  ReplyMemory relay_memory{options.memory_bytes};
  size_t open_cancels = 0;  // Cancel calls that it is serving.
  // Each of these holds a spare thread and some memory for long.
  StreamSlots exports{8};
  StreamSlots creates{16};
  Semaphore large_imports{1};
  Semaphore pages{4};
  // At most 32 prunes and updates run at once, sharing one etcd transaction. Others wait as fibers,
  // leaving the journal's threads to forks.
  Semaphore background_writes{32};
  RightOfWay settings_order;

  // What the API's handlers are given.
  const api::TreeParts for_tree{journal,           peers,         router, requests,
                                background_writes, settings_order};
  const api::ClusterParts for_clusters{for_tree, cluster_table, recorder,   replayer,
                                       digester, storage,       maintenance};
  const api::ForkParts for_forks{for_clusters,   load_monitor,     fork_queue,   fork_admission,
                                 preload_sender, migration_source, checkpointer, calls};
  const api::InputParts for_inputs{for_clusters, pauses,       waiting_clients,
                                   reply_memory, relay_memory, streams,
                                   calls,        open_cancels, stopping_};
  const api::StateParts for_state{for_clusters, load_monitor, offers, checkpointer,
                                  copies,       copy_leases,  exports};
  const api::CreateParts for_creates{for_clusters, engine,  environments,  replicator,
                                     placer,       creates, large_imports, uploads};
  const api::DrainParts for_drains{for_tree,         cluster_table, load_monitor,
                                   migration_source, replicator,    maintenance};
  const api::ReportParts for_reports{
      for_tree, engine,          cluster_table,
      storage,  load_monitor,    failure_detector,
      calls,    disk_free_bytes, std::bind_front(&Host::AddCounters, this)};
  const api::CheckParts for_checks{for_clusters, engine};
  const SiteParts for_site{for_reports, for_state, cluster_series, pages};

 private:
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);
  void StartNewGroups(std::span<const tree::NodeChange> changes);
  absl::Status StartEngine();
  absl::Status RescueStored(const tree::ClusterId& id, const tree::Checkpoint& checkpoint);
  void OnEngineExit(const absl::Status& why, const tree::ClusterId& culprit);
  absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                         const Replayer::StillWanted& still_wanted);

  // host_counters.cc
  void AddCounters(api::Counters& counters);

  // host_jobs.cc
  void StartJobs();
  // Does a job for ever, and logs when it begins to fail.
  void RunPeriodically(std::string name, WallClock::duration rest,
                       std::function<absl::Status()> job);
  absl::Status PruneExpired();
  absl::Status MeasureDisk();
  // Streams wait for the journal, so its outages must not count towards their tasks' timeouts.
  void ExcuseHeldUpStreams();
  absl::Status TakeDueCheckpoints();
  // Tells the other owners of a request's clusters that its client is still waiting.
  void Renew(const WaitingClients::Renewal& renewal);
  absl::Status SweepTasks();
  void DateRequests();

  WallClock::time_point engine_started_;
  std::atomic<WallClock::time_point> renewable_at_;
  bool stopping_ = false;
  KeyedMutex last_checkpoints_;
};

}  // namespace coppice
