// What a sibling's first command costs in CPU time, when several threads run the siblings of one
// group at once. It leaves the daemon and the scheduler out, so it shows the machines alone.

#include <CLI/CLI.hpp>
#include <atomic>
#include <optional>
#include <thread>

#include "base/invariant.h"
#include "cluster/testing/clusters.h"
#include "engine/wall_clock.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

namespace coppice {
namespace {

constexpr int kWarmUpForks = 10;

struct Options {
  ReadyCutOptions cut;
  int forks = 100;
  int group = 12;
  int threads = 4;
};

// Sums over siblings. Each thread adds to them.
struct Totals {
  std::atomic<int64_t> first_ns = 0;
  std::atomic<int64_t> second_ns = 0;
  std::atomic<int64_t> prune_ns = 0;
  std::atomic<uint64_t> instructions = 0;
  std::atomic<uint64_t> pages = 0;
  std::atomic<uint64_t> fingerprint = 0;
};

// Returns the CPU time that it took for every machine to echo the token.
int64_t Echo(Cluster& cluster, const std::string& token) {
  const WallDuration began = ThreadCpuTime();
  for (int machine = 0; machine < cluster.size(); ++machine) {
    Input input;
    input.set_machine(machine);
    input.mutable_start()->mutable_run()->add_arguments("/bin/echo");
    input.mutable_start()->mutable_run()->add_arguments(token);
    INVARIANT(cluster.Apply(input).ok());
  }
  cluster.RunWhileAwaited();
  const auto echoes = [&](const Output& output) { return output.data().bytes() == token + "\n"; };
  INVARIANT(std::ranges::count_if(cluster.TakeOutputs(), echoes) == cluster.size());
  return (ThreadCpuTime() - began).count();
}

void RunGroup(const Cut& cut, const Cluster::Inheritance& inherited, CodeCache* code_cache,
              const Options& options, Totals& totals) {
  std::vector<std::optional<Cluster>> group(options.group);
  const auto on_threads = [&](auto work) {
    std::atomic<int> next = 0;
    std::vector<std::jthread> threads;
    while (std::ssize(threads) < options.threads) {
      threads.emplace_back([&] {
        Ledger::Account account(cut.members.front().machine.memory.pool().ledger());
        const Ledger::Account::Scope charging(account);
        for (int index = next++; index < options.group; index = next++) work(index, group[index]);
      });
    }
  };
  on_threads([&](int index, std::optional<Cluster>& sibling) {
    const uint64_t before = Instructions(sibling.emplace(cut, code_cache, inherited));
    totals.first_ns += Echo(*sibling, fmt::format("first-{}", index));
    totals.instructions += Instructions(*sibling) - before;
    totals.pages += sibling->pages_allocated();
  });
  on_threads([&](int index, std::optional<Cluster>& sibling) {
    totals.second_ns += Echo(*sibling, fmt::format("second-{}", index));
    totals.fingerprint += sibling->Fingerprint();
  });
  const WallDuration began = ThreadCpuTime();
  group.clear();
  totals.prune_ns += (ThreadCpuTime() - began).count();
}

absl::Status Run(const Options& options) {
  Pool pool;
  ASSIGN_OR_RETURN(const Cut ready, ReadyCut(pool, options.cut));
  const auto code_cache = CodeCache::Create({});
  Cluster parent(ready, code_cache.get());
  Totals warm_up, totals;
  for (int fork = -kWarmUpForks; fork < options.forks; ++fork) {
    parent.RunUntil(parent.now() + std::chrono::milliseconds(100));
    ASSIGN_OR_RETURN(const Cut cut, parent.TakeCut());
    RunGroup(cut, parent.ListInheritance(), code_cache.get(), options, fork < 0 ? warm_up : totals);
  }
  const double siblings = options.forks * options.group;
  fmt::print(
      "a sibling: first command {:.2f} ms, second {:.2f}, prune {:.2f}; {:.2f} million "
      "instructions, {:.0f} pages; fingerprint {:x}\n",
      totals.first_ns / siblings / 1e6, totals.second_ns / siblings / 1e6,
      totals.prune_ns / siblings / 1e6, totals.instructions / siblings / 1e6,
      totals.pages / siblings, totals.fingerprint.load());
  return absl::OkStatus();
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  coppice::Options options;
  CLI::App app("Times an echo on every machine of fresh forks, and a second one.");
  options.cut.AddTo(app);
  app.add_option("--forks", options.forks)->check(CLI::PositiveNumber);
  app.add_option("--group", options.group, "Siblings in a fork")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = coppice::Run(options);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
