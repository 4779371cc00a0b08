// What the costliest loops of instructions that we know of cost the host: seconds of one thread's
// CPU time for each second of guest time. The loops are in src/machine/tests/guests/slow_*.cc, and
// every floating-point operation is tried in every rounding mode on awkward operands. Those for
// amd64 are in src/machine/tests/x86/slow_loops.cc.

#include "machine/tests/x86/slow_loops.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <bit>
#include <limits>

#include "base/invariant.h"
#include "machine/code_cache.h"
#include "machine/machine.h"
#include "machine/riscv/cpu/floating_point.h"
#include "machine/testing/bare_metal.h"
#include "stopwatch.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using namespace riscv;
using namespace riscv::isa;

constexpr double kLimit = 20;
constexpr GuestDuration kWindow = 200us;

Machine Start(Pool& pool, CodeCache* code, MachineVersion version, const std::string& arguments) {
  MachineConfig config = {.memory_bytes = 2_GiB, .disk_bytes = 16_MiB};
  config.kernel_arguments = "pages=262144 " + arguments;
  config.version = version;
  return Machine(PowerOn(BareMetalImage(pool, "slow_loops"), config).value(), code);
}

void RunWindow(Machine& machine) {
  const GuestTime end = machine.now() + kWindow;
  while (machine.now() < end) {
    machine.RunUntil(end);
    INVARIANT(machine.power() == Power::kOn);
    machine.outbox() = {};
  }
}

// The first half of `cpu_seconds` is left out, as the caches warm.
double CostOf(Machine& machine, double cpu_seconds) {
  double cost = 0;
  for (int half = 0; half < 2; ++half) {
    const GuestTime began = machine.now();
    const double began_s = ThreadCpuSeconds();
    while (ThreadCpuSeconds() - began_s < cpu_seconds / 2) RunWindow(machine);
    cost = (ThreadCpuSeconds() - began_s) * 1s / (machine.now() - began);
  }
  return cost;
}

double CostOf(Pool& pool, MachineVersion version, const std::string& arguments,
              double cpu_seconds) {
  const auto code = CodeCache::Create({});
  Machine machine = Start(pool, code.get(), version, arguments);
  while (!machine.outbox().console.starts_with("go")) {
    INVARIANT(machine.RunUntil(machine.now() + 10us) != Stop::kPanicked);
  }
  return CostOf(machine, cpu_seconds);
}

void PrintAmd64Costs(const std::string& only, double cpu_seconds) {
  fmt::print("CPU seconds for a guest second; ! is over {}\n", kLimit);
  Pool pool;
  for (const std::string& name : x86::SlowLoopNames()) {
    if (!absl::StrContains(name, only)) continue;
    const auto code = CodeCache::Create({});
    Machine machine(x86::AtSlowLoop(pool, name), code.get());
    const double cost = CostOf(machine, cpu_seconds);
    fmt::print("{:<32} {:10.1f}{}\n", name, cost, cost > kLimit ? "!" : "");
  }
}

std::vector<std::string> LoopNames(Pool& pool) {
  Machine machine = Start(pool, nullptr, kNewestMachineVersion, "");
  machine.RunUntil(machine.now() + 1s);
  return absl::StrSplit(machine.outbox().console, absl::ByAnyChar(" \n"), absl::SkipEmpty());
}

struct FloatOperation {
  const char* name;
  uint32_t word;  // In single precision, from f1 to f3 or a0, into f5 or t0.
  bool rounds = true;
};

constexpr uint32_t FloatWord(unsigned funct5, unsigned rs2 = 2, unsigned rs1 = 1) {
  return funct5 << 27 | rs2 << 20 | rs1 << 15 | 5 << 7 | 0x53;
}

constexpr FloatOperation kFloatOperations[] = {
    {"fadd", FloatWord(kFloatAdd)},
    {"fsub", FloatWord(kFloatSubtract)},
    {"fmul", FloatWord(kFloatMultiply)},
    {"fdiv", FloatWord(kFloatDivide)},
    {"fsqrt", FloatWord(kFloatSquareRoot, 0)},
    {"fmadd", FloatWord(3) ^ 0x10},
    {"fcvt.precision", FloatWord(kFloatChangePrecision, 1)},
    {"fcvt.to_integer", FloatWord(kFloatToInteger, 3)},
    {"fcvt.from_integer", FloatWord(kFloatFromInteger, 3, kA0)},
    {"fmin", FloatWord(kFloatMinimumOrMaximum), false},
    {"fsgnj", FloatWord(kFloatInjectSign), false},
    {"fle", FloatWord(kFloatCompare), false},
    {"fclass", FloatWord(kFloatMoveToInteger, 0) | 1 << 12, false},
};

template <typename T>
std::vector<std::array<uint64_t, 3>> AwkwardOperands() {
  using Limits = std::numeric_limits<T>;
  const auto bits = [](T value) -> uint64_t {
    if constexpr (sizeof(T) == 4)
      return std::bit_cast<uint32_t>(value) | ~uint64_t{0} << 32;
    else
      return std::bit_cast<uint64_t>(value);
  };
  const uint64_t tiny = bits(Limits::min() / 97), plain = bits(1.0001), huge = bits(Limits::max());
  return {{plain, bits(3.3), bits(-0.7)},
          {tiny, plain, tiny},
          {tiny, tiny, plain},
          {huge, huge, tiny},
          {bits(0), plain, bits(0)},
          {bits(Limits::quiet_NaN()), plain, plain}};
}

// The greatest cost over both precisions, every rounding mode and the awkward operands.
double WorstCostOf(Pool& pool, MachineVersion version, const FloatOperation& operation,
                   double cpu_seconds) {
  double worst = 0;
  std::string worst_arguments;
  for (const bool is_double : {false, true}) {
    uint32_t word = operation.word | is_double << 25;
    if (is_double && word >> 27 == kFloatChangePrecision) word ^= 1 << 20;
    for (uint32_t mode = 0; mode < (operation.rounds ? 5 : 1); ++mode) {
      for (const auto [a, b, c] :
           is_double ? AwkwardOperands<double>() : AwkwardOperands<float>()) {
        const std::string arguments =
            fmt::format("case=OneInstruction word={} a={} b={} c={}", word | mode << 12, a, b, c);
        const double cost = CostOf(pool, version, arguments, cpu_seconds / 50);
        if (cost > worst) std::tie(worst, worst_arguments) = std::tie(cost, arguments);
      }
    }
  }
  return CostOf(pool, version, worst_arguments, cpu_seconds);
}

void PrintRow(std::string_view name, const auto& cost_on) {
  fmt::print("{:<32}", name);
  for (MachineVersion version = kOldestMachineVersion; version <= kNewestMachineVersion;
       ++version) {
    const double cost = cost_on(version);
    fmt::print(" {:10.1f}{}", cost, cost > kLimit ? '!' : ' ');
  }
  fmt::print("\n");
  std::fflush(stdout);
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  using namespace coppice;
  CLI::App app("What endless loops of instructions cost the host");
  std::string only, architecture = "riscv64";
  double cpu_seconds = 0.4;
  app.add_option("--only", only, "Only the loops whose names contain this");
  app.add_option("--seconds", cpu_seconds, "Of CPU time, for each loop");
  app.add_option("--arch", architecture)->check(CLI::IsMember({"amd64", "riscv64"}));
  CLI11_PARSE(app, argc, argv);
  if (architecture == "amd64") {
    PrintAmd64Costs(only, cpu_seconds);
    return 0;
  }

  fmt::print("CPU seconds for a guest second, by machine version from {}; ! is over {}\n",
             kOldestMachineVersion, kLimit);
  Pool pool;
  for (const std::string& name : LoopNames(pool)) {
    if (!absl::StrContains(name, only)) continue;
    PrintRow(name,
             [&](auto version) { return CostOf(pool, version, "case=" + name, cpu_seconds); });
  }
  for (const FloatOperation& operation : kFloatOperations) {
    if (!absl::StrContains(operation.name, only)) continue;
    PrintRow(operation.name,
             [&](auto version) { return WorstCostOf(pool, version, operation, cpu_seconds); });
  }
}
