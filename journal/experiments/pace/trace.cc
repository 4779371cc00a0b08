// Records what one rollout of bench/rollout.py's commands costs, for simulate.cc. To build it, add
// it to bench/CMakeLists.txt as `crowd` is.
//
// Usage: trace KEEP_FOLDER SCRIPT SEED COUNT. For each command it prints a line: the guest seconds
// until its end, and then, for every 20 ms of guest time until the next, the CPU microseconds of
// all members and those of the slowest member of each window. The first line has no command.

#include <fstream>
#include <random>

#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

using namespace coppice;
using namespace std::chrono;

int main(int, char** argv) {
  Pool pool;
  const Cut ready = *ReadyCut(pool, {.keep = argv[1]});
  const auto code_cache = CodeCache::Create({});
  std::ifstream script(argv[2]);
  std::mt19937_64 random(std::stoi(argv[3]));
  std::lognormal_distribution<double> think(-0.5, 1);
  Cluster cluster(ready, code_cache.get());
  for (int i = 0; i <= std::stoi(argv[4]); ++i) {
    int machine;
    if (std::string command; i > 0 && script >> machine && std::getline(script, command)) {
      cluster.Apply(ShellInput(machine, command, minutes(2))).IgnoreError();
    }
    const GuestTime began = cluster.now();
    std::optional<GuestTime> ended;
    const duration<double> pause(i == 0 ? 12 : think(random));
    std::string bins;
    while (!ended || cluster.now() - *ended < pause) {
      nanoseconds total{}, critical{};
      for (const GuestTime end = cluster.now() + milliseconds(20); cluster.now() < end;) {
        nanoseconds slowest{};
        for (const int member : cluster.BeginWindow(end)) {
          const auto before = steady_clock::now();
          cluster.RunMember(member);
          const nanoseconds cost = steady_clock::now() - before;
          total += cost;
          slowest = std::max(slowest, cost);
        }
        cluster.EndWindow();
        critical += slowest;
        if (!ended && cluster.awaited_commands() == 0) ended = cluster.now();
      }
      cluster.TakeOutputs();
      bins += fmt::format(" {} {}", total / 1us, critical / 1us);
    }
    fmt::print("{}{}\n", duration<double>(*ended - began).count(), bins);
  }
}
