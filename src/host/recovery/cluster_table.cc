#include "host/recovery/cluster_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/fault_point.h"
#include "base/not_found.h"
#include "host/recovery/page_digests.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"
#include "pages/hash.h"
#include "tree/cold_plans.h"

namespace coppice {
namespace {

// Each loads its cut into memory before its turn in the ReplayQueue comes.
constexpr int kMaxBackgroundRecoveries = 8;
// One call may name every cluster of the host. Each recovery has fibers that poll, a cluster in the
// engine and reads of etcd, and all other calls would queue behind those.
constexpr size_t kMaxRecoveriesOfOneCall = 256;
constexpr std::chrono::milliseconds kLookAtRecoveriesEvery{10};
// After so many, a round of recoveries looks again for more urgent work.
constexpr size_t kRecoveriesBetweenLooks = 64;

// A young cluster is likely to be asked for soon.
bool IsOld(const tree::Node& node) {
  return node.settings().restored() ||
         tree::NowUnixMs() >=
             node.created_unix_ms() + std::chrono::milliseconds(timings().unload_after).count();
}

bool IsSettled(const LoadedCluster& cluster) { return cluster.is_open() || !cluster.status().ok(); }

// Ids are random, and the journal has them. So a crash between a fork and its reseeding loses
// nothing: recovery gives the same input at the same instant.
Input ReseedFor(const tree::ClusterId& id) {
  uint64_t seed = 0;
  std::memcpy(&seed, Sha256(AsBytes(id)).data(), sizeof seed);
  Input input;
  input.mutable_reseed()->set_seed(seed);
  return input;
}

}  // namespace

absl::StatusOr<LoadedClusterPtr> ClusterTable::Get(const tree::ClusterId& id,
                                                   const StillWanted& still_wanted) {
  ASSIGN_OR_RETURN(const std::vector<LoadedClusterPtr> clusters, Get({&id, 1}, still_wanted));
  return clusters[0];
}

absl::StatusOr<std::vector<LoadedClusterPtr>> ClusterTable::Get(
    std::span<const tree::ClusterId> ids, const StillWanted& still_wanted) {
  std::vector<LoadedClusterPtr> clusters;
  std::vector<decltype(replayer_.queue().AskFor(""))> asking;
  std::vector<LoadedClusterPtr> under_way;
  for (const tree::ClusterId& id : ids) {
    RETURN_IF_ERROR(AwaitRoomToRecover(under_way, still_wanted));
    ASSIGN_OR_RETURN(clusters.emplace_back(), FindOrRecover(id));
    clusters.back()->Stir();
    NoteUse(id);
    if (IsSettled(*clusters.back())) continue;
    asking.push_back(replayer_.queue().AskFor(id));
    under_way.push_back(clusters.back());
  }
  for (const LoadedClusterPtr& cluster : clusters) {
    RETURN_IF_ERROR(AwaitSettled(*cluster, still_wanted));
    RETURN_IF_ERROR(cluster->status());
  }
  return clusters;
}

absl::StatusOr<std::vector<absl::StatusOr<LoadedClusterPtr>>> ClusterTable::GetEach(
    std::span<const tree::ClusterId> ids, const StillWanted& still_wanted) {
  std::vector<absl::StatusOr<LoadedClusterPtr>> clusters;
  std::vector<decltype(replayer_.queue().AskFor(""))> asking;
  std::vector<LoadedClusterPtr> under_way;
  for (const tree::ClusterId& id : ids) {
    RETURN_IF_ERROR(AwaitRoomToRecover(under_way, still_wanted));
    const absl::StatusOr<LoadedClusterPtr>& cluster = clusters.emplace_back(FindOrRecover(id));
    if (absl::IsUnavailable(cluster.status())) return cluster.status();
    if (!cluster.ok()) continue;
    (*cluster)->Stir();
    NoteUse(id);
    if (IsSettled(**cluster)) continue;
    asking.push_back(replayer_.queue().AskFor(id));
    under_way.push_back(*cluster);
  }
  for (absl::StatusOr<LoadedClusterPtr>& cluster : clusters) {
    if (!cluster.ok()) continue;
    RETURN_IF_ERROR(AwaitSettled(**cluster, still_wanted));
    absl::Status status = (*cluster)->status();
    if (absl::IsUnavailable(status)) return status;
    if (!status.ok()) cluster = status;
  }
  return clusters;
}

absl::Status ClusterTable::AwaitRoomToRecover(std::vector<LoadedClusterPtr>& under_way,
                                              const StillWanted& still_wanted) {
  WallClock::time_point check_at = WallClock::time_point::max();
  while (under_way.size() >= kMaxRecoveriesOfOneCall) {
    if (std::erase_if(under_way, [](const auto& each) { return IsSettled(*each); }) > 0) break;
    if (WallClock::now() >= check_at) RETURN_IF_ERROR(CheckWorthWaiting(still_wanted));
    check_at = std::min(check_at, WallClock::now() + kHealthCheckEvery);
    Sleep(kLookAtRecoveriesEvery);
  }
  return absl::OkStatus();
}

// A recovery or a move may be in a write that has no outcome until etcd is back.
absl::Status ClusterTable::CheckWorthWaiting(const StillWanted& still_wanted) const {
  RETURN_IF_ERROR(journal_.Health());
  if (!still_wanted) return CheckNotStalled();
  return still_wanted() ? absl::OkStatus() : absl::CancelledError("the client has gone");
}

absl::Status ClusterTable::AwaitSettled(LoadedCluster& cluster, const StillWanted& still_wanted) {
  while (!cluster.changed().AwaitFor(kHealthCheckEvery, [&] { return IsSettled(cluster); })) {
    RETURN_IF_ERROR(CheckWorthWaiting(still_wanted));
  }
  return absl::OkStatus();
}

LoadedClusterPtr ClusterTable::Find(const tree::ClusterId& id) const {
  const auto found = table_.find(id);
  return found != table_.end() && found->second->is_open() ? found->second : nullptr;
}

std::vector<LoadedClusterPtr> ClusterTable::AllOpen() const {
  std::vector<LoadedClusterPtr> open;
  for (const auto& [id, cluster] : table_) {
    if (cluster->is_open()) open.push_back(cluster);
  }
  return open;
}

LoadedClusterPtr ClusterTable::Add(const tree::Life& life) {
  unloaded_.erase(life.id);
  cooling_.erase(life.id);
  used_[life.id] = WallClock::now();
  LoadedClusterPtr cluster = std::make_shared<LoadedCluster>(engine_, journal_, life);
  table_[life.id] = cluster;
  cluster->ReportStirsTo(stirred_);
  cluster->Stir();
  return cluster;
}

void ClusterTable::Launch(std::span<const LoadedClusterPtr> clusters,
                          const tree::Settings& settings, const tree::Position& origin) {
  engine::Request first_inputs;
  engine::Request resume;
  for (const LoadedClusterPtr& cluster : clusters) {
    if (!cluster->status().ok()) continue;
    cluster->set_recorded(!settings.unrecorded());
    if (settings.unrecorded()) unrecorded_.NoteOpened(cluster->id());
    if (settings.reseeded() && cluster->position().inputs() == origin.inputs()) {
      cluster->Offer("", ReseedFor(cluster->id()), "", *first_inputs.mutable_submit());
    }
    // These too enter at the instant of the cut, and a recovery gives whichever were not recorded.
    for (Input& hang_up : cluster->tasks().HangUps()) {
      if (BugPlanted("host.forks_keep_connections")) break;
      cluster->Offer("", std::move(hang_up), "", *first_inputs.mutable_submit());
    }
    // So do these, but only once it goes on. Until then a fork is equal to its parent.
    for (Input& grant : cluster->tasks().EndlessGrants()) {
      engine::Submit::Batch& batch = *first_inputs.mutable_submit()->add_batches();
      batch.set_cluster(cluster->engine_id());
      batch.set_deferred(true);
      cluster->Offer("", std::move(grant), "", *first_inputs.mutable_submit());
    }
    cluster->WatchListeners();
    if (!settings.paused()) cluster->Tell(engine::Control::RESUME, *resume.mutable_control());
    // Only a recovery finds one idle, and that launches it alone.
    if (resume.has_control() && cluster->is_idle()) resume.mutable_control()->set_idle(true);
    cluster->Open();
  }
  if (first_inputs.has_submit()) engine_->Tell(std::move(first_inputs));
  if (resume.has_control()) engine_->Tell(std::move(resume));
}

void ClusterTable::Remove(const tree::ClusterId& id, const absl::Status& why) {
  stirred_->push_back(id);
  failures_.erase(id);
  used_.erase(id);
  unloaded_.erase(id);
  if (const auto removed = table_.extract(id)) removed.mapped()->End(why);
}

absl::Status ClusterTable::WasPruned(const tree::ClusterId& id) {
  return ClusterNotFound(fmt::format("cluster {} was pruned", id));
}

void ClusterTable::RemovePruned(const tree::Life& life) {
  const auto found = table_.find(life.id);
  if (found != table_.end() && found->second->life().number > life.number) return;
  Remove(life.id, WasPruned(life.id));
}

void ClusterTable::NoteUse(const tree::ClusterId& id) {
  if (const auto used = used_.find(id); used != used_.end()) used->second = WallClock::now();
}

bool ClusterTable::MayBeUnloaded(const tree::Settings& settings) {
  const std::chrono::microseconds idle_limit(settings.idle_limit_us());
  const bool stops = idle_limit.count() != 0 && idle_limit < timings().unload_after;
  return settings.is_protected() && (settings.paused() || settings.stepped() || stops);
}

bool ClusterTable::IsLongUnused(const tree::ClusterId& id) const {
  const auto used = used_.find(id);
  if (used == used_.end() || WallClock::now() < used->second + timings().unload_after) return false;
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  return node.ok() && MayBeUnloaded(node->settings());
}

std::vector<tree::ClusterId> ClusterTable::NextLongUnused() {
  std::vector<tree::ClusterId> ids;
  for (const LoadedClusterPtr& cluster : NextRound(unloading_place_)) {
    if (IsLongUnused(cluster->id())) ids.push_back(cluster->id());
  }
  return ids;
}

void ClusterTable::UnloadIfUnused(const LoadedClusterPtr& cluster) {
  const tree::ClusterId id = cluster->id();
  // A call that has waited since before then still has a pointer, besides the table and the caller.
  if (!cluster->is_open() || cluster.use_count() > 2 || !IsLongUnused(id)) return;
  Remove(id, absl::UnavailableError(fmt::format("cluster {} was unloaded", id)));
  unloaded_.insert(id);
}

bool ClusterTable::BeginCooling(const tree::ClusterId& id) {
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  if (!IsUnloaded(id) || !node.ok() || !MayBeUnloaded(node->settings())) return false;
  return cooling_.try_emplace(id, Cooling::kBegun).second;
}

bool ClusterTable::Seal(const tree::ClusterId& id) {
  const auto found = cooling_.find(id);
  if (found == cooling_.end()) return false;
  found->second = Cooling::kSealed;
  return true;
}

bool ClusterTable::MayStayUnloaded(const tree::Tree& tree, const tree::Node& node) {
  return MayBeUnloaded(node.settings()) && tree.LatestCheckpoint(node.id()) != nullptr &&
         IsOld(node);
}

// An old cluster with a checkpoint at its horizon would only be unloaded again.
bool ClusterTable::NeedsNoLoading(const tree::Node& node) {
  const tree::ClusterId& id = node.id();
  if (!MayBeUnloaded(node.settings())) return false;
  if (IsUnloaded(id)) return true;
  if (!IsOld(node)) return false;
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, id);
  if (!latest || table_.contains(id)) return false;
  const auto horizon = WithEtcd([&] { return journal_.Horizon(id); });
  if (!horizon.ok() || KeyOf(*horizon) != KeyOf(latest->position())) return false;
  // It may have been asked for, pruned or moved during that wait.
  const absl::StatusOr<tree::Node> now = journal_.Get(id);
  if (table_.contains(id) || !now.ok() || now->epoch() != node.epoch()) return false;
  unloaded_.insert(id);
  stirred_->push_back(id);
  return true;
}

absl::StatusOr<LoadedClusterPtr> ClusterTable::FindOrRecover(const tree::ClusterId& id) {
  const auto found = table_.find(id);
  if (found != table_.end() && found->second->status().ok()) {
    const tree::Life life = found->second->life();
    if (journal_.CheckNotReplaced(life).ok()) return found->second;
    RemovePruned(life);  // The journal shows a change a moment before the host is told of it.
    return FindOrRecover(id);
  }
  // It may have ended for a lost page, which the cuts that it was recovered from lack as well.
  if (found != table_.end() && found->second->opened()) {
    replayer_.ForgetReachedBefore(*found->second->opened());
  }

  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(id));
  if (node.owner() != journal_.host().name()) {
    return absl::UnavailableError(fmt::format("cluster {} is on host {}, and this is {}", id,
                                              node.owner(), journal_.host().name()));
  }
  if (const auto cooling = cooling_.find(id);
      cooling != cooling_.end() && cooling->second == Cooling::kSealed) {
    return tree::WentCold(id);
  }
  if (quarantine_.Holds(node)) {
    RETURN_IF_ERROR(quarantine_.Refuse(id));
    return FindOrRecover(id);
  }
  LoadedClusterPtr cluster = Add(tree::LifeOf(node));
  // One that is running will be asked for soon.
  RecoverInFiber(cluster, /*background=*/node.settings().paused());
  return cluster;
}

void ClusterTable::RecoverInFiber(const LoadedClusterPtr& cluster, bool background) {
  Spawn([this, cluster, background] {
    absl::Status status = unrecorded_.PruneIfLost(cluster->life());
    if (absl::IsNotFound(status)) return cluster->End(status);
    if (status.ok()) status = RecoverDespiteLoss(cluster, background);
    if (!cluster->status().ok()) return;
    failures_.erase(cluster->id());
    if (status.ok()) return;
    status = WithContext(status, fmt::format("cluster {} cannot be recovered", cluster->id()));
    spdlog::error("{}", status.ToString());
    failures_[cluster->id()] = status;
    cluster->End(status);
  });
}

absl::Status ClusterTable::RecoverDespiteLoss(const LoadedClusterPtr& cluster, bool background) {
  absl::Status status = Recover(cluster, background);
  if (!absl::IsDataLoss(status)) return status;
  const absl::StatusOr<bool> has_new_records = bring_back_(cluster->life());
  if (has_new_records.value_or(false)) return Recover(cluster, background);
  if (repair_()) status = Recover(cluster, background);
  // It is not proved to be lost while a host that may have a lead has yet to say.
  if (absl::IsDataLoss(status)) RETURN_IF_ERROR(has_new_records.status());
  return status;
}

absl::Status ClusterTable::Recover(const LoadedClusterPtr& cluster, bool background) {
  const WallClock::time_point began = WallClock::now();
  const Replayer::Goal goal = {.life = cluster->life(), .background = background, .recovery = [&] {
                                 return cluster->status().ok();
                               }};
  ASSIGN_OR_RETURN(const LoadedCut horizon, replayer_.Reach(cluster->engine(), goal));
  if (horizon.ends_draft) RETURN_IF_ERROR(EndDraft(cluster->life(), horizon));
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(cluster->life()));
  RETURN_IF_ERROR(StartAgain(*cluster, horizon, node.settings()));
  FaultPoint("recovery.started");
  if (KeyOf(horizon.position) != KeyOf(node.origin())) cluster->NoteRecovered();
  if (BugPlanted("recovery.stalls")) cluster->changed().Await([&] { return IsSettled(*cluster); });
  if (BugPlanted("recovery.slow_start")) Sleep(std::chrono::seconds(3));
  ASSIGN_OR_RETURN(const tree::Timers timers,
                   WithEtcd([&] { return journal_.TimersOf(cluster->id()); }));
  cluster->RestoreTimers(timers);
  // A pause that its last owner prepared may have been recorded meanwhile, and settled without it.
  ASSIGN_OR_RETURN(const tree::Node now, journal_.Get(cluster->life()));
  Launch({&cluster, 1}, now.settings(), node.origin());
  spdlog::info("recovered {} in {:.3f} s", cluster->id(), SecondsSince(began));
  return absl::OkStatus();
}

// The digest tells a later recovery that the released rules apply from here on.
absl::Status ClusterTable::EndDraft(const tree::Life& life, const LoadedCut& horizon) {
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal_, life.id);
  if (!latest || KeyOf(latest->position()) != KeyOf(horizon.position)) {
    RETURN_IF_ERROR(take_checkpoint_(life, horizon));
  }
  ASSIGN_OR_RETURN(const tree::PagesDigest digest, DigestPages(horizon, /*background=*/false));
  return WithEtcd([&] { return journal_.RecordDigest(life, digest); });
}

void ClusterTable::RecoverTheRest() {
  // Those that should be running and come meanwhile, as in a failover, must not wait for a long
  // round of kept ones. So each kind has its own place.
  Absentees::Turn last_urgent;
  Absentees::Turn last_other{.can_wait = true};
  size_t others_taken = 0;
  const auto take_next = [&]() -> std::optional<tree::ClusterId> {
    const auto& turns = absentees().turns();
    auto next = turns.upper_bound(last_urgent);
    if (next == turns.end() || next->can_wait) next = turns.upper_bound(last_other);
    if (next == turns.end()) return std::nullopt;
    if (next->can_wait && ++others_taken % kRecoveriesBetweenLooks == 0) last_urgent = {};
    return ((next->can_wait ? last_other : last_urgent) = *next).id;
  };
  const size_t at_once = std::clamp(cpus_ / 2, 1, kMaxBackgroundRecoveries);
  size_t taken = 0;
  // The round ends once any fiber finds no work, so that a few fibers are never left with all that
  // comes later.
  bool is_ending = absentees().turns().empty();
  InParallel(is_ending ? 0 : at_once, [&](size_t) {
    while (!is_ending) {
      const std::optional<tree::ClusterId> id = take_next();
      is_ending = !id;
      if (!id) return;
      RecoverIfNeeded(*id);
      // None of those may have waited.
      if (++taken % kRecoveriesBetweenLooks == 0) Sleep(std::chrono::milliseconds(1));
    }
  });
  replayer_.Forget();
}

// One that is lost waits to be asked for again.
void ClusterTable::RecoverIfNeeded(const tree::ClusterId& id) {
  if (absl::IsDataLoss(LastFailure(id))) return;
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  if (!node.ok() || quarantine_.Holds(*node) || NeedsNoLoading(*node)) return;
  const absl::StatusOr<LoadedClusterPtr> cluster = FindOrRecover(id);
  if (cluster.ok()) (*cluster)->changed().Await([&] { return IsSettled(**cluster); });
}

bool ClusterTable::AwaitsReplay(const tree::ClusterId& id) const {
  if (replayer_.queue().empty() || Find(id) != nullptr || !LastFailure(id).ok()) return false;
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  return node.ok() && !quarantine_.Holds(*node);
}

absl::Status ClusterTable::LastFailure(const tree::ClusterId& id) const {
  const auto found = failures_.find(id);
  return found == failures_.end() ? absl::OkStatus() : found->second;
}

std::vector<tree::ClusterId> ClusterTable::Hosted() const {
  return journal_.Read([&](const tree::Tree& tree) {
    // The keys are copied out, since a sort that reads the nodes misses the cache at every step.
    std::vector<std::tuple<bool, int64_t, const tree::ClusterId*>> keys;
    for (const tree::Node* node : tree.OwnedBy(journal_.host().name())) {
      const bool can_wait = node->settings().paused() || node->settings().stepped();
      keys.emplace_back(can_wait, node->created_unix_ms(), &node->id());
    }
    std::ranges::sort(keys);
    std::vector<tree::ClusterId> ids;
    ids.reserve(keys.size());
    for (const auto& [can_wait, created, id] : keys) ids.push_back(*id);
    return ids;
  });
}

}  // namespace coppice
