// Simulates long rollouts on 30 hosts of 8 cores for journal/fewer-hosts.md, with the daemon's own
// ShareOut. Build it like placement.cc, beside it.
//
// A rollout takes 0.22 of a core while it lasts and 0.045 until the slowest of its group ends, and
// standbys add a sixth. Planners know every host's load, and the hosts of the last group are kin.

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
  double began, ends, pruned;
};

void Simulate(double an_hour, Packing packing, bool settles) {
  std::mt19937_64 world(1), lots(2);
  std::list<Rollout> rollouts;
  peer::Demand each;
  each.set_cores(0.5);
  each.set_bytes(1);
  std::vector<uint32_t> last(kHosts, 1);
  double groups = 0, fetches = 0, active = 0, behind = 0;
  for (double now = 0; now < 100'000; ++now) {
    std::erase_if(rollouts, [&](const Rollout& it) { return it.pruned < now; });
    std::vector<Candidate> hosts(kHosts);
    std::vector<double> used(kHosts), busy(kHosts);
    for (Candidate& host : hosts) {
      host.load.mutable_capacity()->set_cores(kCores);
      host.load.mutable_capacity()->set_bytes(28);
    }
    for (const Rollout& it : rollouts) {
      const double cores = it.ends > now ? 0.22 : 0.045;
      used[it.host] += cores * 7 / 6;
      busy[it.host] += it.ends > now;
      peer::Demand seen = each;
      const double part = std::clamp(2 - (now - it.began) / 10, 0.2, 1.0);
      if (settles) seen.set_cores(std::max(cores, part * each.cores()));
      Add(*hosts[it.host].load.mutable_demand(), seen);
    }
    for (int i = 0; i < kHosts; ++i) {
      active += busy[i];
      if (used[i] > kCores) behind += busy[i];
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
          group.push_back({i, now, now + think * absl::Uniform(world, 20, 51)});
          slowest = std::max(slowest, group.back().ends);
        }
      }
      for (Rollout& it : group) it.pruned = slowest;
      rollouts.splice(rollouts.end(), group);
    }
  }
  std::printf(" %.1f%%, %.1f |", 100 * behind / active, fetches / groups);
}

int main() {
  for (const Packing packing : {Packing::kLevel, Packing::kCompact}) {
    for (const bool settles : {false, true}) {
      std::printf("| %s, %s |", packing == Packing::kLevel ? "level" : "compact",
                  settles ? "measured" : "assumed");
      for (const double an_hour : {10'000, 15'000, 20'000}) Simulate(an_hour, packing, settles);
      std::puts("");
    }
  }
}
