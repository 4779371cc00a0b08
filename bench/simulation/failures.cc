#include "simulation/failures.h"

#include <absl/random/distributions.h>

#include <algorithm>

#include "host/fleet/failover_targets.h"
#include "host/fleet/failure_detector.h"
#include "host/fleet/standbys.h"
#include "host/placement/placement.h"
#include "host/recovery/replay_queue.h"
#include "tree/keys.h"

namespace coppice::simulation {
namespace {

namespace keys = tree::keys;
using Seconds = std::chrono::duration<double>;

constexpr double kAdoptionSeconds = 0.1;

}  // namespace

void Failures::KillOne() {
  if (death_) return;
  const int victim = absl::Uniform<int>(fleet_.random, 0, std::ssize(fleet_.hosts));
  Host& host = fleet_.hosts[victim];
  if (host.clusters.empty()) return;
  host.is_up = false;
  under_way_[victim].clear();
  for (Cluster* cluster : host.clusters) {
    cluster->is_recovering = true;
    cluster->has_standby_under_way = false;
  }
  const double now = fleet_.last_death = fleet_.now;
  const auto up_to = [&](double most) { return absl::Uniform(fleet_.random, 0.0, most); };
  const double call_s = Seconds(FailureDetector::kCallEvery).count();
  const double warned_at = now + up_to(call_s) + FailureDetector::kMissesUntilSilent * call_s;
  const double asked_at = now + fleet_.model.client_notices_s;
  const double expelled_at =
      std::max(warned_at + Seconds(Suspicions::kTimeToRefute).count(), asked_at);
  death_ = {.host = victim,
            .at = now,
            .warned_at = warned_at,
            .adopted_at = expelled_at + kAdoptionSeconds,
            .asked_at = asked_at};
  fleet_.tally.orphans.push_back(static_cast<double>(host.clusters.size()));
}

void Failures::Step() {
  for (int host = 0; host < std::ssize(fleet_.hosts); ++host) {
    if (fleet_.hosts[host].is_up) SendStandbys(host);
  }
  if (!death_) return;
  Death& death = *death_;
  if (fleet_.model.speculate != 0 && !death.warning && fleet_.now >= death.warned_at) Warn(death);
  if (!death.is_adopted && fleet_.now >= death.adopted_at) Adopt(death);
  for (auto& [heir, replays] : death.replays) Run(death, heir, replays);
  const auto is_done = [](const auto& entry) { return entry.second.empty(); };
  if (death.is_adopted && std::ranges::all_of(death.replays, is_done)) End(death);
}

std::set<std::string> Failures::BusyHosts(int asker) const {
  std::set<std::string> busy;
  for (size_t i = 1; i <= std::min(PeerLoads::kCount, fleet_.hosts.size() - 1); ++i) {
    const Host& host = fleet_.hosts[(asker + i) % fleet_.hosts.size()];
    if (host.has_full_disk || Pressure(fleet_.ReportOf(host).load()) > 1) busy.insert(host.name);
  }
  return busy;
}

std::set<std::string> Failures::Suspects() const {
  if (!death_) return {};
  return {fleet_.hosts[death_->host].name};
}

void Failures::SendStandbys(int sender) {
  const Model& model = fleet_.model;
  std::list<Sending>& sendings = under_way_[sender];
  for (; !sendings.empty() && sendings.front().ends <= fleet_.now; sendings.pop_front()) {
    const Sending& sent = sendings.front();
    const auto found = fleet_.clusters.find(sent.cluster);
    if (found == fleet_.clusters.end()) continue;
    Cluster& cluster = found->second;
    cluster.has_standby_under_way = false;
    cluster.debt_s = std::max(cluster.debt_s - sent.debt_s, 0.0);
    cluster.replay_s = std::max(cluster.replay_s - sent.debt_s, 0.0);
    tree::Standby standby;
    standby.set_host(fleet_.hosts[sent.heir].name);
    fleet_.Put(keys::kStandbys, cluster.id, standby.SerializeAsString());
  }

  Host& host = fleet_.hosts[sender];
  if (death_ && death_->replays.contains(sender) && !death_->replays[sender].empty()) return;
  std::multimap<double, Cluster*, std::greater<>> due;
  for (Cluster* cluster : host.clusters) {
    if (cluster->has_standby_under_way || cluster->is_recovering) continue;
    const double urgency = StandbyUrgency(cluster->id, cluster->debt_s, fleet_.IsInUse(*cluster),
                                          model.standby_every_s);
    if (urgency >= 1) due.emplace(urgency, cluster);
  }
  if (due.empty() || sendings.size() == Standbys::kMaxUnderWay) return;

  FailoverTargets heirs(fleet_.tree, host.name, Suspects(), BusyHosts(sender));
  for (const auto& [urgency, cluster] : due) {
    if (sendings.size() == Standbys::kMaxUnderWay) break;
    const tree::Node& node = *fleet_.tree.Find(cluster->id);
    const std::optional<std::string> chosen = heirs.Choose(node);
    if (!chosen) continue;
    const int heir = Fleet::NumberOf(*chosen);
    const bool has_pages =
        fleet_.HasFamily(heir, node.parent_id()) ||
        std::ranges::any_of(fleet_.tree.Children(node.parent_id()), [&](const auto& sibling) {
          const tree::Standby* standby = fleet_.tree.FindStandby(sibling);
          return standby != nullptr && standby->host() == *chosen;
        });
    fleet_.tally.sent_mib += model.standby_mib + (has_pages ? 0 : model.cut_mib);
    ++fleet_.tally.standbys;
    host.connections.insert(heir);
    cluster->has_standby_under_way = true;
    sendings.push_back({cluster->id, heir, cluster->debt_s, fleet_.now + model.standby_send_s});
  }
}

void Failures::Warn(Death& death) {
  const int watcher =
      static_cast<int>((death.host + fleet_.hosts.size() - 1) % fleet_.hosts.size());
  death.warning = PlanWarning(fleet_.tree, fleet_.hosts[death.host].name, {}, BusyHosts(watcher));
  fleet_.tally.warned.push_back(
      static_cast<double>(HostsToWarn(fleet_.tree, *death.warning).size()));
  // A map of protobuf has no fixed order.
  for (const auto& [id, heir] :
       std::map(death.warning->heirs().begin(), death.warning->heirs().end())) {
    Begin(death, fleet_.clusters.at(id), Fleet::NumberOf(heir));
  }
}

void Failures::Adopt(Death& death) {
  const std::string& lost = fleet_.hosts[death.host].name;
  fleet_.Delete(keys::kAlive, lost);
  FailoverTargets heirs(fleet_.tree, lost, {}, BusyHosts(0));
  std::vector<std::pair<Cluster*, int>> reassignments;
  for (const tree::Node* node :
       std::vector(fleet_.tree.OwnedBy(lost).begin(), fleet_.tree.OwnedBy(lost).end())) {
    const bool is_begun = death.warning && death.warning->heirs().contains(node->id());
    const int heir = Fleet::NumberOf(
        heirs.Choose(*node, is_begun ? death.warning->heirs().at(node->id()) : "").value_or("0"));
    Cluster& cluster = fleet_.clusters.at(node->id());
    if (!is_begun) Begin(death, cluster, heir);
    reassignments.emplace_back(&cluster, heir);
  }
  for (const auto& [cluster, heir] : reassignments) fleet_.Move(*cluster, heir);
  death.is_adopted = true;
  fleet_.tally.heirs.push_back(static_cast<double>(death.replays.size()));
}

void Failures::Begin(Death& death, const Cluster& cluster, int heir) {
  const Model& model = fleet_.model;
  const bool has_pages = fleet_.tree.FindStandby(cluster.id) != nullptr ||
                         fleet_.HasFamily(heir, fleet_.tree.Find(cluster.id)->parent_id());
  const double load_s = (model.load_s + (has_pages ? 0 : model.fetch_s)) *
                        std::lognormal_distribution(0.0, 0.4)(fleet_.random);
  death.replays[heir].push_back(
      {.cluster = cluster.id,
       .loaded_at = fleet_.now + load_s,
       .cpu_s = cluster.replay_s,
       .guest_s_per_cpu_s = 1 / (cluster.weight * fleet_.ExpectedCores())});
}

void Failures::Run(Death& death, int heir, std::list<Replay>& replays) {
  Host& host = fleet_.hosts[heir];
  const double now = fleet_.now;
  std::erase_if(replays, [&](Replay& replay) {
    const auto found = fleet_.clusters.find(replay.cluster);
    if (found == fleet_.clusters.end()) return true;
    replay.cpu_s -= std::exchange(replay.cores, 0) * host.replay_share * kStepSeconds;
    if (replay.cpu_s > 0 || now < replay.loaded_at || !death.is_adopted) return false;
    Cluster& cluster = found->second;
    cluster.is_recovering = false;
    cluster.lost_s += std::clamp(cluster.used_until - death.at, 0.0, now - death.at);
    death.answers_s.push_back(std::max(now, death.asked_at) + fleet_.model.first_command_s -
                              death.at);
    return true;
  });

  const auto rank = [&](const Replay& replay) {
    return ReplayRank{
        now < death.asked_at || !death.is_adopted,
        static_cast<uint64_t>(1e9 * std::max(replay.cpu_s, 0.0) * replay.guest_s_per_cpu_s)};
  };
  replays.sort([&](const Replay& a, const Replay& b) { return rank(a) < rank(b); });
  int ahead = 0;
  for (Replay& replay : replays) {
    if (replay.cpu_s <= 0 || now < replay.loaded_at) continue;
    if (!rank(replay).MayRun(ahead++, static_cast<int>(fleet_.model.cores))) break;
    host.replay_cores += replay.cores = fleet_.model.replay_cores;
  }
}

void Failures::End(Death& death) {
  if (!death.answers_s.empty()) {
    fleet_.tally.median_answer_s.push_back(Percentile(death.answers_s, 50));
    fleet_.tally.last_answer_s.push_back(Percentile(death.answers_s, 100));
  }
  Host& host = fleet_.hosts[death.host];
  host.is_up = true;
  host.lag_s = host.claimed_cores = host.used_cores = 0;
  fleet_.Put(keys::kAlive, host.name);
  death_.reset();
}

}  // namespace coppice::simulation
