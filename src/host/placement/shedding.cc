#include "host/placement/shedding.h"

#include <absl/random/distributions.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/units.h"
#include "host/placement/placement.h"

namespace coppice {
namespace {

// Well short of the lag at which a live clock gives time up.
constexpr double kLastingSeconds = 2;
// Even a cluster that has written little has its hot pages hashed, sent and faulted in.
constexpr double kLeastMoveBytes = 8_MiB;
// Hosts that plan at the same moment draw lots among receivers that are this close in pressure.
constexpr double kAboutAsEmpty = 0.2;

// The part of a host's capacity by which the cluster's leaving would lessen what is in excess.
double Relief(const peer::Load& own, const peer::Demand& need) {
  double relief = 0;
  for (const auto amount :
       {&peer::Demand::cores, &peer::Demand::bytes, &peer::Demand::disk_bytes}) {
    const double capacity = (own.capacity().*amount)();
    const double excess = (own.demand().*amount)() - kBalancedPressure * capacity;
    if (capacity > 0 && excess > 0) relief += std::min((need.*amount)(), excess) / capacity;
  }
  return relief;
}

Receiver* ChooseReceiver(const ClusterNeed& cluster, std::span<Receiver> receivers,
                         absl::BitGenRef random) {
  Receiver* best = nullptr;
  std::pair<bool, double> best_merit;
  for (Receiver& receiver : receivers) {
    if (cluster.unsuited.contains(receiver.name)) continue;
    const bool fits = CountWithin(receiver.load, cluster.need, kBalancedPressure) > 0;
    if (!fits && !BugPlanted("rebalance.ignore_room")) continue;
    const std::pair merit(cluster.kin.contains(receiver.name),
                          absl::Uniform(random, 0.0, kAboutAsEmpty) - Pressure(receiver.load));
    if (best == nullptr || merit > best_merit)
      std::tie(best, best_merit) = std::pair(&receiver, merit);
  }
  return best;
}

}  // namespace

bool OverloadDetector::Update(double pressure, bool any_suffers, double seconds) {
  const bool is_shedding = overloaded_seconds_ >= kLastingSeconds;
  const bool goes_on = any_suffers && pressure > (is_shedding ? kBalancedPressure : 1);
  overloaded_seconds_ = goes_on ? overloaded_seconds_ + seconds : 0;
  return overloaded_seconds_ >= kLastingSeconds;
}

std::vector<PlannedMove> PlanMoves(peer::Load own, std::span<const ClusterNeed> clusters,
                                   std::vector<Receiver> receivers, size_t most,
                                   absl::BitGenRef random) {
  std::vector<const ClusterNeed*> left;
  for (const ClusterNeed& cluster : clusters) {
    if (cluster.may_move) left.push_back(&cluster);
  }
  const auto relief_per_byte = [&](const ClusterNeed* cluster) {
    return Relief(own, cluster->need) / std::max(cluster->move_bytes, kLeastMoveBytes);
  };
  std::vector<PlannedMove> moves;
  while (moves.size() < most && !left.empty()) {
    const auto best = std::ranges::max_element(left, {}, relief_per_byte);
    if (relief_per_byte(*best) <= 0) break;
    const ClusterNeed& cluster = **best;
    left.erase(best);
    Receiver* receiver = ChooseReceiver(cluster, receivers, random);
    if (receiver == nullptr) continue;
    Add(*receiver->load.mutable_demand(), cluster.need);
    Add(*own.mutable_demand(), cluster.need, -1);
    moves.push_back({cluster.id, receiver->name});
  }
  return moves;
}

}  // namespace coppice
