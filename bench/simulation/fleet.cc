#include "simulation/fleet.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "engine/pacer.h"
#include "host/placement/load_report.h"
#include "tree/keys.h"

namespace coppice::simulation {
namespace {

namespace keys = tree::keys;
using Seconds = std::chrono::duration<double>;

constexpr double kInUseAfterCommandSeconds = 10;
// A digest of its pages then moves its horizon for the last time.
constexpr double kRevealedAfterCommandSeconds = 5;
constexpr double kAfterDeathSeconds = 20;

}  // namespace

Fleet::Fleet(const Model& assumed, int size)
    : model(assumed), random(static_cast<uint64_t>(assumed.seed)), hosts(size) {
  tree::Host record;
  record.set_cores(static_cast<uint32_t>(model.cores));
  record.set_budget_bytes(static_cast<uint64_t>(model.cores) * 4_GiB);
  for (int i = 0; Host & host : hosts) {
    host.name = fmt::format("{:04}", i++);
    host.has_full_disk = std::bernoulli_distribution(model.full_disk_share)(random);
    record.set_name(host.name);
    Put(keys::kHosts, host.name, record.SerializeAsString());
    Put(keys::kAlive, host.name);
  }
}

void Fleet::Put(std::string_view prefix, const std::string& name, const std::string& value) {
  tree.Put(keys::Of(prefix, name), value, 1);
  ++tally.tree_changes;
}

void Fleet::Delete(std::string_view prefix, const std::string& name) {
  if (tree.RevisionOf(keys::Of(prefix, name)) == 0) return;
  tree.Delete(keys::Of(prefix, name));
  ++tally.tree_changes;
}

Cluster& Fleet::Add(const tree::ClusterId& parent, int host) {
  tree::Node node;
  node.set_id(fmt::format("c{}", ++made_));
  node.set_parent_id(parent);
  node.set_owner(hosts[host].name);
  for (int i = 0; i < kMachines; ++i) node.add_machines();
  Put(keys::kNodes, node.id(), node.SerializeAsString());
  Cluster& cluster =
      clusters[node.id()] = {.id = node.id(), .host = host, .think_s = model.think_s};
  hosts[host].clusters.push_back(&cluster);
  return cluster;
}

void Fleet::Move(Cluster& cluster, int host) {
  std::erase(hosts[cluster.host].clusters, &cluster);
  hosts[cluster.host = host].clusters.push_back(&cluster);
  tree::Node node = *tree.Find(cluster.id);
  node.set_owner(hosts[host].name);
  Put(keys::kNodes, node.id(), node.SerializeAsString());
}

void Fleet::Prune(Cluster& cluster) {
  const tree::ClusterId id = cluster.id;
  std::erase(hosts[cluster.host].clusters, &cluster);
  ++tally.tree_changes;  // It is marked first, and collected later.
  Delete(keys::kStandbys, id);
  Delete(keys::kNodes, id);
  clusters.erase(id);
}

bool Fleet::IsInUse(const Cluster& cluster) const {
  return now < cluster.used_until + kInUseAfterCommandSeconds;
}

bool Fleet::HasFamily(int host, const tree::ClusterId& parent) const {
  return std::ranges::any_of(tree.Children(parent),
                             [&](const auto& id) { return clusters.at(id).host == host; });
}

double Fleet::CoresOf(const Cluster& cluster) const {
  if (cluster.is_recovering) return 0;
  if (model.idle_s > 0 && now > cluster.used_until + model.idle_s) return 0;
  const double commands = now < cluster.used_until ? model.command_cpu_s / cluster.think_s : 0;
  return cluster.weight * (model.idle_cores + commands);
}

peer::LoadReport Fleet::ReportOf(const Host& host) const {
  peer::LoadReport report = EmptyReport(tree.hosts().at(host.name));
  const auto count = static_cast<int64_t>(host.clusters.size());
  peer::Demand& demand = *report.mutable_load()->mutable_demand();
  demand.set_cores(std::max(host.used_cores, host.claimed_cores));
  demand.set_bytes(static_cast<double>(count * 300_MiB));
  report.set_machines(count * kMachines);
  peer::Headroom& room = *report.mutable_headroom();
  room.set_capacity_cores(report.load().capacity().cores() * model.overcommit);
  room.set_claimed_cores(host.claimed_cores);
  room.set_free_memory_bytes(1000_GiB);
  room.set_reservable_bytes(1000_GiB);
  room.set_free_disk_bytes(host.has_full_disk ? 0 : 500_GiB);
  room.set_machines(count * kMachines);
  return report;
}

void Fleet::Step() {
  for (Host& host : hosts) {
    if (host.is_up) Step(host);
  }
  now += kStepSeconds;
  tally.seconds += kStepSeconds;
}

void Fleet::Step(Host& host) {
  double unused_cores = 0;
  double in_use_seconds = 0;
  host.claimed_cores = 0;
  for (const Cluster* cluster : host.clusters) {
    (IsInUse(*cluster) ? host.claimed_cores : unused_cores) += CoresOf(*cluster);
    in_use_seconds += now < cluster->used_until && !cluster->is_recovering ? kStepSeconds : 0;
  }
  const double cores = model.cores * (1 - model.daemon_share);
  double left = cores;
  const auto share_of = [&left](double wanted, double most) {
    const double share = wanted > 0 ? std::min(most, left / wanted) : most;
    left -= share * wanted;
    return share;
  };
  host.replay_share = share_of(std::exchange(host.replay_cores, 0), 1);
  const double pace = share_of(host.claimed_cores, 1 + host.lag_s / kStepSeconds);
  const double unused_pace = share_of(unused_cores, 1);
  host.used_cores = cores - left;
  host.lag_s += (1 - pace) * kStepSeconds;
  const double lost_s = std::max(host.lag_s - Seconds(Pacer::kMaxLag).count(), 0.0);
  host.lag_s -= lost_s;

  for (Cluster* cluster : host.clusters) {
    cluster->debt_s += CoresOf(*cluster) * (IsInUse(*cluster) ? pace : unused_pace) * kStepSeconds;
    if (now < cluster->used_until) cluster->lost_s += lost_s;
    if (now < cluster->used_until + kRevealedAfterCommandSeconds) {
      cluster->replay_s = cluster->debt_s;
    }
  }

  tally.host_seconds += kStepSeconds;
  tally.core_seconds += host.used_cores / (1 - model.daemon_share) * kStepSeconds;
  tally.cluster_seconds += static_cast<double>(host.clusters.size()) * kStepSeconds;
  tally.in_use_seconds += in_use_seconds;
  tally.overloaded_seconds += host.claimed_cores > cores ? in_use_seconds : 0;
  const bool after_death = now < last_death + kAfterDeathSeconds;
  (after_death ? tally.in_use_after_s : tally.in_use_otherwise_s) += in_use_seconds;
  if (host.lag_s > Seconds(Pacer::kCaughtUp).count()) {
    (after_death ? tally.lagging_after_s : tally.lagging_otherwise_s) += in_use_seconds;
  }
}

}  // namespace coppice::simulation
