#include "tree/tree.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <ranges>

#include "base/not_found.h"
#include "tree/attempt.h"
#include "tree/keys.h"
#include "tree/splice.h"

namespace coppice::tree {
namespace {

template <typename Map>
const typename Map::mapped_type* FindOrNull(const Map& map, const std::string& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// Carrying on without a record could collect what it refers to, so an unreadable one is fatal.
void Decode(const std::string& key, const std::string& value, google::protobuf::Message& record) {
  if (record.ParseFromString(value)) return;
  spdlog::critical(
      "The record {} in etcd is damaged. Save a copy of etcd before you change it: restoring a "
      "backup loses every later write.",
      key);
  std::abort();
}

// Removes `member` from the collection that `map` has for `id`, and then that too if it is empty.
template <typename Map, typename Member>
void EraseWithin(Map& map, const ClusterId& id, const Member& member) {
  const auto found = map.find(id);
  if (found == map.end()) return;
  found->second.erase(member);
  if (found->second.empty()) map.erase(found);
}

using NodesByName = absl::btree_set<std::pair<std::string_view, const Node*>>;

const Node* FindFirst(const NodesByName& nodes, std::string_view name) {
  const auto first = nodes.lower_bound({name, nullptr});
  return first != nodes.end() && first->first == name ? first->second : nullptr;
}

void IndexByName(NodesByName& nodes, std::string_view name, const Node& node, int sign) {
  sign > 0 ? void(nodes.insert({name, &node})) : void(nodes.erase({name, &node}));
}

auto RecordsOf(const std::map<std::string, std::string>& all, std::string_view kind,
               const ClusterId& id) {
  if (all.empty()) return std::ranges::subrange(all.end(), all.end());
  const std::string prefix = keys::Of(kind, id + "/");
  return std::ranges::subrange(all.lower_bound(prefix), all.lower_bound(keys::EndOf(prefix)));
}

std::vector<std::string> RootsKeptBy(const Checkpoint& checkpoint) {
  if (checkpoint.is_archived()) return {};
  std::vector<std::string> roots = RootsOf(checkpoint);
  if (!checkpoint.has_replaced() || checkpoint.replaced().is_archived()) return roots;
  for (const std::string& root : RootsOf(checkpoint.replaced())) {
    if (std::ranges::count(roots, root) == 0) roots.push_back(root);
  }
  return roots;
}

}  // namespace

int64_t NowUnixMs() {
  using namespace std::chrono;
  return duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
}

std::vector<std::string> RootsOf(const Checkpoint& checkpoint) {
  if (checkpoint.tasks().empty()) return {checkpoint.manifest()};
  return {checkpoint.manifest(), checkpoint.tasks()};
}

bool IsRetryOf(const Group& first, Group::Kind kind, uint64_t request_digest) {
  return first.kind() == kind && DigestsMatch(first.request_digest(), request_digest);
}

bool DigestsMatch(uint64_t a, uint64_t b) { return a == b || a == 0 || b == 0; }

absl::Status RequestIdReused(const std::string& request_id) {
  return absl::InvalidArgumentError(fmt::format(
      "The request id '{}' was used for a different request. Choose a new one.", request_id));
}

ClusterId ClusterOfTarget(const std::string& target) { return target.substr(0, target.find('/')); }

std::vector<ClusterId> ClustersKeeping(const Group& request) {
  if (request.kind() == Group::CREATE || request.kind() == Group::FORK) {
    return {request.members().begin(), request.members().end()};
  }
  std::vector<ClusterId> ids;
  ids.reserve(request.targets_size());
  for (const std::string& target : request.targets()) {
    ids.push_back(ClusterOfTarget(target));
  }
  return ids;
}

const Node* Tree::Find(const ClusterId& id) const { return FindOrNull(nodes_, id); }

absl::StatusOr<const Node*> Tree::FindLive(const ClusterId& id) const {
  const Node* node = Find(id);
  if (node != nullptr && !node->pruned()) return node;
  return UnknownOrPruned(id, node);
}

absl::Status UnknownOrPruned(const ClusterId& id, const Node* node) {
  return ClusterNotFound(fmt::format("Cluster '{}' {}. `coppice tree` shows those that exist.",
                                     id.substr(0, 64),
                                     node != nullptr ? "was pruned" : "is unknown, or was pruned"));
}

const Group* Tree::FindRequest(const std::string& request_id) const {
  const Group* group = FindOrNull(requests_, request_id);
  if (group == nullptr || group->kind() != Group::INPUT) return group;
  const auto is_live = [&](const ClusterId& id) {
    const Node* node = Find(id);
    return node != nullptr && !node->pruned();
  };
  return std::ranges::any_of(ClustersKeeping(*group), is_live) ? group : nullptr;
}

uint64_t Tree::PauseCountOf(const ClusterId& id) const {
  const Node* node = Find(id);
  return node != nullptr ? node->settings().pause_count() : 0;
}

uint64_t Tree::ClaimBytesOf(const ClusterId& id) const {
  const int64_t* bytes = FindOrNull(claim_bytes_by_cluster_, id);
  return bytes != nullptr ? *bytes : 0;
}

const Group* Tree::FindChosenMakerOf(const std::string& group_id) const {
  const auto found = chosen_makers_.find(group_id);
  return found != chosen_makers_.end() ? found->second : nullptr;
}

void Tree::IndexRequest(const Group& request, int sign) {
  const bool is_maker = request.kind() == Group::CREATE || request.kind() == Group::FORK;
  if (is_maker && !request.members().empty() &&
      !request.request_id().starts_with(kRandomIdPrefix)) {
    const std::string& group_id = request.members(0);
    sign > 0 ? void(chosen_makers_[group_id] = &request) : void(chosen_makers_.erase(group_id));
  }
  if (!request.parent_requests().empty()) {
    sign > 0 ? void(marking_forks_[request.parent_id()].insert(&request))
             : EraseWithin(marking_forks_, request.parent_id(), &request);
  }
  if (request.kind() != Group::INPUT) return;
  constexpr int64_t kOverheadBytes = 256;  // Its key, and etcd's own.
  const int64_t bytes = sign * (static_cast<int64_t>(request.ByteSizeLong()) + kOverheadBytes);
  claim_bytes_ += bytes;
  if (request.targets().empty()) return;
  const ClusterId first = ClusterOfTarget(request.targets(0));
  claim_bytes_by_cluster_[first] += bytes;
  if (ClaimBytesOf(first) == 0) claim_bytes_by_cluster_.erase(first);
}

uint64_t Tree::NodeBytesOf(uint64_t family) const {
  const auto found = node_bytes_by_family_.find(family);
  return found != node_bytes_by_family_.end() ? found->second : 0;
}

void Tree::IndexSize(const Node& node, int sign) {
  if (node.id().empty()) return;
  const int64_t bytes = sign * static_cast<int64_t>(node.ByteSizeLong() + kNodeOverheadBytes);
  node_bytes_ += bytes;
  if (node.pruned()) return;
  const uint64_t family = FamilyOf(node.settings());
  node_bytes_by_family_[family] += bytes;
  if (NodeBytesOf(family) == 0) node_bytes_by_family_.erase(family);
}

const Environment* Tree::FindEnvironment(const std::string& key) const {
  return FindOrNull(environments_, key);
}

const User* Tree::FindUser(const std::string& name) const { return FindOrNull(users_, name); }

Usage Tree::UsageBy(const std::string& user) const {
  Usage usage{.clusters = static_cast<int64_t>(CountColdClustersOf(user))};
  if (const Usage* mirrored = FindOrNull(usage_by_user_, user)) usage.Add(*mirrored);
  return usage;
}

uint64_t Tree::CountColdClustersOf(const std::string& user) const {
  const uint64_t* count = FindOrNull(cold_clusters_by_user_, user);
  return count != nullptr ? *count : 0;
}

void Tree::SetColdCount(const std::string& key, uint64_t count) {
  uint64_t& of_user = cold_clusters_by_user_[key.substr(keys::kColdCounts.size())];
  cold_clusters_ += count - std::exchange(of_user, count);
}

const std::set<ClusterId>& Tree::Children(const ClusterId& id) const {
  static const std::set<ClusterId> kNone;
  const auto* children = FindOrNull(children_, id);
  return children != nullptr ? *children : kNone;
}

const Brood& Tree::BroodOf(const ClusterId& id) const {
  static const Brood kNone;
  const Brood* brood = FindOrNull(broods_, id);
  return brood != nullptr ? *brood : kNone;
}

std::vector<const Node*> Tree::Subtree(const ClusterId& id) const {
  std::vector<const Node*> nodes;
  if (const Node* root = Find(id)) nodes.push_back(root);
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (const ClusterId& child : Children(nodes[i]->id())) nodes.push_back(Find(child));
  }
  return nodes;
}

std::vector<const Node*> Tree::SliceAfter(const ClusterId& after) const {
  std::vector<const Node*> slice;
  for (auto id = ids_.upper_bound(after); id != ids_.end() && slice.size() < kSlice; ++id) {
    slice.push_back(&nodes_.at(ClusterId(*id)));
  }
  return slice;
}

std::vector<uint64_t> Tree::LargeInputsOf(const ClusterId& id) const {
  std::vector<uint64_t> sequences;
  for (const auto& [key, hash] : RecordsOf(blobs_, keys::kBlobs, id)) {
    sequences.push_back(keys::Parse(keys::kBlobs, key).numbers[0]);
  }
  return sequences;
}

const Checkpoint* Tree::LatestCheckpoint(const ClusterId& id, PositionKey limit) const {
  const Checkpoints* all = FindOrNull(checkpoints_, id);
  if (all == nullptr) return nullptr;
  const auto after = all->upper_bound(limit);
  return after == all->begin() ? nullptr : &std::prev(after)->second;
}

const Standby* Tree::FindStandby(const ClusterId& id) const { return FindOrNull(standbys_, id); }

bool Tree::NamesStoreRoots(const ClusterId& id) const {
  return checkpoints_.contains(id) || !RecordsOf(blobs_, keys::kBlobs, id).empty();
}

bool Tree::VisitSomeStoreRoots(
    NamersPlace& place, absl::FunctionRef<bool(const std::string&)> wanted,
    absl::FunctionRef<void(const std::string&, const std::string&)> visit) const {
  const auto add = [&](const Checkpoint& checkpoint, const std::string& owner) {
    for (const std::string& root : RootsKeptBy(checkpoint)) visit(root, owner);
  };
  auto next = namers_.upper_bound(place);
  for (size_t i = 0; i < kSlice && next != namers_.end(); ++i) {
    const auto& [owner, id] = place = *next++;
    if (!wanted(owner)) {
      next = namers_.lower_bound({owner + '\0', ""});
      continue;
    }
    if (const Checkpoints* all = FindOrNull(checkpoints_, id)) {
      for (const auto& [position, checkpoint] : *all) add(checkpoint, owner);
    }
    for (const auto& [key, hash] : RecordsOf(blobs_, keys::kBlobs, id)) visit(hash, owner);
  }
  if (next != namers_.end()) return true;
  if (!wanted("")) return false;
  for (const auto& [key, environment] : environments_) add(environment.checkpoint(), "");
  for (const auto& [name, answer] : recorded_) {
    for (const std::string& piece : answer.pieces()) visit(piece, "");
  }
  return false;
}

const std::unordered_set<const Standby*>& Tree::StandbysOn(const std::string& host) const {
  static const std::unordered_set<const Standby*> kNone;
  const auto* standbys = FindOrNull(standbys_by_host_, host);
  return standbys != nullptr ? *standbys : kNone;
}

bool Tree::IsDrained(const std::string& host) const {
  return RevisionOf(keys::Of(keys::kDrained, host)) != 0;
}

bool Tree::IsEphemeral(const std::string& host) const {
  const Host* record = FindOrNull(hosts_, host);
  return record != nullptr && record->ephemeral();
}

bool Tree::IsLeaving(const std::string& host) const {
  return RevisionOf(keys::Of(keys::kLeaving, host)) != 0;
}

bool Tree::KeepsCopies(const std::string& host) const {
  return hosts_.contains(host) && !IsEphemeral(host) && !IsDrained(host);
}

bool Tree::IsEvacuated(const std::string& host) const {
  const std::string* state = FindOrNull(drain_states_, host);
  return state != nullptr && *state == keys::kDrainFinished;
}

bool Tree::IsDrainUnverified(const std::string& host) const {
  const std::string* state = FindOrNull(drain_states_, host);
  return state != nullptr && state->empty();
}

Tree::Tally Tree::RunningOn(const std::string& host) const {
  const Tally* tally = FindOrNull(running_, host);
  return tally != nullptr ? *tally : Tally();
}

const OwnedNodes& Tree::OwnedBy(const std::string& host) const {
  static const OwnedNodes kNone;
  const auto* owned = FindOrNull(owned_, host);
  return owned != nullptr ? *owned : kNone;
}

std::vector<std::string> Tree::Owners() const {
  const auto names = std::views::keys(owned_);
  return {names.begin(), names.end()};
}

Tree::Use Tree::UseOf(const std::string& environment) const {
  const Use* use = FindOrNull(uses_, environment);
  return use != nullptr ? *use : Use();
}

const Node* Tree::FindAnyClusterOf(const std::string& environment) const {
  return FindFirst(by_environment_, environment);
}

const Node* Tree::FindStubFor(const ClusterId& spliced) const {
  return FindFirst(stubs_by_spliced_id_, spliced);
}

const std::unordered_set<const Group*>& Tree::MarkingForksOf(const ClusterId& parent) const {
  static const std::unordered_set<const Group*> kNone;
  const auto* forks = FindOrNull(marking_forks_, parent);
  return forks != nullptr ? *forks : kNone;
}

int64_t Tree::LatestDueMs() const {
  const auto latest = [](const ByDueTime& all) { return all.empty() ? 0 : all.rbegin()->first; };
  return std::max(latest(expiring_), latest(protected_from_expiry_));
}

void Tree::IndexChild(const Node& node, int sign) {
  const ClusterId& parent = node.parent_id();
  if (parent.empty()) return;
  sign > 0 ? void(children_[parent].insert(node.id())) : EraseWithin(children_, parent, node.id());
  Brood& brood = broods_[parent];
  brood.Index(node, sign);
  if (brood.empty()) broods_.erase(parent);
  NoteWhetherPartial(parent);
}

void Tree::IndexStub(const Node& node, int sign) {
  if (!IsStub(node)) return;
  for (const ClusterId& id : node.spliced_ids()) IndexByName(stubs_by_spliced_id_, id, node, sign);
  sign > 0 ? NoteWhetherPartial(node.id()) : void(partial_stubs_.erase(node.id()));
}

// A stub stands for each generation from its own to its child's.
void Tree::NoteWhetherPartial(const ClusterId& id) {
  const Node* stub = Find(id);
  if (stub == nullptr || !IsStub(*stub)) return;
  partial_stubs_.erase(id);
  BroodOf(id).VisitFrom({}, [&](const Node& child) {
    const uint64_t listed = stub->spliced_ids_size();
    if (child.generation() - stub->generation() != listed) partial_stubs_.insert(id);
    return false;
  });
}

void Tree::Index(const Node& node, int sign) {
  IndexSize(node, sign);
  IndexChild(node, sign);
  IndexStub(node, sign);
  labels_.Index(node, sign);
  if (node.pruned() || node.owner().empty()) return;
  IndexByName(by_environment_, node.environment(), node, sign);
  const Settings& settings = node.settings();
  usage_by_user_[settings.user()].Add(UsageOf(settings), sign);
  ByDueTime& by_due_time = settings.is_protected() ? protected_from_expiry_ : expiring_;
  if (sign > 0) {
    owned_[node.owner()].insert(&node);
    if (settings.due_ms() != 0) by_due_time.emplace(settings.due_ms(), &node);
  } else {
    EraseWithin(owned_, node.owner(), &node);
    by_due_time.erase({settings.due_ms(), &node});
  }
  Use& use = uses_[node.environment()];
  use.running += settings.paused() ? 0 : sign;
  latest_birth_order_ = std::max(latest_birth_order_, BirthOrderOf(node));
  use.latest_created_unix_ms = std::max(use.latest_created_unix_ms, node.created_unix_ms());
  use.clusters += sign;
  if (use.clusters == 0) uses_.erase(node.environment());

  if (settings.paused()) return;
  Tally& tally = running_[node.owner()];
  tally.machines += int64_t{sign} * node.machines_size();
  tally.memory_bytes += sign * static_cast<int64_t>(node.memory_bytes());
  if (tally.machines == 0 && tally.memory_bytes == 0) running_.erase(node.owner());
}

void Tree::IndexRoots(const std::string& key, int sign) {
  const auto count = [&](const Checkpoint& checkpoint, const ClusterId& id) {
    for (const std::string& root : RootsKeptBy(checkpoint)) store_roots_.Count(root, id, sign);
  };
  const bool exists = revisions_.contains(key);
  if (key.starts_with(keys::kNodes)) {
    IndexNamer(key.substr(keys::kNodes.size()), sign);
  } else if (key.starts_with(keys::kCheckpoints)) {
    const auto [id, numbers] = keys::Parse(keys::kCheckpoints, key);
    IndexNamer(id, sign);
    if (!exists) return;
    const Checkpoint& checkpoint = checkpoints_.at(id).at({numbers[0], numbers[1]});
    count(checkpoint, id);
    if (!checkpoint.is_short_of_copies()) return;
    sign > 0 ? short_of_copies_.insert(id) : short_of_copies_.erase(short_of_copies_.find(id));
  } else if (key.starts_with(keys::kBlobs)) {
    const ClusterId id = keys::Parse(keys::kBlobs, key).id;
    IndexNamer(id, sign);
    if (exists) store_roots_.Count(blobs_.at(key), id, sign);
  } else if (exists && key.starts_with(keys::kEnvironments)) {
    count(environments_.at(key.substr(keys::kEnvironments.size())).checkpoint(), "");
  } else if (exists && key.starts_with(keys::kRecorded)) {
    IndexRecorded(recorded_.at(key.substr(keys::kRecorded.size())), sign);
  } else if (exists && key.starts_with(keys::kStandbys)) {
    const Standby& standby = standbys_.at(key.substr(keys::kStandbys.size()));
    if (sign < 0) return EraseWithin(standbys_by_host_, standby.host(), &standby);
    standbys_by_host_[standby.host()].insert(&standby);
  }
}

void Tree::IndexRecorded(const RecordedAnswer& answer, int sign) {
  for (const std::string& piece : answer.pieces()) store_roots_.Count(piece, "", sign);
  if (answer.method() != "GET" || answer.status() != 200) return;
  const std::string& url = answer.url();
  std::vector origins = {url.substr(0, url.find('/', std::string_view("https://").size()))};
  for (const std::string& host : answer.other_hosts()) origins.push_back("https://" + host);
  for (const std::string& origin : origins) {
    std::multiset<std::string>& urls = answered_urls_[origin];
    sign > 0 ? urls.insert(url) : urls.erase(urls.find(url));
    if (urls.empty()) answered_urls_.erase(origin);
  }
}

void Tree::IndexNamer(const ClusterId& id, int sign) {
  if (!checkpoints_.contains(id) && RecordsOf(blobs_, keys::kBlobs, id).empty()) return;
  const Node* node = Find(id);
  const std::string owner = node != nullptr ? node->owner() : "";
  sign > 0 ? void(namers_.insert({owner, id})) : void(namers_.erase({owner, id}));
}

int64_t Tree::RevisionOf(const std::string& key) const {
  const int64_t* revision = FindOrNull(revisions_, key);
  return revision != nullptr ? *revision : 0;
}

int64_t Tree::RevisionOfNode(const ClusterId& id) const {
  return RevisionOf(keys::Of(keys::kNodes, id));
}

int64_t Tree::RevisionOfSettings(const ClusterId& id) const {
  const int64_t* before_move = FindOrNull(revisions_before_move_, id);
  return before_move != nullptr ? *before_move : RevisionOfNode(id);
}

int64_t Tree::RevisionOfDrain(const std::string& host) const {
  return RevisionOf(keys::Of(keys::kDrained, host));
}

int64_t Tree::BirthRevisionOf(const Node& node) const {
  if (node.settings().restored()) return 0;
  return node.birth_revision() != 0 ? node.birth_revision() : EntryRevisionOf(node.id());
}

int64_t Tree::EntryRevisionOf(const ClusterId& id) const {
  const int64_t* revision = FindOrNull(birth_revisions_, id);
  return revision != nullptr ? *revision : 0;
}

void Tree::Put(const std::string& key, const std::string& value, int64_t revision,
               int64_t create_revision) {
  if (key.starts_with(keys::kNodes)) {
    birth_revisions_[key.substr(keys::kNodes.size())] = create_revision;
  }
  IndexRoots(key, -1);
  PutRecord(key, value);
  revisions_[key] = revision;
  IndexRoots(key, +1);
  LogChange(key);
}

void Tree::Delete(const std::string& key) {
  if (!revisions_.contains(key)) return;
  IndexRoots(key, -1);
  revisions_.erase(key);
  DeleteRecord(key);
  IndexRoots(key, +1);
  LogChange(key);
}

void Tree::LogChange(const std::string& key) {
  for (const std::string_view prefix : {keys::kNodes, keys::kCheckpoints, keys::kBlobs}) {
    if (key.starts_with(prefix)) changed_clusters_.Add(keys::Parse(prefix, key).id, nodes_.size());
  }
}

void Tree::PutNode(const std::string& key, const std::string& value) {
  const ClusterId id = key.substr(keys::kNodes.size());
  auto& [stored_id, node] = *nodes_.try_emplace(id).first;
  ids_.insert(stored_id);
  Index(node, -1);
  const Node before = std::exchange(node, {});
  Decode(key, value, node);
  Index(node, +1);

  using google::protobuf::util::MessageDifferencer;
  if (before.epoch() != 0 && before.epoch() != node.epoch() &&
      MessageDifferencer::Equals(before.settings(), node.settings())) {
    revisions_before_move_.try_emplace(id, RevisionOf(key));
  } else {
    revisions_before_move_.erase(id);
  }
}

void Tree::PutRecord(const std::string& key, const std::string& value) {
  if (key.starts_with(keys::kNodes)) {
    PutNode(key, value);
  } else if (key.starts_with(keys::kCheckpoints)) {
    const auto [id, numbers] = keys::Parse(keys::kCheckpoints, key);
    Decode(key, value, checkpoints_[id][{numbers[0], numbers[1]}]);
  } else if (key.starts_with(keys::kStandbys)) {
    Decode(key, value, standbys_[key.substr(keys::kStandbys.size())]);
  } else if (key.starts_with(keys::kRequests)) {
    Group& request = requests_[key.substr(keys::kRequests.size())];
    IndexRequest(request, -1);
    Decode(key, value, request);
    IndexRequest(request, +1);
  } else if (key.starts_with(keys::kEnvironments)) {
    Decode(key, value, environments_[key.substr(keys::kEnvironments.size())]);
  } else if (key.starts_with(keys::kRecorded)) {
    Decode(key, value, recorded_[key.substr(keys::kRecorded.size())]);
  } else if (key.starts_with(keys::kUsers)) {
    Decode(key, value, users_[key.substr(keys::kUsers.size())]);
  } else if (key.starts_with(keys::kHosts)) {
    Decode(key, value, hosts_[key.substr(keys::kHosts.size())]);
  } else if (key.starts_with(keys::kAlive)) {
    alive_.insert(key.substr(keys::kAlive.size()));
  } else if (key.starts_with(keys::kAccused)) {
    accused_.insert(key.substr(keys::kAccused.size()));
  } else if (key.starts_with(keys::kDrained)) {
    drain_states_[key.substr(keys::kDrained.size())] = value;
  } else if (key.starts_with(keys::kBlobs)) {
    blobs_[key] = value;
  } else if (key.starts_with(keys::kRollbacks)) {
    rollback_notices_.insert(key);
  } else if (key.starts_with(keys::kHoldings)) {
    Decode(key, value, holdings_[key.substr(keys::kHoldings.size())]);
  } else if (key.starts_with(keys::kTurns)) {
    const std::string host = key.substr(keys::kTurns.size());
    Decode(key, value, turns_[host]);
    if (turns_[host].keys().empty()) turns_.erase(host);
  } else if (key == keys::kObjectsName) {
    objects_name_ = value;
  } else if (key.starts_with(keys::kColdCounts)) {
    SetColdCount(key, std::strtoull(value.c_str(), nullptr, 10));
  } else if (key == keys::kForgotten) {
    Decode(key, value, forgotten_requests_);
  } else if (key == keys::kRestores) {
    restores_ = value;
  } else if (key == keys::kClock) {
    char* rest = nullptr;
    clock_ms_ = std::strtoll(value.c_str(), &rest, 10);
    clock_slack_ms_ = std::atoll(rest);
  }
}

void Tree::DeleteRecord(const std::string& key) {
  if (key.starts_with(keys::kNodes)) {
    const auto node = nodes_.extract(key.substr(keys::kNodes.size()));
    Index(node.mapped(), -1);
    ids_.erase(node.key());
    birth_revisions_.erase(node.key());
    revisions_before_move_.erase(node.key());
  } else if (key.starts_with(keys::kCheckpoints)) {
    const auto [id, numbers] = keys::Parse(keys::kCheckpoints, key);
    EraseWithin(checkpoints_, id, PositionKey{numbers[0], numbers[1]});
  } else if (key.starts_with(keys::kStandbys)) {
    standbys_.erase(key.substr(keys::kStandbys.size()));
  } else if (key.starts_with(keys::kRequests)) {
    IndexRequest(requests_.extract(key.substr(keys::kRequests.size())).mapped(), -1);
  } else if (key.starts_with(keys::kEnvironments)) {
    environments_.erase(key.substr(keys::kEnvironments.size()));
  } else if (key.starts_with(keys::kRecorded)) {
    recorded_.erase(key.substr(keys::kRecorded.size()));
  } else if (key.starts_with(keys::kUsers)) {
    users_.erase(key.substr(keys::kUsers.size()));
  } else if (key.starts_with(keys::kHosts)) {
    hosts_.erase(key.substr(keys::kHosts.size()));
  } else if (key.starts_with(keys::kAlive)) {
    alive_.erase(key.substr(keys::kAlive.size()));
  } else if (key.starts_with(keys::kAccused)) {
    accused_.erase(key.substr(keys::kAccused.size()));
  } else if (key.starts_with(keys::kDrained)) {
    drain_states_.erase(key.substr(keys::kDrained.size()));
  } else if (key.starts_with(keys::kBlobs)) {
    blobs_.erase(key);
  } else if (key.starts_with(keys::kRollbacks)) {
    rollback_notices_.erase(key);
  } else if (key.starts_with(keys::kHoldings)) {
    holdings_.erase(key.substr(keys::kHoldings.size()));
  } else if (key.starts_with(keys::kTurns)) {
    turns_.erase(key.substr(keys::kTurns.size()));
  } else if (key == keys::kObjectsName) {
    objects_name_.clear();
  } else if (key.starts_with(keys::kColdCounts)) {
    SetColdCount(key, 0);
  }
}

}  // namespace coppice::tree
