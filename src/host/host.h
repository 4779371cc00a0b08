#pragma once

#include <filesystem>
#include <memory>

#include "host/api/event_log.h"
#include "host/clusters/page_digests.h"
#include "host/clusters/pauses.h"
#include "host/clusters/waiting_clients.h"
#include "host/fleet/arrivals.h"
#include "host/fleet/failover.h"
#include "host/fleet/failure_detector.h"
#include "host/fleet/fork_queue.h"
#include "host/fleet/rebalancer.h"
#include "host/fleet/seating.h"
#include "host/fleet/standbys.h"
#include "host/fleet/warmer.h"
#include "host/loop/reply_memory.h"
#include "host/loop/stream_slots.h"
#include "host/operations/calls.h"
#include "host/operations/cluster_series.h"
#include "host/run.h"
#include "host/storage/environment_spreader.h"
#include "host/storage/store_keeper.h"

namespace coppice {

// The daemon's parts, each of which uses only those before it. They belong to the loop, and last as
// long as the process.
class Host {
 public:
  Host(HostOptions options, tree::Journal& journal, Peers& peers, std::unique_ptr<Store> store);

  // Starts the engine and the background work.
  absl::Status Start();
  // Follows the journal.
  void OnChanges(std::span<const tree::NodeChange> changes);
  // Checkpoints every cluster, so that the next start needs no replay.
  absl::Status Stop();
  bool is_stopping() const { return stopping_; }
  // Waits, if this host is doing that.
  void AwaitCheckpoints();

  const HostOptions options;
  const std::filesystem::path uploads;

  tree::Journal& journal;
  Peers& peers;
  Storage storage;
  // Replaced if it crashes, so keep a copy across a wait.
  std::shared_ptr<EngineLink> engine;
  Copies copies{journal, peers, storage};
  Replicator replicator{journal, peers, storage, copies};
  EnvironmentSpreader spreader{journal, storage, copies};
  Lender lender{journal, storage, engine, std::bind_front(&Checkpointer::BasesFor, &checkpointer)};
  Preloads preloads{journal, peers, storage, options.memory_bytes};
  Borrower borrower;
  Recorder recorder;
  Replayer replayer;
  Quarantine quarantine{journal, options.dir / "crashes"};
  Residents residents;
  Checkpointer checkpointer;
  PageDigester digester{journal, residents};
  Environments environments;
  StoreKeeper keeper;
  Router router{journal, peers};
  Pauses pauses{journal, recorder, residents};
  Gauge gauge{journal, residents, options.overcommit};
  Reservations reservations{journal, engine, router, residents, gauge};
  Neighbours neighbours{journal, peers};
  Seating seating{journal, peers, router, gauge, neighbours, reservations};
  ForkQueue fork_queue{journal, peers};
  Standbys standbys{journal,  storage,   replicator,   lender,
                    recorder, residents, checkpointer, neighbours};
  Warmer warmer{journal, peers, lender, residents, gauge, seating, options.warm_hosts};
  Arrivals arrivals{journal, engine, router, replayer, residents, gauge, reservations};
  Mover mover{journal, peers, recorder, replayer, residents, gauge, seating, standbys};
  Rebalancer rebalancer{journal, peers, gauge, neighbours, mover};
  Speculation speculation{journal, peers, replayer, residents, engine};
  FailureDetector failure_detector{journal, peers, neighbours, speculation};
  Failover failover{journal, peers, seating, speculation};
  EventLog events{journal.revision()};
  Calls calls;
  ClusterSeries cluster_series;
  // Whether it is letting its lease lapse, so that other hosts take its clusters.
  std::function<bool()> is_stuck = [] { return false; };
  uint64_t engine_exits = 0;
  uint64_t disk_free_bytes = 0;  // As of a moment ago, since asking may block.

  Turns requests;  // By request id.
  Turns streams;   // By task and direction.
  WaitingClients waiting_clients;
  ReplyMemory reply_memory{options.memory_bytes};
  // For the replies that it passes on or gathers. Whoever has room here waits for room in other
  // hosts' `reply_memory`, so if the two were one, two hosts could wait for each other.
  ReplyMemory relay_memory{options.memory_bytes};
  size_t open_cancels = 0;  // Cancel calls that it is serving.
  // Each of these holds a spare thread and some memory for long, and the journal needs threads too.
  StreamSlots exports{8};
  StreamSlots creates{16};
  Slots large_imports{1};
  Slots pages{4};
  // So many share a transaction. The rest wait here, where they hold no thread that a fork needs.
  Slots chores{32};  // Prunes and updates.

 private:
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);
  absl::Status StartEngine();
  void OnEngineExit(const absl::Status& why, const tree::ClusterId& culprit);
  // Does a job for ever, and logs when it begins to fail.
  void Keep(std::string name, WallClock::duration rest, std::function<absl::Status()> job);
  absl::Status MeasureDisk();
  absl::Status TakeDueCheckpoints();
  // Tells the other owners of a request's clusters that its client is still waiting.
  void Renew(const WaitingClients::Renewal& renewal);
  absl::Status SweepTasks();
  absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                         const Replayer::StillWanted& still_wanted);

  WallClock::time_point engine_started_;
  bool stopping_ = false;
  Turns last_checkpoints_;
};

}  // namespace coppice
