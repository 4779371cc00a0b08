// Samples the guests' program counters in a fork of a ready cluster, for report.py.
//   sample KEEP SECONDS SCRIPT THINK > samples     (SCRIPT as for bench-crowd, or /dev/null)
//   sample KEEP MACHINE COMMAND                    prints a command's output, for the symbols

#include <fstream>

#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "ready_cut.h"

using namespace coppice;

uint64_t Peek(const MachineState& state, uint64_t address) {
  uint64_t table = state.registers.hart.satp << 20 >> 8, word = 0;
  for (int shift = 30; shift >= 12; shift -= 9) {
    state.memory.Read(table - 0x80000000 + (address >> shift) % 512 * 8,
                      std::as_writable_bytes(std::span(&word, 1)));
    if (!(word & 1)) return 0;
    table = word >> 10 << 12;
    if (!(word & 14)) continue;
    state.memory.Read(table - 0x80000000 + address % (1ul << shift),
                      std::as_writable_bytes(std::span(&word, 1)));
    break;
  }
  return word;
}

int main(int argc, char** argv) {
  Pool pool;
  const auto code_cache = CodeCache::Create({});
  Cluster cluster(*ReadyCut(pool, {.keep = argv[1]}), code_cache.get());
  if (argc == 4) {
    const auto results = RunToEnd(cluster, {ShellInput(atoi(argv[2]), argv[3])});
    return fmt::print("{}", results->front().output), 0;
  }
  std::ifstream script(argv[3]);
  const GuestTime end = cluster.now() + std::chrono::seconds(atoi(argv[2]));
  GuestTime next_command = cluster.now();
  std::array<uint64_t, 5> seen;
  for (int i = 0; i < 5; ++i) seen[i] = cluster.machine(i).instructions_retired();
  int name_offset = 0;
  while (cluster.now() < end) {
    int machine;
    if (std::string line;
        cluster.now() >= next_command && script >> machine && getline(script, line)) {
      while (!cluster.at_rest()) RunStep(cluster, end, cluster.window());
      (void)cluster.Apply(ShellInput(machine, line));
      next_command += std::chrono::seconds(atoi(argv[4]));
    }
    std::array<int64_t, 5> host_ns = {};
    for (const int member : cluster.BeginStep(end, GuestDuration(9973))) {
      const auto began = std::chrono::steady_clock::now();
      cluster.RunMember(member);
      host_ns[member] = (std::chrono::steady_clock::now() - began).count();
    }
    cluster.EndWindow();
    for (int i = 0; i < 5; ++i) {
      const MachineState& state = cluster.machine(i).state();
      const HartState& hart = state.registers.hart;
      const uint64_t ran = cluster.machine(i).instructions_retired() - seen[i];
      if (ran == 0) continue;
      seen[i] += ran;
      const uint64_t task = hart.sscratch ? hart.sscratch : hart.x[4];
      for (int at = 0; hart.waiting && !name_offset; at += 8) {
        if (Peek(state, task + at) == 0x2f72657070617773) name_offset = at;  // "swapper/"
      }
      if (!(task >> 63)) continue;
      const uint64_t name[3] = {Peek(state, task + name_offset),
                                Peek(state, task + name_offset + 8)};
      fmt::print("{} {:x} {} {}\n", i, hart.pc, host_ns[i], name_offset ? (const char*)name : "?");
    }
  }
}
