// The engine alone, on a real environment: no gRPC, no etcd and no Python. It shows how much of a
// fork's or a command's time is the engine's.

#include <CLI/CLI.hpp>
#include <numeric>
#include <thread>

#include "base/file.h"
#include "cluster/cut.h"
#include "engine/testing/test_engine.h"
#include "environment/set_up.h"
#include "image/image.h"
#include "samples.h"
#include "stopwatch.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using Ids = TestEngine::Ids;

struct Settings {
  std::string environment = "swarm";
  int threads = 16;
  int rounds = 20;
  int siblings = 48;
  int neighbours = 0;
  bool stepped = false;
  bool paused = false;
  std::string command = "/bin/true";
  int machines = 5;
  std::string background;
  std::string busy;
  int idle_s = 0;
};

uint64_t SetUpCut(TestEngine& engine, const Environment& environment,
                  const std::filesystem::path& image) {
  const uint64_t booted =
      engine.Boot(OrDie(ImportFolder(engine.store(), image)), environment.config);
  const Ids cluster = engine.Start(booted, 1, engine::CLOCK_STEPPED);
  const auto run = [&](const std::vector<Input>& starts) {
    std::vector<CommandResult> results;
    for (const uint64_t tag : engine.Submit(cluster, starts)) {
      results.push_back({OrDie(engine.Await(tag)).ended()});
    }
    return results;
  };
  const Stopwatch stopwatch;
  const absl::Status status = SetUp(environment, run, [&](const std::string& step) {
    fmt::print(stderr, "{:4.0f} s  {}\n", stopwatch.Seconds(), step);
  });
  if (!status.ok()) OrDie<int>(status);
  const uint64_t cut = engine.TakeCut(cluster[0]);
  engine.Drop(cluster, {booted});
  return cut;
}

struct Totals {
  double cpu_s = 0, process_cpu_s = 0, instructions = 0, allocated_mib = 0, guest_s = 0;
  Stopwatch age;
};

Totals TotalsOf(TestEngine& engine, const Ids& clusters) {
  Totals totals;
  clockid_t clock = 0;
  timespec time = {};
  INVARIANT(clock_getcpuclockid(engine.process().pid(), &clock) == 0 &&
            clock_gettime(clock, &time) == 0);
  totals.process_cpu_s = time.tv_sec + time.tv_nsec / 1e9;
  for (const uint64_t id : clusters) {
    const engine::ClusterStatus status = engine.StatusOf(id);
    totals.cpu_s += status.cpu_ns() / 1e9;
    totals.instructions += status.instructions();
    totals.allocated_mib += status.allocated_bytes() / double{1_MiB};
    totals.guest_s += status.position().instant_ns() / 1e9;
  }
  return totals;
}

void MeasureIdling(TestEngine& engine, const Ids& clusters, int seconds) {
  const auto print = [&](const Totals& from, const Totals& to) {
    const double wall_s = from.age.Seconds() - to.age.Seconds();
    const double cpu_s = to.process_cpu_s - from.process_cpu_s;
    fmt::print(
        "{} idle clusters, {:4.1f} s: {:5.2f} cores, {:4.0f} MIPS a core, pace {:.3f}, {} MiB\n",
        clusters.size(), wall_s, cpu_s / wall_s,
        (to.instructions - from.instructions) / cpu_s / 1e6,
        (to.guest_s - from.guest_s) / clusters.size() / wall_s, engine.status().used_bytes() >> 20);
  };
  const Totals first = TotalsOf(engine, clusters);
  Totals last = first;
  for (int i = 0; i < seconds; ++i) {
    std::this_thread::sleep_for(1s);
    const Totals before = std::exchange(last, TotalsOf(engine, clusters));
    print(before, last);
  }
  print(first, last);
}

void MeasureForks(TestEngine& engine, uint64_t parent, const Settings& settings) {
  engine::Clock clock = settings.stepped ? engine::CLOCK_STEPPED : engine::CLOCK_LIVE;
  if (settings.paused) clock = engine::CLOCK_UNSPECIFIED;
  Samples pause, forked, usable, again;
  Totals sum;
  for (int round = 0; round < settings.rounds; ++round) {
    const double inherited = TotalsOf(engine, {parent}).instructions;
    const Stopwatch stopwatch;
    const TestEngine::Forked group = OrDie(engine.Fork(parent, settings.siblings, clock));
    forked.Add(stopwatch.Seconds());
    pause.Add(group.cut.pause_wall_ns() / 1e9);
    if (!settings.paused) {
      INVARIANT(engine.Run(group.siblings, settings.command, settings.machines));
      usable.Add(stopwatch.Seconds());
      const Totals totals = TotalsOf(engine, group.siblings);
      sum.cpu_s += totals.cpu_s;
      sum.instructions += totals.instructions - inherited * settings.siblings;
      sum.allocated_mib += totals.allocated_mib;
      const Stopwatch second;
      INVARIANT(engine.Run(group.siblings, settings.command, settings.machines));
      again.Add(second.Seconds());
    }
    // While the siblings exist, the parent has to copy each page that it writes.
    if (settings.paused) std::this_thread::sleep_for(1ms * (round * 53 % 100));
    engine.Drop(group.siblings);
    std::this_thread::sleep_for(1ms * (settings.paused ? round * 37 % 20 : 50 + round * 37 % 100));
  }
  pause.Print("parent's pause");
  forked.Print("forked and resumed");
  usable.Print("usable");
  again.Print("the command again");
  if (settings.paused) return;
  const double count = settings.rounds * settings.siblings;
  fmt::print("a sibling, until usable: {:.1f} ms of CPU, {:.1f} M instructions, {:.1f} MiB\n",
             sum.cpu_s * 1e3 / count, sum.instructions / 1e6 / count, sum.allocated_mib / count);
}

// The environment is set up once, and kept in the cache.
uint64_t LoadEnvironment(TestEngine& engine, const std::string& name) {
  const Environment environment = OrDie(ReadEnvironment(OrDie(FindEnvironment(name))));
  const std::filesystem::path image = OrDie(BuildImage({environment.packages}));
  const std::filesystem::path note = CacheFolder() / "engine-load" /
                                     fmt::format("{}-{}-{}", ToHex(environment.key),
                                                 image.filename().string(), kNewestMachineVersion);
  if (!std::filesystem::exists(note)) {
    INVARIANT(WriteFile(note, OrDie(engine.Save(SetUpCut(engine, environment, image)))).ok());
  }
  return engine.Load(OrDie(ReadFile(note)));
}

void Run(const Settings& settings) {
  TestEngine engine({.threads = settings.threads,
                     .budget_bytes = 32_GiB,
                     .store = CacheFolder() / "engine-load" / "store"});
  const uint64_t cut = settings.environment == "errands"
                           ? engine.BootBareMetal("errand_guest", 5, "", 4_GiB)
                           : LoadEnvironment(engine, settings.environment);
  const Ids parent = engine.Start(cut, 1, engine::CLOCK_LIVE);
  INVARIANT(engine.Run(parent, settings.command, settings.machines));
  OrDie(engine.Advance(parent[0], engine.ClockOf(parent[0]) + 10s));
  const Ids neighbours =
      OrDie(engine.Fork(parent[0], settings.neighbours, engine::CLOCK_LIVE)).siblings;
  if (!settings.background.empty()) engine.Submit(parent, settings.background, settings.machines);
  if (!settings.busy.empty()) engine.Submit(neighbours, settings.busy, settings.machines);
  // A storm's first pass is over once it has all but stopped allocating.
  for (double before = -100, now = 0; now - before > 50;) {
    std::this_thread::sleep_for(1s);
    before = std::exchange(now, TotalsOf(engine, parent).allocated_mib);
  }
  if (settings.idle_s > 0) MeasureIdling(engine, neighbours, settings.idle_s);
  if (settings.rounds > 0) MeasureForks(engine, parent[0], settings);
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  CLI::App app("Times forks, commands and idling in the engine alone.");
  coppice::Settings settings;
  app.option_defaults()->always_capture_default();
  app.add_option("--environment", settings.environment, "Or \"errands\", for bare-metal guests");
  app.add_option("--threads", settings.threads);
  app.add_option("--rounds", settings.rounds, "Forks to time");
  app.add_option("--siblings", settings.siblings, "In each fork");
  app.add_option("--neighbours", settings.neighbours, "Live clusters that run all the while");
  app.add_flag("--stepped", settings.stepped, "The siblings' clock");
  app.add_flag("--paused", settings.paused, "The siblings never run");
  app.add_option("--command", settings.command, "Run in each sibling");
  app.add_option("--machines", settings.machines, "How many of each sibling's run it");
  app.add_option("--background", settings.background, "Left running on the parent's machines");
  app.add_option("--busy", settings.busy, "Left running on the neighbours'");
  app.add_option("--idle", settings.idle_s, "Seconds for which to measure the neighbours");
  CLI11_PARSE(app, argc, argv);
  coppice::Run(settings);
}
