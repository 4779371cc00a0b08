#include "host/recovery/lost_clusters.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "host/recovery/checkpointer.h"
#include "host/recovery/replay_data.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kReadLeadsLimit{5};

bool IsAtOrBefore(const tree::Position& a, const tree::Position& b) {
  return a.instant_ns() <= b.instant_ns() && a.inputs() <= b.inputs();
}

// Whether the checkpoint lies on the plan's way, or is of the plan's own cluster beyond its end.
bool CanServe(const tree::NotedCheckpoint& lead, const tree::ReplayPlan& plan) {
  const tree::Position& position = lead.checkpoint().position();
  const tree::Position* start = &plan.checkpoint.position();
  for (const tree::ReplayPlan::Segment& segment : plan.segments) {
    if (segment.life == tree::LifeOf(lead)) {
      if (&segment == &plan.segments.back() && IsAtOrBefore(segment.end, position)) return true;
      return IsAtOrBefore(*start, position) && IsAtOrBefore(position, segment.end);
    }
    start = &segment.end;
  }
  return false;
}

// The leads' checkpoints that are `wanted`, the latest first. Several hosts have the same ones.
std::vector<tree::NotedCheckpoint> ListCandidates(
    const tree::Leads& leads, absl::FunctionRef<bool(const tree::NotedCheckpoint&)> wanted) {
  using Key = std::tuple<tree::PositionKey, tree::ClusterId, std::vector<std::string>>;
  std::map<Key, tree::NotedCheckpoint, std::greater<>> distinct;
  for (const tree::NotedCheckpoint& lead : leads.checkpoints()) {
    if (!wanted(lead)) continue;
    const tree::Checkpoint& checkpoint = lead.checkpoint();
    distinct[{KeyOf(checkpoint.position()), lead.cluster(), RootsOf(checkpoint)}] = lead;
  }
  std::vector<tree::NotedCheckpoint> candidates;
  candidates.reserve(distinct.size());
  for (auto& [key, lead] : distinct) candidates.push_back(std::move(lead));
  return candidates;
}

bool WasPruned(const tree::Leads& leads, const tree::Life& life) {
  return std::ranges::any_of(leads.suspects(), [&](const tree::Leads::Suspect& suspect) {
    return suspect.was_pruned() && tree::LifeOf(suspect) == life;
  });
}

}  // namespace

absl::StatusOr<bool> LostClusters::BringBack(const tree::Life& life) {
  const absl::StatusOr<tree::ReplayPlan> plan = PlanToHorizon(journal_, life.id);
  if (absl::IsDataLoss(plan.status())) return false;  // It is the journal's records that are lost.
  RETURN_IF_ERROR(plan.status());
  const Presence data = VerifyDataOf(journal_, storage_, life.id);
  if (data.is_found()) return false;
  if (!data.is_absent()) return data.status();

  ASSIGN_OR_RETURN(tree::Leads leads, ReadEveryHostsLeads(*plan));
  RETURN_IF_ERROR(DropLeadsOfOtherHistories(*plan, leads));
  // Until its records change, a named object is missing, and so hosts free nothing that they
  // started with.
  if (WasPruned(leads, life)) RETURN_IF_ERROR(RestoreHeirs(leads));
  const auto can_serve = [&](const tree::NotedCheckpoint& lead) { return CanServe(lead, *plan); };
  for (const tree::NotedCheckpoint& lead : ListCandidates(leads, can_serve)) {
    const Presence from_lead = FindDataFrom(lead.checkpoint(), *plan);
    if (from_lead.is_absent()) continue;
    RETURN_IF_ERROR(from_lead.status());
    RETURN_IF_ERROR(Record(lead, *plan));
    return true;
  }
  if (!WasPruned(leads, life)) return false;
  RETURN_IF_ERROR(WithEtcd([&] {
                    return journal_.Prune({&life.id, 1}, {.force = true});
                  }).status());
  spdlog::warn("cluster {} is pruned again, since etcd has lost its prune", life.id);
  return true;
}

absl::StatusOr<tree::Leads> LostClusters::ReadEveryHostsLeads(const tree::ReplayPlan& plan) {
  peer::Clusters request;
  for (const tree::ReplayPlan::Segment& segment : plan.segments) request.add_ids(segment.life.id);
  std::vector<std::string> hosts;
  journal_.Read([&](const tree::Tree& tree) {
    if (!plan.segments.empty()) request.add_ids(tree::RootOf(tree, plan.segments.back().life.id));
    for (const auto& [name, host] : tree.hosts()) {
      const bool has_left = tree.IsEvacuated(name) && !tree.IsAlive(name);
      if (name != journal_.host().name() && !has_left) hosts.push_back(name);
    }
  });
  ASSIGN_OR_RETURN(tree::Leads leads,
                   notes_.ReadLeadsAbout({request.ids().begin(), request.ids().end()}));
  absl::Status status;
  InParallel(hosts.size(), [&](size_t i) {
    const absl::StatusOr<tree::Leads> theirs = peers_.Call(
        hosts[i], &PeerStub::AsyncReadLeads, request, {.limit = kReadLeadsLimit, .patient = true});
    if (theirs.ok()) return leads.MergeFrom(*theirs);
    status.Update(absl::UnavailableError(
        fmt::format("host {} may know of a later checkpoint, and does not say: {}", hosts[i],
                    std::string(theirs.status().message()))));
  });
  RETURN_IF_ERROR(status);
  return leads;
}

// The part of a cluster's history that a plan uses was settled by the cluster's last write, or by
// the birth of a descendant on the plan's way, whichever came first.
absl::Status LostClusters::DropLeadsOfOtherHistories(const tree::ReplayPlan& plan,
                                                     tree::Leads& leads) {
  std::map<tree::Life, int64_t> settled_revisions;
  int64_t first_birth_below = INT64_MAX;
  for (const tree::ReplayPlan::Segment& segment : std::views::reverse(plan.segments)) {
    ASSIGN_OR_RETURN(const int64_t last_write,
                     WithEtcd([&] { return journal_.RevisionOfHistory(segment.life.id); }));
    settled_revisions[segment.life] = std::min(last_write, first_birth_below);
    const int64_t birth = journal_.Read([&](const tree::Tree& tree) {
      const tree::Node* node = tree::Find(tree, segment.life);
      return node != nullptr ? tree.BirthRevisionOf(*node) : INT64_MAX;
    });
    first_birth_below = std::min(first_birth_below, birth);
  }
  const auto drop_from = [&](auto& all) {
    const auto has_gone_on = [&](const auto& lead) {
      const auto settled = settled_revisions.find(tree::LifeOf(lead));
      return settled != settled_revisions.end() && settled->second > lead.shared_revision();
    };
    all.erase(std::remove_if(all.begin(), all.end(), has_gone_on), all.end());
  };
  drop_from(*leads.mutable_checkpoints());
  drop_from(*leads.mutable_suspects());
  return absl::OkStatus();
}

Presence LostClusters::FindDataFrom(const tree::Checkpoint& checkpoint, tree::ReplayPlan plan) {
  plan.checkpoint = checkpoint;
  for (tree::ReplayPlan::Segment& segment : plan.segments) {
    std::erase_if(segment.inputs, [&](const tree::Input& input) {
      return input.sequence() < checkpoint.position().inputs();
    });
  }
  for (const std::string& root : ObjectsOf(plan)) {
    if (Presence object = storage_.Find(root); !object.is_found()) return object;
  }
  return Presence::Found();
}

absl::Status LostClusters::Record(const tree::NotedCheckpoint& lead, const tree::ReplayPlan& plan) {
  const AsyncStore::Hold hold = storage_.TakeHoldToWrite();
  tree::Checkpoint checkpoint = lead.checkpoint();
  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks, replayer_.LoadTasks(checkpoint));
  if (const int64_t now = journal_.latest_revision(); TaskLog(tasks).MayHaveForgotten(now)) {
    checkpoint.clear_tasks();
    RETURN_IF_ERROR(SaveTasks(storage_, {.tasks = tasks.AfterEtcdWentBackTo(now)}, checkpoint));
  }
  ASSIGN_OR_RETURN(const Replicator::Spread spread,
                   replicator_.Replicate(RootsOf(checkpoint), Replicator::Need::kMostCopies));
  checkpoint.mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());

  const tree::Life life = tree::LifeOf(lead);
  const bool goes_forward = KeyOf(checkpoint.position()) > KeyOf(plan.segments.back().end);
  RETURN_IF_ERROR(WithEtcd([&] {
    return goes_forward ? journal_.GoForward(life, checkpoint)
                        : journal_.RegainCheckpoint(life, checkpoint);
  }));
  spdlog::warn("cluster {} is back {}, from a checkpoint of {} at {} ns that the journal lacked",
               plan.segments.back().life.id,
               goes_forward ? "at a later state than the journal had" : "as the journal has it",
               life.id, checkpoint.position().instant_ns());
  return absl::OkStatus();
}

absl::Status LostClusters::RestoreHeirs(const tree::Leads& leads) {
  for (const tree::NotedFork& heir : leads.heirs()) {
    const tree::Life life = tree::LifeOf(heir.node());
    const auto turn = restoring_.Take(life.id);
    const auto is_known = [&](const tree::Tree& tree) { return tree.Find(life.id) != nullptr; };
    const auto is_its_own = [&](const auto& lead) { return tree::LifeOf(lead) == life; };
    if (journal_.Read(is_known)) continue;
    for (const tree::NotedCheckpoint& lead : ListCandidates(leads, is_its_own)) {
      const Presence data = FindDataFrom(lead.checkpoint(), {});
      if (data.is_absent()) continue;
      RETURN_IF_ERROR(data.status());
      const absl::Status restored = RestoreHeir(heir.node(), lead.checkpoint());
      // Another host may have been first, or the journal may have it as a cold cluster.
      if (!journal_.Read(is_known) && !absl::IsAlreadyExists(restored)) RETURN_IF_ERROR(restored);
      break;
    }
  }
  return absl::OkStatus();
}

// It begins a new life, as a cluster from a backup does.
absl::Status LostClusters::RestoreHeir(tree::Node node, tree::Checkpoint checkpoint) {
  const AsyncStore::Hold hold = storage_.TakeHoldToWrite();
  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks, replayer_.LoadTasks(checkpoint));
  checkpoint.clear_tasks();
  RETURN_IF_ERROR(SaveTasks(storage_, {.tasks = tasks.Inherited()}, checkpoint));
  ASSIGN_OR_RETURN(const Replicator::Spread spread,
                   replicator_.Replicate(RootsOf(checkpoint), Replicator::Need::kMostCopies));
  checkpoint.mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());

  node.clear_owner();
  tree::Settings& settings = *node.mutable_settings();
  if (!settings.stepped()) settings.set_paused(true);  // No room has been found for it to run in.
  settings.clear_reseeded();
  settings.clear_expected();
  settings.set_may_move(true);
  settings.set_restored(true);
  const tree::RestoreRequest request{
      .node = node, .checkpoint = checkpoint, .is_from_backup = false};
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.Restore(request, {}); }));
  spdlog::warn("cluster {} is back, from its checkpoint at {} ns, though etcd has lost its birth",
               node.id(), checkpoint.position().instant_ns());
  return absl::OkStatus();
}

absl::Status LostClusters::FollowLeads() {
  ASSIGN_OR_RETURN(const tree::Leads leads, notes_.ReadLeads());
  std::set<tree::Life> cleared;
  absl::Status status;
  for (const tree::Leads::Suspect& suspect : leads.suspects()) {
    const absl::StatusOr<bool> is_cleared = Examine(tree::LifeOf(suspect));
    if (is_cleared.value_or(false)) cleared.insert(tree::LifeOf(suspect));
    status.Update(WithContext(is_cleared.status(), "cluster " + suspect.cluster()));
  }
  if (!cleared.empty()) status.Update(notes_.Clear(cleared));
  return status;
}

absl::StatusOr<bool> LostClusters::Examine(const tree::Life& suspect) {
  const absl::StatusOr<tree::Node> node = journal_.Get(suspect);
  if (!node.ok()) return true;
  const Presence data = VerifyDataOf(journal_, storage_, suspect.id);
  if (data.is_absent() && !tried_.contains(suspect)) {
    const absl::Status recovered = HaveOwnerRecover(*node);
    if (absl::IsUnavailable(recovered)) return false;  // Which it is, too, as it goes forward.
    tried_.insert(suspect);
    return false;
  }
  RETURN_IF_ERROR(data.status());

  const Presence past = FindPastOf(journal_, storage_, suspect.id);
  if (past.is_absent()) {
    RETURN_IF_ERROR(WithEtcd([&] { return journal_.GiveUpPast(suspect); }));
    spdlog::warn("cluster {} has lost the past before its latest checkpoint", suspect.id);
    return true;
  }
  RETURN_IF_ERROR(past.status());
  return true;
}

absl::Status LostClusters::HaveOwnerRecover(const tree::Node& node) {
  if (node.owner() == journal_.host().name()) return cluster_table_.Get(node.id()).status();
  peer::Clusters request;
  request.add_ids(node.id());
  return peers_.Call(node.owner(), &PeerStub::AsyncRecover, request, {}).status();
}

void LostClusters::RepeatPrunes() {
  const tree::Leads leads = notes_.ReadLeads().value_or(tree::Leads());
  for (const tree::Leads::Suspect& suspect : leads.suspects()) {
    if (suspect.was_pruned()) Examine(tree::LifeOf(suspect)).IgnoreError();  // FollowLeads goes on.
  }
}

}  // namespace coppice
