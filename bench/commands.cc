// What an operator's commands cost one host thread, in fresh forks of an environment. It leaves the
// daemon and the scheduler out, so it shows the machine alone.

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>

#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

namespace coppice {
namespace {

struct Options {
  ReadyCutOptions cut;
  int forks = 5;
  bool interpret = false;
  std::vector<std::string> commands = {
      "/bin/true",
      "sleep 5",
      "docker node ls",
      "docker service ps web",
      "etcdctl put greeting hello",
      "curl -fsS localhost",
      "systemctl status docker",
      "python3 -c 'import json; print(json.dumps(sum(i * i for i in range(200000))))'",
      "docker run --rm web:1 true",
      "docker service scale web=8"};
};

// Returns the median CPU time, in milliseconds. Each fork starts a little later than the last, so
// that none repeats another's instructions.
absl::StatusOr<double> Measure(const Cut& ready, CodeCache* code_cache, const std::string& command,
                               int forks) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  Cluster parent(ready, code_cache);
  std::vector<double> cpu_ms;
  double instructions = 0, guest_ms = 0, pages = 0;
  for (int i = 0; i < forks; ++i) {
    parent.RunUntil(parent.now() + std::chrono::milliseconds(37));
    ASSIGN_OR_RETURN(const Cut cut, parent.TakeCut());
    const std::clock_t start = std::clock();
    Cluster fork(cut, code_cache);
    RETURN_IF_ERROR(fork.Apply(ShellInput(0, command, std::chrono::minutes(2))));
    fork.RunWhileAwaited();
    cpu_ms.push_back(1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);

    for (const Output& output : fork.TakeOutputs()) {
      const Output::Ended& ended = output.ended();
      if (ended.reason() == Output::Ended::EXITED && ended.exit_code() == 0) continue;
      return absl::InternalError(fmt::format("{}: {}", command, output.ShortDebugString()));
    }
    instructions += static_cast<double>(Instructions(fork) - Instructions(parent)) / forks;
    guest_ms += Milliseconds(fork.now() - cut.instant).count() / forks;
    pages += static_cast<double>(fork.pages_allocated()) / forks;
  }
  const double first_ms = cpu_ms.front();
  std::ranges::sort(cpu_ms);
  const double median_ms = cpu_ms[forks / 2];
  fmt::print("{:<28.28} {:9.1f} {:9.1f} {:9.1f} {:9.1f} {:6.0f} {:7.0f}\n", command, first_ms,
             median_ms, guest_ms, instructions / 1e6, instructions / median_ms / 1e3, pages);
  return median_ms;
}

absl::Status Run(const Options& options) {
  Pool pool;
  ASSIGN_OR_RETURN(const Cut ready, ReadyCut(pool, options.cut));
  const auto code_cache = options.interpret ? nullptr : CodeCache::Create({});

  fmt::print("{:<28} {:>9} {:>9} {:>9} {:>9} {:>6} {:>7}\n", "", "first ms", "median ms",
             "guest ms", "M instr", "MIPS", "pages");
  double total_ms = 0;
  for (const std::string& command : options.commands) {
    ASSIGN_OR_RETURN(const double ms, Measure(ready, code_cache.get(), command, options.forks));
    total_ms += ms;
  }
  fmt::print("{} MiB of translated code; the medians add up to {:.0f} ms\n",
             code_cache ? code_cache->used_bytes() / 1_MiB : 0, total_ms);
  return absl::OkStatus();
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  coppice::Options options;
  CLI::App app("Times commands on the first machine of fresh forks, on one thread.");
  app.add_option("commands", options.commands, "For sh; each runs in forks of its own");
  options.cut.AddTo(app);
  app.add_option("--forks", options.forks, "For each command")->check(CLI::PositiveNumber);
  app.add_flag("--interpret", options.interpret, "Don't translate");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = coppice::Run(options);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
