// An x86-64 guest cannot tell what its TLB holds, whether it is translated, or where its run was
// broken off. The input is a seed.

#include "base/fault_point.h"
#include "fuzz/any_squeeze.h"
#include "fuzz/fuzz.h"
#include "fuzz/x86/computation.h"
#include "fuzz/x86/noise.h"
#include "fuzz/x86/program.h"
#include "machine/board.h"
#include "machine/code_cache.h"

namespace coppice {
namespace {

constexpr uint64_t kLegs = 8, kMaxLegCycles = 5000;

StateFiles FilesOf(const MachineState& state) {
  StateFiles files;
  AddStateFiles(state, "", files);
  return files;
}

void RunWithNoTlb(Board& board, GuestTime limit) {
  while (board.state().now() < limit) {
    board.EmptyTlb();
    const uint64_t next_cycles =
        std::get<x86::Registers>(board.state().registers).NextActivityCycles();
    board.RunUntil(std::min<uint64_t>(next_cycles + 1, ToNs(limit)), Machine::kNoPageLimit);
  }
}

void RunDisturbed(Machine& machine, GuestTime limit, Dice& dice, CodeCache* cache) {
  while (machine.now() < limit) {
    const std::optional<MachineState> held =
        dice.OneIn(2) ? std::optional(machine.Clone()) : std::nullopt;
    const GuestTime end = std::min(limit, machine.now() + GuestDuration(dice.Between(1, 1000)));
    machine.RunUntil(end, dice.Pick<uint64_t>({1, 2, Machine::kNoPageLimit}));
    if (dice.OneIn(16)) machine = Machine(machine.Clone(), cache, machine.ListKernelCode());
    const std::string flaw = machine.AuditTlb();
    Require(flaw.empty(), "at {} ns, {}", ToNs(machine.now()), flaw);
    if (!dice.OneIn(32)) continue;
    const auto loaded = MachineFromStateFiles(FilesOf(machine.Clone()), "");
    Require(loaded.ok(), "a guest has made its checkpoint unusable: {}",
            loaded.status().ToString());
    machine = Machine(*loaded, cache, dice.OneIn(2) ? machine.ListKernelCode() : nullptr);
  }
}

void RequireSame(Board& reference, const Machine& machine, std::string_view name) {
  const std::string_view expected = reference.state().register_bytes();
  const auto wrong = std::ranges::mismatch(expected, machine.state().register_bytes()).in1;
  Require(wrong == expected.end(), "at {} ns, byte {} of the {} machine's registers differs",
          ToNs(machine.now()), wrong - expected.begin(), name);
  Require(reference.state().other_cpus_bytes() == machine.state().other_cpus_bytes(),
          "at {} ns, the {} machine's other CPUs differ", ToNs(machine.now()), name);
}

void Compare(MachineState start, Dice& dice) {
  if (dice.OneIn(8)) x86::SetRandomBreakpoints(start, dice);
  if (dice.OneIn(8) && start.other_cpus_bytes().empty()) x86::CopyToOtherCpus(start, dice);
  const auto cache = CodeCache::Create({.capacity_bytes = 16_MiB, .eager = !dice.OneIn(3)});

  Outbox outbox;
  const auto reference = std::make_unique<Board>(start, outbox, nullptr);
  Machine calm(start, cache.get()), disturbed(start, cache.get());
  for (uint64_t leg = 0; leg < kLegs; ++leg) {
    const GuestTime limit = calm.now() + GuestDuration(dice.Between(1, kMaxLegCycles));
    RunWithNoTlb(*reference, limit);
    while (calm.now() < limit) calm.RunUntil(limit);
    RunDisturbed(disturbed, limit, dice, cache.get());
    RequireSame(*reference, calm, "calm");
    RequireSame(*reference, disturbed, "disturbed");
  }
  for (Machine* machine : {&calm, &disturbed}) {
    for (const FileDifference& it : Diff(FilesOf(reference->Clone()), FilesOf(machine->Clone()))) {
      Require(false, "the {} differs from offset {:#x}", it.name, it.first_offset_bytes);
    }
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  static Pool& pool = *new Pool;
  Dice dice(Tape(input).Number(8));
  squeeze = dice.OneIn(2) ? AnySqueeze(dice) : Squeeze();
  std::optional<PlantedBug> scrambling;
  if (dice.OneIn(4)) scrambling.emplace("x86.scramble");
  Compare(dice.OneIn(3) ? x86::RandomSystemProgram(pool, dice) : x86::RandomComputation(pool, dice),
          dice);
  Compare(x86::RandomNoise(pool, dice), dice);
  Compare(x86::RandomIdioms(pool, dice), dice);
  if (dice.OneIn(2)) Compare(x86::RandomParallelProgram(pool, dice), dice);
}

}  // namespace coppice
