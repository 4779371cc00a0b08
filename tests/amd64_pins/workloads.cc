#include "amd64_pins/workloads.h"

#include <set>

#include "fuzz/x86/computation.h"
#include "fuzz/x86/program.h"
#include "machine/machine.h"
#include "machine/tests/x86/arena.h"
#include "machine/tests/x86/slow_loops.h"
#include "machine/x86/check_program.h"
#include "machine/x86/cpu/decode.h"
#include "machine/x86/cpu/tests/encodings.h"
#include "machine/x86/cpu/tests/sweep.h"
#include "machine/x86/cpu/vector/table.h"
#include "machine/x86/system/layout.h"

namespace coppice::pins {
namespace {

using namespace std::chrono_literals;
using namespace x86;

StateFiles FilesOf(const MachineState& state) {
  StateFiles files;
  AddStateFiles(state, "", files);
  return files;
}

// It goes through its saved form halfway.
void Run(const Setting& setting, MachineState state, GuestDuration duration,
         Transcript& transcript) {
  state.version = setting.version;
  for (int half = 0; half < 2; ++half) {
    Machine machine(std::move(state), setting.code_cache);
    for (const GuestTime limit = machine.now() + duration / 2; machine.now() < limit;)
      transcript.Add(static_cast<uint64_t>(machine.RunUntil(limit)));
    transcript.Add(machine.outbox().console);
    transcript.Add(machine.fingerprint());
    const StateFiles files = FilesOf(machine.Clone());
    transcript.Add(files);
    state = MachineFromStateFiles(files, "").value();
  }
}

std::string DigestOfRun(const Setting& setting, MachineState start, GuestDuration duration) {
  Transcript transcript;
  Run(setting, std::move(start), duration, transcript);
  return transcript.Hex();
}

// What the firmware leaves for a kernel.
std::string DigestOfPowerOn(Pool& pool, const Setting& setting) {
  const Image image = {TreeOfBytes(pool, ElfKernelOf("\xf4", 16_MiB)),
                       TreeOfBytes(pool, "an initramfs"), TreeOfBytes(pool, "a disk"),
                       Architecture::kAmd64};
  Transcript transcript;
  for (const uint64_t memory_bytes : {64_MiB, 4_GiB, 9_GiB}) {
    MachineConfig config = {.memory_bytes = memory_bytes, .disk_bytes = 16_MiB, .seed = 7};
    config.kernel_arguments = "an argument";
    config.version = setting.version;
    transcript.Add(FilesOf(PowerOn(image, config).value()));
  }
  return transcript.Hex();
}

// Asks the board one question after another. It logs each answer and its time, or else the fault.
class Survey : public Xbyak::CodeGenerator {
 public:
  explicit Survey(Pool& pool) : CodeGenerator(1_MiB, Xbyak::DontSetProtectRWE), arena_(pool) {
    for (const uint8_t vector : {6, 13}) arena_.SetGate(vector, Arena::kKernel + kCode, 1);
    mov(rax, ptr[rsp]);
    not_(rax);
    jmp(r8);
    arena_.registers().cpu.rip = Arena::kKernel + kCode + getSize();
    arena_.registers().extra_cycles_per_ns = 2;
    mov(edi, kCode + 1_MiB);
  }

  MachineState& state() { return arena_.state; }

  void Ask(auto question) {
    Xbyak::Label log;
    lea(r8, ptr[rip + log]);
    question();
    L(log);
    for (const Xbyak::Reg64& answer : {rax, rbx, rcx, rdx}) mov(rax, answer), stosq();
    rdtsc(), stosq();
  }

  std::string Digest(const Setting& setting) {
    hlt();
    arena_.Put(kCode, *this);
    Machine machine(arena_.state);
    machine.RunUntil(machine.now() + 2ms);
    INVARIANT(std::get<Registers>(machine.state().registers).cpu.rip ==
              Arena::kKernel + kCode + getSize());
    return DigestOfRun(setting, arena_.state, 2ms);
  }

 private:
  static constexpr uint64_t kCode = 2_MiB;

  Arena arena_;
};

std::string DigestOfCpuid(Pool& pool, const Setting& setting) {
  Survey s(pool);
  for (const uint32_t first : {0U, 0x4000'0000U, 0x8000'0000U}) {
    for (uint32_t i = 0; i < 40 * 6; ++i)
      s.Ask([&] { s.mov(s.eax, first + i / 6), s.mov(s.ecx, i % 6), s.cpuid(); });
  }
  return s.Digest(setting);
}

std::string DigestOfMsrs(Pool& pool, const Setting& setting) {
  Survey s(pool);
  Dice dice(1);
  for (const auto& [first, count] : {std::pair(0U, 0x840U), std::pair(0xc000'0080U, 0x90U)}) {
    for (uint32_t number = first; number < first + count; ++number) {
      const uint64_t value = dice.Below(1 << 16);
      s.Ask([&] { s.mov(s.ecx, number), s.rdmsr(); });
      s.Ask([&] { s.mov(s.eax, value), s.cdq(), s.wrmsr(), s.rdmsr(); });
    }
  }
  return s.Digest(setting);
}

std::string DigestOfDevices(Pool& pool, const Setting& setting) {
  Survey s(pool);
  Dice dice(1);
  for (uint16_t port = 0; port <= kResetPort; ++port) {
    const uint8_t value = dice.Bits() | 0x80;  // It neither resets nor powers off.
    s.Ask([&] { s.mov(s.edx, port), s.mov(s.al, value), s.out_(s.dx, s.al), s.in_(s.eax, s.dx); });
  }
  for (uint32_t index = 0; index < 0x50; ++index) {
    const auto value = static_cast<uint32_t>(dice.Bits());
    s.mov(s.esi, kIoApicRegion.base);
    s.Ask([&] { s.mov(s.dword[s.rsi], index), s.mov(s.eax, s.ptr[s.rsi + 16]); });
    s.Ask([&] { s.mov(s.dword[s.rsi + 16], value), s.mov(s.eax, s.ptr[s.rsi + 16]); });
  }
  for (uint64_t offset = 0; offset < kVirtioBytes; offset += 4)
    s.Ask([&] { s.mov(s.esi, kVirtioRegion.base + offset), s.mov(s.eax, s.ptr[s.rsi]); });
  return s.Digest(setting);
}

// After a reseed, with the interrupt held back or not.
std::string DigestOfGenerationId(Pool& pool, const Setting& setting) {
  Transcript transcript;
  for (const uint32_t disk_status : {0U, VirtioState::kDriverOk}) {
    Survey s(pool);
    std::get<Registers>(s.state().registers).virtio[kBlockSlot].status = disk_status;
    s.state().version = setting.version;
    Machine machine(s.state());
    machine.Reseed(1);
    transcript.Add(machine.fingerprint());
    s.state() = machine.Clone();
    for (uint64_t offset = 0; offset <= kGenerationIdRegion.bytes; ++offset)
      s.Ask([&] { s.mov(s.esi, kGenerationIdRegion.base + offset), s.mov(s.rax, s.ptr[s.rsi]); });
    transcript.Add(s.Digest(setting));
  }
  return transcript.Hex();
}

std::string DigestOfBreakpoints(Pool& pool, const Setting& setting) {
  Transcript transcript;
  Dice dice(1);
  for (int round = 0; round < 60; ++round) {
    MachineState start = RandomSystemProgram(pool, dice);
    start.version = setting.version;
    SetRandomBreakpoints(start, dice);
    Run(setting, std::move(start), 8us, transcript);
  }
  return transcript.Hex();
}

// What the firmware leaves for each number of CPUs, and what the last of them is told about itself.
std::string DigestOfSeveralCpus(Pool& pool, const Setting& setting) {
  Transcript transcript;
  for (uint64_t cpus = 2; cpus <= kMaxCpus; ++cpus) {
    const Image image = {TreeOfBytes(pool, ElfKernelOf("\xf4", Arena::kCode)),
                         TreeOfBytes(pool, ""), TreeOfBytes(pool, ""), Architecture::kAmd64};
    transcript.Add(FilesOf(
        PowerOn(image, {.memory_bytes = 4_MiB, .version = setting.version, .cpus = cpus}).value()));

    Survey s(pool);
    for (const uint32_t leaf : {1, 4, 0xb}) {
      for (uint32_t subleaf = 0; subleaf < 4; ++subleaf)
        s.Ask([&] { s.mov(s.eax, leaf), s.mov(s.ecx, subleaf), s.cpuid(); });
    }
    for (const uint32_t msr : {0x1b, 0x802, 0x80d}) s.Ask([&] { s.mov(s.ecx, msr), s.rdmsr(); });
    Registers& registers = std::get<Registers>(s.state().registers);
    registers.Populate(cpus, kDefaultCpuSlice);
    registers.turns.current = cpus - 1;
    registers.turns.started = uint64_t{1} << (cpus - 1);
    transcript.Add(s.Digest(setting));
  }
  return transcript.Hex();
}

// Frames of any length, for a driver that merges buffers of any length.
std::string DigestOfMergedBuffers(Pool& pool, const Setting& setting) {
  constexpr uint64_t kTable = 2_MiB, kAvailable = kTable + 4_KiB, kUsed = kTable + 8_KiB;
  constexpr uint64_t kMergedBuffers = 1 << 15, kDeviceWrites = uint64_t{2} << 32;
  constexpr uint16_t kQueueSize = 8;
  Transcript transcript;
  Dice dice(1);
  for (int round = 0; round < 40; ++round) {
    Arena arena(pool);
    arena.state.version = setting.version;
    VirtioState& net = arena.registers().virtio[kNetSlot];
    net = {.driver_features = kMergedBuffers, .status = VirtioState::kDriverOk};
    net.queues[0] = {kTable, kAvailable, kUsed, kQueueSize, /*ready=*/1};
    std::vector<uint64_t> table;
    std::vector<uint16_t> available = {0, kQueueSize};
    for (uint16_t i = 0; i < kQueueSize; ++i) {
      table.push_back(3_MiB + i * 4_KiB);
      table.push_back(dice.Below(dice.OneIn(6) ? 20 : 2000) | kDeviceWrites);
      available.push_back(i);
    }
    arena.state.memory.Write(kTable, std::as_bytes(std::span(table)));
    arena.state.memory.Write(kAvailable, std::as_bytes(std::span(available)));
    Machine machine(arena.state);
    for (const char letter : {'a', 'b', 'c', 'd'}) {
      const std::string frame(dice.Below(9000), letter);
      transcript.Add(static_cast<uint64_t>(machine.DeliverFrame(frame)));
    }
    transcript.Add(FilesOf(machine.Clone()));
  }
  return transcript.Hex();
}

// The fuzzer's programs. If the line "generator/NAME" differs, it is the programs that changed.
// Even those about the system level can stray into data, and run it as x87 instructions.
void AddPrograms(Pool& pool, const Setting& setting, const std::string& name,
                 MachineState write(Pool&, Dice&), Digests& digests) {
  constexpr int kPrograms = 300;
  Transcript programs, transcript;
  for (int seed = 1; seed <= kPrograms; ++seed) {
    Dice dice(seed);
    MachineState start = write(pool, dice);
    programs.Add(StateFiles{{"memory", start.memory}});
    Run(setting, std::move(start), 20us, transcript);
  }
  digests["generator/" + name] = programs.Hex();
  digests[fmt::format("{}programs/{}", kBorrowed, name)] = transcript.Hex();
}

}  // namespace

Digests RunAmd64Workloads(const Setting& setting) {
  const std::string borrowed(kBorrowed);
  Pool pool;
  Digests digests = {{"board/cpuid", DigestOfCpuid(pool, setting)},
                     {"board/devices", DigestOfDevices(pool, setting)},
                     {"board/msrs", DigestOfMsrs(pool, setting)},
                     {"board/power-on", DigestOfPowerOn(pool, setting)}};
  if (setting.version >= 5) {
    digests["board/generation-id"] = DigestOfGenerationId(pool, setting);
    digests["board/merged-buffers"] = DigestOfMergedBuffers(pool, setting);
  }
  if (setting.version >= 6) digests["board/breakpoints"] = DigestOfBreakpoints(pool, setting);
  if (setting.version >= 7) digests["board/several-cpus"] = DigestOfSeveralCpus(pool, setting);
  for (const std::string& name : SlowLoopNames()) {
    digests[(name.starts_with("Float") ? borrowed : "") + "loop/" + name] =
        DigestOfRun(setting, AtSlowLoop(pool, name), 4us);
  }
  AddPrograms(pool, setting, "system", RandomSystemProgram, digests);
  AddPrograms(pool, setting, "computation", RandomComputation, digests);
  if (setting.version >= 7) AddPrograms(pool, setting, "parallel", RandomParallelProgram, digests);

  // Stored clusters name what this computes, in their signatures.
  Transcript check;
  check.Add(StateFiles{{"kernel", CheckProgram(pool)}});
  digests["generator/self-check"] = check.Hex();
  return digests;
}

Digests RunAmd64Instructions() {
  using enum VectorRow::Trait;
  std::set<std::string_view> offered, borrowed;
  for (const InstructionForm& form : AllForms()) {
    const std::optional<Instruction> in = Decode(std::as_bytes(std::span(form.example.bytes)));
    if (!in) continue;
    offered.insert(form.example.name());
    const VectorRow* row = VectorRowOf(*in);
    if (form.example.IsX87() || (row && row->traits & (kFloat | kApproximation | kToRcx | kToXmm0)))
      borrowed.insert(form.example.name());
  }

  Digests digests;
  Transcript invalid;
  for (const auto& [name, digest] : DigestsByMnemonic(/*seed=*/1, /*trials=*/100)) {
    if (!offered.contains(name)) {
      invalid.Add(digest);
      continue;
    }
    digests[fmt::format("{}instruction/{}", borrowed.contains(name) ? kBorrowed : "", name)] =
        fmt::format("{:08x}", static_cast<uint32_t>(digest));
  }
  digests["instruction/invalid"] = invalid.Hex();
  return digests;
}

}  // namespace coppice::pins
