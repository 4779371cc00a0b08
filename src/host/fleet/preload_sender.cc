#include "host/fleet/preload_sender.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "host/transfer/cut_replicas.h"
#include "tree/processors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// These bound what is wasted on a cluster that is never forked.
constexpr size_t kMaxParents = 4;
constexpr auto kLikelyFor = 5min;
constexpr uint64_t kMaxBytesForParent = 768_MiB;
// A host that fetches less may have had the cut already, which says nothing of what others need.
constexpr uint64_t kTellingBytes = 8_MiB;
constexpr size_t kMaxUnderWay = 2;  // Parents.

constexpr auto kHashEvery = 1s;
// A parent that writes fast is hashed for only this part of the time.
constexpr int kHashingRest = 25;

// A stepped parent may be moved on by each command.
constexpr auto kRefreshEvery = 60s;
constexpr uint32_t kUsualGroupSize = 48;  // Presumed of a root that has yet to be forked.
constexpr auto kRestAfterFork = 2s;       // The link is for the siblings that are starting.
constexpr auto kShunReceiverFor = 10s;
constexpr auto kShunBusyReceiverFor = 2s;  // About as long as its other preloads take.
constexpr auto kLongestPreload = 60s;

// Its cut will not change, so a copy of that is never wasted by being out of date.
bool IsSetAside(const tree::Node& node) {
  return node.settings().is_protected() && node.settings().paused();
}

bool IsRunning(const engine::ClusterStatus& status) {
  return status.clock() != engine::CLOCK_STEPPED && !status.paused() && !status.idle();
}

}  // namespace

// A group's members are made in one transaction, so their changes come together.
void PreloadSender::OnChange(const std::optional<tree::Node>& before,
                             const std::optional<tree::Node>& after) {
  if (max_hosts_ == 0) return;
  if (!before && after) {
    auto& [group, size] = latest_group_;
    if (!size || group != after->group_id()) {
      latest_group_ = {after->group_id(), std::make_shared<uint32_t>()};
    }
    *size = std::max(*size, after->index() + 1);
    if (after->owner() != journal_.host().name()) return;
    group_sizes_[after->id()] = size;
    if (after->parent_id().empty()) {
      NoteLikely(after->id(), after->settings().idle_limit_us() != 0 ? kUsualGroupSize : 0);
    }
  } else if (!after || after->pruned() || after->owner() != journal_.host().name() ||
             after->epoch() != before->epoch()) {
    group_sizes_.erase(before->id());
    parents_.erase(before->id());
  } else if (IsSetAside(*after) && !IsSetAside(*before)) {
    NoteLikely(after->id(), kUsualGroupSize);
  } else if (after->settings().is_protected() && !before->settings().is_protected()) {
    const auto size = group_sizes_.find(after->id());
    if (size != group_sizes_.end()) NoteLikely(after->id(), *size->second);
  }
}

void PreloadSender::NoteLikely(const tree::ClusterId& id, uint32_t group_size) {
  if (max_hosts_ == 0 || group_size == 1) return;
  Parent& parent = parents_[id];
  parent = {.group_size = group_size,
            .since = WallClock::now(),
            .next_hashing = WallClock::now() + kHashEvery,
            .copies = parent.copies};
  if (parents_.size() <= kMaxParents) return;
  parents_.erase(std::ranges::min_element(parents_, {}, [](const auto& each) {
    return std::pair(each.second.group_size > 0, each.second.since);
  }));
}

void PreloadSender::Announce(const tree::Life& life, const LoadedCut& cut,
                             std::span<const tree::ForkRequest::Member> members,
                             bool to_be_checkpointed) {
  const tree::ClusterId& parent = life.id;
  std::map<std::string, int> shares;
  for (const tree::ForkRequest::Member& member : members) ++shares[member.owner];
  shares.erase(journal_.host().name());
  const std::set<std::string> warm = HostsOf(parent);
  CutOffers::GroupHosts hosts;
  for (const auto& [host, share] : shares) {
    const bool has_it = warm.contains(host) &&
                        parents_.at(parent).copies.at(host).position == tree::KeyOf(cut.position);
    (has_it ? hosts.holding : hosts.lacking).push_back(host);
  }
  // The largest shares take longest to run their first commands.
  std::ranges::stable_sort(hosts.lacking, std::greater(),
                           [&](const std::string& host) { return shares.at(host); });
  offers_.PrepareGroup(life, cut, hosts, to_be_checkpointed);
  NoteLikely(parent, members.size());
  rest_until_ = WallClock::now() + kRestAfterFork;
}

std::set<std::string> PreloadSender::HostsOf(const tree::ClusterId& id) const {
  std::set<std::string> hosts;
  if (const auto parent = parents_.find(id); parent != parents_.end()) {
    for (const auto& [host, copy] : parent->second.copies) {
      if (WallClock::now() < copy.sent + CutReplicas::kLongestExpiry) hosts.insert(host);
    }
  }
  return hosts;
}

absl::Status PreloadSender::SendDue(EngineLink& engine) {
  const std::vector<LoadedClusterPtr> clusters = LikelyParents();
  if (clusters.empty() || peers_.Others().empty()) return absl::OkStatus();
  engine::Request request;
  for (const LoadedClusterPtr& each : clusters) {
    request.mutable_read_status()->add_clusters(each->engine_id());
  }
  ASSIGN_OR_RETURN(const engine::Reply reply, engine.Call(std::move(request)));

  for (const engine::ClusterStatus& status : reply.status().clusters()) {
    const auto found = std::ranges::find(clusters, status.cluster(), &LoadedCluster::engine_id);
    if (found == clusters.end()) continue;
    const LoadedClusterPtr& cluster = *found;
    if (IsRunning(status)) StartHashingIfDue(cluster);
    if (under_way_.size() == kMaxUnderWay || WallClock::now() < rest_until_ || !link_.HasBudget()) {
      continue;
    }
    std::vector<std::string> hosts = DueHosts(cluster->id(), status);
    if (hosts.empty()) continue;
    under_way_.insert(cluster->id());
    Spawn([this, cluster, hosts = std::move(hosts)] {
      Send(cluster, hosts);
      under_way_.erase(cluster->id());
    });
  }
  return absl::OkStatus();
}

void PreloadSender::StartHashingIfDue(const LoadedClusterPtr& cluster) {
  const auto parent = parents_.find(cluster->id());
  const WallClock::time_point began = WallClock::now();
  if (parent == parents_.end() || began < parent->second.next_hashing) return;
  parent->second.next_hashing = WallClock::time_point::max();
  Spawn([this, cluster, began] {
    if (const absl::StatusOr<LoadedCut> cut = TakeCutInPassing(*cluster); cut.ok()) {
      engine::Request request;
      request.mutable_share()->set_cut(cut->cut->id());
      request.mutable_share()->set_background(true);
      cut->cut->engine()->Call(std::move(request)).IgnoreError();
    }
    if (!parents_.contains(cluster->id())) return;
    parents_.at(cluster->id()).next_hashing =
        began +
        std::max<WallClock::duration>(kHashEvery, (WallClock::now() - began) * kHashingRest);
  });
}

std::vector<LoadedClusterPtr> PreloadSender::LikelyParents() const {
  std::vector<LoadedClusterPtr> clusters;
  for (const auto& [id, parent] : parents_) {
    const bool is_over =
        WallClock::now() > parent.since + kLikelyFor || parent.sent_bytes >= kMaxBytesForParent;
    if (is_over || under_way_.contains(id)) continue;
    if (LoadedClusterPtr cluster = cluster_table_.Find(id)) clusters.push_back(std::move(cluster));
  }
  std::ranges::sort(clusters, std::greater(),
                    [&](const LoadedClusterPtr& each) { return parents_.at(each->id()).since; });
  return clusters;
}

std::vector<std::string> PreloadSender::DueHosts(const tree::ClusterId& id,
                                                 const engine::ClusterStatus& status) const {
  const absl::StatusOr<tree::Node> node = journal_.Get(id);
  if (!node.ok() || !parents_.contains(id) || IsRunning(status)) return {};
  const Parent& parent = parents_.at(id);
  GroupPlacer::PlacementRequest placement{
      .like = *node,
      .count = parent.group_size,
      .expected = load_monitor_.ExpectedOfChild(*node, node->settings()),
      .warm_hosts = HostsOf(id)};
  std::vector<std::string> hosts = placer_.Predict(placement);
  if (hosts == std::vector{journal_.host().name()}) return {};
  // Another group may take the first choices before this one comes.
  placement.count *= 2;
  std::vector<std::string> more = placer_.Predict(placement);
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) {
      const bool can_take =
          tree.IsAlive(name) && !tree.IsDrained(name) && tree::CanRun(host, *node);
      if (can_take && IsSetAside(*node)) more.push_back(name);
    }
  });
  for (const std::string& host : more) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  size_t copies = placement.warm_hosts.size();
  std::erase_if(hosts, [&](const std::string& host) {
    if (host == journal_.host().name() || peers_.health().Of(host) >= PeerHealth::State::kFailing)
      return true;
    const auto shunned = parent.shunned_until.find(host);
    if (shunned != parent.shunned_until.end() && WallClock::now() < shunned->second) return true;
    if (!placement.warm_hosts.contains(host)) return ++copies > max_hosts_;
    const Parent::Copy& copy = parent.copies.at(host);
    const bool has_moved = copy.position < tree::KeyOf(ToRecord(status.position()));
    return !has_moved || WallClock::now() < copy.sent + kRefreshEvery;
  });
  return hosts;
}

// The likeliest hosts go first, and show how many more the limit on bytes allows.
void PreloadSender::Send(const LoadedClusterPtr& cluster, std::span<const std::string> hosts) {
  const absl::StatusOr<LoadedCut> cut = TakeCutInPassing(*cluster);
  for (uint64_t each_bytes = 0; cut.ok() && !hosts.empty();) {
    while (cluster->is_open() && (WallClock::now() < rest_until_ || !link_.HasBudget())) {
      Sleep(100ms);
    }
    if (!cluster->is_open()) return;
    const auto parent = parents_.find(cluster->id());
    if (parent == parents_.end() || parent->second.sent_bytes >= kMaxBytesForParent) return;
    const uint64_t left_bytes = kMaxBytesForParent - parent->second.sent_bytes;
    const size_t count =
        std::min(hosts.size(), each_bytes < kTellingBytes ? CutOffers::kRelayFanout
                                                          : left_bytes / each_bytes + 1);
    each_bytes = std::max(each_bytes, SendTo(hosts.first(count), cluster->life(), *cut));
    hosts = hosts.subspan(count);
  }
}

uint64_t PreloadSender::SendTo(std::span<const std::string> hosts, const tree::Life& life,
                               const LoadedCut& cut) {
  const tree::ClusterId& id = life.id;
  const WallClock::time_point began = WallClock::now();
  const std::vector<absl::StatusOr<peer::Prepared>> replies =
      offers_.Prepare(life, cut, hosts,
                      {.level = peer::PrepareRequest::STORED,
                       .expiry = CutReplicas::kLongestExpiry,
                       .limit = kLongestPreload,
                       .still_wanted = [&] { return parents_.contains(id); }});
  if (!parents_.contains(id)) return 0;
  Parent& parent = parents_.at(id);
  uint64_t most_bytes = 0;
  for (size_t i = 0; i < hosts.size(); ++i) {
    const std::string& host = hosts[i];
    if (const absl::Status& refusal = replies[i].status(); !refusal.ok()) {
      spdlog::info("{} did not preload {}: {}", host, id, std::string(refusal.message()));
      const auto rest =
          absl::IsResourceExhausted(refusal) ? kShunBusyReceiverFor : kShunReceiverFor;
      parent.shunned_until[host] =
          absl::IsUnimplemented(refusal) ? parent.since + kLikelyFor : WallClock::now() + rest;
      continue;
    }
    const uint64_t bytes = replies[i]->fetched_bytes();
    most_bytes = std::max(most_bytes, bytes);
    parent.copies[host] = {tree::KeyOf(cut.position), WallClock::now()};
    parent.sent_bytes += bytes;
    if (const LoadedClusterPtr cluster = cluster_table_.Find(id)) cluster->NoteCopied(bytes);
    ++sent_;
    sent_bytes_ += bytes;
    link_.Charge(began, bytes - replies[i]->relayed_bytes());
    spdlog::info("{} preloaded {}, {} bytes in {:.3f} s", host, id, bytes, SecondsSince(began));
  }
  return most_bytes;
}

}  // namespace coppice
