// Build it as one more coppice_benchmark, with the dependencies of first-commands.
// One rival of race.py. Each byte on standard input asks for a turn, and it prints the CPU time.
//   c  200 guest ms of three forks, with a command every 2 s and a cut of the pages after each
//   n  start again from new forks
//   f  a command in the parent, and then four siblings: first commands, digests and prunes
#include <fstream>
#include <random>

#include "cluster/testing/clusters.h"
#include "engine/wall_clock.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

using namespace coppice;
using namespace std::chrono_literals;

int main(int, char** argv) {
  Pool pool;
  const Cut ready = *ReadCut(pool, argv[1]);
  const auto cache = CodeCache::Create({});
  std::vector<Input> script;
  std::ifstream file(argv[2]);
  int machine;
  for (std::string line; file >> machine && std::getline(file, line);)
    script.push_back(ShellInput(machine, line, 2min));
  pool.Prefault(400_MiB);
  Digest(ToStateFiles(ready));
  const int batch = getenv("BATCH") ? atoi(getenv("BATCH")) : 25;
  std::vector<Cluster> clusters;
  std::optional<Cluster> parent;
  std::mt19937_64 random(1);
  uint64_t forks = 0, commands = 0;
  Ledger::Account account(pool.ledger());
  const Ledger::Account::Scope charging(account);
  puts("0 0"), fflush(stdout);
  for (int turn; (turn = getchar()) != EOF; fflush(stdout)) {
    cache->MoveToHugePages();
    WallDuration began = ThreadCpuTime();
    uint64_t fingerprint = 0;
    if (turn == 'n') {
      clusters.clear();
      while (clusters.size() < 3) {
        Input reseed;
        reseed.mutable_reseed()->set_seed(forks++);
        (void)clusters.emplace_back(ready, cache.get()).Apply(reseed);
      }
    } else if (turn == 'c') {
      for (Cluster& cluster : clusters)
        if (random() % 10 == 0) (void)cluster.Apply(script[commands++ % script.size()]);
      for (int i = 0; i < 200 / batch; ++i) {
        for (Cluster& cluster : clusters) {
          cluster.RunUntil(cluster.now() + batch * 1ms);
          for (const Output& output : cluster.TakeOutputs())
            if (output.has_ended()) cluster.ClonePages();
        }
      }
      fingerprint = clusters.back().Fingerprint();
    } else if (turn == 'f') {
      if (!parent) parent.emplace(ready, cache.get());
      parent->RunUntil(parent->now() + 100ms);
      (void)parent->Apply(ShellInput(random() % 5, "echo a > /run/mark", 2min));
      parent->RunWhileAwaited();
      const Cut cut = *parent->TakeCut();
      for (const PageTree& tree : parent->ClonePages()) tree.RootHash();
      const auto inherited = parent->ListInheritance();
      began = ThreadCpuTime();
      std::vector<Cluster> group;
      while (group.size() < 4) {
        Cluster& sibling = group.emplace_back(cut, cache.get(), inherited);
        for (machine = 0; machine < 5; ++machine) {
          Input input;
          input.set_machine(machine);
          input.mutable_start()->mutable_run()->add_arguments("/bin/echo");
          input.mutable_start()->mutable_run()->add_arguments(std::to_string(group.size()));
          (void)sibling.Apply(input);
        }
        const GuestDuration step = 1us * (getenv("STEP") ? atoi(getenv("STEP")) : 200);
        while (sibling.awaited_commands() > 0 || !sibling.at_rest()) {
          for (const int member : sibling.BeginStep(GuestTime::max(), 200us, step))
            sibling.RunMember(member);
          sibling.EndWindow();
        }
        for (const PageTree& tree : sibling.ClonePages()) fingerprint += int(tree.RootHash()[0]);
        fingerprint += sibling.Fingerprint();
      }
    }
    fmt::print("{} {}\n", (ThreadCpuTime() - began).count(), fingerprint);
  }
  exit(0);
}
