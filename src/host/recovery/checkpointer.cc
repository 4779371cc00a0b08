#include "host/recovery/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/blobs/holders.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// With other hosts, standbys keep replays short, and this matters only if one is lost as well. Few
// rollouts reach it.
constexpr double kMaxReplayCostInFleetNs = 150e9;
// A group's shared past is saved sooner, since one checkpoint serves them all. This is the sum over
// the group's hosts.
constexpr uint64_t kMaxSharedCostNs = 5'000'000'000;
// A paused group adds nothing to the cost, so it can do without one until a failover would be slow.
constexpr uint64_t kMaxPausedSharedCostNs = 15'000'000'000;
// Its siblings' first commands go first, and a group that is pruned at once needs none.
constexpr auto kRestAfterFork = 1s;
constexpr size_t kMaxForkCuts = 16;
// Inputs cost little to replay, but they take up room in etcd.
constexpr double kMaxInputs = 5000;
constexpr int kMaxBaseGenerations = 8;
constexpr size_t kParallelAtShutdown = 4;
// A kept cluster's checkpoint is mostly waits, for other hosts and for etcd, which many can share.
// With fewer due than the first of these, they take turns as others do.
constexpr size_t kFewestKeptTogether = 32;
constexpr size_t kMostKeptTogether = 256;
constexpr size_t kKeptInParallel = 16;
// Damage is found a pack at a time, and each find can spoil an attempt.
constexpr int kMaxAttemptsAmidDamage = 8;

// For tests that need a checkpoint to end once a restored cluster has had as many inputs.
void AwaitNextLife(tree::Journal& journal, const tree::Life& life, const tree::Checkpoint& held) {
  spdlog::info("holding a checkpoint of {} back", life.id);
  while (journal.CheckNotReplaced(life).ok() ||
         journal.Horizon(life.id).value_or(tree::Position()).inputs() < held.position().inputs()) {
    Sleep(10ms);
  }
}

}  // namespace

absl::StatusOr<tree::Checkpoint> Save(const LoadedCut& cut, bool background) {
  engine::Request request;
  request.mutable_save()->set_cut(cut.cut->id());
  request.mutable_save()->set_background(background);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));

  tree::Checkpoint checkpoint;
  *checkpoint.mutable_position() = cut.position;
  checkpoint.set_manifest(reply.saved().checkpoint());
  checkpoint.set_machine_version(tree::VersionTag(reply.machine_version()));
  checkpoint.set_architecture(reply.architecture());
  return checkpoint;
}

absl::Status SaveTasks(AsyncStore& storage, const LoadedCut& cut, tree::Checkpoint& checkpoint) {
  // Guests decide how large it is, so other fibers run meanwhile.
  const TaskLog::Serialized tasks = cut.tasks.Serialize([] { Sleep(100us); });
  if (tasks.size_bytes() == 0 || BugPlanted("host.checkpoint_without_tasks")) return {};
  if (!tasks.is_large()) {
    ASSIGN_OR_RETURN(std::string bytes, tasks.ToString());
    if (BugPlanted("checkpoint.unloadable")) bytes += '\xff';
    ASSIGN_OR_RETURN(*checkpoint.mutable_tasks(), storage.Put(std::move(bytes)));
    return absl::OkStatus();
  }
  BytesWriter writer(storage.store(), tasks.size_bytes());
  RETURN_IF_ERROR(tasks.Write(
      [&](std::string_view piece) { return Blocking([&] { return writer.Append(piece); }); }));
  ASSIGN_OR_RETURN(const Hash hash, Blocking([&] { return writer.Finish(); }));
  checkpoint.set_tasks(std::string(HashBytes(hash)));
  return absl::OkStatus();
}

absl::StatusOr<tree::Checkpoint> Checkpointer::Take(const LoadedClusterPtr& cluster,
                                                    bool background, Need need) {
  RETURN_IF_ERROR(replicator_.CheckHosts(need));
  const auto turn = turns_.Take(cluster->id());
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, CutAndWrite(cluster, background));
  RETURN_IF_ERROR(Record(cluster->life(), checkpoint, need));
  owed_.erase(cluster->id());
  return checkpoint;
}

absl::StatusOr<tree::Checkpoint> Checkpointer::TakeForReading(const LoadedClusterPtr& cluster) {
  const auto turn = turns_.Take(cluster->id());
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, CutAndWrite(cluster, /*background=*/false));
  if (Record(cluster->life(), checkpoint).ok()) owed_.erase(cluster->id());
  return checkpoint;
}

absl::Status Checkpointer::MendOutput(const LoadedClusterPtr& cluster) {
  // Other checkpoints wait for this, and a replay can be stalled for want of memory.
  const WallClock::time_point until = WallClock::now() + timings().retention;
  absl::Status mended = replayer_.MendOutput(
      cluster, [&] { return cluster->status().ok() && WallClock::now() < until; });
  RETURN_IF_ERROR(cluster->status());
  if (!mended.ok() && !absl::IsDataLoss(mended) && !absl::IsCancelled(mended)) return mended;
  if (cluster->tasks().HasDamagedOutput()) {
    spdlog::warn("cluster {} has damaged output that could not be recomputed: {}", cluster->id(),
                 mended.ok() ? "its history lacks it" : std::string(mended.message()));
    cluster->tasks().GiveUpDamagedOutput();
  }
  return absl::OkStatus();
}

absl::StatusOr<tree::Checkpoint> Checkpointer::CutAndWrite(const LoadedClusterPtr& cluster,
                                                           bool background) {
  absl::StatusOr<tree::Checkpoint> checkpoint;
  for (int attempt = 0; attempt < kMaxAttemptsAmidDamage; ++attempt) {
    RETURN_IF_ERROR(MendOutput(cluster));
    checkpoint = CutAndWriteOnce(cluster, background);
    if (checkpoint.ok() || !cluster->tasks().HasDamagedOutput()) break;
  }
  return checkpoint;
}

absl::StatusOr<tree::Checkpoint> Checkpointer::CutAndWriteOnce(const LoadedClusterPtr& cluster,
                                                               bool background) {
  ASSIGN_OR_RETURN(const LoadedCut cut,
                   background ? TakeCutInPassing(*cluster) : TakeCut(*cluster));
  // Whoever is waiting to read the cut has a use for it, though its cluster has been pruned since.
  const absl::Status confirmed = recorder_.Confirm(cluster);
  if (background || !absl::IsNotFound(confirmed)) RETURN_IF_ERROR(confirmed);
  FaultPoint("checkpoint.cut");
  absl::StatusOr<tree::Checkpoint> checkpoint = Write(cut, background);
  if (absl::IsDataLoss(checkpoint.status()))
    return cluster->LosePage(checkpoint.status().message());
  if (checkpoint.ok()) owed_.insert(cluster->id());
  return checkpoint;
}

absl::StatusOr<tree::Checkpoint> Checkpointer::Write(const LoadedCut& cut, bool background) {
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, Save(cut, background));
  RETURN_IF_ERROR(SaveTasks(storage_, cut, checkpoint));
  return checkpoint;
}

absl::Status Checkpointer::Record(const tree::Life& life, tree::Checkpoint& checkpoint, Need need) {
  const tree::ClusterId& id = life.id;
  const WallClock::time_point began = WallClock::now();
  const std::vector<std::string> roots = tree::RootsOf(checkpoint);
  const std::vector<std::string> preferred = journal_.Read(
      [&](const tree::Tree& tree) { return holders::Nearest(tree, id, checkpoint.position()); });
  std::vector<std::string> bases = BasesFor(id, checkpoint.position());
  RETURN_IF_ERROR(VerifyIfSoleCopy(roots, bases, need));
  ASSIGN_OR_RETURN(const Replicator::Spread spread,
                   Replicate(roots, preferred, std::move(bases), need));
  checkpoint.mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  checkpoint.set_is_short_of_copies(need == Need::kAnyCopy &&
                                    spread.hosts.size() < journal_.Read(holders::Wanted));
  checkpoint.clear_replaced();
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, id);
  if (checkpoint.is_short_of_copies() && latest &&
      tree::KeyOf(latest->position()) == tree::KeyOf(checkpoint.position())) {
    // Hosts that do not answer may have all the copies of the record that this would overwrite.
    const auto is_here = [&](const std::string& root) { return storage_.Has(root); };
    if (std::ranges::all_of(tree::RootsOf(*latest), is_here)) return absl::OkStatus();
    *checkpoint.mutable_replaced() = latest->has_replaced() ? latest->replaced() : *latest;
  }
  sent_bytes_ += spread.sent_bytes;
  if (const LoadedClusterPtr cluster = cluster_table_.Find(id))
    cluster->NoteCopied(spread.sent_bytes);
  storage_.link().Charge(began, spread.sent_bytes);
  FaultPoint("checkpoint.stored");
  if (BugPlanted("checkpoint.outlast_the_life")) AwaitNextLife(journal_, life, checkpoint);

  RETURN_IF_ERROR(WithEtcd([&] { return journal_.RecordCheckpoint(life, checkpoint); }));
  FaultPoint("checkpoint.recorded");
  ++taken_;
  spdlog::info("checkpointed {}, and copied {} bytes of it in {:.3f} s", id, spread.sent_bytes,
               SecondsSince(began));
  return absl::OkStatus();
}

absl::Status Checkpointer::CompleteShortOnes() {
  std::vector<std::pair<tree::Life, tree::Checkpoint>> short_ones;
  journal_.Read([&](const tree::Tree& tree) {
    const std::set<tree::ClusterId> ids(tree.short_of_copies().begin(),
                                        tree.short_of_copies().end());
    for (const tree::ClusterId& id : ids) {
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || node->owner() != journal_.host().name()) continue;
      for (const auto& [position, checkpoint] : tree.checkpoints().at(id)) {
        if (checkpoint.is_short_of_copies())
          short_ones.emplace_back(tree::LifeOf(*node), checkpoint);
      }
    }
  });
  absl::Status status;
  for (auto& [life, checkpoint] : short_ones) {
    const AsyncStore::Hold hold = storage_.TakeHold();
    const auto is_lost = [&](const std::string& root) { return storage_.Find(root).is_absent(); };
    if (checkpoint.has_replaced() && std::ranges::any_of(tree::RootsOf(checkpoint), is_lost)) {
      checkpoint = tree::Checkpoint(checkpoint.replaced());
    }
    status.Update(WithContext(Record(life, checkpoint), "cluster " + life.id));
  }
  return status;
}

// Other holders check each blob that they fetch. Without them, damage that nothing has met would
// replace the inputs that could recompute it. Those are the inputs since the nearest base.
absl::Status Checkpointer::VerifyIfSoleCopy(const std::vector<std::string>& roots,
                                            const std::vector<std::string>& bases, Need need) {
  const bool has_company = need != Need::kAnyCopy && journal_.Read(holders::Wanted) > 1;
  if (has_company || BugPlanted("checkpoint.trust_a_damaged_store")) return {};
  const Hash base = HashFromBytes(bases.empty() ? "" : bases.front()).value_or(kHoleHash);
  for (const std::string& root : roots) {
    ASSIGN_OR_RETURN(const Hash hash, ParseHash(root));
    const absl::Status read = Blocking([&] { return storage_.store().Verify(hash, base); });
    if (!read.ok()) {
      return absl::UnavailableError(
          fmt::format("the checkpoint cannot be read back: {}", std::string(read.message())));
    }
  }
  return absl::OkStatus();
}

// A save takes the store's word for what it has, and recording it gives up the history that could
// recompute that. So once any damage has been met, all of it must be found first.
absl::StatusOr<Replicator::Spread> Checkpointer::Replicate(
    const std::vector<std::string>& roots, const std::vector<std::string>& preferred,
    std::vector<std::string> bases, Need need) {
  if (!BugPlanted("checkpoint.trust_a_damaged_store")) {
    RETURN_IF_ERROR(Blocking([&] { return storage_.store().ScrubIfSuspect(); }));
  }
  return replicator_.Replicate(roots, need, preferred, std::move(bases));
}

std::vector<std::string> Checkpointer::BasesFor(const tree::ClusterId& id,
                                                const tree::Position& position) const {
  std::vector<std::string> bases;
  const auto offer = [&](const std::string& manifest) {
    const std::optional<Hash> hash = HashFromBytes(manifest);
    if (hash && storage_.store().Contains(*hash)) bases.push_back(manifest);
  };
  journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return;
    const std::string& environment_name = node->environment();
    tree::PositionKey limit = tree::KeyOf(position);
    for (int generation = 0; node != nullptr && generation < kMaxBaseGenerations; ++generation) {
      if (const tree::Checkpoint* latest = tree.LatestCheckpoint(node->id(), limit)) {
        offer(latest->manifest());
      }
      offer(replicas_.ManifestOf(node->parent_id(), node->origin()));
      limit = tree::KeyOf(node->origin());
      node = tree.Find(node->parent_id());
    }
    // In a large fleet, two hosts often share no later cut. This one saves nearly as many bytes.
    for (const auto& [key, environment] : tree.environments()) {
      if (environment.name() == environment_name) offer(environment.checkpoint().manifest());
    }
  });
  return bases;
}

// The more hosts a group is on, the more heirs would each replay its past. Those hosts borrow the
// cut anyway, so its copies cost no traffic, and a replay there starts from their own disks.
bool Checkpointer::IsWorthOne(uint64_t replay_cost_ns, bool paused, size_t hosts) {
  if (paused) return replay_cost_ns >= kMaxPausedSharedCostNs;
  return replay_cost_ns * hosts >= kMaxSharedCostNs;
}

void Checkpointer::TakeSoon(const tree::Life& parent, const LoadedCut& cut) {
  // Each holds on to all that its parent has rewritten since.
  std::erase_if(fork_cuts_, [this](const ForkCut& fork) { return !IsNeeded(fork); });
  if (fork_cuts_.size() == kMaxForkCuts) return;
  fork_cuts_.push_back({parent, cut, WallClock::now() + kRestAfterFork});
}

bool Checkpointer::HasForkCutOf(const tree::ClusterId& parent) const {
  return std::ranges::any_of(fork_cuts_,
                             [&](const ForkCut& each) { return each.parent.id == parent; });
}

bool Checkpointer::IsNeeded(const ForkCut& fork) const {
  const tree::PositionKey position = tree::KeyOf(fork.cut.position);
  return journal_.Read([&](const tree::Tree& tree) {
    if (tree::Find(tree, fork.parent) == nullptr) return false;
    const tree::Checkpoint* latest = tree.LatestCheckpoint(fork.parent.id, position);
    if (latest != nullptr && tree::KeyOf(latest->position()) == position) return false;
    return tree.BroodOf(fork.parent.id).HasChildAt(position, [&](const tree::Node& child) {
      return !child.pruned() || !tree.Children(child.id()).empty();
    });
  });
}

absl::Status Checkpointer::TakeAt(const tree::Life& life, const LoadedCut& cut) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, Write(cut, /*background=*/false));
  return Record(life, checkpoint);
}

absl::Status Checkpointer::TakeLastCopyAt(const tree::Life& life, const LoadedCut& cut) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, Write(cut, /*background=*/false));
  return Record(life, checkpoint, Need::kAnyCopy);
}

absl::Status Checkpointer::TakeAtFork(const ForkCut& fork) {
  if (!IsNeeded(fork)) return absl::OkStatus();
  RETURN_IF_ERROR(replicator_.CheckHosts(Replicator::Need::kAllCopies));
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(tree::Checkpoint checkpoint, Write(fork.cut, /*background=*/true));
  if (BugPlanted("checkpoint.outlast_the_group")) {
    spdlog::info("holding a checkpoint back");
    while (HasForkCutOf(fork.parent.id)) Sleep(100ms);
  }
  const absl::Status recorded = Record(fork.parent, checkpoint);
  // The whole family may have been pruned meanwhile, or the parent moved.
  return absl::IsNotFound(recorded) || absl::IsFailedPrecondition(recorded) ? absl::OkStatus()
                                                                            : recorded;
}

absl::StatusOr<bool> Checkpointer::TakeMostDue(EngineLink& engine) {
  if (!storage_.link().HasBudget()) return false;
  // Forks' cuts and clusters take turns, so that no stream of forks can starve a cluster.
  const bool is_fork_due = !fork_cuts_.empty() && WallClock::now() >= fork_cuts_.front().due;
  if (is_fork_due) {
    const ForkCut fork = fork_cuts_.front();  // A copy, since TakeSoon may drop it meanwhile.
    const absl::Cleanup done = [&] {
      std::erase_if(fork_cuts_, [&](const ForkCut& each) { return each.cut.cut == fork.cut.cut; });
    };
    RETURN_IF_ERROR(WithContext(TakeAtFork(fork), "a fork of cluster " + fork.parent.id));
  }
  ASSIGN_OR_RETURN(const std::vector<LoadedClusterPtr> due, ListDue(engine));
  if (due.empty()) return is_fork_due;
  absl::Status status;
  size_t next = 0;
  InParallel(std::min(due.size(), kKeptInParallel), [&](size_t) {
    while (next < due.size() && (next == 0 || (status.ok() && storage_.link().HasBudget()))) {
      const LoadedClusterPtr& cluster = due[next++];
      const absl::Status taken = Take(cluster, /*background=*/true).status();
      if (cluster->status().ok()) status.Update(WithContext(taken, "cluster " + cluster->id()));
    }
  });
  RETURN_IF_ERROR(status);
  return true;
}

bool Checkpointer::IsProtected(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node != nullptr && node->settings().is_protected();
  });
}

absl::StatusOr<std::vector<LoadedClusterPtr>> Checkpointer::ListDue(EngineLink& engine) {
  const std::vector<LoadedClusterPtr> clusters = cluster_table_.NextRound(place_);
  ASSIGN_OR_RETURN(const ClusterStatuses statuses, ReadStatuses(engine, clusters));
  std::vector<CheckpointPolicy::Cluster> debts;
  for (const LoadedClusterPtr& cluster : RecordedAmong(clusters)) {
    if (const engine::ClusterStatus* status = statuses.Find(*cluster)) {
      debts.push_back({status->cluster(), status->replay_cost_ns() / 1e9, status->in_use()});
    }
  }
  debts_.Update(debts, SecondsSince(std::exchange(debts_updated_, WallClock::now())),
                std::min<int>(statuses.engine().threads(), cpus_));

  LoadedClusterPtr chosen;
  std::vector<LoadedClusterPtr> kept;
  double highest = 0;
  for (const LoadedClusterPtr& cluster : clusters) {
    const engine::ClusterStatus* status = statuses.Find(*cluster);
    const double urgency = status != nullptr ? Urgency(*cluster, status->replay_cost_ns()) : 0;
    if (urgency < 1) continue;
    if (urgency > highest) std::tie(chosen, highest) = std::pair(cluster, urgency);
    if (kept.size() < kMostKeptTogether && (status->paused() || !status->in_use()) &&
        IsProtected(cluster->id())) {
      kept.push_back(cluster);
    }
  }
  std::erase_if(owed_,
                [&](const tree::ClusterId& id) { return cluster_table_.Find(id) == nullptr; });
  if (kept.size() < kFewestKeptTogether) kept.clear();
  std::erase(kept, chosen);
  if (chosen != nullptr) kept.insert(kept.begin(), chosen);
  return kept;
}

double Checkpointer::Urgency(const LoadedCluster& cluster, uint64_t replay_cost_ns) const {
  const bool fills_etcd = journal_.AccountOf(cluster.id()).needs_checkpoint();
  return journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(cluster.id());
    if (node == nullptr) return 0.0;
    const tree::Checkpoint* latest = tree.LatestCheckpoint(cluster.id());
    const tree::Position& since = latest != nullptr ? latest->position() : node->origin();
    const auto inputs = static_cast<double>(cluster.position().inputs() - since.inputs());
    // What a user keeps should not depend on its ancestors' history.
    // A root starts out with its environment's checkpoint, which holds none of its own work.
    const bool has_own =
        latest != nullptr && (inputs == 0 || since.inputs() > node->origin().inputs());
    const bool newly_kept = node->settings().is_protected() && !has_own;
    if (!cluster.is_recorded()) return std::max(inputs / kMaxInputs, fills_etcd ? 2.0 : 0.0);
    const double by_cost = holders::Wanted(tree) > 1
                               ? static_cast<double>(replay_cost_ns) / kMaxReplayCostInFleetNs
                               : debts_.Urgency(cluster.engine_id());
    // Until a group's cut is saved, the parent and each sibling seem to have a costly past.
    const bool shares_cost = HasForkCutOf(node->id()) || HasForkCutOf(node->parent_id());
    return std::max({shares_cost ? 0.0 : by_cost, inputs / kMaxInputs,
                     owed_.contains(cluster.id()) ? 1.0 : 0.0,
                     newly_kept || fills_etcd ? 2.0 : 0.0});
  });
}

absl::Status Checkpointer::TakeDespiteDamage(const tree::ClusterId& id, engine::Control::Run run,
                                             Need need) {
  absl::Status status;
  for (int attempt = 0; attempt < kMaxAttemptsAmidDamage; ++attempt) {
    ASSIGN_OR_RETURN(const LoadedClusterPtr cluster, cluster_table_.Get(id));
    const uint64_t damaged_blobs = storage_.store().usage().damaged_blobs;
    status = Control({&cluster, 1}, run);
    if (status.ok()) status = Take(cluster, /*background=*/false, need).status();
    const bool spoilt = !status.ok() && storage_.store().usage().damaged_blobs != damaged_blobs;
    if (cluster->status().ok() && !spoilt) break;
    // Or else each attempt would find just one more of the damaged packs.
    if (spoilt) Blocking([&] { return storage_.store().ScrubIfSuspect(); }).IgnoreError();
  }
  return status;
}

absl::Status Checkpointer::StopAndTakeAll() {
  const auto recover = [this] {
    cluster_table_.RecoverTheRest();
    return absl::OkStatus();
  };
  absl::Status status = WhileHealthy([&] { return cluster_table_.CheckNotStalled(); }, recover);
  const std::vector<LoadedClusterPtr> clusters = RecordedAmong(cluster_table_.AllOpen());
  // This fails for all if one has just left. Each is then paused as its turn comes.
  const bool are_paused = Control(clusters, engine::Control::PAUSE).ok();

  size_t next = 0;
  Need need = Need::kAllCopies;
  InParallel(kParallelAtShutdown, [&](size_t) {
    while (next < clusters.size()) {
      const LoadedClusterPtr& cluster = clusters[next++];
      if (are_paused && IsCurrent(*cluster)) continue;
      const Need tried = need;
      absl::Status taken = TakeDespiteDamage(cluster->id(), engine::Control::PAUSE, tried);
      const bool may_lack_copies = absl::IsUnavailable(taken) || absl::IsResourceExhausted(taken);
      if (tried == Need::kAllCopies && may_lack_copies && journal_.Read(holders::Wanted) > 1) {
        need = Need::kAnyCopy;
        taken = TakeDespiteDamage(cluster->id(), engine::Control::PAUSE, need);
      }
      // One that has been pruned or has moved meanwhile needs none here.
      const absl::StatusOr<tree::Node> node = journal_.Get(cluster->id());
      const bool has_left =
          node.ok() ? node->owner() != journal_.host().name() : absl::IsNotFound(node.status());
      if (!has_left) status.Update(taken);
    }
  });
  return status;
}

bool Checkpointer::IsCurrent(const LoadedCluster& cluster) const {
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, cluster.id());
  return latest && tree::KeyOf(latest->position()) == tree::KeyOf(cluster.position());
}

}  // namespace coppice
