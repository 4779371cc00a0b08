#include "host/fleet/placement.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tree/journal.h"

namespace coppice {
namespace {

// So 32 cores and 64 GiB are full at 64 clusters of five 4 GiB machines.
constexpr double kCoresPerMachine = 0.1;
constexpr double kPartOfGuestMemory = 0.05;

constexpr double kCeilingStep = 1.1;
constexpr double kAboutAsGood = 0.2;        // Of pressure.
constexpr double kNotWorthAFetch = 0.25;    // Of what an empty host holds.
constexpr double kWorthOneMoreFetch = 1.5;  // Of pressure.
constexpr double kRoundingError = 1e-6;

}  // namespace

peer::Demand UsualDemand(tree::Tree::Tally running) {
  peer::Demand demand;
  demand.set_cores(static_cast<double>(running.machines) * kCoresPerMachine);
  demand.set_bytes(static_cast<double>(running.memory_bytes) * kPartOfGuestMemory);
  return demand;
}

peer::Load UsualLoad(const tree::Tree& tree, const tree::Host& host) {
  peer::Load load;
  load.mutable_capacity()->set_cores(std::max(host.cores(), 1U));
  load.mutable_capacity()->set_bytes(std::max(static_cast<double>(host.budget_bytes()), 1.0));
  *load.mutable_demand() = UsualDemand(tree.RunningOn(host.name()));
  return load;
}

void Add(peer::Demand& total, const peer::Demand& each, double count) {
  total.set_cores(total.cores() + count * each.cores());
  total.set_bytes(total.bytes() + count * each.bytes());
}

void Correct(peer::Load& usual, const peer::Demand& excess) {
  peer::Demand& demand = *usual.mutable_demand();
  demand.set_cores(std::max(demand.cores() + excess.cores(), 0.0));
  demand.set_bytes(std::max(demand.bytes() + excess.bytes(), 0.0));
}

double Pressure(const peer::Load& load) {
  return std::max(load.demand().cores() / load.capacity().cores(),
                  load.demand().bytes() / load.capacity().bytes());
}

uint32_t Seats(const peer::Load& load, const peer::Demand& each, double ceiling) {
  const auto by = [&](double (peer::Demand::*amount)() const) {
    const double room = ceiling * (load.capacity().*amount)() - (load.demand().*amount)();
    return room / std::max((each.*amount)(), kRoundingError);
  };
  const double seats = std::min(by(&peer::Demand::cores), by(&peer::Demand::bytes));
  return static_cast<uint32_t>(std::clamp<double>(seats + kRoundingError, 0, tree::kMaxGroupSize));
}

namespace {

// Gives each host in turn all that it can seat, the most fitting first. Some may be left over.
std::vector<uint32_t> Deal(uint32_t count, std::vector<uint32_t> seats,
                           std::span<const Candidate> candidates, std::span<const double> fullness,
                           double ceiling) {
  std::vector<uint32_t> counts(candidates.size());
  // Siblings beside the cut cost nothing. Elsewhere, kinship is worth as much as some more seats,
  // but few once hosts are overloaded: a fetch is soon over, and a host stays behind for minutes.
  const double worth = ceiling > 1 ? 0.1 : 0.5;
  const auto merit = [&](size_t i) {
    const Candidate::Kinship kinship = candidates[i].kinship;
    return std::tuple(seats[i] > 0 && kinship == Candidate::kCut,
                      std::min(seats[i], count) * (1 + worth * static_cast<int>(kinship)),
                      -fullness[i]);
  };
  while (count > 0) {
    size_t best = 0;
    for (size_t i = 1; i < candidates.size(); ++i) {
      if (merit(i) > merit(best)) best = i;
    }
    if (seats[best] == 0) break;
    counts[best] = std::min(std::exchange(seats[best], 0), count);
    count -= counts[best];
  }
  return counts;
}

// Whether about as many hosts would have to fetch the cut if they were empty.
bool IsCompact(const Plan& plan, const peer::Demand& each, std::span<const Candidate> candidates) {
  const std::vector<uint32_t>& counts = plan.counts;
  double hostfuls = 0;
  int fetches = 0;
  for (size_t i = 0; i < candidates.size(); ++i) {
    if (counts[i] == 0 || candidates[i].kinship == Candidate::kCut) continue;
    peer::Load empty = candidates[i].load;
    empty.clear_demand();
    hostfuls += static_cast<double>(counts[i]) / std::max(Seats(empty, each, 1), 1U);
    ++fetches;
  }
  return fetches <= std::max(std::ceil(hostfuls - kNotWorthAFetch), 1.0) +
                        (plan.ceiling > kWorthOneMoreFetch ? 1 : 0);
}

// Moves clusters from the fullest of the chosen hosts to the emptiest, while the fullest is above a
// pressure of 1 and they come closer.
void Level(std::vector<uint32_t>& counts, const peer::Demand& each,
           std::span<const Candidate> candidates) {
  std::vector<size_t> chosen;
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] > 0) chosen.push_back(i);
  }
  const auto pressure = [&](size_t i, uint32_t more) {
    peer::Load load = candidates[i].load;
    Add(*load.mutable_demand(), each, counts[i] + more);
    return Pressure(load);
  };
  while (!chosen.empty()) {
    const size_t from = std::ranges::max(chosen, {}, [&](size_t i) { return pressure(i, 0); });
    const size_t to = std::ranges::min(chosen, {}, [&](size_t i) { return pressure(i, 1); });
    if (pressure(from, 0) <= std::max(pressure(to, 1), 1.0) + kRoundingError) return;
    ++counts[to];
    if (--counts[from] == 0) std::erase(chosen, from);
  }
}

}  // namespace

Plan ShareOut(uint32_t count, const peer::Demand& each, std::span<const Candidate> candidates,
              absl::BitGenRef random, Packing packing) {
  if (candidates.empty()) return {};
  std::vector<double> fullness;
  for (const Candidate& candidate : candidates) {
    fullness.push_back(Pressure(candidate.load) + absl::Uniform(random, 0.0, kAboutAsGood));
  }
  // It ends, since under a high enough ceiling one host takes them all.
  for (Plan plan;; plan.ceiling *= kCeilingStep) {
    std::vector<uint32_t> seats;
    for (const Candidate& candidate : candidates) {
      seats.push_back(Seats(candidate.load, each, plan.ceiling));
    }
    plan.counts = Deal(count, std::move(seats), candidates, fullness, plan.ceiling);
    if (std::reduce(plan.counts.begin(), plan.counts.end()) < count) continue;
    if (packing == Packing::kCompact && !IsCompact(plan, each, candidates)) continue;
    Level(plan.counts, each, candidates);
    // A host that is a little fuller than was thought should not send one cluster to yet another.
    if (plan.ceiling > 1) plan.ceiling *= kCeilingStep;
    return plan;
  }
}

}  // namespace coppice
