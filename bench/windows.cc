// What a cut costs, and how the window's length trades the cost of simulating against the speed of
// the guests' network. It runs the swarm in this process, with no host, and checks every answer.

#include <chrono>

#include "base/invariant.h"
#include "cluster/testing/clusters.h"
#include "environment/testing/in_process.h"
#include "machine/code_cache.h"
#include "samples.h"
#include "stopwatch.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct Job {
  const char* name;
  int machines;  // It runs on the first so many.
  const char* command;
};

constexpr Job kJobs[] = {
    {"idle for 5 s", 1, "sleep 5"},
    {"docker node ls", 1, "test $(docker node ls | grep -c Ready) = 5"},
    {"200 round trips", 1, "ping -qfc 200 m1 | grep -q ' 200 received'"},
    {"five compute", 5, "test $(seq 2000000 | sha256sum | wc -c) = 68"},
};

CodeCache* Code() {
  static const auto cache = CodeCache::Create({});
  return cache.get();
}

void TimeCuts(const Cut& ready) {
  Cluster parent(ready, Code());
  Samples cuts, starts, fingerprints;
  const auto timed = [](Samples& samples, const auto& work) {
    const Stopwatch stopwatch;
    auto result = work();
    samples.Add(stopwatch.Seconds());
    return result;
  };
  for (int i = 0; i < 1000; ++i) {
    parent.RunUntil(parent.now() + 10ms);
    const Cut cut = timed(cuts, [&] { return parent.TakeCut().value(); });
    Cluster child = timed(starts, [&] { return Cluster(cut, Code()); });
    INVARIANT(timed(fingerprints, [&] { return parent.Fingerprint(); }) == child.Fingerprint());
  }
  cuts.Print("cut");
  starts.Print("start from it");
  fingerprints.Print("fingerprint");
}

struct Cost {
  Milliseconds guest, wall;
  int windows = 0;
  uint64_t fingerprint = 0;
};

Cost Measure(const Cut& cut, const Job& job, bool threaded) {
  Cluster cluster(cut, Code());
  for (int i = 0; i < job.machines; ++i) INVARIANT(cluster.Apply(ShellInput(i, job.command)).ok());
  Cost cost;
  const auto go_on = [&] { return cluster.awaited_commands() > 0 && ++cost.windows; };
  const Stopwatch stopwatch;
  if (threaded) RunOnThreads(cluster, kEndOfTime, go_on);
  while (go_on()) cluster.RunUntil(cluster.next_activity());
  cost.wall = stopwatch.Seconds() * 1s;
  cost.guest = cluster.now() - cut.instant;
  cost.fingerprint = cluster.Fingerprint();
  for (const Output& output : cluster.TakeOutputs()) {
    INVARIANT(output.ended().reason() == Output::Ended::EXITED && output.ended().exit_code() == 0);
  }
  return cost;
}

void CompareWindows(const Cut& ready) {
  Cluster aligned(ready, Code());
  aligned.RunUntil(std::chrono::ceil<std::chrono::seconds>(ready.instant));
  Cut cut = aligned.TakeCut().value();
  fmt::print("\n{:<16} {:>9} {:>9} {:>9} {:>13} {:>13}\n", "job", "window us", "windows",
             "guest ms", "1 thread ms", "5 threads ms");
  for (const Job& job : kJobs) {
    Measure(cut, job, false);  // So that its code has been translated.
    for (const std::chrono::microseconds window : {10us, 50us, 200us, 500us}) {
      cut.window = window;
      const Cost one = Measure(cut, job, false), five = Measure(cut, job, true);
      INVARIANT(one.fingerprint == five.fingerprint);
      fmt::print("{:<16} {:9} {:9} {:9.1f} {:13.0f} {:13.0f}\n", job.name, window.count(),
                 one.windows, one.guest.count(), one.wall.count(), five.wall.count());
    }
  }
}

}  // namespace
}  // namespace coppice

int main() {
  using namespace coppice;
  Pool pool;
  const Environment swarm = ReadEnvironment(FindEnvironment("swarm").value()).value();
  const Cut ready = SetUpInProcess(pool, swarm).value();
  TimeCuts(ready);
  CompareWindows(ready);
}
