#include "host/fleet/placement.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tree/journal.h"

namespace coppice {
namespace {

constexpr double kCeilingStep = 1.1;
constexpr double kAboutAsGood = 0.2;        // Of pressure.
constexpr double kNotWorthAFetch = 0.25;    // Of what an empty host holds.
constexpr double kWorthOneMoreFetch = 1.5;  // Of pressure.
// Hosts with little room cannot be made to take a group compactly by any ceiling.
constexpr int kMostStepsForCompactness = 32;
constexpr double kRoundingError = 1e-6;

// A capacity of zero is unknown, and limits nothing.
using Amount = double (peer::Demand::*)() const;
constexpr Amount kAmounts[] = {&peer::Demand::cores, &peer::Demand::bytes,
                               &peer::Demand::disk_bytes};

}  // namespace

void Add(peer::Demand& total, const peer::Demand& each, double count) {
  total.set_cores(total.cores() + count * each.cores());
  total.set_bytes(total.bytes() + count * each.bytes());
  total.set_disk_bytes(total.disk_bytes() + count * each.disk_bytes());
}

double Pressure(const peer::Load& load) {
  double pressure = 0;
  for (const Amount amount : kAmounts) {
    const double capacity = (load.capacity().*amount)();
    if (capacity > 0) pressure = std::max(pressure, (load.demand().*amount)() / capacity);
  }
  return pressure;
}

uint32_t Seats(const peer::Load& load, const peer::Demand& each, double ceiling) {
  double seats = tree::kMaxGroupSize;
  for (const Amount amount : kAmounts) {
    const double capacity = (load.capacity().*amount)();
    if (capacity <= 0) continue;
    const double room = ceiling * capacity - (load.demand().*amount)();
    seats = std::min(seats, room / std::max((each.*amount)(), kRoundingError));
  }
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
           std::span<const Candidate> candidates, std::span<const uint32_t> room) {
  std::vector<size_t> chosen;
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] > 0) chosen.push_back(i);
  }
  const auto pressure = [&](size_t i, uint32_t more) {
    if (counts[i] + more > room[i]) return HUGE_VAL;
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
  Plan plan;
  std::vector<uint32_t> room;
  for (const Candidate& candidate : candidates) room.push_back(candidate.room);
  plan.within_room = std::accumulate(room.begin(), room.end(), uint64_t{0}) >= count;
  if (!plan.within_room) std::ranges::fill(room, count);

  // It ends, since under a high enough ceiling each host fills its room.
  for (int compacting_steps = 0;; plan.ceiling *= kCeilingStep) {
    std::vector<uint32_t> seats;
    for (size_t i = 0; i < candidates.size(); ++i) {
      seats.push_back(std::min(Seats(candidates[i].load, each, plan.ceiling), room[i]));
    }
    plan.counts = Deal(count, std::move(seats), candidates, fullness, plan.ceiling);
    if (std::reduce(plan.counts.begin(), plan.counts.end()) < count) continue;
    if (packing == Packing::kCompact && !IsCompact(plan, each, candidates) &&
        ++compacting_steps < kMostStepsForCompactness) {
      continue;
    }
    Level(plan.counts, each, candidates, room);
    // A host that is a little fuller than was thought should not send one cluster to yet another.
    if (plan.ceiling > 1) plan.ceiling *= kCeilingStep;
    return plan;
  }
}

}  // namespace coppice
