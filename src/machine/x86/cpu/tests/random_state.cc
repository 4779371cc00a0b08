#include "machine/x86/cpu/tests/random_state.h"

#include "machine/x86/cpu/x87/unit.h"

namespace coppice::x86 {
namespace {

uint64_t DrawExponent(Dice& dice, unsigned bits) {
  const int64_t largest = (1 << bits) - 1, bias = largest / 2;
  switch (dice.Below(10)) {
    case 0: return dice.Pick<int64_t>({0, 0, 1, 2});
    case 1: return largest - dice.Pick({0, 0, 1, 2});
    case 2: return dice.Below(largest);
    case 3:  // Where a narrower format ends.
      return (bias + dice.Pick({-1074, -1022, -149, -126, -24, -14, 15, 31, 63, 127, 1023}) +
              dice.Between(-1, 1)) &
             largest;
    case 4: return (bias + dice.Between(-70, 70)) & largest;
    default: return bias + dice.Between(-3, 3);
  }
}

uint64_t DrawFraction(Dice& dice, unsigned bits) {
  if (dice.OneIn(4)) return 0;
  return (dice.OneIn(2) ? dice.Edgy() : dice.Edgy() << (64 - bits)) >> (64 - bits);
}

uint64_t DrawFloat(Dice& dice, unsigned exponent_bits, unsigned fraction_bits) {
  const uint64_t sign = dice.Below(2), exponent = DrawExponent(dice, exponent_bits);
  return (sign << exponent_bits | exponent) << fraction_bits | DrawFraction(dice, fraction_bits);
}

Float80 DrawFloat80(Dice& dice) {
  const uint64_t exponent = DrawExponent(dice, 15);
  const bool integer_bit = (exponent != 0) != dice.OneIn(40);
  return {uint64_t{integer_bit} << 63 | DrawFraction(dice, 63), dice.Below(2) << 15 | exponent};
}

// A few words of one type of lane. Operands are drawn from them, so that they are often equal.
class Palette {
 public:
  explicit Palette(Dice& dice) : dice_(dice) {
    const unsigned bits = dice.Pick({8, 16, 32, 32, 64, 64});
    const bool floats = bits > 8 && !dice.OneIn(3);
    const unsigned exponent_bits = bits == 16 ? 5 : bits == 32 ? 8 : 11;
    for (uint64_t& word : words_) {
      for (unsigned at = 0; at < 64; at += bits) {
        const uint64_t lane = floats ? DrawFloat(dice, exponent_bits, bits - 1 - exponent_bits)
                                     : DrawInteger(dice, bits);
        word |= lane << (64 - bits) >> at;
      }
    }
  }

  uint64_t Draw() { return words_[dice_.Below(std::size(words_))]; }

  static uint64_t DrawInteger(Dice& dice, unsigned bits) {
    if (dice.OneIn(6)) return (uint64_t{1} << (bits - 1)) - dice.Below(2);
    return dice.OneIn(5) ? dice.Below(70) : dice.Edgy();
  }

 private:
  Dice& dice_;
  uint64_t words_[12] = {};
};

X87State DrawX87(Dice& dice, Palette& palette, bool numbers) {
  X87State unit;
  for (Float80& reg : unit.registers)
    reg = numbers ? DrawFloat80(dice) : Float80{palette.Draw(), dice.Below(1 << 16)};
  uint16_t control = dice.Bits(), status = dice.Bits();
  if ((control >> 8 & 3) == 1) control |= 3 << 8;  // That precision is reserved.
  if (!dice.OneIn(4)) control |= x87::kExceptions;
  if (dice.OneIn(2)) status &= ~x87::kExceptions;
  if (!dice.OneIn(10)) status &= control | ~x87::kExceptions;  // Nothing is pending.
  x87::LoadWords(unit, control, status);
  unit.occupied = dice.OneIn(8) ? dice.Below(256) : 0xff ^ 1 << x87::Physical(unit, 7);
  if (dice.OneIn(10)) x87::Stack(unit, 1) = x87::Stack(unit, 0);
  return unit;
}

uint32_t DrawMxcsr(Dice& dice) {
  const uint32_t mxcsr = dice.Bits() & (dice.OneIn(4) ? 0xffff : 0xffc0);
  return dice.OneIn(6) ? mxcsr : mxcsr | kInitialMxcsr;
}

// An offset in the data, or just outside it.
int64_t DrawOffset(Dice& dice, unsigned bytes) {
  int64_t offset = dice.Between(64, kRegionBytes - 1024);
  if (dice.OneIn(4)) offset = kPage * dice.Pick({0, 1, 1, 2}) - dice.Below(bytes + 8);
  return dice.OneIn(3) ? offset : offset & -int64_t(std::bit_floor(std::clamp(bytes, 1u, 64u)));
}

void Put(Region& data, int64_t offset, uint64_t value, unsigned bytes = 8) {
  if (offset >= 0 && offset + bytes <= int64_t{kRegionBytes})
    std::memcpy(&data[offset], &value, bytes);
}

void Patch(Disassembly& instruction, unsigned offset, unsigned bits, uint64_t value) {
  std::memcpy(&instruction.bytes[offset], &value, bits / 8);
  instruction = *Disassembly::Of(instruction.bytes);
}

void Aim(Dice& dice, ZydisDecodedOperandMem memory, uint64_t address, Disassembly& instruction,
         CpuState& state) {
  if (memory.segment == ZYDIS_REGISTER_GS) address -= state.gs_base;
  if (memory.type == ZYDIS_MEMOP_TYPE_VSIB) {
    const bool narrow = instruction.name().find("gatherd") != std::string_view::npos;
    for (uint64_t& word : state.ymm[ZydisRegisterGetId(memory.index)].words) {
      word = dice.Between(-20, 20);
      if (narrow) word = word << 32 | uint32_t(dice.Between(-20, 20));
    }
  } else if (memory.index != ZYDIS_REGISTER_NONE) {
    uint64_t& index = state.gpr[ZydisRegisterGetId(memory.index)];
    if (memory.base == ZYDIS_REGISTER_NONE) index = dice.Between(-1000, 1000);
    address -= index * memory.scale;
  }
  const bool relative = ZydisRegisterGetClass(memory.base) == ZYDIS_REGCLASS_IP;
  if (relative || memory.base == ZYDIS_REGISTER_NONE) {
    if (relative) address -= state.rip + instruction.info.length;
    Patch(instruction, instruction.info.raw.disp.offset, instruction.info.raw.disp.size, address);
  } else {
    const bool truncated = ZydisRegisterGetClass(memory.base) == ZYDIS_REGCLASS_GPR32;
    state.gpr[ZydisRegisterGetId(memory.base)] =
        address - memory.disp.value + (truncated ? dice.Bits() << 32 : 0);
  }
}

// Puts at `offset` what the instruction would otherwise nearly always refuse.
void DrawSpecialData(Dice& dice, const Disassembly& instruction, int64_t offset, Region& data) {
  if (instruction.IsOneOf("ldmxcsr") && !dice.OneIn(8)) Put(data, offset, DrawMxcsr(dice));
  if (instruction.IsOneOf("fxrstor fxrstor64 xrstor xrstor64")) {
    Put(data, offset + 24, DrawMxcsr(dice) | dice.OneIn(10) << 20);
    for (unsigned i = 0; i < 8; ++i) Put(data, offset + 512 + 8 * i, 0);
    Put(data, offset + 512, dice.Below(8));
    if (dice.OneIn(10)) Put(data, offset + 512 + 8 * dice.Below(3), uint64_t{1} << 40);
  }
  if (instruction.IsOneOf("fbld")) {  // Other digits give an undefined result.
    for (int i = 0; i < 9; ++i) Put(data, offset + i, dice.Below(10) << 4 | dice.Below(10), 1);
  }
  if (instruction.IsOneOf("fld") && instruction.operands[0].size == 80) {
    const Float80 value = DrawFloat80(dice);
    Put(data, offset, value.significand);
    Put(data, offset + 8, value.sign_and_exponent, 2);
  }
}

}  // namespace

void DrawState(Dice& dice, uint64_t base, Disassembly& instruction, Outcome& start) {
  CpuState& state = start.state = EnabledState();
  Palette palette(dice);
  state.rip = base + HostCpu::kInstructionOffset;
  state.gs_base = HostCpu::kGsBase;
  state.rflags |= kInterruptFlag | (dice.Bits() & (kStatusFlags | kDirectionFlag));
  state.mxcsr = DrawMxcsr(dice);
  state.x87 = DrawX87(dice, palette, instruction.IsX87());
  for (uint64_t& reg : state.gpr) {
    reg =
        dice.OneIn(3) ? palette.Draw() : Palette::DrawInteger(dice, instruction.info.operand_width);
  }
  for (Vector& reg : state.ymm) {
    for (uint64_t& word : reg.words) word = palette.Draw();
  }

  const bool branches = instruction.IsOneOf("call jmp ret");
  const uint64_t landing = base + dice.Below(kPage);
  const auto set_register = [&](const ZydisDecodedOperand& operand, uint64_t value) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER)
      state.gpr[ZydisRegisterGetId(operand.reg.value) & 15] = value;
  };
  if (branches) set_register(instruction.operands[0], landing);
  if (const auto& distance = instruction.info.raw.imm[0]; distance.is_relative) {
    Patch(instruction, distance.offset, distance.size, dice.Between(-250, 250));
  }
  if (instruction.IsOneOf("enter")) {
    Patch(instruction, instruction.info.raw.imm[0].offset, 16, dice.Below(600));
    state.gpr[kRbp] = base + kDataOffset + DrawOffset(dice, 8);
  }
  if (instruction.IsOneOf("bt btc btr bts"))
    set_register(instruction.operands[1], dice.Between(-999, 999));
  if (instruction.IsString() || instruction.IsOneOf("loop loope loopne jecxz jrcxz")) {
    state.gpr[kRcx] = dice.Below(dice.Pick({3, 40, 900}));
    if (instruction.info.address_width == 32) state.gpr[kRcx] |= dice.Bits() << 32;
  }

  for (unsigned i = 0; i < instruction.info.operand_count; ++i) {
    const ZydisDecodedOperand operand = instruction.operands[i];
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN)
      continue;
    const int64_t offset = DrawOffset(dice, operand.size / 8);
    const uint64_t not_canonical = uint64_t{dice.OneIn(60)} << 62;
    Aim(dice, operand.mem, base + kDataOffset + offset + not_canonical, instruction, state);
    for (int at = 0; at < operand.size / 8; at += 8)
      Put(start.data, offset + at, branches ? landing : palette.Draw());
    if (instruction.name().starts_with("cmpxchg") && dice.OneIn(2)) {
      const unsigned half = instruction.IsOneOf("cmpxchg8b") ? 4 : 8;
      Put(start.data, offset, state.gpr[kRax]);
      Put(start.data, offset + half, state.gpr[kRdx]);
    }
    DrawSpecialData(dice, instruction, offset, start.data);
  }
  if (instruction.info.meta.category == ZYDIS_CATEGORY_XSAVE) {  // The host has more components.
    state.gpr[kRax] = dice.Below(8);
    state.gpr[kRdx] = 0;
  }
}

}  // namespace coppice::x86
