// Simulates long rollouts on 30 hosts of 8 cores for journal/spreading-a-group.md, with the
// daemon's own ShareOut. Build it like placement.cc, beside it. It prints, for each rate, the share
// of running rollouts whose host needs over 80% and over 100% of its cores, and the far hosts a
// group.
//
// A rollout takes 0.22 of a core while it lasts and 0.045 until the slowest of its group ends. The
// host's own work adds a sixth. Planners know every host's load, and the hosts of the last group
// are kin. Nothing is refused.

#include <absl/random/random.h>

#include <algorithm>
#include <cstdio>
#include <list>
#include <random>

#include "host/placement/placement.h"

using namespace coppice;

constexpr int kHosts = 30, kGroup = 48, kCores = 8;

struct Rollout {
  int host;
  double ends, pruned;
};

void Simulate(double an_hour, Packing packing) {
  std::mt19937_64 world(1), lots(2);
  std::list<Rollout> rollouts;
  peer::Demand each;
  each.set_cores(0.22);
  each.set_bytes(0.27);
  std::vector<uint32_t> last(kHosts, 1);
  double groups = 0, fetches = 0, active = 0, busy = 0, overloaded = 0;
  for (double now = 0; now < 50'000; ++now) {
    std::erase_if(rollouts, [&](const Rollout& it) { return it.pruned < now; });
    std::vector<Candidate> hosts(kHosts);
    std::vector<double> running(kHosts);
    for (Candidate& host : hosts) {
      host.load.mutable_capacity()->set_cores(7.3);
      host.load.mutable_capacity()->set_bytes(26);
    }
    for (const Rollout& it : rollouts) {
      peer::Demand seen = each;
      if (it.ends <= now) seen.set_cores(0.045);
      Add(*hosts[it.host].load.mutable_demand(), seen);
      running[it.host] += it.ends > now;
    }
    for (const double count : running) {
      const double needed = count * each.cores() * 7 / 6 / kCores;
      active += count;
      busy += needed > 0.8 ? count : 0;
      overloaded += needed > 1 ? count : 0;
    }

    if (!absl::Bernoulli(world, an_hour / kGroup / 1.2 / 3600)) continue;
    for (int burst = absl::Bernoulli(world, 0.1) ? 3 : 1; burst > 0; --burst, ++groups) {
      const int parent = std::discrete_distribution<>(last.begin(), last.end())(lots);
      for (int i = 0; i < kHosts; ++i) hosts[i].kinship = Candidate::Kinship(last[i] > 0 ? 2 : 0);
      hosts[parent].kinship = Candidate::kCut;
      last = ShareOut(kGroup, each, hosts, lots, packing).counts;
      std::list<Rollout> group;
      double slowest = 0;
      for (int i = 0; i < kHosts; ++i) {
        fetches += i != parent && last[i] > 0;
        Add(*hosts[i].load.mutable_demand(), each, last[i]);
        for (uint32_t n = 0; n < last[i]; ++n) {
          const double think = absl::Bernoulli(world, 0.05) ? 7.7 : 2.7;
          group.push_back({i, now + think * absl::Uniform(world, 20, 51)});
          slowest = std::max(slowest, group.back().ends);
        }
      }
      for (Rollout& it : group) it.pruned = slowest;
      rollouts.splice(rollouts.end(), group);
    }
  }
  std::printf(" %.0f%%, %.1f%%, %.1f |", 100 * busy / active, 100 * overloaded / active,
              fetches / groups);
}

// At 2899357 the second packing is kCompact.
int main() {
  for (const Packing packing : {Packing(0), Packing(1)}) {
    std::printf("| %d |", static_cast<int>(packing));
    for (const double an_hour : {10'000, 15'000, 20'000}) Simulate(an_hour, packing);
    std::puts("");
  }
}
