#include "fuzz/x86/noise.h"

#include "machine/tests/x86/arena.h"

namespace coppice::x86 {
namespace {

constexpr uint64_t kNoiseBytes = 512;
constexpr uint64_t kNoise = Arena::kCode + 2 * kPageBytes - kNoiseBytes / 2;

// Prefixes and escapes are common, and so are the zeros that keep an address near its register.
std::string NoiseBytes(Dice& dice) {
  std::string bytes;
  while (bytes.size() < kNoiseBytes) {
    while (dice.OneIn(3)) bytes += dice.Pick<uint8_t>({0x26, 0x64, 0x66, 0x66, 0x67, 0xf2, 0xf3});
    if (dice.OneIn(3)) bytes.push_back(0x40 | dice.Below(16));
    if (dice.OneIn(2))
      bytes += dice.Pick({"\x0f", "\x0f", "\x0f", "\x0f\x38", "\x0f\x3a", "\xc4\xe2", "\xc5"});
    bytes.push_back(dice.Bits());
    bytes.push_back(dice.Bits() | (dice.OneIn(2) ? 0xc0 : 0));
    if (dice.OneIn(2)) bytes.append(1, dice.Bits()).append(3, 0);
    bytes.append(dice.Below(3), '\x90');
  }
  return bytes;
}

void WriteHandlers(Arena& arena, Dice& dice) {
  using namespace Xbyak::util;
  Xbyak::CodeGenerator code(kPageBytes, Xbyak::DontSetProtectRWE);
  const auto set_gate = [&](uint8_t vector) {
    arena.SetGate(vector, Arena::kKernel + Arena::kCode + code.getSize(), 1);
  };
  for (unsigned vector = 0; vector < 256; ++vector) set_gate(vector);
  code.push(0);
  for (const uint8_t vector : {8, 10, 11, 12, 13, 14}) set_gate(vector);
  code.pop(rax);
  code.pop(rax);
  code.sub(eax, kNoise - 1);
  code.and_(eax, kNoiseBytes - 1);
  code.add(eax, kNoise);
  code.push(rax);
  code.mov(qword[rsp + 24], Arena::kStack + dice.Below(64));
  for (int number = 0; number < 16; ++number) {
    if (number != kRsp && dice.OneIn(2))
      code.mov(Xbyak::Reg32(number), dice.Below(512) * 16 + (number == kRcx ? 0 : Arena::kData));
  }
  code.db(0xcf48, 2);  // iretq
  arena.Put(Arena::kCode, code);
}

MachineState WithDamagedRegisters(MachineState state, Dice& dice) {
  for (int i = 0; i < 30; ++i) {
    StateFiles files;
    AddStateFiles(state, "", files);
    std::string& bytes = std::get<std::string>(files.at("registers"));
    bytes[dice.Below(bytes.size())] = static_cast<char>(dice.Edgy());
    const auto loaded = MachineFromStateFiles(files, "");
    if (!loaded.ok()) continue;
    // The reference counts a cycle as a nanosecond, and starts its board at once.
    const Registers& registers = std::get<Registers>(loaded->registers);
    if (registers.cycles_per_ns() == 1 && registers.NextActivityCycles() == 0) state = *loaded;
  }
  return state;
}

}  // namespace

MachineState RandomNoise(Pool& pool, Dice& dice) {
  Arena arena(pool);
  if (!dice.OneIn(4)) arena.EnterRing3();
  WriteHandlers(arena, dice);
  arena.state.memory.Write(kNoise, AsBytes(NoiseBytes(dice)));
  CpuState& cpu = arena.registers().cpu;
  cpu.rip = kNoise;
  for (uint64_t& reg : cpu.gpr) reg = dice.Edgy();
  for (Vector& reg : cpu.ymm) {
    for (uint64_t& word : reg.words) word = dice.Edgy();
  }
  return dice.OneIn(4) ? WithDamagedRegisters(arena.state, dice) : arena.state;
}

}  // namespace coppice::x86
