// Simulates placement policies for journal/placement.md, with the daemon's own ShareOut.
//
// 30 hosts of 32 cores and 64 GiB. Groups of 48 arrive in bursts, whose planners cannot see each
// other, and last 5 minutes on average. A fifth of groups want three times the usual CPU.
//
//   c++ -std=c++20 -O2 -Isrc $(printf -- '-I%s ' build/generated/*)
//   journal/experiments/placement.cc \
//     src/host/placement/placement.cc src/tree/tree.cc build/proto/lib{peer_api,tree_records}.a \
//     $(pkg-config --libs protobuf grpc++ spdlog absl_random_random) -o /tmp/placement

#include "host/placement/placement.h"

#include <absl/random/random.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <numeric>
#include <random>
#include <set>

using namespace coppice;

enum Policy { kEmptiest, kEven, kMemoryOnly, kNoAdmission, kChosen };
constexpr const char* kNames[] = {"whole group on the emptiest host",
                                  "each sibling on the emptiest host", "ours, by memory alone",
                                  "ours, but hosts take all that is asked", "ours"};
constexpr int kHosts = 30, kGroup = 48, kBurst = 4;

void Simulate(Policy policy, double mean_clusters) {
  std::mt19937_64 world(1), lots(2);
  std::vector<Candidate> hosts(kHosts);
  for (Candidate& host : hosts) {
    host.load.mutable_capacity()->set_cores(32);
    host.load.mutable_capacity()->set_bytes(64);
  }
  struct Group {
    peer::Demand each;
    std::vector<uint32_t> counts;
  };
  std::multimap<double, Group> ending;
  double groups = 0, fetches = 0, rounds = 0, placed = 0, overloaded = 0;
  int parent = 0;
  const auto blind = [&](peer::Demand demand) {
    if (policy == kMemoryOnly) demand.set_cores(0);
    return demand;
  };
  const auto view = [&] {
    std::vector<Candidate> seen = hosts;
    for (Candidate& host : seen) *host.load.mutable_demand() = blind(host.load.demand());
    return seen;
  };

  for (double now = 0; groups < 20000;
       now += absl::Exponential<double>(world, mean_clusters / 300 / kGroup / kBurst)) {
    for (; !ending.empty() && ending.begin()->first < now; ending.erase(ending.begin())) {
      const Group& over = ending.begin()->second;
      for (int i = 0; i < kHosts; ++i)
        Add(*hosts[i].load.mutable_demand(), over.each, -1.0 * over.counts[i]);
    }
    const std::vector<Candidate> before_the_burst = view();
    for (int planner = 0; planner < kBurst; ++planner, ++groups) {
      Group group{.counts = std::vector<uint32_t>(kHosts)};
      group.each.set_cores(absl::Bernoulli(world, 0.2) ? 1.0 : 0.33);
      group.each.set_bytes(1);
      const double lasts = absl::Uniform(world, 200.0, 400.0);
      const double pick = absl::Uniform(world, 0.0, 1.0), member = absl::Uniform(world, 0, kGroup);
      if (!ending.empty()) {
        const auto& counts = std::next(ending.begin(), pick * ending.size())->second.counts;
        int passed = 0;
        for (parent = 0; (passed += counts[parent]) <= member;) ++parent;
      }

      std::vector<Candidate> seen = before_the_burst;
      seen[parent] = view()[parent];
      seen[parent].kinship = Candidate::kCut;
      const auto emptiest = [&] {
        return std::ranges::min_element(seen, {}, [](auto& it) { return Pressure(it.load); }) -
               seen.begin();
      };
      for (uint32_t wanted = kGroup; wanted > 0; ++rounds) {
        Plan plan{.counts = std::vector<uint32_t>(kHosts)};
        if (policy == kEmptiest) {
          plan.counts[emptiest()] = wanted;
        } else if (policy == kEven) {
          for (uint32_t n = 0; n < wanted; ++n) {
            const int i = emptiest();
            ++plan.counts[i];
            Add(*seen[i].load.mutable_demand(), group.each);
          }
        } else {
          plan = ShareOut(wanted, blind(group.each), seen, lots);
        }
        for (int i = 0; i < kHosts; ++i) {
          uint32_t taken = plan.counts[i];
          if (taken == 0) continue;
          if (policy == kChosen || policy == kMemoryOnly) {
            taken =
                std::min(taken, GroupReservation(view()[i].load, blind(group.each), plan.ceiling));
          }
          Add(*hosts[i].load.mutable_demand(), group.each, taken);
          seen[i].load = view()[i].load;
          if (taken > 0) seen[i].kinship = Candidate::kCut;
          group.counts[i] += taken;
          wanted -= taken;
        }
      }
      for (int i = 0; i < kHosts; ++i) fetches += i != parent && group.counts[i] > 0;
      ending.emplace(now + lasts, group);
    }
    for (const auto& [end, group] : ending) {
      for (int i = 0; i < kHosts; ++i) {
        placed += group.counts[i];
        if (Pressure(hosts[i].load) > 1.05) overloaded += group.counts[i];
      }
    }
  }
  std::printf("| %s | %.0f | %.1f%% | %.2f | %.2f |\n", kNames[policy], mean_clusters,
              100 * overloaded / placed, fetches / groups, rounds / groups);
}

int main() {
  for (const double clusters : {600, 1200}) {
    for (const Policy policy : {kEmptiest, kEven, kMemoryOnly, kNoAdmission, kChosen}) {
      Simulate(policy, clusters);
    }
  }
}
