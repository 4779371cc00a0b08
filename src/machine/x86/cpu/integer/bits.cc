// Testing, scanning, counting and gathering bits, and CRC-32C.

#include <bit>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

// ZF stays as it was, as Intel's manual says.
template <typename T, Form kForm>
Flow TestBit(Cpu& cpu, const Instruction& in) {
  const bool constant = in.operands[1].kind == Operand::Kind::kImmediate;
  const int64_t offset =
      constant ? in.immediate % kBits<T> : Signed(GetRegister<T>(cpu, in.operands[1]));
  const T bit = T{1} << (offset & (kBits<T> - 1));
  const auto test = [&](T value, uint64_t& rflags) -> T {
    SetFlags(rflags, FlagIf(value & bit, kCarryFlag), kStatusFlags & ~kZeroFlag);
    if (in.mnemonic == ZYDIS_MNEMONIC_BTS) return value | bit;
    return in.mnemonic == ZYDIS_MNEMONIC_BTR ? value & ~bit : value ^ bit;
  };
  const bool writes = in.mnemonic != ZYDIS_MNEMONIC_BT;
  T value;
  if constexpr (kForm == Form::kMemory) {
    // An offset in a register reaches beyond the operand, in either direction.
    const uint64_t skipped_bytes = (offset >> 3) & -sizeof(T);
    const uint64_t address =
        cpu.SegmentBase(in.segment) +
        cpu.EffectiveAddress(in, cpu.state().gpr[in.index] * in.scale + skipped_bytes);
    if (writes) return NextIf(ModifyMemory<T>(cpu, address, in.segment, test));
    if (!cpu.Load(address, value, in.segment)) return Flow::kFault;
  } else {
    if (writes) return NextIf(Modify<T, kForm>(cpu, in, test));
    value = GetRegister<T>(cpu, in.operands[0]);
  }
  test(value, cpu.state().rflags);
  return Flow::kNext;
}

// A source of zero leaves all 64 bits of the destination as they were, which Linux relies on.
template <bool kForward>
Flow Scan(Cpu& cpu, const Instruction& in) {
  uint64_t value;
  if (!cpu.ReadOperand(in, 1, value)) return Flow::kFault;
  SetFlags(cpu.state().rflags, FlagIf(value == 0, kZeroFlag));
  if (value != 0)
    cpu.WriteOperand(in, 0, kForward ? std::countr_zero(value) : 63 - std::countl_zero(value));
  return Flow::kNext;
}

// The second and third operands, zero-extended from `bits`.
struct Sources {
  uint64_t a = 0;
  uint64_t b = 0;
  unsigned bits = 0;
};

template <uint64_t kFunction(Sources, uint64_t& rflags)>
Flow Compute(Cpu& cpu, const Instruction& in) {
  Sources sources = {.bits = 8u * in.operands[0].bytes};
  if (!cpu.ReadOperand(in, 1, sources.a) ||
      (in.operands[2].kind != Operand::Kind::kNone && !cpu.ReadOperand(in, 2, sources.b))) {
    return Flow::kFault;
  }
  return NextIf(cpu.WriteOperand(in, 0, kFunction(sources, cpu.state().rflags)));
}

uint64_t WithFlags(uint64_t result, unsigned bits, bool carry, uint64_t& rflags) {
  const uint64_t aligned = result << (64 - bits);
  SetFlags(rflags, FlagIf(aligned == 0, kZeroFlag) | FlagIf(TopBit(aligned), kSignFlag) |
                       FlagIf(carry, kCarryFlag));
  return result;
}

uint64_t LowBits(uint64_t value, unsigned count) {
  return count < 64 ? value & ((uint64_t{1} << count) - 1) : value;
}

uint64_t Popcnt(Sources s, uint64_t& rflags) {
  return WithFlags(std::popcount(s.a), s.bits, false, rflags);
}
uint64_t Lzcnt(Sources s, uint64_t& rflags) {
  return WithFlags(s.bits - std::bit_width(s.a), s.bits, s.a == 0, rflags);
}
uint64_t Tzcnt(Sources s, uint64_t& rflags) {
  return WithFlags(s.a == 0 ? s.bits : std::countr_zero(s.a), s.bits, s.a == 0, rflags);
}
uint64_t Andn(Sources s, uint64_t& rflags) { return WithFlags(~s.a & s.b, s.bits, false, rflags); }
uint64_t Blsi(Sources s, uint64_t& rflags) {
  return WithFlags(s.a & -s.a, s.bits, s.a != 0, rflags);
}
uint64_t Blsmsk(Sources s, uint64_t& rflags) {
  return WithFlags(s.a ^ (s.a - 1), s.bits, s.a == 0, rflags);
}
uint64_t Blsr(Sources s, uint64_t& rflags) {
  return WithFlags(s.a & (s.a - 1), s.bits, s.a == 0, rflags);
}
uint64_t Bzhi(Sources s, uint64_t& rflags) {
  return WithFlags(LowBits(s.a, uint8_t(s.b)), s.bits, uint8_t(s.b) >= s.bits, rflags);
}

uint64_t Bextr(Sources s, uint64_t& rflags) {
  const uint8_t start = s.b, count = s.b >> 8;
  const uint64_t field = start < 64 ? LowBits(s.a >> start, count) : 0;
  SetFlags(rflags, FlagIf(field == 0, kZeroFlag));
  return field;
}

uint64_t Pdep(Sources s, uint64_t&) {
  uint64_t result = 0;
  for (uint64_t mask = s.b; mask != 0; mask &= mask - 1, s.a >>= 1) {
    result |= (s.a & 1) << std::countr_zero(mask);
  }
  return result;
}

uint64_t Pext(Sources s, uint64_t&) {
  uint64_t result = 0;
  for (uint64_t mask = s.b, i = 0; mask != 0; mask &= mask - 1, ++i) {
    result |= (s.a >> std::countr_zero(mask) & 1) << i;
  }
  return result;
}

Flow Crc32(Cpu& cpu, const Instruction& in) {
  static constexpr auto kRemainders = [] {
    std::array<uint32_t, 256> table = {};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      table[byte] = byte;
      for (int i = 0; i < 8; ++i) table[byte] = table[byte] >> 1 ^ (table[byte] & 1) * 0x82f63b78;
    }
    return table;
  }();
  uint64_t data;
  if (!cpu.ReadOperand(in, 1, data)) return Flow::kFault;
  auto crc = GetRegister<uint32_t>(cpu, in.operands[0]);
  for (unsigned i = 0; i < in.operands[1].bytes; ++i, data >>= 8) {
    crc = crc >> 8 ^ kRemainders[uint8_t(crc ^ data)];
  }
  SetRegister(cpu, in.operands[0], crc);
  return Flow::kNext;
}

}  // namespace

Handler ChooseBits(Instruction& in, const Encoding&) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_BT:
    case ZYDIS_MNEMONIC_BTC:
    case ZYDIS_MNEMONIC_BTR:
    case ZYDIS_MNEMONIC_BTS: return COPPICE_X86_INSTANCE(TestBit, in.operands[0]);
    case ZYDIS_MNEMONIC_BSF: return Scan<true>;
    case ZYDIS_MNEMONIC_BSR: return Scan<false>;
    case ZYDIS_MNEMONIC_POPCNT: return Compute<Popcnt>;
    case ZYDIS_MNEMONIC_LZCNT: return Compute<Lzcnt>;
    case ZYDIS_MNEMONIC_TZCNT: return Compute<Tzcnt>;
    case ZYDIS_MNEMONIC_ANDN: return Compute<Andn>;
    case ZYDIS_MNEMONIC_BLSI: return Compute<Blsi>;
    case ZYDIS_MNEMONIC_BLSMSK: return Compute<Blsmsk>;
    case ZYDIS_MNEMONIC_BLSR: return Compute<Blsr>;
    case ZYDIS_MNEMONIC_BZHI: return Compute<Bzhi>;
    case ZYDIS_MNEMONIC_BEXTR: return Compute<Bextr>;
    case ZYDIS_MNEMONIC_PDEP: return Compute<Pdep>;
    case ZYDIS_MNEMONIC_PEXT: return Compute<Pext>;
    case ZYDIS_MNEMONIC_CRC32: return Crc32;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
