#pragma once

#include <map>
#include <set>
#include <string>

#include "host/placement/peer_loads.h"
#include "host/recovery/checkpointer.h"
#include "host/transfer/base_cuts.h"
#include "host/transfer/blob_service.h"
#include "tree/checkpoint_index.h"

namespace coppice {

// How many times over a cluster has passed the point where it should have a standby. `cpu_seconds`
// is what it has used since its last, which for a cluster in use should not pass `limit_seconds`.
double StandbyUrgency(const tree::ClusterId& id, double cpu_seconds, bool in_use,
                      double limit_seconds);

// Keeps a recent cut of each busy cluster on the disk of its heir, so that little is left to replay
// if this host is lost, and nothing to fetch.
//
// A standby replaces nothing: the journal keeps the checkpoint and the inputs that lead to it. So,
// unlike a checkpoint, it needs only one copy. That goes straight from this host's memory.
// Few are ever used, so the heir stores the diff that it is sent, and applies it only to recover.
class Standbys {
 public:
  // A host earns one every few seconds, and most of the time that each takes is spent waiting.
  static constexpr size_t kMaxUnderWay = 6;

  Standbys(tree::CheckpointIndex& journal, PeerHealth& health, AsyncStore& storage,
           Replicator& replicator, BlobService& blob_service, const BaseCuts& base_cuts,
           Recorder& recorder, ClusterTable& cluster_table, Checkpointer& checkpointer,
           const PeerLoads& peer_loads)
      : journal_(journal),
        health_(health),
        storage_(storage),
        replicator_(replicator),
        blob_service_(blob_service),
        base_cuts_(base_cuts),
        recorder_(recorder),
        cluster_table_(cluster_table),
        checkpointer_(checkpointer),
        peer_loads_(peer_loads) {}

  // Starts sending those that are most needed. It does not wait for them.
  absl::Status SendDue(EngineLink& engine, double limit_seconds);

  struct Sent {
    tree::Standby record;
    uint64_t bytes = 0;
  };
  // Sends one to `host` whether or not it is due, and no other becomes due meanwhile. It takes as
  // long as the cluster's pages do.
  absl::StatusOr<Sent> SendNow(const LoadedClusterPtr& cluster, const std::string& host);
  // The same for a given cut of the cluster, which may have stopped. The journal must have the
  // cut's position. DATA_LOSS if this host has lost one of its pages. Only one that nobody waits
  // for has a `limit`.
  absl::StatusOr<Sent> SendCut(const tree::Life& life, const LoadedCut& cut,
                               const std::string& heir, WallClock::duration limit = {});

  // Starts sending a cut that a recovery has reached, if the cluster is this host's and none of its
  // standbys is under way. It does not wait.
  void SaveProgress(const tree::Life& life, LoadedCut cut);

  uint64_t sent() const { return sent_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  struct Transfer {
    LoadedClusterPtr cluster;
    std::string heir;
  };

  // Nothing unless the heir has the environment.
  std::optional<engine::Share::Diff> PlanDiff(const tree::ClusterId& id,
                                              const std::vector<std::string>& bases,
                                              const std::string& heir);
  std::vector<Transfer> MostDue(std::span<const LoadedClusterPtr> clusters,
                                const ClusterStatuses& statuses, double limit_seconds);
  absl::StatusOr<Sent> Send(const Transfer& transfer, WallClock::duration limit);

  tree::CheckpointIndex& journal_;
  PeerHealth& health_;
  AsyncStore& storage_;
  Replicator& replicator_;
  BlobService& blob_service_;
  const BaseCuts& base_cuts_;
  Recorder& recorder_;
  ClusterTable& cluster_table_;
  Checkpointer& checkpointer_;
  const PeerLoads& peer_loads_;

  std::multiset<tree::ClusterId> under_way_;
  uint64_t sent_ = 0;
  uint64_t sent_bytes_ = 0;
  Rounds::Place place_;
};

}  // namespace coppice
