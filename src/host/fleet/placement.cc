#include "host/fleet/placement.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <numeric>

#include "tree/journal.h"

namespace coppice {
namespace {

// So 32 cores and 64 GiB are full at 64 clusters of five 4 GiB machines.
constexpr double kCoresPerMachine = 0.1;
constexpr double kPartOfGuestMemory = 0.05;

// A coarse step leaves a full fleet's hosts with gaps that are worth a fetch.
constexpr double kCeilingStep = 1.25;
constexpr double kAboutAsGood = 0.2;  // Of pressure.
constexpr double kRoundingError = 1e-6;

}  // namespace

peer::Demand LeastDemand(tree::Tree::Tally running) {
  peer::Demand demand;
  demand.set_cores(static_cast<double>(running.machines) * kCoresPerMachine);
  demand.set_bytes(static_cast<double>(running.memory_bytes) * kPartOfGuestMemory);
  return demand;
}

peer::Load LeastLoad(const tree::Tree& tree, const tree::Host& host) {
  peer::Load load;
  load.mutable_capacity()->set_cores(std::max(host.cores(), 1U));
  load.mutable_capacity()->set_bytes(std::max(static_cast<double>(host.budget_bytes()), 1.0));
  *load.mutable_demand() = LeastDemand(tree.RunningOn(host.name()));
  return load;
}

void Add(peer::Demand& total, const peer::Demand& each, double count) {
  total.set_cores(total.cores() + count * each.cores());
  total.set_bytes(total.bytes() + count * each.bytes());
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

Plan ShareOut(uint32_t count, const peer::Demand& each, std::span<const Candidate> candidates,
              absl::BitGenRef random) {
  Plan plan{.counts = std::vector<uint32_t>(candidates.size())};
  if (candidates.empty()) return plan;

  std::vector<uint32_t> seats(candidates.size());
  for (;; plan.ceiling *= kCeilingStep) {
    std::ranges::transform(candidates, seats.begin(), [&](const Candidate& candidate) {
      return Seats(candidate.load, each, plan.ceiling);
    });
    if (std::reduce(seats.begin(), seats.end()) >= count) break;
  }
  std::vector<double> fullness;
  for (const Candidate& candidate : candidates) {
    fullness.push_back(Pressure(candidate.load) + absl::Uniform(random, 0.0, kAboutAsGood));
  }

  // Siblings beside the cut cost nothing. Elsewhere, kinship is worth as much as more seats.
  while (count > 0) {
    const auto merit = [&](size_t i) {
      const Candidate::Kinship kinship = candidates[i].kinship;
      return std::tuple(seats[i] > 0 && kinship == Candidate::kCut,
                        std::min(seats[i], count) * (1 + kinship), -fullness[i]);
    };
    size_t best = 0;
    for (size_t i = 1; i < candidates.size(); ++i) {
      if (merit(i) > merit(best)) best = i;
    }
    plan.counts[best] = std::min(std::exchange(seats[best], 0), count);
    count -= plan.counts[best];
  }
  return plan;
}

}  // namespace coppice
