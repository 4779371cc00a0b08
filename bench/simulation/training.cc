#include "simulation/training.h"

#include <absl/random/distributions.h>

#include <algorithm>

#include "host/recovery/checkpointer.h"
#include "tree/keys.h"

namespace coppice::simulation {
namespace {

constexpr int kGroup = 48;
constexpr int kWinners = 2;
constexpr double kBurstChance = 0.1;
constexpr int kBurstSteps = 3;
constexpr double kStragglerChance = 0.05;
constexpr double kStragglerSlowness = 3;
constexpr double kCommandSeconds = 0.15;
constexpr double kLivePace = 0.95;
// A trainer has 8 parents for each 60 cores or so.
constexpr double kCoresPerParent = 7.5;
constexpr int kParentsPerTrainer = 8;
constexpr int kOtherCopies = 2;

}  // namespace

Training::Training(Fleet& fleet) : fleet_(fleet) {
  const int hosts = static_cast<int>(fleet.hosts.size());
  while (static_cast<double>(parents_.size()) < hosts * fleet.model.cores / kCoresPerParent) {
    const int host = absl::Uniform(fleet.random, 0, hosts);
    if (!fleet.hosts[host].has_full_disk) parents_.push_back(&fleet.Add("", host));
  }
}

void Training::Step() {
  for (; !ends_.empty() && ends_.begin()->first <= fleet_.now; ends_.erase(ends_.begin())) {
    End(ends_.begin()->second);
  }
  const Model& model = fleet_.model;
  const double steps_a_second = model.rollouts_a_core_hour * model.cores *
                                static_cast<double>(fleet_.hosts.size()) / 3600 / kGroup;
  while (next_arrival_ <= fleet_.now) {
    for (int i = absl::Bernoulli(fleet_.random, kBurstChance) ? kBurstSteps : 1; i > 0; --i) Fork();
    next_arrival_ +=
        absl::Exponential(fleet_.random, steps_a_second / (1 + kBurstChance * (kBurstSteps - 1)));
  }
}

void Training::Fork() {
  // Each trainer chooses its newest parents most.
  const int trainers = std::max(static_cast<int>(parents_.size()) / kParentsPerTrainer, 1);
  const size_t rank = absl::Zipf(fleet_.random, kParentsPerTrainer - 1, 1.01) * trainers +
                      absl::Uniform(fleet_.random, 0, trainers);
  Cluster& parent = *parents_[rank % parents_.size()];
  if (parent.is_recovering) return;
  const std::vector<int> seats = planners_.Place(parent, kGroup);
  if (seats.empty()) return;

  const std::set<int> hosts(seats.begin(), seats.end());
  fleet_.tally.hosts_of_groups.push_back(static_cast<double>(hosts.size()));
  fleet_.tally.sent_mib +=
      static_cast<double>(hosts.size() - hosts.count(parent.host)) * fleet_.model.cut_mib;
  const auto debt_ns = static_cast<uint64_t>(parent.debt_s * 1e9);
  // Its copies are on hosts that have borrowed it.
  if (Checkpointer::IsWorthOne(debt_ns, /*paused=*/false, hosts.size())) Checkpoint(parent, 0);
  parent.replay_s = parent.debt_s;

  std::vector<Cluster*> group;
  double end = 0;
  for (const int host : seats) {
    Cluster& child = *group.emplace_back(&fleet_.Add(parent.id, host));
    child.debt_s = child.replay_s = parent.debt_s;
    child.weight = std::lognormal_distribution(-0.02, 0.2)(fleet_.random);
    if (absl::Bernoulli(fleet_.random, kStragglerChance)) child.think_s *= kStragglerSlowness;
    child.used_from = child.used_until = fleet_.now;
    for (int commands = absl::Uniform(fleet_.random, 20, 51); commands > 0; --commands) {
      child.used_until +=
          kCommandSeconds + child.think_s * std::lognormal_distribution(-0.5, 1.0)(fleet_.random);
    }
    end = std::max(end, child.used_until);
  }
  ends_.emplace(end, std::move(group));
}

void Training::End(const std::vector<Cluster*>& group) {
  for (const Cluster* cluster : group) {
    ++fleet_.tally.rollouts;
    const double pace = 1 - cluster->lost_s / (cluster->used_until - cluster->used_from);
    fleet_.tally.good_rollouts += pace >= kLivePace ? 1 : 0;
  }
  std::vector<Cluster*> ranked = group;
  std::ranges::shuffle(ranked, fleet_.random);
  for (int place = 0; Cluster * cluster : ranked) {
    if (place++ < kWinners) {
      Checkpoint(*cluster, kOtherCopies);
      parents_.push_front(std::exchange(cluster, parents_.back()));
      parents_.pop_back();
    }
    fleet_.Prune(*cluster);
  }
}

void Training::Checkpoint(Cluster& cluster, int copies_sent) {
  if (cluster.is_recovering) return;
  cluster.debt_s = cluster.replay_s = 0;
  fleet_.Delete(tree::keys::kStandbys, cluster.id);
  ++fleet_.tally.tree_changes;
  fleet_.tally.sent_mib += copies_sent * fleet_.model.standby_mib;
}

}  // namespace coppice::simulation
