#include "host/placement/placement.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "tree/tree_store.h"

namespace coppice {
namespace {

constexpr double kCeilingStep = 1.1;
constexpr double kAboutAsGood = 0.2;  // Of pressure.
// Commands seldom wait for a CPU on a host whose clusters need less than this part of its cores.
constexpr double kUncontendedCpuPressure = 0.4;
// One more host fetches the cut only if that lowers Contention by this much. See
// journal/spreading-a-group.md.
constexpr double kContentionWorthAFetch = 0.05;
// A host counts as this much less busy for each degree of locality.
constexpr double kCpuPressurePerLocality = 0.05;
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

uint32_t CountWithin(const peer::Load& load, const peer::Demand& each, double ceiling) {
  double places = tree::kMaxGroupSize;
  for (const Amount amount : kAmounts) {
    const double capacity = (load.capacity().*amount)();
    if (capacity <= 0) continue;
    const double room = ceiling * capacity - (load.demand().*amount)();
    places = std::min(places, room / std::max((each.*amount)(), kRoundingError));
  }
  return static_cast<uint32_t>(std::clamp<double>(places + kRoundingError, 0, tree::kMaxGroupSize));
}

namespace {

// Gives each host in turn all that it has places for, the most fitting first. Some may be left
// over.
std::vector<uint32_t> Deal(uint32_t count, std::vector<uint32_t> places,
                           std::span<const Candidate> candidates, std::span<const double> fullness,
                           double ceiling) {
  std::vector<uint32_t> counts(candidates.size());
  // Siblings beside the cut cost nothing. Elsewhere, locality is worth as much as some more places,
  // but few once hosts are overloaded: a fetch is soon over, and a host stays behind for minutes.
  const double worth = ceiling > 1 ? 0.1 : 0.5;
  const auto merit = [&](size_t i) {
    const Candidate::Locality locality = candidates[i].locality;
    return std::tuple(places[i] > 0 && locality == Candidate::kCut,
                      std::min(places[i], count) * (1 + worth * static_cast<int>(locality)),
                      -fullness[i]);
  };
  while (count > 0) {
    size_t best = 0;
    for (size_t i = 1; i < candidates.size(); ++i) {
      if (merit(i) > merit(best)) best = i;
    }
    if (places[best] == 0) break;
    counts[best] = std::min(std::exchange(places[best], 0), count);
    count -= counts[best];
  }
  return counts;
}

double PressureWith(peer::Load load, const peer::Demand& each, uint32_t count) {
  Add(*load.mutable_demand(), each, count);
  return Pressure(load);
}

// Of the hosts that get any of the group.
double PeakPressure(std::span<const uint32_t> counts, const peer::Demand& each,
                    std::span<const Candidate> candidates) {
  double peak = 0;
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] > 0) peak = std::max(peak, PressureWith(candidates[i].load, each, counts[i]));
  }
  return peak;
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
    return PressureWith(candidates[i].load, each, counts[i] + more);
  };
  while (!chosen.empty()) {
    const size_t from = std::ranges::max(chosen, {}, [&](size_t i) { return pressure(i, 0); });
    const size_t to = std::ranges::min(chosen, {}, [&](size_t i) { return pressure(i, 1); });
    if (pressure(from, 0) <= std::max(pressure(to, 1), 1.0) + kRoundingError) return;
    ++counts[to];
    if (--counts[from] == 0) std::erase(chosen, from);
  }
}

// Spreads a group that is already placed over more hosts, so that less of it waits for CPUs.
class Spreader {
 public:
  // No host is given more than its `places`.
  Spreader(const peer::Demand& each, std::span<const Candidate> candidates,
           std::span<const uint32_t> places)
      : each_(each), candidates_(candidates), places_(places) {}

  std::vector<uint32_t> Spread(std::vector<uint32_t> counts, absl::BitGenRef random) const {
    std::vector<size_t> chosen;
    std::vector<std::pair<double, size_t>> others;
    for (size_t i = 0; i < candidates_.size(); ++i) {
      if (counts[i] > 0) {
        chosen.push_back(i);
      } else if (places_[i] > 0) {
        const double locality = kCpuPressurePerLocality * static_cast<int>(candidates_[i].locality);
        const double lot = absl::Uniform(random, 0.0, kCpuPressurePerLocality);
        others.emplace_back(CpuPressure(i, 0) - locality + lot, i);
      }
    }
    std::ranges::sort(others);
    double contention = Balance(counts, chosen);
    for (const size_t next : others | std::views::values) {
      chosen.push_back(next);
      std::vector<uint32_t> wider = counts;
      const double remaining = Balance(wider, chosen);
      if (contention - remaining >= kContentionWorthAFetch) {
        counts = std::move(wider);
        contention = remaining;
        continue;
      }
      // The rest are busier, so they can do better only if this host was short of places.
      if (wider[next] < places_[next]) break;
      chosen.pop_back();
    }
    return counts;
  }

 private:
  double CpuPressure(size_t host, uint32_t count) const {
    const peer::Load& load = candidates_[host].load;
    const double capacity = load.capacity().cores();
    return capacity > 0 ? (load.demand().cores() + count * each_.cores()) / capacity : 0;
  }

  // What `count` clusters add to the square of the host's excess over an uncontended pressure.
  double Contention(size_t host, uint32_t count) const {
    const auto square = [&](uint32_t clusters) {
      return std::pow(std::max(CpuPressure(host, clusters) - kUncontendedCpuPressure, 0.0), 2);
    };
    return count > places_[host] ? HUGE_VAL : square(count) - square(0);
  }

  // What moving a cluster to `host` gains if it is then less busy, by half of that cluster, than
  // the other host was. Measured loads wander, so any smaller gain counts as a tie.
  double LeastGainOfAMove(size_t host) const {
    return std::pow(CpuPressure(host, 1) - CpuPressure(host, 0), 2) + kRoundingError;
  }

  // Moves clusters among `hosts` while that clearly lowers their Contention, and returns its sum.
  double Balance(std::vector<uint32_t>& counts, std::span<const size_t> hosts) const {
    const auto cost_of_next = [&](size_t i) {
      return Contention(i, counts[i] + 1) - Contention(i, counts[i]);
    };
    const auto cost_of_last = [&](size_t i) {
      return counts[i] > 0 ? Contention(i, counts[i]) - Contention(i, counts[i] - 1) : 0;
    };
    while (true) {
      const size_t from = std::ranges::max(hosts, {}, cost_of_last);
      const size_t to = std::ranges::min(hosts, {}, cost_of_next);
      if (cost_of_last(from) <= cost_of_next(to) + LeastGainOfAMove(to)) break;
      --counts[from];
      ++counts[to];
    }
    double sum = 0;
    for (const size_t host : hosts) sum += Contention(host, counts[host]);
    return sum;
  }

  const peer::Demand& each_;
  const std::span<const Candidate> candidates_;
  const std::span<const uint32_t> places_;
};

}  // namespace

Plan ShareOut(uint32_t count, const peer::Demand& each, std::span<const Candidate> candidates,
              absl::BitGenRef random, Packing packing) {
  if (candidates.empty() || count == 0) return {};
  std::vector<double> fullness;
  for (const Candidate& candidate : candidates) {
    fullness.push_back(Pressure(candidate.load) + absl::Uniform(random, 0.0, kAboutAsGood));
  }
  Plan plan;
  std::vector<uint32_t> room;
  // Under no ceiling does a host have more places than this.
  constexpr uint32_t kMostPlaces = tree::kMaxGroupSize;
  count = std::min<uint64_t>(count, candidates.size() * kMostPlaces);
  for (const Candidate& candidate : candidates)
    room.push_back(std::min(candidate.room, kMostPlaces));
  plan.within_room = std::accumulate(room.begin(), room.end(), uint64_t{0}) >= count;
  if (!plan.within_room) std::ranges::fill(room, count);

  // It ends, since under a high enough ceiling each host fills its room.
  for (;; plan.ceiling *= kCeilingStep) {
    std::vector<uint32_t> places;
    places.reserve(candidates.size());
    for (size_t i = 0; i < candidates.size(); ++i) {
      places.push_back(std::min(CountWithin(candidates[i].load, each, plan.ceiling), room[i]));
    }
    plan.counts = Deal(count, places, candidates, fullness, plan.ceiling);
    if (std::reduce(plan.counts.begin(), plan.counts.end()) < count) continue;
    Level(plan.counts, each, candidates, places);
    // A host that is a little fuller than was thought should not send one cluster to yet another.
    if (plan.ceiling > 1) plan.ceiling *= kCeilingStep;
    if (packing == Packing::kSpread) {
      plan.counts = Spreader(each, candidates, places).Spread(std::move(plan.counts), random);
      // Another planner may have chosen the same hosts, and they must then take fewer.
      const double peak = PeakPressure(plan.counts, each, candidates);
      plan.ceiling = std::min(plan.ceiling, std::max(peak, kUncontendedCpuPressure) + kAboutAsGood);
    }
    return plan;
  }
}

}  // namespace coppice
