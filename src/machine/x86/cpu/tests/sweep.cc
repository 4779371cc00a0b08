#include "machine/x86/cpu/tests/sweep.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "machine/x86/cpu/tests/random_state.h"

namespace coppice::x86 {

std::map<std::string, uint64_t> DigestsByMnemonic(uint64_t seed, int trials) {
  constexpr uint64_t kBase = 0x4000'0000;
  Dice dice(seed);
  FlatMachine machine(kBase);
  Outcome start = {};
  std::map<std::string, uint64_t> digests;
  for (const InstructionForm& form : AllForms()) {
    uint64_t& digest = digests[std::string(form.example.name())];
    const auto add = [&](const auto& value) {
      digest = XXH3_64bits_withSeed(&value, sizeof value, digest);
    };
    for (int trial = 0; trial < trials; ++trial) {
      Disassembly instruction = form.Draw(dice);
      DrawState(dice, kBase, instruction, start);
      machine.state = start.state;
      machine.data = start.data;
      machine.code = {};
      machine.Place(instruction.bytes);
      const std::optional<Exception> exception = machine.Run(1);
      const CpuState& state = machine.state;
      add(exception ? static_cast<int>(*exception) : -1);
      add(std::array<uint64_t, 3>{state.rip, state.rflags, state.mxcsr});
      add(state.gpr);
      add(state.ymm);
      add(state.x87);
      add(machine.data);
    }
  }
  return digests;
}

}  // namespace coppice::x86
