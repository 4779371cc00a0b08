#include "host/placement/placement.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/fault_point.h"
#include "tree/tree_store.h"

namespace coppice {
namespace {

constexpr double kCeilingStep = 1.1;
constexpr double kAboutAsGood = 0.2;  // Of pressure.
constexpr double kTie = 0.02;         // Likewise.
// Commands seldom wait for a CPU on a host whose clusters need less than this part of its cores.
constexpr double kUncontendedCpuPressure = 0.4;
// One more host fetches the cut only if that lowers Contention by this much. See
// journal/spreading-a-group.md.
constexpr double kContentionWorthAFetch = 0.05;
// A host counts as this much less busy for each degree of locality.
constexpr double kCpuPressurePerLocality = 0.05;
// Once every host is overloaded, a fetch takes CPU time that the clusters lack. A group then leaves
// its parent's host only if that would be this many times as busy as the others.
constexpr double kOverloadWorthAFetch = 1.25;
// A group's first commands come all at once, and it waits for the host that has the most of them
// for each core. Up to so many take hardly longer than one. See journal/first-answers.md.
constexpr double kFirstCommandsPerCore = 1.25;
// No host fetches a cut only to relieve another of fewer than these.
constexpr double kFewestFirstCommands = 6;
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

// Whether the whole of a group should stay beside its cut, when sharing it out would bring hosts to
// `peak` anyway. Clusters that spill cost far more than a fetch, so only CPUs may be overloaded.
bool StaysWhole(uint32_t count, const peer::Demand& each, const Candidate& host, double peak) {
  peer::Load without_cpus = host.load;
  without_cpus.mutable_capacity()->clear_cores();
  return host.locality == Candidate::kCut && host.room >= count &&
         PressureWith(without_cpus, each, count) <= 1 &&
         PressureWith(host.load, each, count) <= kOverloadWorthAFetch * peak;
}

// Whether any of the group goes to a host that must first fetch the cut, or has preloaded it.
bool LeavesItsCut(std::span<const uint32_t> counts, std::span<const Candidate> candidates) {
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] > 0 && candidates[i].locality != Candidate::kCut) return true;
  }
  return false;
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
        const double lot = absl::Uniform(random, 0.0, kCpuPressurePerLocality);
        others.emplace_back(Busyness(i, 0) + lot, i);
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

  // Moves clusters off the hosts that could not run all their first commands at once. They go to
  // hosts that have some of the group, or else to the least busy. None passes `most_cpu_pressure`.
  void ShareFirstCommands(std::vector<uint32_t>& counts, double most_cpu_pressure) const {
    const auto hosts = std::views::iota(size_t{0}, counts.size());
    while (true) {
      const size_t from =
          std::ranges::max(hosts, {}, [&](size_t i) { return Waves(i, counts[i]); });
      const double most_waves = Waves(from, counts[from]);
      const auto drawback = [&](size_t i) {
        const double waves = Waves(i, counts[i] + 1);
        const bool is_unfit = counts[i] >= places_[i] || waves >= most_waves ||
                              CpuPressure(i, counts[i] + 1) > most_cpu_pressure;
        return std::tuple(is_unfit, std::max(waves, 1.0), counts[i] == 0, Busyness(i, counts[i]));
      };
      const size_t to = std::ranges::min(hosts, {}, drawback);
      if (most_waves <= 1 || std::get<0>(drawback(to))) return;
      --counts[from];
      ++counts[to];
    }
  }

 private:
  // How many times over the first commands of `count` clusters would fill the host's cores.
  double Waves(size_t host, uint32_t count) const {
    const double cores = candidates_[host].load.capacity().cores();
    return cores > 0 ? count / std::max(kFirstCommandsPerCore * cores, kFewestFirstCommands) : 0;
  }

  double Busyness(size_t host, uint32_t count) const {
    return CpuPressure(host, count) -
           kCpuPressurePerLocality * static_cast<int>(candidates_[host].locality);
  }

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

Plan ShareOutWarmOrCold(uint32_t count, const peer::Demand& each,
                        std::span<const Candidate> candidates, absl::BitGenRef random,
                        Packing packing) {
  std::vector<double> fullness;
  for (const Candidate& candidate : candidates) {
    const double lot = candidate.wins_ties ? -kTie : absl::Uniform(random, 0.0, kAboutAsGood);
    fullness.push_back(Pressure(candidate.load) + lot);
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
    if (packing == Packing::kSpread && plan.ceiling > 1 && !BugPlanted("placement.never_whole")) {
      const double peak = PeakPressure(plan.counts, each, candidates);
      for (size_t i = 0; i < candidates.size(); ++i) {
        if (!StaysWhole(count, each, candidates[i], peak)) continue;
        std::ranges::fill(plan.counts, 0);
        plan.counts[i] = count;
        plan.ceiling = kOverloadWorthAFetch * peak * kCeilingStep;
        return plan;
      }
    }
    // A host that is a little fuller than was thought should not send one cluster to yet another.
    if (plan.ceiling > 1) plan.ceiling *= kCeilingStep;
    if (packing == Packing::kSpread) {
      const Spreader spreader(each, candidates, places);
      plan.counts = spreader.Spread(std::move(plan.counts), random);
      if (plan.ceiling <= 1 && LeavesItsCut(plan.counts, candidates)) {
        const double peak = PeakPressure(plan.counts, each, candidates);
        spreader.ShareFirstCommands(plan.counts,
                                    std::max(peak, kUncontendedCpuPressure) + kAboutAsGood);
      }
      // Another planner may have chosen the same hosts, and they must then take fewer.
      const double peak = PeakPressure(plan.counts, each, candidates);
      plan.ceiling = std::min(plan.ceiling, std::max(peak, kUncontendedCpuPressure) + kAboutAsGood);
    }
    return plan;
  }
}

}  // namespace

void NoteWarmth(Candidate& candidate, const peer::LoadReport& report,
                std::optional<uint64_t> base) {
  candidate.is_cold = base && candidate.locality == Candidate::kNone &&
                      std::ranges::count(report.warm_bases(), *base) == 0;
}

Plan ShareOut(uint32_t count, const peer::Demand& each, std::span<const Candidate> candidates,
              absl::BitGenRef random, Packing packing) {
  if (candidates.empty() || count == 0) return {};
  std::vector<Candidate> warm_only(candidates.begin(), candidates.end());
  uint64_t warm_places = 0;
  for (Candidate& candidate : warm_only) {
    if (candidate.is_cold) candidate.room = 0;
    warm_places += std::min(CountWithin(candidate.load, each, 1), candidate.room);
  }
  const bool needs_cold_hosts = warm_places < count;
  Plan plan =
      ShareOutWarmOrCold(count, each, needs_cold_hosts ? candidates : warm_only, random, packing);
  plan.needs_cold_hosts = needs_cold_hosts;
  return plan;
}

}  // namespace coppice
