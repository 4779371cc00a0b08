// Backups and exports both read a checkpoint in the store, so that a slow client holds no memory in
// the engine, and one that was cut off can go on from where it was.

#include "base/fault_point.h"
#include "host/api/backup.h"
#include "host/api/copy_leases.h"
#include "host/api/listing.h"
#include "host/api/outside_state.h"
#include "host/api/unattended_tasks.h"
#include "host/api/views.h"
#include "host/blobs/local_replicas.h"
#include "host/cluster/listener_list.h"
#include "host/recovery/checkpointer.h"
#include "host/rpc/errors.h"
#include "host/rpc/stream_slots.h"
#include "store/checkpoints.h"
#include "store/hash_list.h"
#include "tree/keys.h"

namespace coppice::api {
namespace {

struct Claimed {
  tree::Checkpoint checkpoint;
  // A hold would keep all that is written for as long as the client takes to read.
  LocalReplicas::Claim claim;
};

absl::StatusOr<LoadedClusterPtr> AwaitRecovered(const StateParts& host,
                                                const v1::SaveRequest& request, const Call& call) {
  const std::chrono::microseconds wait(
      std::min<uint64_t>(request.recovery_wait_us(), kLongestWaitUs));
  const WallClock::time_point began = WallClock::now();
  bool has_given_up = false;
  const auto still_wanted = [&] {
    has_given_up = (wait.count() != 0 && WallClock::now() - began > wait) ||
                   (request.unless_stalled() && !host.cluster_table.CheckNotStalled().ok());
    return !has_given_up && !call.abandoned();
  };
  absl::StatusOr<LoadedClusterPtr> cluster =
      host.cluster_table.Get(request.cluster(), still_wanted);
  if (!has_given_up) return cluster;
  const absl::Status stall = host.cluster_table.CheckNotStalled();
  return Refuse(v1::Error::DEADLINE_EXCEEDED, "host {} is still recovering it{}{}",
                host.journal.host().name(), stall.ok() ? "" : ", and ",
                std::string(stall.message()));
}

absl::StatusOr<Claimed> TakeAndClaim(const StateParts& host, const LoadedClusterPtr& cluster) {
  const tree::ClusterId id = cluster->id();
  const AsyncStore::Hold hold = host.storage.TakeHoldToWrite();
  const absl::StatusOr<tree::Checkpoint> checkpoint = host.checkpointer.TakeForReading(cluster);
  RETURN_IF_ERROR(RecoverIfDamaged(host, {&id, 1}, checkpoint.status()));
  return Claimed{*checkpoint, host.copies.TakeClaim(tree::RootsOf(*checkpoint))};
}

std::optional<Claimed> ClaimIfWhole(const StateParts& host, const tree::Checkpoint& checkpoint) {
  const std::vector<std::string> roots = tree::RootsOf(checkpoint);
  Claimed claimed{checkpoint, host.copies.TakeClaim(roots)};
  claimed.checkpoint.clear_replaced();  // Its objects are not claimed.
  const auto is_whole = [&](const std::string& root) { return host.storage.Find(root).is_found(); };
  return std::ranges::all_of(roots, is_whole) ? std::optional(claimed) : std::nullopt;
}

// The cluster's latest checkpoint, if it has not run since. It loads no cluster.
absl::StatusOr<std::optional<Claimed>> ClaimCurrent(const StateParts& host,
                                                    const tree::ClusterId& id) {
  if (const LoadedClusterPtr cluster = host.cluster_table.Find(id)) {
    if (!host.checkpointer.IsCurrent(*cluster)) return std::nullopt;
    RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RUN_UNCHANGED));
    RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  } else if (const auto node = host.journal.Get(id); node.ok() && node->settings().unrecorded()) {
    return std::nullopt;  // It may have run beyond its horizon.
  }
  const auto horizon = WithEtcd([&] { return host.journal.Horizon(id); });
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(host.journal, id);
  if (!horizon.ok() || !latest || KeyOf(latest->position()) != KeyOf(*horizon)) return std::nullopt;
  return ClaimIfWhole(host, *latest);
}

std::vector<std::string> LatestManifests(const tree::Tree& tree, const tree::ClusterId& id) {
  constexpr size_t kMost = 64;
  std::vector<std::string> manifests;
  const auto own = tree.checkpoints().find(id);
  if (own == tree.checkpoints().end()) return manifests;
  for (auto each = own->second.rbegin(); each != own->second.rend() && manifests.size() < kMost;
       ++each) {
    manifests.push_back(each->second.manifest());
  }
  return manifests;
}

absl::Status SendFiles(const StateParts& host, const std::string& checkpoint,
                       const std::string& listeners, const v1::FileChunk& from,
                       const Writer<v1::FileChunk>& write) {
  const auto send = [&](const FilePiece& piece) {
    if (piece.name == from.path() && piece.offset_bytes < from.offset()) return absl::OkStatus();
    v1::FileChunk chunk;
    chunk.set_checkpoint(checkpoint);
    chunk.set_path(std::string(piece.name));
    chunk.set_file_bytes(piece.file_bytes);
    chunk.set_mode(0600);
    chunk.set_offset(piece.offset_bytes);
    chunk.set_data(std::string(piece.bytes));
    const bool sent = OnLoop([&] { return write(chunk); });
    FaultPoint("export.chunk_sent");
    return sent ? absl::OkStatus() : absl::CancelledError("the client has gone");
  };
  ASSIGN_OR_RETURN(const Hash manifest, ParseHash(checkpoint));
  if (from.path().empty()) {
    ASSIGN_OR_RETURN(std::string list, MakeHashList(host.storage.fleet(), manifest));
    if (!listeners.empty()) {
      RETURN_IF_ERROR(
          send({.name = kListenerListName, .file_bytes = listeners.size(), .bytes = listeners}));
      list.insert(0, HashLineOf(kListenerListName, listeners));
    }
    RETURN_IF_ERROR(send({.name = kHashListName, .file_bytes = list.size(), .bytes = list}));
  }
  return ExportPieces(host.storage.fleet(), manifest, send, from.path());
}

}  // namespace

absl::StatusOr<v1::PlanBackupReply> PlanBackup(const StateParts& host,
                                               const v1::PlanBackupRequest&) {
  v1::PlanBackupReply reply;
  ASSIGN_OR_RETURN(*reply.mutable_fleet_id(), WithEtcd([&] { return host.journal.FleetId(); }));
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(v1::ListReply all, ListClusters(host.journal, {}));
  for (v1::Cluster& cluster : *all.mutable_clusters()) {
    if (cluster.is_protected()) *reply.add_clusters() = std::move(cluster);
  }
  return reply;
}

absl::StatusOr<v1::BackupMarksReply> BackupMarks(const StateParts& host,
                                                 const v1::BackupMarksRequest& request) {
  constexpr int kMostNames = 8;
  constexpr size_t kMostNameBytes = 128;
  const auto is_long = [](const std::string& name) { return name.size() > kMostNameBytes; };
  for (const auto* names : {&request.set(), &request.read()}) {
    if (names->size() <= kMostNames && std::ranges::none_of(*names, is_long)) continue;
    return Refuse(v1::Error::INVALID_REQUEST, "a call may name {} marks, of {} bytes each",
                  kMostNames, kMostNameBytes);
  }
  const std::vector<std::string> names(request.set().begin(), request.set().end());
  ASSIGN_OR_RETURN(const auto marks, WithEtcd([&] { return host.journal.SetBackupMarks(names); }));
  v1::BackupMarksReply reply;
  const int64_t joined = host.journal.Read([&](const tree::Tree& tree) {
    return tree.RevisionOf(tree::keys::Of(tree::keys::kAlive, host.journal.host().name()));
  });
  reply.set_serving_since_revision(joined != 0 ? joined : INT64_MAX);
  for (const std::string& name : request.read()) {
    if (marks.contains(name)) (*reply.mutable_revisions())[name] = marks.at(name);
  }
  return reply;
}

absl::StatusOr<v1::SavedCluster> SaveCluster(const StateParts& host, const v1::SaveRequest& request,
                                             const Call& call) {
  const tree::ClusterId& id = request.cluster();
  // A host that has been deposed would give a checkpoint that lacks the new owner's commands.
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(const tree::Node asked_for, host.journal.Get(id));
  const tree::Life life = tree::LifeOf(asked_for);
  const std::vector<std::string> passed =
      host.journal.Read([&](const tree::Tree& tree) { return LatestManifests(tree, id); });
  ASSIGN_OR_RETURN(std::optional<Claimed> claimed, ClaimCurrent(host, id));
  if (!claimed) {
    ASSIGN_OR_RETURN(const LoadedClusterPtr cluster, AwaitRecovered(host, request, call));
    ASSIGN_OR_RETURN(claimed, TakeAndClaim(host, cluster));
  }
  const tree::Checkpoint& checkpoint = claimed.value().checkpoint;
  const auto timers = WithEtcd([&] { return host.journal.TimersOf(id); });
  RETURN_IF_ERROR(host.journal.CheckNotReplaced(life));
  // A prune that comes after the cut does not spoil the save, or a quick trainer would spoil all.
  const tree::Node node = host.journal.Get(life).value_or(asked_for);
  if (!timers.ok() && !absl::IsNotFound(timers.status())) {
    return absl::UnavailableError(timers.status().message());
  }

  v1::SavedCluster saved;
  *saved.mutable_cluster() =
      host.journal.Read([&](const tree::Tree& tree) { return Describe(tree, node); });
  saved.mutable_passed_manifests()->Assign(passed.begin(), passed.end());
  saved.set_node(node.SerializeAsString());
  saved.set_checkpoint(checkpoint.SerializeAsString());
  if (timers.ok() && timers->has_idle_at()) {
    const tree::PositionKey idle_at(timers->idle_at().instant_ns(), timers->idle_at().inputs());
    saved.set_idle(idle_at == KeyOf(checkpoint.position()));
  }
  for (const std::string& root : tree::RootsOf(checkpoint)) {
    saved.mutable_roots()->append(root);
    host.copy_leases.Renew(root);
  }
  FaultPoint("backup.saved");
  return saved;
}

absl::Status Export(const StateParts& host, const v1::ExportRequest& request,
                    const Writer<v1::FileChunk>& write, Call& call) {
  const auto slot = host.exports.Take(call);
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  v1::FileChunk from = request.resume_at();
  std::optional<Claimed> claimed;
  // The lists come first. A checkpoint alone cannot make them, so an export that broke off among
  // them begins again.
  const bool has_lists =
      !from.path().empty() && from.path() != kListenerListName && from.path() != kHashListName;
  if (has_lists && HashFromBytes(from.checkpoint())) {
    tree::Checkpoint begun;
    begun.set_manifest(from.checkpoint());
    claimed = ClaimIfWhole(host, begun);
    // A client may have written that checkpoint itself.
    if (claimed && !CheckMayOpen(host, {&from.checkpoint(), 1}).ok()) claimed.reset();
  }
  std::string listeners;
  if (!claimed) {
    from.Clear();
    ASSIGN_OR_RETURN(LoadedClusterPtr cluster,
                     host.cluster_table.Get(request.cluster(), call.still_wanted()));
    RETURN_IF_ERROR(
        AwaitUnattendedTasks({&cluster, 1}, "", Deadline({}, call), call.still_wanted()));
    // It may have been recovered during that wait.
    ASSIGN_OR_RETURN(cluster, host.cluster_table.Get(request.cluster(), call.still_wanted()));
    ASSIGN_OR_RETURN(claimed, TakeAndClaim(host, cluster));
    const auto tasks = host.replayer.LoadTasks(claimed.value().checkpoint);
    RETURN_IF_ERROR(RecoverIfDamaged(host, {}, tasks.status()));
    listeners = MakeListenerList(*tasks);
  }
  const std::string& manifest = claimed.value().checkpoint.manifest();
  // This reads the store, so damage says nothing of the cluster, which a retry saves again.
  return RecoverIfDamaged(
      host, {}, Blocking([&] { return SendFiles(host, manifest, listeners, from, write); }));
}

}  // namespace coppice::api
