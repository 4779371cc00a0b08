#pragma once

#include <atomic>

#include "host/api/copy_leases.h"
#include "host/api/event_log.h"
#include "host/api/parts.h"
#include "host/cold/cold_layer.h"
#include "host/fleet/fleet_layer.h"
#include "host/rpc/reply_memory.h"
#include "host/rpc/stream_slots.h"

namespace coppice {

// The API's handlers, and what they share. routes.cc connects each to its call.
class ApiLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;
  TransferLayer& transfer_;
  RecoveryLayer& recovery_;
  ColdLayer& cold_;
  PlacementLayer& placement_;
  FleetLayer& fleet_;
  const Reach& reach_;
  const std::filesystem::path uploads_;
  const uint64_t memory_bytes_;
  const std::function<void(Counters&)> add_counters_;

 public:
  ApiLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, TransferLayer& transfer,
           RecoveryLayer& recovery, ColdLayer& cold, PlacementLayer& placement, FleetLayer& fleet,
           const Reach& reach, std::filesystem::path uploads, uint64_t memory_bytes,
           std::function<void(Counters&)> add_counters);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;

  // Whether a request to renew a time to live would have got through just now. Any thread.
  bool CanServeRenewals() const;

  CopyLeases copy_leases{blobs_.copies};
  EventLog events{rpc_.journal.revision()};

  KeyedMutex requests;  // By request id.
  KeyedMutex streams;   // By task and direction.
  ReplyMemory reply_memory{memory_bytes_};
  // For the replies that it passes on or gathers. Whoever has room here waits for room in other
  // hosts' `reply_memory`, so if the two were one, two hosts could wait for each other.
  ReplyMemory relay_memory{memory_bytes_};
  size_t open_cancels = 0;  // Cancel calls that it is serving.
  // Each of these holds a spare thread and some memory for long.
  StreamSlots exports{8};
  StreamSlots creates{16};
  Semaphore large_imports{1};
  // At most 32 prunes and updates run at once, sharing one etcd transaction. Others wait as fibers,
  // leaving the journal's threads to forks.
  Semaphore background_writes{32};
  RightOfWay settings_order;
  // A fork takes a few ms, unless it is waiting for a slow host.
  Batcher<api::PreparedFork> single_forks{tree::kMaxForksTogether, std::chrono::milliseconds(50)};

  // What the API's handlers are given.
  const api::TreeParts for_tree{rpc_.journal,      rpc_.peers,     rpc_.router, requests,
                                background_writes, settings_order, cold_.thawer};
  const api::ClusterParts for_clusters{
      for_tree,           recovery_.cluster_table, cluster_.recorder,     recovery_.replayer,
      recovery_.digester, blobs_.storage,          recovery_.maintenance, reach_};
  const api::RecordingParts for_recordings{for_clusters, blobs_.replicator, copy_leases};
  const api::ForkParts for_forks{for_clusters,
                                 placement_.load_monitor,
                                 placement_.fork_queue,
                                 placement_.fork_admission,
                                 fleet_.preload_sender,
                                 fleet_.migration_source,
                                 recovery_.checkpointer,
                                 rpc_.calls,
                                 single_forks};
  const api::InputParts for_inputs{for_clusters, recovery_.pauses, cluster_.waiting_clients,
                                   reply_memory, relay_memory,     streams,
                                   rpc_.calls,   open_cancels,     rpc_.is_stopping};
  const api::StateParts for_state{for_clusters,     placement_.load_monitor,
                                  transfer_.offers, recovery_.checkpointer,
                                  blobs_.copies,    copy_leases,
                                  exports};
  const api::CreateParts for_creates{
      for_clusters,      cluster_.engine,   recovery_.environments,  recovery_.checkpointer,
      blobs_.replicator, placement_.placer, placement_.load_monitor, creates,
      large_imports,     uploads_};
  const api::DrainParts for_drains{
      for_tree,          recovery_.cluster_table, placement_.load_monitor, fleet_.migration_source,
      blobs_.replicator, recovery_.maintenance};
  const api::ReportParts for_reports{for_tree,
                                     cluster_.engine,
                                     recovery_.cluster_table,
                                     blobs_.storage,
                                     placement_.load_monitor,
                                     fleet_.failure_detector,
                                     rpc_.calls,
                                     placement_.disk_free_bytes,
                                     add_counters_};
  const api::CheckParts for_checks{for_clusters, cluster_.engine, cold_.objects};

 private:
  absl::Status PruneExpired();

  std::atomic<WallClock::time_point> renewable_at_;
  RpcServer* server_ = nullptr;  // Once it serves.
};

}  // namespace coppice
