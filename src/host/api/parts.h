#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "host/api/counters.h"
#include "host/recovery/cluster_table.h"
#include "host/recovery/page_digests.h"
#include "host/rpc/batcher.h"
#include "host/rpc/fiber_locks.h"
#include "host/rpc/right_of_way.h"
#include "host/rpc/router.h"
#include "tree/journal.h"

namespace coppice {

class Calls;
class Checkpointer;
class CopyLeases;
class CutOffers;
class Environments;
class FailureDetector;
class ForkAdmission;
class ForkQueue;
class GroupPlacer;
class LoadMonitor;
class LocalReplicas;
class MigrationSource;
class ObjectStore;
class Pauses;
class PreloadSender;
class Reach;
class Replicator;
class ReplyMemory;
class StoreMaintenance;
class StreamSlots;
class Thawer;
class WaitingClients;

}  // namespace coppice

// The parts of the daemon that each family of handlers may use. The layers own these and all that
// they refer to, so they last as long as the process.
namespace coppice::api {

struct PreparedFork;

// For calls that any host answers from the tree.
struct TreeParts {
  tree::Journal& journal;
  Peers& peers;
  Router& router;
  KeyedMutex& requests;
  Semaphore& background_writes;
  RightOfWay& settings_order;  // For updates, prunes and moves. The Recorder has that of inputs.
  Thawer& thawer;
};

// For calls that need a cluster on its owner, or its past.
struct ClusterParts : TreeParts {
  ClusterTable& cluster_table;
  Recorder& recorder;
  Replayer& replayer;
  PageDigester& digester;
  AsyncStore& storage;
  StoreMaintenance& maintenance;
  const Reach& reach;
};

struct ForkParts : ClusterParts {
  LoadMonitor& load_monitor;
  ForkQueue& fork_queue;
  ForkAdmission& fork_admission;
  PreloadSender& preload_sender;
  MigrationSource& migration_source;
  Checkpointer& checkpointer;
  Calls& calls;
  Batcher<PreparedFork>& single_forks;
};

// For commands, streams, advances and pauses.
struct InputParts : ClusterParts {
  Pauses& pauses;
  WaitingClients& waiting_clients;
  ReplyMemory& reply_memory;
  ReplyMemory& relay_memory;
  KeyedMutex& streams;
  Calls& calls;
  size_t& open_cancels;
  const bool& is_stopping;
};

// For calls that inspect, compare or save a cluster's state.
struct StateParts : ClusterParts {
  LoadMonitor& load_monitor;
  CutOffers& offers;
  Checkpointer& checkpointer;
  LocalReplicas& copies;
  CopyLeases& copy_leases;
  StreamSlots& exports;
};

// For calls that make a cluster from an environment, an export or a backup.
struct CreateParts : ClusterParts {
  const std::shared_ptr<EngineLink>& engine;
  Environments& environments;
  Checkpointer& checkpointer;
  Replicator& replicator;
  GroupPlacer& placer;
  const LoadMonitor& load_monitor;
  StreamSlots& creates;
  Semaphore& large_imports;
  const std::filesystem::path& uploads;
};

// For calls that copy a recording out of the fleet, or into it.
struct RecordingParts : ClusterParts {
  Replicator& replicator;
  CopyLeases& copy_leases;
};

// For calls that drain or remove a host, or move a cluster.
struct DrainParts : TreeParts {
  ClusterTable& cluster_table;
  LoadMonitor& load_monitor;
  MigrationSource& migration_source;
  Replicator& replicator;
  StoreMaintenance& maintenance;
};

// For the call that reports each host's figures.
struct ReportParts : TreeParts {
  const std::shared_ptr<EngineLink>& engine;
  ClusterTable& cluster_table;
  AsyncStore& storage;
  const LoadMonitor& load_monitor;
  const FailureDetector& failure_detector;
  const Calls& calls;
  const uint64_t& disk_free_bytes;
  std::function<void(Counters&)> add_counters;  // Of all the daemon's parts.
};

// For the call that verifies the store, the engine and the journal.
struct CheckParts : ClusterParts {
  const std::shared_ptr<EngineLink>& engine;
  ObjectStore& objects;
};

}  // namespace coppice::api
