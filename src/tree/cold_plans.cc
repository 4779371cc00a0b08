#include "tree/cold_plans.h"

#include <algorithm>

#include "pages/hash.h"
#include "tree/archive_plans.h"
#include "tree/keys.h"
#include "tree/needs.h"
#include "tree/processors.h"
#include "tree/splice.h"

namespace coppice::tree {
namespace {

// One transaction must have room for this many each of a cluster's checkpoints, its stand-ins and
// its objects.
constexpr size_t kMaxRecordsOfOne = 256;
constexpr size_t kMaxHeldByOne = 3 * kMaxRecordsOfOne;

std::string ShortHashOf(const std::string& text) {
  return ToHex(Sha256(AsBytes(text))).substr(0, 24);
}

const Tree::Checkpoints& CheckpointsOf(const Tree& tree, const ClusterId& id) {
  static const Tree::Checkpoints kNone;
  const auto found = tree.checkpoints().find(id);
  return found != tree.checkpoints().end() ? found->second : kNone;
}

std::vector<std::string> IndexKeysOf(const Node& node) {
  std::vector<std::string> index;
  if (!node.parent_id().empty()) index.push_back(ColdChildrenPrefix(node.parent_id()) + node.id());
  for (const auto& [key, value] : node.settings().labels()) {
    index.push_back(ColdLabelPrefix(key, value) + node.id());
  }
  return index;
}

Demand DemandOf(const Tree& tree, const Node& node) {
  ChildDemands children;
  for (const ClusterId& id : tree.Children(node.id())) {
    const Node& stand_in = *tree.Find(id);
    children.Count(stand_in, Needs(tree, stand_in, {}).demand(), +1);
  }
  return Needs(tree, node, children).demand();
}

}  // namespace

bool MayFreeze(const Tree& tree, const std::string& host, const Node& node) {
  if (IsStandIn(node) || IsStub(node)) return false;
  const std::set<ClusterId>& children = tree.Children(node.id());
  const Settings& settings = node.settings();
  if (node.pruned()) {
    if (children.empty() || (node.owner() != host && tree.IsAlive(node.owner()))) return false;
  } else if (node.owner() != host || !settings.is_protected() || !settings.quarantined().empty() ||
             settings.due_ms() > tree.clock_ms()) {
    // The journal's clock runs only for the times to live that are in the mirror.
    return false;
  }
  const auto is_cold = [&](const ClusterId& id) { return IsStandIn(*tree.Find(id)); };
  return children.size() <= kMaxRecordsOfOne && std::ranges::all_of(children, is_cold) &&
         !tree.short_of_copies().contains(node.id()) &&
         CheckpointsOf(tree, node.id()).size() <= kMaxRecordsOfOne &&
         ObjectsNamedBy(tree, node.id()).size() <= kMaxRecordsOfOne &&
         HeldBy(tree, node.id()).size() <= kMaxHeldByOne;
}

std::set<std::string> ObjectsNamedBy(const Tree& tree, const ClusterId& id) {
  std::set<std::string> roots;
  for (const auto& [position, checkpoint] : CheckpointsOf(tree, id)) {
    for (std::string& root : RootsOf(checkpoint)) roots.insert(std::move(root));
  }
  for (const uint64_t sequence : tree.LargeInputsOf(id)) {
    roots.insert(tree.blobs().at(keys::Numbered(keys::kBlobs, id, sequence)));
  }
  return roots;
}

bool EndsWhereItWentCold(const Node& node, const Position& horizon) {
  return node.has_cold_at() &&
         PositionKey(node.cold_at().instant_ns(), node.cold_at().inputs()) == KeyOf(horizon);
}

absl::Status WentCold(const ClusterId& id) {
  return absl::UnavailableError(
      fmt::format("Cluster {} or a descendant may just have gone cold. Send the request again.",
                  id.substr(0, 64)));
}

absl::Status CheckNotGoneCold(const Tree& tree, const ClusterId& id, const Attempt& attempt) {
  if (attempt.host.empty() || tree.Find(id) != nullptr) return absl::OkStatus();
  return tree.RevisionOf(keys::kFrozen) > attempt.revision ? WentCold(id) : absl::OkStatus();
}

std::string ColdChildrenPrefix(const ClusterId& parent) {
  return keys::Of(keys::kColdByParent, parent + "/");
}

std::string ColdLabelPrefix(const std::string& key, const std::string& value) {
  return keys::Of(keys::kColdByLabel,
                  ShortHashOf(fmt::format("{} {}{}", key.size(), key, value)) + "/");
}

ColdPlan::ColdPlan(const Planner& planner)
    : planner_(planner), tree_(planner.tree), writes_(planner.writes) {}

Node& ColdPlan::StandIn(const ClusterId& id) {
  const auto [entry, is_new] = stand_ins_.try_emplace(id);
  if (const Node* present = tree_.Find(id); is_new && present != nullptr) entry->second = *present;
  return entry->second;
}

ClusterId ColdPlan::CountAsCold(const Node& node) {
  const Demand demand = DemandOf(tree_, node);
  const PositionKey cut = KeyOf(node.origin());
  ClusterId id = ShortHashOf(fmt::format("{} {} {} {} {}", node.parent_id(), cut.first, cut.second,
                                         demand.replays, demand.first_listed)) +
                 "*";
  Node& stand_in = StandIn(id);
  stand_in.set_id(id);
  stand_in.set_parent_id(node.parent_id());
  stand_in.set_generation(node.generation());
  stand_in.set_pruned(true);
  *stand_in.mutable_origin() = node.origin();
  stand_in.mutable_origin()->clear_timers();
  ColdSiblings& siblings = *stand_in.mutable_stands_for();
  siblings.set_count(siblings.count() + 1);
  siblings.set_replays(demand.replays);
  siblings.set_first_listed(demand.first_listed);
  return id;
}

void ColdPlan::CountLive(const Node& node, int sign) {
  const std::string& user = node.settings().user();
  uint64_t& count = counts_.try_emplace(user, tree_.CountColdClustersOf(user)).first->second;
  if (sign > 0 || count > 0) count += sign;

  // A chosen id is remembered for as long as a cluster that its request made is live.
  const Group* recorded = tree_.FindChosenMakerOf(node.group_id());
  if (recorded == nullptr) return;
  Group& maker = makers_.try_emplace(recorded->request_id(), *recorded).first->second;
  if (sign > 0 || maker.cold_members() > 0) maker.set_cold_members(maker.cold_members() + sign);
}

bool ColdPlan::Freeze(const Freezing& cluster, const ArchivedObjects& archived) {
  const ClusterId& id = cluster.id;
  const Node* node = tree_.Find(id);
  if (node == nullptr || tree_.RevisionOfNode(id) != cluster.revision) return false;
  if (!MayFreeze(tree_, planner_.host, *node)) return false;

  const std::set<std::string> held = HeldBy(tree_, id);
  std::set<std::string> needed = ObjectsNamedBy(tree_, id);
  if (!cluster.inputs_object.empty()) needed.insert(cluster.inputs_object);
  const auto is_safe = [&](const std::string& root) {
    return held.contains(root) && IsWholeIn(archived, root);
  };
  if (!std::ranges::all_of(needed, is_safe)) return false;
  // Once a cluster has been cold, only its inputs and its holding name their objects.
  for (const Input& input : cluster.log.inputs()) {
    if (held.contains(input.blob())) needed.insert(input.blob());
  }
  for (const std::string& root : held) {
    if (!needed.contains(root)) ReleaseUse(root, id, writes_);
  }

  ColdCluster record;
  *record.mutable_node() = *node;
  record.mutable_node()->set_birth_revision(
      node->birth_revision() != 0 ? node->birth_revision() : tree_.EntryRevisionOf(id));
  if (cluster.log.has_horizon() && !EndsWhereItWentCold(*node, cluster.log.horizon())) {
    HistoryEnd& end = *record.mutable_node()->mutable_cold_at();
    end.set_instant_ns(cluster.log.horizon().instant_ns());
    end.set_inputs(cluster.log.horizon().inputs());
    end.set_revision(cluster.log.horizon_revision());
  }
  for (const auto& [position, checkpoint] : CheckpointsOf(tree_, id)) {
    Checkpoint& saved = *record.add_checkpoints() = checkpoint;
    saved.set_is_archived(true);
    saved.clear_hosts();
  }
  for (const ClusterId& child : tree_.Children(id)) *record.add_stand_ins() = *tree_.Find(child);
  if (!node->parent_id().empty()) record.set_stand_in_id(CountAsCold(*node));
  record.mutable_holding()->mutable_roots()->Assign(needed.begin(), needed.end());
  ColdLog& log = *record.mutable_log();
  if (cluster.log.has_horizon()) *log.mutable_horizon() = cluster.log.horizon();
  if (cluster.log.has_origin()) *log.mutable_origin() = cluster.log.origin();
  if (cluster.inputs_object.empty()) *log.mutable_inputs() = cluster.log.inputs();
  record.set_inputs_object(cluster.inputs_object);
  writes_.Put(keys::Of(keys::kColdClusters, id), record);
  for (const std::string& key : IndexKeysOf(*node)) writes_.puts[key];
  RemoveFromMirror(record);
  if (!node->pruned()) CountLive(*node, +1);
  return true;
}

void ColdPlan::RemoveFromMirror(const ColdCluster& record) {
  const ClusterId& id = record.node().id();
  writes_.puts[keys::kFrozen];
  // Whoever would update or prune the node compares its owner's stamp.
  writes_.puts[keys::Of(keys::kStamps, planner_.host)];
  for (const std::string_view prefix : {keys::kNodes, keys::kHorizons, keys::kOrigins,
                                        keys::kHoldings, keys::kStandbys, keys::kPendingStandbys}) {
    writes_.deletes.push_back({keys::Of(prefix, id)});
  }
  for (const std::string_view prefix : {keys::kCheckpoints, keys::kInputs, keys::kBlobs}) {
    writes_.deletes.push_back(KeyRange::Under(keys::Of(prefix, id + "/")));
  }
  for (const Node& stand_in : record.stand_ins()) {
    writes_.deletes.push_back({keys::Of(keys::kNodes, stand_in.id())});
  }
}

bool ColdPlan::CanThaw(const ColdCluster& record) const {
  const ClusterId& parent = record.node().parent_id();
  return parent.empty() || tree_.Find(parent) != nullptr || thawed_.contains(parent);
}

// Its last owner is the likeliest to have its pages. If no host can run it, it is stranded as it
// would have been had it stayed.
std::string ColdPlan::ChooseOwner(const Node& node) const {
  const auto can_keep = [&](const std::string& name) {
    const auto host = tree_.hosts().find(name);
    return host != tree_.hosts().end() && tree_.IsAlive(name) && !tree_.IsDrained(name) &&
           CanRun(host->second, node);
  };
  for (const std::string& name : {node.owner(), planner_.host}) {
    if (can_keep(name)) return name;
  }
  for (const auto& [name, host] : tree_.hosts()) {
    if (can_keep(name)) return name;
  }
  return tree_.hosts().contains(node.owner()) ? node.owner() : planner_.host;
}

int ColdPlan::Thaw(const Thawing& cluster, int first_input) {
  const auto& [record, log] = cluster;
  const ClusterId& id = record.node().id();
  for (int i = first_input; i < log.inputs_size(); ++i) {
    if (IsFullBatch(writes_)) return i;
    writes_.Put(keys::Numbered(keys::kInputs, id, log.inputs(i).sequence()), log.inputs(i));
  }
  if (log.has_horizon()) writes_.Put(keys::Of(keys::kHorizons, id), log.horizon());
  if (log.has_origin()) writes_.Put(keys::Of(keys::kOrigins, id), log.origin());

  Node node = record.node();
  node.set_owner(ChooseOwner(node));
  node.set_epoch(node.epoch() + 1);  // So that its owner reads the horizon.
  writes_.expected[keys::kDrains] = tree_.RevisionOf(keys::kDrains);
  writes_.Put(keys::Of(keys::kNodes, id), node);
  for (const Checkpoint& checkpoint : record.checkpoints()) {
    writes_.Put(keys::Checkpoint(id, KeyOf(checkpoint.position())), checkpoint);
  }
  if (!record.holding().roots().empty()) {
    writes_.Put(keys::Of(keys::kHoldings, id), record.holding());
  }
  for (const Node& stand_in : record.stand_ins()) stand_ins_[stand_in.id()] = stand_in;
  if (!record.stand_in_id().empty()) {
    ColdSiblings& siblings = *StandIn(record.stand_in_id()).mutable_stands_for();
    siblings.set_count(std::max<uint64_t>(siblings.count(), 1) - 1);
  }
  writes_.deletes.push_back({keys::Of(keys::kColdClusters, id)});
  for (const std::string& key : IndexKeysOf(node)) writes_.deletes.push_back({key});
  thawed_.insert(id);
  if (!node.pruned()) CountLive(node, -1);
  return log.inputs_size();
}

bool ColdPlan::is_full() const {
  constexpr size_t kMostStandIns = 256;
  // A request's record lists up to 512 members.
  constexpr size_t kMostMakers = 16;
  return IsFullBatch(writes_) || stand_ins_.size() >= kMostStandIns ||
         makers_.size() >= kMostMakers;
}

void ColdPlan::Finish() {
  Guard(tree_, writes_);  // The collector may be about to trim, splice or remove any of them.
  for (const auto& [user, count] : counts_) {
    writes_.puts[keys::Of(keys::kColdCounts, user)] = std::to_string(count);
  }
  for (const auto& [id, stand_in] : stand_ins_) {
    const std::string key = keys::Of(keys::kNodes, id);
    stand_in.stands_for().count() > 0 ? writes_.Put(key, stand_in)
                                      : writes_.deletes.push_back({key});
  }
  for (const auto& [id, maker] : makers_) writes_.Put(keys::Of(keys::kRequests, id), maker);
}

}  // namespace coppice::tree
