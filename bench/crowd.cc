// What a live cluster costs a host thread that it shares with others. Forks of an environment take
// turns as they do in the engine, so each finds the caches cold, but there is no daemon, scheduler
// or wall clock. The guests' work is the same in every run.

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <random>

#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

namespace coppice {
namespace {

struct Options {
  ReadyCutOptions cut;
  int clusters = 4;
  int seconds = 20;
  int warm_up = 8;
  int batch_ms = 25;
  double think = 9;
  std::filesystem::path script;
  std::string first;
  bool fork_again = false;
};

// Each line is a machine's number, a space, and a command.
std::vector<Input> ReadScript(const std::filesystem::path& path) {
  std::vector<Input> inputs;
  std::ifstream file(path);
  int machine;
  for (std::string command; file >> machine && std::getline(file, command);) {
    inputs.push_back(ShellInput(machine, command, std::chrono::minutes(2)));
  }
  return inputs;
}

absl::Status Start(Cluster& fork, uint64_t seed, const std::string& command) {
  Input reseed;
  reseed.mutable_reseed()->set_seed(seed);
  RETURN_IF_ERROR(fork.Apply(reseed));
  if (command.empty()) return absl::OkStatus();
  return fork.Apply(ShellInput(1, command, std::chrono::minutes(2)));
}

absl::Status Run(const Options& options) {
  Pool pool;
  ASSIGN_OR_RETURN(const Cut ready, ReadyCut(pool, options.cut));
  const auto code_cache = CodeCache::Create({});
  const std::vector<Input> script = ReadScript(options.script);

  std::vector<Cluster> clusters;
  uint64_t forks = 0;
  std::mt19937_64 random(1);
  std::bernoulli_distribution has_thought(options.batch_ms / (1e3 * options.think));
  size_t commands = 0;
  GuestTime now = ready.instant;
  for (const int seconds : {options.warm_up, options.seconds}) {
    if (options.fork_again) clusters.clear();
    const std::clock_t start = std::clock();
    while (std::ssize(clusters) < options.clusters) {
      RETURN_IF_ERROR(
          Start(clusters.emplace_back(ready, code_cache.get()), forks++, options.first));
      now = ready.instant;
    }
    double instructions = 0;
    for (const Cluster& cluster : clusters) instructions -= Instructions(cluster);
    for (const GuestTime end = now + std::chrono::seconds(seconds); now < end;) {
      now += std::chrono::milliseconds(options.batch_ms);
      for (Cluster& cluster : clusters) {
        if (has_thought(random) && !script.empty()) {
          RETURN_IF_ERROR(cluster.Apply(script[commands++ % script.size()]));
        }
        cluster.RunUntil(now);
        cluster.TakeOutputs();
      }
    }
    for (const Cluster& cluster : clusters) instructions += Instructions(cluster);
    const double cpu = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    const double guest = seconds * options.clusters;
    fmt::print(
        "{:.4f} cores a cluster, {:.1f} M instructions a guest second, {:.0f} MIPS, "
        "{} MiB of code, fingerprint {:016x}\n",
        cpu / guest, instructions / guest / 1e6, instructions / cpu / 1e6,
        code_cache->used_bytes() / 1_MiB, clusters.back().Fingerprint());
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  coppice::Options options;
  CLI::App app("Times forks that take turns on one thread: first the warm-up, and then the rest.");
  options.cut.AddTo(app);
  app.add_option("--clusters", options.clusters)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of guest time")->check(CLI::PositiveNumber);
  app.add_option("--warm-up", options.warm_up, "Likewise")->check(CLI::PositiveNumber);
  app.add_option("--batch-ms", options.batch_ms, "A turn")->check(CLI::PositiveNumber);
  app.add_option("--script", options.script, "From rollout.py; without one, they idle");
  app.add_option("--first", options.first, "A command that each fork starts with, on machine 1");
  app.add_flag("--fork-again", options.fork_again, "Start from fresh forks after the warm-up");
  app.add_option("--think", options.think, "Mean seconds between a cluster's commands");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = coppice::Run(options);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
