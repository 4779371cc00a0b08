#include "tree/plans.h"

#include <algorithm>
#include <set>

#include "base/fault_point.h"
#include "tree/backup_marks.h"
#include "tree/cold_plans.h"
#include "tree/keys.h"
#include "tree/labels.h"
#include "tree/needs.h"
#include "tree/processors.h"
#include "tree/registration.h"
#include "tree/splice.h"
#include "tree/ticker.h"
#include "tree/users.h"

namespace coppice::tree {
namespace {

constexpr size_t kMaxStamps = 55;
constexpr size_t kMaxNameBytes = 255;
// Half of what the writer takes, which leaves room for keys and for new owners' names.
constexpr size_t kMaxBatchBytes = 500_KiB;

absl::Status CheckSettings(const Settings& settings) {
  if (settings.unrecorded() && settings.is_protected()) {
    return absl::InvalidArgumentError(
        "An unrecorded cluster cannot be protected. Fork it, and protect the fork.");
  }
  size_t bytes = 0;
  for (const auto& [key, value] : settings.labels()) bytes += key.size() + value.size();
  if (bytes <= kMaxLabelBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "A cluster's labels may total {} bytes, and these are {}.", kMaxLabelBytes, bytes));
}

// The next tick may count time that has already passed, so a time to live allows for one.
Settings Timed(const Tree& tree, Settings settings) {
  if (settings.ttl_ms() == 0) return settings;
  const int64_t due_ms = tree.clock_ms() + Ticker::SlackOf(tree).count() + settings.ttl_ms();
  settings.set_due_ms(std::max(settings.due_ms(), due_ms));
  settings.clear_ttl_ms();
  return settings;
}

// Answers a retry as it was answered first. Otherwise lets `plan` fill in the members, and records
// the answer together with the plan's own writes.
template <typename Plan>
absl::StatusOr<Group> Once(const Planner& planner, const std::string& request_id,
                           uint64_t request_digest, Group::Kind kind, const ClusterId& parent,
                           Plan plan) {
  if (request_id.size() > kMaxRequestIdBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "A request id may have {} bytes, and this has {}.", kMaxRequestIdBytes, request_id.size()));
  }
  if (const Group* first = planner.tree.FindRequest(request_id)) {
    if (IsRetryOf(*first, kind, request_digest) && first->parent_id() == parent) return *first;
    return RequestIdReused(request_id);
  }
  // A create or a fork is checked when it begins, since it may take longer than records are kept.
  if (kind != Group::CREATE && kind != Group::FORK) {
    RETURN_IF_ERROR(CheckNotForgotten(planner.tree, kind, planner.first_sent_revision));
  }
  Group group;
  group.set_request_id(request_id);
  group.set_request_digest(request_digest);
  group.set_kind(kind);
  group.set_parent_id(parent);
  group.set_created_unix_ms(NowUnixMs());
  RETURN_IF_ERROR(plan(group));
  if (!request_id.empty()) {
    const std::string key = keys::Of(keys::kRequests, request_id);
    // The same request may have gone to another host too.
    planner.writes.expected[key] = planner.tree.RevisionOf(key);
    // This replaces a claim that has lapsed, which the collector may be about to delete.
    if (planner.tree.RevisionOf(key) != 0) Guard(planner.tree, planner.writes);
    planner.writes.Put(key, group);
  }
  return group;
}

void PutNode(const Node& node, Writes& writes) {
  writes.Put(keys::Of(keys::kNodes, node.id()), node);
}

// Makes `writes` fail if any node of this one's owner has changed since `tree`, and makes the
// owner's next transaction fail unless it has seen this one. The writer does both for our own
// stamp.
void Stamp(const Planner& planner, const Node& node) {
  if (node.owner() == planner.host || BugPlanted("journal.no_stamp")) return;
  Writes& writes = planner.writes;
  const std::string key = keys::Of(keys::kStamps, node.owner());
  if (!writes.puts.try_emplace(key).second) return;
  if (writes.expected.size() < kMaxStamps) {
    writes.expected[key] = planner.tree.RevisionOf(key);
  } else {
    // Past what etcd will compare one by one, no host's stamp may have moved.
    writes.expected_under[std::string(keys::kStamps)] = planner.tree.RevisionOf(keys::kChanged);
  }
}

// A host's room may have been reserved long ago, and its drain may have ended since.
absl::Status ExpectNotDrained(const Planner& planner, const std::string& name) {
  planner.writes.expected[keys::kDrains] = planner.tree.RevisionOf(keys::kDrains);
  if (!planner.tree.IsDrained(name)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("Host {} has just been drained. Ask again.", name));
}

// Checks that the host can run the node, and gives a new root its signature.
// Placement has asked already, but the host may have started again on another machine since.
absl::Status BindToProcessor(const Planner& planner, const std::string& name, Node& node) {
  if (ArchitectureOf(node) != Architecture::kAmd64) return absl::OkStatus();
  const auto host = planner.tree.hosts().find(name);
  if (host == planner.tree.hosts().end()) {
    return absl::UnavailableError(fmt::format("Host {} has just been removed. Ask again.", name));
  }
  RETURN_IF_ERROR(CheckCanRun(host->second, node));
  node.set_amd64_signature(host->second.amd64_signature());
  return absl::OkStatus();
}

// Adds `node`, which has what its siblings share, to the group.
absl::Status AddMember(const Planner& planner, Node& node, const ClusterId& id,
                       const std::string& owner, Group& group) {
  if (id.empty() || id.find('/') != ClusterId::npos || planner.tree.Find(id) != nullptr ||
      planner.writes.puts.contains(keys::Of(keys::kNodes, id))) {
    return absl::InternalError(fmt::format("'{}' is not a new cluster id.", id));
  }
  node.set_id(id);
  node.set_index(group.members_size());
  group.add_members(id);
  node.set_group_id(group.members(0));
  node.set_created_unix_ms(group.created_unix_ms());
  node.set_order_shift_ms(
      std::max<int64_t>(planner.tree.latest_birth_order() + 1 - node.created_unix_ms(), 0));
  node.set_owner(owner.empty() ? planner.host : owner);
  node.set_epoch(1);
  node.clear_life();
  node.clear_restored_from();
  node.clear_labels_descend_from();
  node.clear_past_lost_before();
  node.clear_birth_revision();
  RETURN_IF_ERROR(ExpectNotDrained(planner, node.owner()));
  RETURN_IF_ERROR(BindToProcessor(planner, node.owner(), node));
  PutNode(node, planner.writes);
  return absl::OkStatus();
}

// A cut from before the parent's latest checkpoint rests on history that the collector may take.
absl::Status KeepHistory(const Tree& tree, const Node& parent, PositionKey cut, Writes& writes) {
  const Checkpoint* latest = tree.LatestCheckpoint(parent.id());
  if (cut >= KeyOf(latest != nullptr ? latest->position() : parent.origin())) return {};
  Guard(tree, writes);
  if (IsNeeded(tree, parent, cut) || BugPlanted("journal.fork_from_garbage")) return {};
  return absl::AbortedError(
      fmt::format("The history of cluster {} at {} ns is no longer kept. Fork it as it is now.",
                  parent.id(), cut.first));
}

absl::Status CheckHostIsKnown(const Tree& tree, const std::string& name) {
  if (tree.hosts().contains(name)) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("There is no host '{}'. `coppice hosts` lists them.", name.substr(0, 64)));
}

absl::Status CheckRemovable(const Tree& tree, const std::string& name) {
  RETURN_IF_ERROR(CheckHostIsKnown(tree, name));
  if (tree.IsDrained(name) && !tree.IsEvacuated(name) && !tree.IsEphemeral(name)) {
    return absl::InvalidArgumentError(
        fmt::format("The drain of host {0} has not finished, so its disk may still be needed. Run "
                    "`coppice drain {0}` again.",
                    name));
  }
  if (!HasDeparted(tree, name)) {
    return absl::InvalidArgumentError(
        fmt::format("Host {0} is {1}, {2} and has {3} clusters. To remove it, run `coppice drain "
                    "{0}`, stop it, "
                    "and let other hosts take its clusters.",
                    name, tree.IsAlive(name) ? "up" : "down",
                    tree.IsDrained(name) ? "drained" : "not drained", tree.OwnedBy(name).size()));
  }
  return absl::OkStatus();
}

absl::Status JustPruned(const ClusterId& id) {
  return absl::UnavailableError(fmt::format("Cluster {} has only just been pruned.", id));
}

// The object store may have lost an archived checkpoint that a restore has sent again. Hosts keep
// the pages from now on, and the object is written again when the cluster next goes cold.
void KeepOnHostsAgain(const Planner& planner, const ClusterId& id, Checkpoint sent) {
  const PositionKey position = KeyOf(sent.position());
  const Checkpoint* recorded = planner.tree.LatestCheckpoint(id, position);
  if (recorded == nullptr || !recorded->is_archived() || recorded->manifest() != sent.manifest()) {
    return;
  }
  sent.clear_is_archived();
  planner.writes.expected[keys::Of(keys::kNodes, id)] = planner.tree.RevisionOfNode(id);
  planner.writes.Put(keys::Checkpoint(id, position), sent);
}

absl::Status Transfer(const Planner& planner, Node node, const std::string& owner) {
  RETURN_IF_ERROR(ExpectNotDrained(planner, owner));
  RETURN_IF_ERROR(BindToProcessor(planner, owner, node));
  node.set_owner(owner);
  node.set_epoch(node.epoch() + 1);
  PutNode(node, planner.writes);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<const Node*> FindOwned(const Tree& tree, const std::string& host,
                                      const ClusterId& id) {
  ASSIGN_OR_RETURN(const Node* node, tree.FindLive(id));
  if (node->owner() == host) return node;
  return absl::FailedPreconditionError(
      fmt::format("Cluster {} belongs to host {}, not {}.", id, node->owner(), host));
}

absl::StatusOr<const Node*> FindOwned(const Tree& tree, const std::string& host, const Life& life) {
  RETURN_IF_ERROR(FindLive(tree, life).status());
  return FindOwned(tree, host, life.id);
}

bool IsSameLife(const Node& a, const Node& b) {
  return LifeOf(a) == LifeOf(b) && KeyOf(a.origin()) == KeyOf(b.origin()) &&
         a.restored_from() == b.restored_from();
}

bool WasRestoredFrom(const Node& node, const RestoreRequest& saved) {
  const Checkpoint& checkpoint = saved.checkpoint;
  if (node.labels_descend_from() != 0 && !LabelsDescend(node, saved.node)) return false;
  if (!node.restored_from().empty() && node.restored_from() != checkpoint.manifest()) return false;
  const Position& position = checkpoint.position();
  return node.settings().restored() && node.parent_id().empty() &&
         KeyOf(node.origin()) == KeyOf(position) &&
         node.origin().fingerprint() == position.fingerprint();
}

bool HasDeparted(const Tree& tree, const std::string& host) {
  const bool is_disk_needless = tree.IsEvacuated(host) || tree.IsEphemeral(host);
  return is_disk_needless && !tree.IsAlive(host) && tree.OwnedBy(host).empty();
}

bool BatchLimit::Admit(const Node* node) {
  if (node != nullptr) bytes_ += node->ByteSizeLong();
  return ++count_ == 1 || (count_ <= kMaxGroupSize && bytes_ <= kMaxBatchBytes);
}

void Guard(const Tree& tree, Writes& writes) {
  writes.expected[keys::kGuard] = tree.RevisionOf(keys::kGuard);
  writes.puts[keys::kGuard];
}

absl::StatusOr<Group> Planner::Create(const CreateRequest& request) {
  const auto plan = [&](Group& group) {
    if (request.from.name().size() > kMaxNameBytes) {
      return absl::InvalidArgumentError(
          fmt::format("A folder's name may have {} bytes, and this has {}.", kMaxNameBytes,
                      request.from.name().size()));
    }
    RETURN_IF_ERROR(CheckSettings(request.settings));
    group.set_folder_digest(request.folder_digest);
    group.set_contents_digest(request.contents_digest);
    const Checkpoint& checkpoint = request.from.checkpoint();
    Node node;
    *node.mutable_origin() = *group.mutable_cut() = checkpoint.position();
    node.set_environment(request.from.name());
    *node.mutable_machines() = request.from.machines();
    node.set_memory_bytes(request.memory_bytes);
    node.set_machine_version(checkpoint.machine_version());
    node.set_architecture(checkpoint.architecture());
    *node.mutable_settings() = Timed(tree, request.settings);
    writes.Put(keys::Checkpoint(request.id, KeyOf(checkpoint.position())), checkpoint);
    return AddMember(*this, node, request.id, request.owner, group);
  };
  return Once(*this, request.request_id, request.request_digest, Group::CREATE, "", plan);
}

absl::Status Planner::Restore(const RestoreRequest& request) {
  const ClusterId& id = request.node.id();
  const Position& position = request.checkpoint.position();
  if (const Node* present = tree.Find(id)) {
    if (WasRestoredFrom(*present, request)) {
      KeepOnHostsAgain(*this, id, request.checkpoint);
      return absl::OkStatus();
    }
    if (present->pruned() && tree.Children(id).empty()) return JustPruned(id);
    return absl::InvalidArgumentError(
        fmt::format("The fleet has a cluster {} already, or descendants of it.", id));
  }
  // Records that landed just before their node was collected would pass for the new cluster's.
  if (tree.checkpoints().contains(id) || tree.FindStandby(id) != nullptr) return JustPruned(id);
  RETURN_IF_ERROR(CheckSettings(request.node.settings()));
  Node node = request.node;
  node.clear_parent_id();
  node.clear_generation();
  node.clear_index();
  node.clear_pruned();
  node.clear_spliced_ids();
  node.clear_past_lost_before();
  node.clear_birth_revision();
  node.clear_stands_for();
  node.set_group_id(id);
  *node.mutable_origin() = position;
  // This fleet may have had the id before. Each of its epochs took a revision, so nothing that a
  // host remembers of those can pass for the new cluster's.
  node.set_life(tree.RevisionOf(keys::kChanged) + 1);
  node.set_epoch(node.life());
  node.set_restored_from(request.checkpoint.manifest());
  node.set_labels_descend_from(VersionOfLabels(request.node));
  // The fleet may have gone back to before this restore's first mark.
  if (request.is_from_backup) writes.puts[keys::Of(keys::kBackupMarks, kRestoreBegunMark)];
  Guard(tree, writes);

  Position horizon = position;
  if (request.idle) {
    horizon.mutable_timers()->mutable_idle_at()->set_instant_ns(position.instant_ns());
    horizon.mutable_timers()->mutable_idle_at()->set_inputs(position.inputs());
  }
  writes.Put(keys::Of(keys::kHorizons, id), horizon);
  Checkpoint checkpoint = request.checkpoint;
  checkpoint.clear_is_archived();  // The new life holds nothing in the object store.
  writes.Put(keys::Checkpoint(id, KeyOf(position)), checkpoint);
  return Transfer(*this, node, node.owner().empty() ? host : node.owner());
}

absl::StatusOr<Group> Planner::Fork(const ForkRequest& request) {
  const auto plan = [&](Group& group) -> absl::Status {
    if (request.members.empty() || request.members.size() > kMaxGroupSize) {
      return absl::InvalidArgumentError(fmt::format("A fork makes from 1 to {} copies, not {}.",
                                                    kMaxGroupSize, request.members.size()));
    }
    RETURN_IF_ERROR(CheckSettings(request.settings));
    ASSIGN_OR_RETURN(const Node* parent, FindOwned(tree, host, request.parent));
    RETURN_IF_ERROR(KeepHistory(tree, *parent, KeyOf(request.cut), writes));
    Node node = *parent;
    node.set_parent_id(parent->id());
    node.set_generation(parent->generation() + 1);
    *node.mutable_origin() = *group.mutable_cut() = request.cut;
    group.set_frames_in_flight(request.frames_in_flight);
    group.mutable_parent_requests()->Assign(request.parent_requests.begin(),
                                            request.parent_requests.end());
    *node.mutable_settings() = Timed(tree, request.settings);
    for (const auto& [id, owner] : request.members) {
      RETURN_IF_ERROR(AddMember(*this, node, id, owner, group));
    }
    return absl::OkStatus();
  };
  return Once(*this, request.request_id, request.request_digest, Group::FORK, request.parent.id,
              plan);
}

absl::StatusOr<Group> Planner::Update(std::span<const ClusterId> ids,
                                      const std::function<void(Settings&)>& edit,
                                      const std::string& request_id, uint64_t request_digest) {
  return Once(*this, request_id, request_digest, Group::UPDATE, "", [&](Group&) -> absl::Status {
    for (const ClusterId& id : ids) {
      ASSIGN_OR_RETURN(const Node* found, tree.FindLive(id));
      Stamp(*this, *found);
      Node node = *found;
      edit(*node.mutable_settings());
      if (node.labels_descend_from() == 0 && !HaveEqualLabels(node, *found)) {
        node.set_labels_descend_from(VersionOfLabels(*found));
      }
      *node.mutable_settings() = Timed(tree, node.settings());
      RETURN_IF_ERROR(CheckSettings(node.settings()));
      PutNode(node, writes);
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<Group> Planner::Prune(std::span<const ClusterId> ids,
                                     const TreeStore::PruneOptions& how) {
  const auto plan = [&](Group& group) -> absl::Status {
    std::vector<ClusterId> named(ids.begin(), ids.end());
    if (how.recursive && how.missing_ok) {
      ASSIGN_OR_RETURN(named, ResolveSpliced(tree, ids));
    }
    std::set<const Node*> seen;
    for (const ClusterId& id : named) {
      RETURN_IF_ERROR(CheckNotGoneCold(tree, id, how.attempt));
      if (!how.missing_ok) RETURN_IF_ERROR(tree.FindLive(id).status());
      for (const Node* found : how.recursive ? tree.Subtree(id) : std::vector{tree.Find(id)}) {
        if (found != nullptr && found->id() != id && IsStandIn(*found)) return WentCold(id);
        if (found == nullptr || found->pruned() || !seen.insert(found).second) continue;
        if (how.only_unrecorded && !found->settings().unrecorded()) continue;
        if (how.user && found->settings().user() != *how.user) continue;
        Stamp(*this, *found);
        if (found->settings().is_protected() && !how.force) {
          return absl::FailedPreconditionError(fmt::format(
              "Cluster {} is protected. Unprotect it, or prune with force.", found->id()));
        }
        Node node = *found;
        node.set_pruned(true);
        node.clear_settings();
        const std::string& user = found->settings().user();
        if (!user.empty()) node.mutable_settings()->set_user(user);
        PutNode(node, writes);
        group.add_members(node.id());
      }
    }
    for (const ClusterId& id : how.protect) {
      ASSIGN_OR_RETURN(const Node* found, tree.FindLive(id));
      if (seen.contains(found)) {
        return absl::InvalidArgumentError(
            fmt::format("Cluster {} cannot be both pruned and protected.", id));
      }
      Stamp(*this, *found);
      Node node = *found;
      node.mutable_settings()->set_is_protected(true);
      RETURN_IF_ERROR(CheckSettings(node.settings()));
      PutNode(node, writes);
    }
    return absl::OkStatus();
  };
  return Once(*this, how.request_id, how.request_digest, Group::PRUNE, "", plan);
}

absl::Status Planner::Claim(const InputClaim& claim) {
  // A drawn id cannot collide, and its record may be a refusal that keeps late attempts void.
  if (claim.request_id.starts_with(kRandomIdPrefix) && tree.requests().contains(claim.request_id)) {
    return absl::OkStatus();
  }
  const auto count_pauses = [&](Group& group) {
    for (const ClusterId& id : group.targets()) group.add_pause_counts(tree.PauseCountOf(id));
  };
  const auto plan = [&](Group& group) {
    group.mutable_targets()->Assign(claim.targets.begin(), claim.targets.end());
    if (claim.counts_pauses) count_pauses(group);
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(Group first,
                   Once(*this, claim.request_id, claim.request_digest, Group::INPUT, "", plan));
  if (!std::ranges::includes(first.targets(), claim.targets))
    return RequestIdReused(claim.request_id);
  if (first.pause_counts().empty() ? !claim.counts_pauses : !claim.was_refused)
    return absl::OkStatus();
  claim.was_refused ? first.clear_pause_counts() : count_pauses(first);
  const std::string key = keys::Of(keys::kRequests, claim.request_id);
  writes.expected[key] = tree.RevisionOf(key);
  Guard(tree, writes);  // The collector may be about to delete the record.
  writes.Put(key, first);
  return absl::OkStatus();
}

absl::Status Planner::RecordCheckpoint(const Life& life, const Checkpoint& checkpoint) {
  // A pruned cluster's checkpoint may still shorten its descendants' replay.
  const ClusterId& id = life.id;
  const Node* node = Find(tree, life);
  if (node == nullptr || node->owner() != host) return FindOwned(tree, host, life).status();
  if (node->pruned()) {
    // No stamp moves when a pruned node is collected, or when its id is then restored.
    writes.expected[keys::Of(keys::kNodes, id)] = tree.RevisionOfNode(id);
  }
  const PositionKey position = KeyOf(checkpoint.position());
  if (position < KeyOf(node->origin())) {
    return absl::InternalError(fmt::format("A checkpoint of {} is from before its origin.", id));
  }
  writes.Put(keys::Checkpoint(id, position), checkpoint);
  return absl::OkStatus();
}

absl::Status Planner::RegainCheckpoint(const Life& life, const Checkpoint& checkpoint) {
  const Node* node = Find(tree, life);
  if (node == nullptr) return FindLive(tree, life).status();
  writes.expected[keys::Of(keys::kNodes, life.id)] = tree.RevisionOfNode(life.id);
  writes.Put(keys::Checkpoint(life.id, KeyOf(checkpoint.position())), checkpoint);
  return absl::OkStatus();
}

// The new epoch makes the owner read the horizon again.
absl::Status Planner::GoForward(const Life& life, const Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(const Node* found, FindOwned(tree, host, life));
  Node node = *found;
  node.set_epoch(node.epoch() + 1);
  *node.mutable_past_lost_before() = checkpoint.position();
  PutNode(node, writes);
  writes.Put(keys::Of(keys::kHorizons, life.id), checkpoint.position());
  writes.Put(keys::Checkpoint(life.id, KeyOf(checkpoint.position())), checkpoint);
  return absl::OkStatus();
}

absl::Status Planner::GiveUpPast(const Life& life) {
  ASSIGN_OR_RETURN(const Node* found, FindLive(tree, life));
  const Checkpoint* latest = tree.LatestCheckpoint(life.id);
  if (latest == nullptr) return absl::OkStatus();
  Stamp(*this, *found);
  Node node = *found;
  *node.mutable_past_lost_before() = latest->position();
  PutNode(node, writes);
  return absl::OkStatus();
}

void Planner::RecordOrigins(std::span<const OriginDigest> origins) {
  for (const auto& [life, digest] : origins) {
    const absl::StatusOr<const Node*> node = FindLive(tree, life);
    if (!node.ok() || KeyOf((*node)->origin()) != KeyOfDigest(digest)) continue;
    // Nothing would delete the record if its node went first. Whatever deletes a node moves the
    // guard, which moves far less often than the stamps of the group's hosts.
    if ((*node)->owner() != host) writes.expected[keys::kGuard] = tree.RevisionOf(keys::kGuard);
    writes.Put(keys::Of(keys::kOrigins, life.id), digest);
  }
}

void Planner::ForgetCheckpoint(const std::string& manifest) {
  Guard(tree, writes);
  for (const ClusterId& id : tree.store_roots().ListNamers(manifest)) {
    const auto own = tree.checkpoints().find(id);
    if (own == tree.checkpoints().end()) continue;
    for (const auto& [position, checkpoint] : own->second) {
      if (checkpoint.manifest() == manifest) {
        writes.deletes.push_back({keys::Checkpoint(id, position)});
      }
    }
  }
  for (const auto& [key, environment] : tree.environments()) {
    if (environment.checkpoint().manifest() == manifest) {
      writes.deletes.push_back({keys::Of(keys::kEnvironments, key)});
    }
  }
}

absl::Status Planner::Adopt(const std::string& from_host,
                            std::span<const Reassignment> reassignments) {
  const auto lost = tree.hosts().find(from_host);
  // A fork that was planned before a host was removed may have given it clusters since.
  const bool is_known = lost != tree.hosts().end();
  if (tree.IsAlive(from_host) || (!is_known && tree.OwnedBy(from_host).empty())) {
    return absl::FailedPreconditionError(fmt::format("Host {} is not lost.", from_host));
  }
  writes.expected[keys::Of(keys::kAlive, from_host)] = 0;
  const std::string key = keys::Of(keys::kHosts, from_host);
  writes.expected[key] = tree.RevisionOf(key);
  if (is_known) {
    Host deposed = lost->second;
    deposed.set_epoch(deposed.epoch() + 1);
    writes.Put(key, deposed);
    writes.puts[keys::Of(keys::kFences, from_host)] = keys::kDeposed;
  }
  for (const auto& [id, heir] : reassignments) {
    const absl::StatusOr<const Node*> node = FindOwned(tree, from_host, id);
    if (absl::IsNotFound(node.status())) continue;
    RETURN_IF_ERROR(node.status());
    Stamp(*this, **node);  // Until it is deposed, the old owner can still write.
    RETURN_IF_ERROR(Transfer(*this, **node, heir));
  }
  return absl::OkStatus();
}

absl::Status Planner::HandOver(std::span<const ClusterId> ids, const std::string& to_host) {
  if (!tree.IsAlive(to_host) || to_host == host) {
    return absl::FailedPreconditionError(fmt::format("Host {} cannot take clusters.", to_host));
  }
  for (const ClusterId& id : ids) {
    ASSIGN_OR_RETURN(const Node* node, FindOwned(tree, host, id));
    RETURN_IF_ERROR(Transfer(*this, *node, to_host));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Node>> Planner::RebindSome(const std::string& signature,
                                                      const std::string& to_host) {
  if (!tree.hosts().contains(to_host)) {
    return absl::NotFoundError(
        fmt::format("There is no host {}. `coppice hosts` lists them.", to_host));
  }
  // Siblings would otherwise run on both kinds of processor at once.
  for (const auto& [name, each] : tree.hosts()) {
    const bool is_in_use = !tree.IsDrained(name) || !tree.OwnedBy(name).empty() || name == to_host;
    if (each.amd64_signature() != signature || !is_in_use) continue;
    if (tree.IsAlive(name) || name == to_host) {
      return absl::InvalidArgumentError(fmt::format(
          "Host {} still has the signature {}. Stop every such host, and name one of the others.",
          name, signature));
    }
    writes.expected[keys::Of(keys::kAlive, name)] = 0;
  }
  Guard(tree, writes);  // The collector may be about to delete a pruned one.
  std::vector<Node> rebound;
  BatchLimit limit;
  for (const auto& [id, node] : tree.nodes()) {
    if (signature.empty() || node.amd64_signature() != signature) continue;
    if (!limit.Admit(&node)) break;
    Node& changed = rebound.emplace_back(node);
    changed.clear_amd64_signature();
    RETURN_IF_ERROR(BindToProcessor(*this, to_host, changed));
    Stamp(*this, node);
    PutNode(changed, writes);
  }
  return rebound;
}

absl::Status Planner::SetDrained(const std::string& name, bool drained) {
  RETURN_IF_ERROR(CheckHostIsKnown(tree, name));
  const std::string record = keys::Of(keys::kHosts, name);
  writes.expected[record] = tree.RevisionOf(record);  // It may be being removed.
  writes.expected[keys::kDrains] = tree.RevisionOf(keys::kDrains);
  writes.puts[keys::kDrains];
  const std::string key = keys::Of(keys::kDrained, name);
  if (drained) {
    writes.expected[key] = tree.RevisionOf(key);
    writes.puts[key] = tree.IsEvacuated(name) ? keys::kDrainFinished : keys::kDrainUnfinished;
  } else {
    writes.deletes.push_back({key});
    writes.puts[keys::Of(keys::kUndrained, name)];
  }
  return absl::OkStatus();
}

absl::Status Planner::FinishDrain(const std::string& name, int64_t drain_revision) {
  const std::string key = keys::Of(keys::kDrained, name);
  if (tree.IsEvacuated(name)) return absl::OkStatus();
  if (drain_revision == 0 || tree.RevisionOf(key) != drain_revision) {
    return absl::FailedPreconditionError(
        fmt::format("The drain of host {} was undone, or begun again.", name));
  }
  writes.expected[key] = drain_revision;
  writes.puts[key] = keys::kDrainFinished;
  return absl::OkStatus();
}

// Each root has a record of its own first checkpoint, so no cluster depends on these.
absl::StatusOr<Group> Planner::RemoveEnvironment(const std::string& name,
                                                 const std::string& request_id,
                                                 uint64_t request_digest) {
  return Once(*this, request_id, request_digest, Group::UPDATE, "", [&](Group&) {
    for (const auto& [key, environment] : tree.environments()) {
      if (environment.name() != name) continue;
      writes.deletes.push_back({keys::Of(keys::kEnvironments, key)});
    }
    if (!writes.deletes.empty()) return absl::OkStatus();
    return absl::NotFoundError(fmt::format(
        "There is no environment '{}'. `coppice environments` lists them.", name.substr(0, 64)));
  });
}

// An answer that a cluster has had is an input of its own, so no cluster depends on these either.
absl::StatusOr<Group> Planner::RemoveRecording(const std::string& name,
                                               const std::string& request_id,
                                               uint64_t request_digest) {
  return Once(*this, request_id, request_digest, Group::UPDATE, "", [&](Group&) {
    const auto first = tree.recorded().lower_bound(name + "/");
    if (first == tree.recorded().end() || !first->first.starts_with(name + "/")) {
      return absl::NotFoundError(fmt::format(
          "There is no recording '{}'. `coppice recordings` lists them.", name.substr(0, 64)));
    }
    writes.deletes.push_back(KeyRange::Under(keys::Of(keys::kRecorded, name + "/")));
    return absl::OkStatus();
  });
}

absl::StatusOr<Group> Planner::UpdateUser(const std::string& name,
                                          const std::function<void(User&)>& edit,
                                          const std::string& request_id, uint64_t request_digest) {
  return Once(*this, request_id, request_digest, Group::UPDATE, "", [&](Group&) {
    const User* found = tree.FindUser(name);
    if (found == nullptr) {
      return absl::NotFoundError(
          fmt::format("There is no user '{}'. `coppice user list` lists them.", name));
    }
    User user = *found;
    edit(user);
    PutUser(tree, name, user, writes);
    return absl::OkStatus();
  });
}

// Its fence stays, to depose a process that is only cut off, and to give a later one a later epoch.
// So does its stamp, since a plan may compare a stamp that it saw to be absent.
absl::StatusOr<Group> Planner::RemoveHost(const std::string& name, const std::string& request_id,
                                          uint64_t request_digest) {
  return Once(*this, request_id, request_digest, Group::UPDATE, "", [&](Group&) -> absl::Status {
    RETURN_IF_ERROR(CheckRemovable(tree, name));
    for (const auto prefix :
         {keys::kHosts, keys::kAlive, keys::kDrained, keys::kUndrained, keys::kLeaving}) {
      const std::string key = keys::Of(prefix, name);
      writes.expected[key] = tree.RevisionOf(key);
      writes.deletes.push_back({key});
    }
    writes.deletes.push_back({keys::Of(keys::kTurns, name)});
    writes.puts[keys::Of(keys::kFences, name)] =
        Registration::Fence(tree.hosts().at(name).epoch() + 1, 0);
    return absl::OkStatus();
  });
}

}  // namespace coppice::tree
