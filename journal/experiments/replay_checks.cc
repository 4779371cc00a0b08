// What each way of checking a replay's memory and disks costs the Swarm, in thread CPU time.
// To build it, add this line to bench/CMakeLists.txt, at the commit that added this file:
//
//   coppice_benchmark(replay-checks SOURCES ../journal/experiments/replay_checks.cc
//                     DEPS environment_testing page_files)

#include <xxhash.h>

#include "base/invariant.h"
#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "pages/hash.h"
#include "ready_cut.h"
#include "stopwatch.h"

using namespace coppice;
using namespace std::chrono_literals;

enum Design { kNone, kSha256InPlace, kXxh3InPlace, kSha256OfHeldCut };
constexpr const char* kNames[] = {"no check", "SHA-256 in place", "XXH3 in place", "held cut"};

// An incremental Merkle checksum, kept where nodes keep their SHA-256.
Hash Checksum(Pool& pool, Node* node, uint64_t& pages) {
  if (node == nullptr) return kHoleHash;
  if (node->Is(Node::kHashed)) return node->hash;
  XXH128_hash_t sum;
  if (node->level == 0) {
    const Pool::Access access(pool);
    sum = XXH3_128bits(pool.FrameOf(*node), kPageBytes);
    ++pages;
  } else {
    const HeldChildren children(pool, node);
    std::array<Hash, kFanout> sums;
    for (uint64_t slot = 0; slot < kFanout; ++slot)
      sums[slot] = Checksum(pool, children[slot], pages);
    sum = XXH3_128bits(&sums, sizeof sums);
  }
  node->hash = {};
  std::memcpy(node->hash.data(), &sum, sizeof sum);
  node->flags |= Node::kHashing | Node::kHashed;
  return node->hash;
}

struct Load {
  const char* name;
  const char* command;  // On every machine if `everywhere`, and else on the first.
  bool everywhere;
  GuestDuration rest;  // Before it.
  int rounds;
};

void Measure(Pool& pool, const Cut& ready, CodeCache* code, const Load& load, Design design) {
  Cluster cluster(ready, code);
  double waited = 0, background = 0;
  uint64_t pages = 0;
  std::vector<PageTree> held;
  const double began = ThreadCpuSeconds();
  for (int round = 0; round < load.rounds; ++round) {
    // A held cut is let go once the background thread has hashed it.
    cluster.RunUntil(cluster.now() + std::min<GuestDuration>(load.rest, 50ms));
    double start = ThreadCpuSeconds();
    for (const PageTree& tree : std::exchange(held, {})) tree.RootHash();
    background += ThreadCpuSeconds() - start;
    cluster.RunUntil(cluster.now() + load.rest);
    for (int i = 0; i < (load.everywhere ? cluster.size() : 1); ++i) {
      INVARIANT(cluster.Apply(ShellInput(i, load.command)).ok());
    }
    cluster.RunWhileAwaited(kEndOfTime);
    cluster.TakeOutputs();

    start = ThreadCpuSeconds();
    if (design == kSha256OfHeldCut) held = cluster.ClonePages();
    if (design == kSha256InPlace || design == kXxh3InPlace) {
      for (const PageTree& tree : cluster.ClonePages()) {
        design == kXxh3InPlace ? Checksum(pool, tree.root(), pages) : tree.RootHash();
      }
    }
    waited += ThreadCpuSeconds() - start;
  }
  const double start = ThreadCpuSeconds();
  for (const PageTree& tree : held) tree.RootHash();
  background += ThreadCpuSeconds() - start;
  const double each_ms = 1000.0 / load.rounds;
  fmt::print("{:<22} {:<17} {:9.2f} {:11.1f} {:9.1f} {:8}\n", load.name, kNames[design],
             waited * each_ms, background * each_ms, (ThreadCpuSeconds() - began) * each_ms,
             pages / load.rounds);
}

int main(int argc, char** argv) {
  CLI::App app;
  ReadyCutOptions options;
  options.AddTo(app);
  CLI11_PARSE(app, argc, argv);
  Pool pool;
  const Cut ready = ReadyCut(pool, options).value();
  Digest(ToStateFiles(ready));
  const auto code = CodeCache::Create({});
  fmt::print("{:<40} {:>9} {:>11} {:>9} {:>8}\n", "ms for each command", "waited", "background",
             "all CPU", "pages");
  for (const Load& load : {Load{"first echo of a fork", "echo", true, 0s, 1},
                           Load{"echo after echo", "echo", false, 0s, 200},
                           Load{"node ls each second", "docker node ls", false, 1s, 15},
                           Load{"echo after 10 s", "echo", false, 10s, 2},
                           Load{"256 MiB on each", "yes | head -c 256M > /root/f", true, 0s, 1}}) {
    for (Design design :
         {kNone, kXxh3InPlace, kNone, kSha256InPlace, kXxh3InPlace, kSha256OfHeldCut}) {
      Measure(pool, ready, code.get(), load, design);
    }
  }
}
