// Moves between general registers, memory and the flags, and instructions that do nothing.

#include <utility>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

template <typename T, Form kTo, Form kFrom>
Flow Move(Cpu& cpu, const Instruction& in) {
  T value;
  return NextIf(Get<kFrom>(cpu, in, 1, value) && Set<kTo>(cpu, in, 0, value));
}

template <typename From, Form kForm, typename To, bool kSigned>
Flow Extend(Cpu& cpu, const Instruction& in) {
  From value;
  if (!Get<kForm>(cpu, in, 1, value)) return Flow::kFault;
  SetRegister(cpu, in.operands[0], kSigned ? To(Signed(value)) : To(value));
  return Flow::kNext;
}

template <bool kSigned>
Handler ChooseExtend(const Instruction& in) {
  return BySize(in.operands[0].bytes, [&]<typename To>() {
    return COPPICE_X86_INSTANCE(Extend, in.operands[1], To, kSigned);
  });
}

template <typename T>
Flow LoadAddress(Cpu& cpu, const Instruction& in) {
  SetRegister(cpu, in.operands[0], T(cpu.EffectiveAddress(in)));
  return Flow::kNext;
}

template <typename T, Form kForm>
Flow MoveIf(Cpu& cpu, const Instruction& in) {
  T values[2] = {GetRegister<T>(cpu, in.operands[0])};
  if (!Get<kForm>(cpu, in, 1, values[1])) return Flow::kFault;
  SetRegister(cpu, in.operands[0], values[Holds(in.variant, cpu.state().rflags)]);
  return Flow::kNext;
}

template <Form kForm>
Flow SetIf(Cpu& cpu, const Instruction& in) {
  return NextIf(Set<kForm>(cpu, in, 0, uint8_t{Holds(in.variant, cpu.state().rflags)}));
}

template <typename T, Form kForm>
Flow Exchange(Cpu& cpu, const Instruction& in) {
  T other = GetRegister<T>(cpu, in.operands[1]);
  const auto swap = [&](T value, uint64_t&) { return std::exchange(other, value); };
  if (!Modify<T, kForm>(cpu, in, swap)) return Flow::kFault;
  SetRegister(cpu, in.operands[1], other);
  return Flow::kNext;
}

Flow MoveSwappingBytes(Cpu& cpu, const Instruction& in) {
  uint64_t value;
  return NextIf(
      cpu.ReadOperand(in, 1, value) &&
      cpu.WriteOperand(in, 0, __builtin_bswap64(value) >> (64 - 8 * in.operands[0].bytes)));
}

// The manuals leave the 16-bit form undefined. It gives 0.
Flow SwapBytes(Cpu& cpu, const Instruction& in) {
  uint64_t& reg = cpu.state().gpr[in.operands[0].number];
  switch (in.operands[0].bytes) {
    case 2: Assign(reg, uint16_t{0}); break;
    case 4: reg = __builtin_bswap32(reg); break;
    default: reg = __builtin_bswap64(reg);
  }
  return Flow::kNext;
}

template <typename From, typename To>
Flow WidenAccumulator(Cpu& cpu, const Instruction&) {
  uint64_t& rax = cpu.state().gpr[kRax];
  Assign(rax, To(Signed(From(rax))));
  return Flow::kNext;
}

template <typename T>
Flow SpreadSign(Cpu& cpu, const Instruction&) {
  uint64_t* gpr = cpu.state().gpr;
  Assign(gpr[kRdx], T(Signed(T(gpr[kRax])) >> 63));
  return Flow::kNext;
}

Flow LookUpByte(Cpu& cpu, const Instruction& in) {
  uint64_t* gpr = cpu.state().gpr;
  const uint64_t offset = cpu.EffectiveAddress(in, gpr[kRbx] + uint8_t(gpr[kRax]));
  uint8_t value;
  if (!cpu.Load(cpu.SegmentBase(in.segment) + offset, value)) return Flow::kFault;
  Assign(gpr[kRax], value);
  return Flow::kNext;
}

constexpr Operand kAh = {Operand::Kind::kHighByte, kRax, 1};

Flow FlagsToAh(Cpu& cpu, const Instruction&) {
  SetRegister(cpu, kAh, uint8_t(cpu.state().rflags));
  return Flow::kNext;
}

Flow AhToFlags(Cpu& cpu, const Instruction&) {
  SetFlags(cpu.state().rflags, GetRegister<uint8_t>(cpu, kAh), kStatusFlags & ~kOverflowFlag);
  return Flow::kNext;
}

template <uint64_t kFlag, bool kValue>
Flow AssignFlag(Cpu& cpu, const Instruction&) {
  SetFlags(cpu.state().rflags, FlagIf(kValue, kFlag), kFlag);
  return Flow::kNext;
}

Flow InvertCarry(Cpu& cpu, const Instruction&) {
  cpu.state().rflags ^= kCarryFlag;
  return Flow::kNext;
}

// There is no cache to flush, but it faults as a load does.
Flow FlushLine(Cpu& cpu, const Instruction& in) {
  uint8_t ignored;
  return NextIf(Get<Form::kMemory>(cpu, in, 0, ignored));
}

Flow DoNothing(Cpu&, const Instruction&) { return Flow::kNext; }

}  // namespace

Handler ChooseMove(Instruction& in, const Encoding& encoding) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MOV:
    case ZYDIS_MNEMONIC_MOVNTI:
      return BySizeAndForms(
          in, []<typename T, Form kTo, Form kFrom>() -> Handler { return Move<T, kTo, kFrom>; });
    case ZYDIS_MNEMONIC_MOVZX: return ChooseExtend<false>(in);
    case ZYDIS_MNEMONIC_MOVSX: return ChooseExtend<true>(in);
    case ZYDIS_MNEMONIC_MOVSXD:
      if (in.operand_bytes == 2) in.operands[1].bytes = 2;  // As Intel's does. AMD's reads four.
      return ChooseExtend<true>(in);
    case ZYDIS_MNEMONIC_LEA:
      return BySize(in.operands[0].bytes, []<typename T>() -> Handler { return LoadAddress<T>; });
    case ZYDIS_MNEMONIC_CMOVB ... ZYDIS_MNEMONIC_CMOVZ:
      in.variant = encoding.opcode % 16;
      return COPPICE_X86_INSTANCE(MoveIf, in.operands[1]);
    case ZYDIS_MNEMONIC_SETB ... ZYDIS_MNEMONIC_SETS:
    case ZYDIS_MNEMONIC_SETZ:
      in.variant = encoding.opcode % 16;
      return IsMemory(in.operands[0]) ? SetIf<Form::kMemory> : SetIf<Form::kRegister>;
    case ZYDIS_MNEMONIC_XCHG: return COPPICE_X86_INSTANCE(Exchange, in.operands[0]);
    case ZYDIS_MNEMONIC_MOVBE: return MoveSwappingBytes;
    case ZYDIS_MNEMONIC_BSWAP: return SwapBytes;
    case ZYDIS_MNEMONIC_CBW: return WidenAccumulator<uint8_t, uint16_t>;
    case ZYDIS_MNEMONIC_CWDE: return WidenAccumulator<uint16_t, uint32_t>;
    case ZYDIS_MNEMONIC_CDQE: return WidenAccumulator<uint32_t, uint64_t>;
    case ZYDIS_MNEMONIC_CWD: return SpreadSign<uint16_t>;
    case ZYDIS_MNEMONIC_CDQ: return SpreadSign<uint32_t>;
    case ZYDIS_MNEMONIC_CQO: return SpreadSign<uint64_t>;
    case ZYDIS_MNEMONIC_XLAT: return LookUpByte;
    case ZYDIS_MNEMONIC_LAHF: return FlagsToAh;
    case ZYDIS_MNEMONIC_SAHF: return AhToFlags;
    case ZYDIS_MNEMONIC_CLC: return AssignFlag<kCarryFlag, false>;
    case ZYDIS_MNEMONIC_STC: return AssignFlag<kCarryFlag, true>;
    case ZYDIS_MNEMONIC_CLD: return AssignFlag<kDirectionFlag, false>;
    case ZYDIS_MNEMONIC_STD: return AssignFlag<kDirectionFlag, true>;
    case ZYDIS_MNEMONIC_CMC: return InvertCarry;
    case ZYDIS_MNEMONIC_CLFLUSH: return FlushLine;
    case ZYDIS_MNEMONIC_PAUSE: return [](Cpu& cpu, const Instruction&) { return cpu.Pause(); };
    case ZYDIS_MNEMONIC_LFENCE:
    case ZYDIS_MNEMONIC_MFENCE:
    case ZYDIS_MNEMONIC_NOP:
    case ZYDIS_MNEMONIC_PREFETCH:
    case ZYDIS_MNEMONIC_PREFETCHNTA:
    case ZYDIS_MNEMONIC_PREFETCHT0:
    case ZYDIS_MNEMONIC_PREFETCHT1:
    case ZYDIS_MNEMONIC_PREFETCHT2:
    case ZYDIS_MNEMONIC_PREFETCHW:
    case ZYDIS_MNEMONIC_PREFETCHWT1:
    case ZYDIS_MNEMONIC_SFENCE: return DoNothing;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
