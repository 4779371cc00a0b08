#include "host/recovery/recovery_layer.h"

#include "base/fault_point.h"

namespace coppice {

using namespace std::chrono_literals;

RecoveryLayer::RecoveryLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster,
                             TransferLayer& transfer, std::filesystem::path dir,
                             uint64_t memory_bytes)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      transfer_(transfer),
      dir_(std::move(dir)),
      memory_bytes_(memory_bytes),
      cluster_table(
          rpc_.journal, replayer, quarantine, unrecorded, cluster_.engine,
          std::bind_front(&LostClusters::BringBack, &lost_clusters),
          [this] { return maintenance.Scrub().ok(); },
          std::bind_front(&Checkpointer::TakeAt, &checkpointer)),
      maintenance(rpc_.journal, blobs_.storage, blobs_.copies, blobs_.replicator,
                  transfer_.replicas, environments, checkpointer, cluster_table, notes,
                  [this](const tree::ClusterId& id, const tree::Position& position) {
                    return Recompute(id, position, [this] { return !rpc_.is_stopping; });
                  }) {}

void RecoveryLayer::StartJobs(Jobs& jobs) {
  jobs.Every("recovery", 250ms, [this] { cluster_table.RecoverTheRest(); });
  jobs.Every("letting clusters rest", 500ms, [this] { return cluster_table.LetStoppedOnesRest(); });
  jobs.Every("bringing back lost clusters", 250ms, [this] { return lost_clusters.FollowLeads(); });
  jobs.Every("checkpointing", 500ms, [this] { return TakeDueCheckpoints(); });
  jobs.Every("completing checkpoints", 2s, [this] { return checkpointer.CompleteShortOnes(); });
  jobs.Every("unloading", 5s, [this] { return UnloadDue(); });
  jobs.Every("digesting pages", 250ms, [this] { return digester.RecordDue(); });
  jobs.Every("recording digests of forks", 100ms, [this] { return digester.RecordOrigins(); });
  jobs.Every("sending frames", 500ms, [this, place = Rounds::Place()]() mutable {
    frames.Sweep();
    return frames.Send(*std::shared_ptr(cluster_.engine), cluster_table.NextRound(place));
  });
  if (!BugPlanted("host.no_settling_of_pauses")) {
    jobs.Every("settling pauses", 1s, [this] { return pauses.SettleTheRest(); });
  }
  if (!BugPlanted("host.no_collection_job")) {
    jobs.Every("garbage collection", 1s,
               [this] { return maintenance.CollectIfDue(std::shared_ptr(cluster_.engine)); });
  }
  jobs.Every("making room on the disk", 250ms,
             [this] { return maintenance.MakeRoom(std::shared_ptr(cluster_.engine)); });
  jobs.Every("reading the store", 500ms, [this] {
    maintenance.Recheck();
    return blobs_.storage.store().Doubt();
  });
  if (!BugPlanted("host.no_repair_job")) {
    jobs.Every("repair", 1s, [this] { return maintenance.RepairIfNeeded(); });
  }
}

void RecoveryLayer::Serve(RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestHoldFrames, [this](const peer::FrameBatch& batch, Call&) {
    frames.Hold(batch);
    return peer::Done();
  });
  server.Serve(&Service::RequestReadFrames, [this](const peer::ReadFramesRequest& request, Call&) {
    return frames.Read(request);
  });
  server.Serve(&Service::RequestReadLeads, [this](const peer::Clusters& clusters, Call&) {
    return notes.ReadLeadsAbout({clusters.ids().begin(), clusters.ids().end()});
  });
  server.Serve(&Service::RequestRecover,
               [this](const peer::Clusters& clusters, Call&) -> absl::StatusOr<peer::Done> {
                 for (const tree::ClusterId& id : clusters.ids()) {
                   RETURN_IF_ERROR(cluster_table.Get(id).status());
                 }
                 return peer::Done();
               });
  server.Serve(&Service::RequestKeep,
               [this](const peer::KeepRequest& request, Call& call) -> absl::StatusOr<peer::Kept> {
                 if (request.scrub_first()) RETURN_IF_ERROR(maintenance.Scrub().status());
                 return blobs_.copies.Keep(request, call);
               });
}

void RecoveryLayer::AddCounters(Counters& counters) {
  counters["open_clusters"] = cluster_table.CountOpen();
  counters["resting_clusters"] = cluster_table.resting();
  counters["largest_round_clusters"] = cluster_table.largest_round();
  counters["checkpoints_taken"] = checkpointer.taken();
  counters["checkpoint_sent_bytes"] = checkpointer.sent_bytes();
  counters["digests_recorded"] = digester.recorded();
  counters["notes_written_bytes"] = notes.written_bytes();
  counters["store_collections"] = maintenance.collections();
  counters["store_repairs_owed"] = maintenance.repairs_owed();
  counters["frame_sent_bytes"] = frames.sent_bytes();
  counters["frame_held_bytes"] = frames.held_bytes();
}

void RecoveryLayer::OnChange(const std::optional<tree::Node>& before,
                             const std::optional<tree::Node>& after) {
  if (before) unrecorded.OnChange(*before, after);
  // One that is still open has been adopted, so this host is deposed, and ends in RescueLastCopies.
  const auto may_need_rescue = [&] {
    return cluster_table.Find(before->id()) != nullptr && maintenance.HasMetDamage();
  };
  if (before && after && before->epoch() != after->epoch() &&
      before->owner() == rpc_.journal.host().name() && !may_need_rescue()) {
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

// This host's own forks and creates are in the table before the journal has them.
void RecoveryLayer::StartNewGroups(std::span<const tree::NodeChange> changes) {
  std::map<std::string, std::vector<tree::ClusterId>> groups;
  for (const auto& change : changes) {
    const std::optional<tree::Node>& node = change.after;
    if (change.before || !node || node->owner() != rpc_.journal.host().name() || node->epoch() != 1)
      continue;
    if (!node->parent_id().empty()) groups[node->group_id()].push_back(node->id());
  }
  for (const auto& [group, ids] : groups) cluster_table.StartGroup(ids);
}

// Saving it brings back every page that the engine expects to find elsewhere.
absl::Status RecoveryLayer::Recompute(const tree::ClusterId& id, const tree::Position& position,
                                      const Replayer::StillWanted& still_wanted) {
  const auto find = [&](const tree::Tree& tree) { return tree::LifeWithCutAt(tree, id, position); };
  ASSIGN_OR_RETURN(const tree::Life life, rpc_.journal.Read(find));
  const AsyncStore::Hold hold = blobs_.storage.TakeHold();
  ASSIGN_OR_RETURN(const LoadedCut cut,
                   replayer.Reach(std::shared_ptr(cluster_.engine), {.life = life,
                                                                     .until = position,
                                                                     .still_wanted = still_wanted,
                                                                     .for_descendants = true}));
  RETURN_IF_ERROR(Save(cut, /*background=*/false).status());

  // A replay cannot know which results were delivered, so its log of tasks has another hash, and
  // the checkpoint needs a new record. Only the cluster's owner may write that.
  const std::string tasks = rpc_.journal.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree::Find(tree, life);
    const tree::Checkpoint* record = tree.LatestCheckpoint(life.id, tree::KeyOf(position));
    const bool is_ours = node != nullptr && node->owner() == rpc_.journal.host().name();
    return is_ours && record != nullptr && IsAt(cut, record->position()) ? record->tasks() : "";
  });
  if (tasks.empty() || !blobs_.storage.Find(tasks).is_absent()) return absl::OkStatus();
  return checkpointer.TakeAt(life, cut);
}

absl::Status RecoveryLayer::UnloadDue() {
  for (bool more = true; more && !rpc_.is_stopping;) {
    ASSIGN_OR_RETURN(more, UnloadUnused(rpc_.journal, cluster_table, checkpointer, blobs_.storage,
                                        maintenance, archive));
  }
  return absl::OkStatus();
}

absl::Status RecoveryLayer::TakeDueCheckpoints() {
  for (bool more = true; more && !rpc_.is_stopping;) {
    ASSIGN_OR_RETURN(more, checkpointer.TakeMostDue(*cluster_.engine));
  }
  return absl::OkStatus();
}

}  // namespace coppice
