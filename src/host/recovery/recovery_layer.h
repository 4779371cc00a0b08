#pragma once

#include "host/recovery/lost_clusters.h"
#include "host/recovery/page_digests.h"
#include "host/recovery/pauses.h"
#include "host/recovery/store_maintenance.h"
#include "host/recovery/unloader.h"
#include "host/transfer/transfer_layer.h"

namespace coppice {

// The host's clusters, and all that saves them and brings them back.
class RecoveryLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  ClusterLayer& cluster_;
  TransferLayer& transfer_;
  const std::filesystem::path dir_;
  const uint64_t memory_bytes_;

 public:
  RecoveryLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, TransferLayer& transfer,
                std::filesystem::path dir, uint64_t memory_bytes);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  // These follow the journal, and do not wait.
  void OnChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after);
  void StartNewGroups(std::span<const tree::NodeChange> changes);

  // Replays a cut that another host needs, or whose checkpoint is lost, and saves it.
  absl::Status Recompute(const tree::ClusterId& id, const tree::Position& position,
                         const Replayer::StillWanted& still_wanted);

  RecordedFrames frames{rpc_.journal, rpc_.peers, memory_bytes_ / 64};
  Replayer replayer{rpc_.journal, blobs_.storage, transfer_.replicas, cluster_.recorder, frames};
  Quarantine quarantine{rpc_.journal, dir_ / "crashes"};
  UnrecordedClusters unrecorded{rpc_.journal};
  ClusterTable cluster_table;
  Checkpointer checkpointer{rpc_.journal, blobs_.storage, blobs_.replicator, cluster_.recorder,
                            replayer,     cluster_table,  transfer_.replicas};
  PageDigester digester{rpc_.journal, cluster_table};
  Environments environments{rpc_.journal, blobs_.storage, blobs_.copies, blobs_.replicator,
                            cluster_.recorder};
  NotesFile notes{rpc_.journal, dir_ / "journal-notes"};
  LostClusters lost_clusters{rpc_.journal, rpc_.peers,    blobs_.storage, blobs_.replicator,
                             replayer,     cluster_table, notes};
  StoreMaintenance maintenance;
  Pauses pauses{rpc_.journal, cluster_.recorder, cluster_table};
  // The layer that has the object store sets this.
  ArchiveCluster archive = [](const tree::ClusterId&) { return false; };

 private:
  absl::Status UnloadDue();
  absl::Status TakeDueCheckpoints();
};

}  // namespace coppice
