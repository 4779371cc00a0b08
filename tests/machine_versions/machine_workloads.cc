// Workloads for one machine: the CPU, the MMU, the firmware and the devices.

#include <absl/strings/str_split.h>

#include "fuzz/machine/program.h"
#include "machine_versions/workloads.h"

// earlier_release.py also builds this file on a machine that has no such namespace.
namespace coppice::riscv {}

namespace coppice::pins {
namespace {

using namespace riscv;

using P = Program;
using Statements = std::vector<Program::Statement>;

StateFiles FilesOf(const MachineState& state) {
  StateFiles files;
  AddStateFiles(state, "", files);
  return files;
}

// Runs to `limit`, or until the guest reboots or stops.
void Run(Machine& machine, GuestTime limit, Transcript& transcript) {
  Stop stop = Stop::kOutboxFull;
  while (stop == Stop::kOutboxFull) {
    stop = machine.RunUntil(limit);
    const Outbox sent = std::exchange(machine.outbox(), {});
    transcript.Add(sent.console);
    transcript.Add(sent.agent);
    for (const Outbox::Frame& frame : sent.frames) {
      transcript.Add(ToNs(frame.sent));
      transcript.Add(frame.bytes);
    }
  }
  transcript.Add(static_cast<uint64_t>(stop));
  transcript.Add(machine.fingerprint());
}

// Runs in legs, with deliveries between them, and goes through its saved form halfway.
void RunInLegs(const Setting& setting, MachineState start, uint64_t leg_ns, Dice& dice,
               Transcript& transcript) {
  constexpr int kLegs = 8;
  Machine machine(std::move(start), setting.code_cache);
  for (int leg = 0; leg < kLegs; ++leg) {
    const GuestTime wakes =
        std::min(machine.next_activity(), machine.now() + std::chrono::hours(1));
    Run(machine, wakes + GuestDuration(1 + dice.Below(2 * leg_ns)), transcript);
    const std::string bytes(dice.Below(leg % 4 == 0 ? 9000 : 100), 'a' + leg);
    transcript.Add(static_cast<bool>(machine.DeliverFrame(bytes)));
    transcript.Add(machine.DeliverToAgent(bytes));
    if (leg != kLegs / 2) continue;
    machine =
        Machine(MachineFromStateFiles(FilesOf(machine.Clone()), "").value(), setting.code_cache);
  }
  transcript.Add(FilesOf(machine.Clone()));
}

MachineState PowerOnCase(Pool& pool, const Setting& setting, const std::string& arguments) {
  MachineConfig config = {.memory_bytes = 64_MiB,
                          .disk_bytes = 16_MiB,
                          .mac = {2, 0, 0, 0, 0, 1},
                          .seed = 7,
                          .kernel_arguments = arguments};
  SetVersion(config, setting.version);
  return PowerOn(FrozenImage(pool, "cases.bin"), config).value();
}

// Each of the programs that check the architecture from inside.
void AddCases(Pool& pool, const Setting& setting, Digests& digests) {
  const GuestTime end(std::chrono::hours(2));
  Machine lister(PowerOnCase(pool, setting, ""));
  lister.RunUntil(end);
  for (const auto name : absl::StrSplit(lister.outbox().console, '\n', absl::SkipEmpty())) {
    Machine machine(PowerOnCase(pool, setting, "case=" + std::string(name)), setting.code_cache);
    Transcript transcript;
    Run(machine, end, transcript);
    transcript.Add(FilesOf(machine.Clone()));
    digests["case/" + std::string(name)] = transcript.Hex();
  }
}

// Random bits under each major opcode, so that an encoding which becomes legal shows too.
std::string RandomWords(Dice& dice) {
  std::string code;
  while (code.size() < 4 * kPageBytes) {
    const uint32_t opcode =
        dice.Pick({0x03, 0x07, 0x0b, 0x0f, 0x13, 0x13, 0x17, 0x1b, 0x23, 0x27, 0x2f, 0x33,
                   0x33, 0x37, 0x3b, 0x43, 0x47, 0x4b, 0x4f, 0x53, 0x53, 0x53, 0x57, 0x73});
    uint32_t word = (dice.Bits() & ~0x7fU) | opcode;
    if (dice.OneIn(2)) word &= ~(dice.Bits() & 0xfff0'0000);  // Most functions have few bits set.
    code.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  return code;
}

void AddSeededCases(Pool& pool, const Setting& setting, Digests& digests) {
  for (const auto& [name, seeds, leg_ns] :
       {std::tuple("TangleMemory", 8, 200'000), std::tuple("Vandalize", 20, 100'000),
        std::tuple("RunNoise", 60, 60'000), std::tuple("Echo", 4, 100'000),
        std::tuple("Flood", 2, 500'000), std::tuple("Greet", 1, 100'000)}) {
    Transcript transcript;
    for (int seed = 1; seed <= seeds; ++seed) {
      Dice dice(seed);
      MachineState start = PowerOnCase(pool, setting, fmt::format("case={} seed={}", name, seed));
      start.memory.Write(10_MiB, AsBytes(RandomWords(dice)));  // Where RunNoise jumps.
      RunInLegs(setting, std::move(start), leg_ns, dice, transcript);
    }
    digests[fmt::format("seeded/{}", name)] = transcript.Hex();
  }
}

// The fuzzers' programs. If the line "generator/NAME" differs, it is the programs that changed.
void AddPrograms(Pool& pool, const Setting& setting, const std::string& name,
                 const Statements& statements, Digests& digests) {
  constexpr int kPrograms = 300;
  Transcript programs, transcript;
  for (int seed = 1; seed <= kPrograms; ++seed) {
    Dice dice(seed);
    std::string bytes(30 + dice.Below(600), 0);
    for (char& byte : bytes) byte = static_cast<char>(dice.Bits());
    Tape tape(bytes);
    MachineState start = Program::Write(pool, tape, statements);
    programs.Add(StateFiles{{"memory", start.memory}});
    SetVersion(start, setting.version);
    RunInLegs(setting, std::move(start), 2000, dice, transcript);
  }
  digests["generator/" + name] = programs.Hex();
  digests["programs/" + name] = transcript.Hex();
}

}  // namespace

void AddMachineDigests(const Setting& setting, Digests& digests) {
  Pool pool;
  AddCases(pool, setting, digests);
  AddSeededCases(pool, setting, digests);
  AddPrograms(pool, setting, "integer",
              {&P::Integer, &P::Integer, &P::Integer, &P::Skip, &P::Loop, &P::Call}, digests);
  AddPrograms(pool, setting, "float", {&P::Float, &P::Float, &P::Float, &P::Integer, &P::Csr},
              digests);
  AddPrograms(pool, setting, "privileged",
              {&P::RawWord, &P::Csr, &P::Csr, &P::Trap, &P::Atomic, &P::Access, &P::SwitchStatus,
               &P::Seldom, &P::Firmware},
              digests);
  AddPrograms(pool, setting, "mmu",
              {&P::Remap, &P::Remap, &P::ScribbleOnTable, &P::SwitchSpace, &P::SwitchStatus,
               &P::Access, &P::Access, &P::Access, &P::Atomic, &P::MovePointer, &P::PatchCode,
               &P::NextRoutine, &P::Seldom, &P::Call, &P::Return, &P::ChangeView},
              digests);
  AddPrograms(
      pool, setting, "devices",
      {&P::Submit, &P::Submit, &P::Submit, &P::Submit, &P::ScribbleOnRing, &P::DeviceRegister,
       &P::DeviceRegister, &P::Firmware, &P::Access, &P::Seldom, &P::Loop},
      digests);
}

}  // namespace coppice::pins
