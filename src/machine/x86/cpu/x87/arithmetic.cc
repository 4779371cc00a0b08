// The x87 instructions whose results the manuals define, which the host runs. A condition code that
// they leave undefined stays as it was: libraries pop the stack between fprem and fnstsw.

#include <algorithm>
#include <bit>
#include <cmath>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"
#include "machine/x86/cpu/x87/host.h"

namespace coppice::x86 {
namespace {

using namespace x87;

// Runs the instruction, after loading its memory operand if it has one.
bool LoadAndRun(Cpu& cpu, const Instruction& in, HostResult& result) {
  if (!CheckReady(cpu)) return false;
  MemoryOperand operand = {};
  if (IsMemory(in.operands[0]) &&
      !cpu.Read(cpu.Address(in), std::span(operand).first(in.operands[0].bytes), in.segment)) {
    return false;
  }
  cpu.StallOnly();
  result = RunOnHost(in.variant, cpu.state().x87, &operand);
  return true;
}

Flow Compute(Cpu& cpu, const Instruction& in) {
  HostResult result;
  if (!LoadAndRun(cpu, in, result)) return Flow::kFault;
  SetStatus(cpu.state().x87, result.condition_codes, kC1);
  return Flow::kNext;
}

// A digit above 9 counts at its face value.
Flow LoadDecimal(Cpu& cpu, const Instruction& in) {
  std::array<uint8_t, kFloat80Bytes> digits;
  if (!CheckReady(cpu) || !cpu.Load(cpu.Address(in), digits, in.segment)) return Flow::kFault;
  X87State& unit = cpu.state().x87;
  const bool overflows = IsOccupied(unit, 7);
  if (overflows) {
    AddExceptions(unit, kInvalid | kStackFault);
    if (!Unmasked(unit, kInvalid)) Push(unit, kIndefinite);
  } else {
    uint64_t magnitude = 0;
    for (int i = 8; i >= 0; --i) magnitude = magnitude * 100 + digits[i] / 16 * 10 + digits[i] % 16;
    const long double value =
        std::copysign(static_cast<long double>(magnitude), TopBit(digits[9]) ? -1.0L : 1.0L);
    Push(unit, LoadFloat80(&value));
  }
  SetStatus(unit, overflows ? kC1 : 0, kC1);
  return Flow::kNext;
}

// C1 is the sign, even of an empty register.
Flow Examine(Cpu& cpu, const Instruction& in) {
  HostResult result;
  if (!LoadAndRun(cpu, in, result)) return Flow::kFault;
  X87State& unit = cpu.state().x87;
  SetStatus(unit, result.condition_codes, kConditionCodes);
  SetStatus(unit, Stack(unit, 0).sign_and_exponent & kSign ? kC1 : 0, kC1);
  return Flow::kNext;
}

// An invalid comparison is unordered, even if the exception is unmasked.
Flow Compare(Cpu& cpu, const Instruction& in) {
  HostResult result;
  if (!LoadAndRun(cpu, in, result)) return Flow::kFault;
  const uint16_t codes = result.exceptions & kInvalid ? kConditionCodes : result.condition_codes;
  SetStatus(cpu.state().x87, codes & ~kC1, kConditionCodes);
  return Flow::kNext;
}

Flow CompareIntoFlags(Cpu& cpu, const Instruction& in) {
  constexpr uint64_t kUnordered = kZeroFlag | kParityFlag | kCarryFlag;
  HostResult result;
  if (!LoadAndRun(cpu, in, result)) return Flow::kFault;
  SetFlags(cpu.state().rflags,
           result.exceptions & kInvalid ? kUnordered : result.flags & kUnordered);
  SetStatus(cpu.state().x87, 0, kC1);
  return Flow::kNext;
}

Flow StoreToMemory(Cpu& cpu, const Instruction& in) {
  if (!CheckReady(cpu)) return Flow::kFault;
  X87State unit = cpu.state().x87;
  MemoryOperand operand = {};
  cpu.StallOnly();
  const HostResult result = RunOnHost(in.variant, unit, &operand);
  const bool stores = !Unmasked(unit, result.exceptions & ~kInexact);
  if (stores &&
      !cpu.Write(cpu.Address(in), std::span(operand).first(in.operands[0].bytes), in.segment)) {
    return Flow::kFault;
  }
  SetStatus(unit, result.condition_codes, kC1);
  cpu.state().x87 = unit;
  return Flow::kNext;
}

template <uint64_t kAnyOfFlags, bool kWanted>
Flow MoveIf(Cpu& cpu, const Instruction& in) {
  if (!CheckReady(cpu)) return Flow::kFault;
  X87State& unit = cpu.state().x87;
  const unsigned source = in.variant % 8;
  if (!IsOccupied(unit, 0) || !IsOccupied(unit, source)) {
    AddExceptions(unit, kInvalid | kStackFault);
    if (!Unmasked(unit, kInvalid)) Fill(unit, 0, kIndefinite);
  } else if (bool(cpu.state().rflags & kAnyOfFlags) == kWanted) {
    Stack(unit, 0) = Stack(unit, source);
  }
  SetStatus(unit, 0, kC1);
  return Flow::kNext;
}

bool IsFiniteAndNotZero(Float80 value) { return IsNormal(value) || IsDenormal(value); }

int NormalizedExponent(Float80 value) {
  return std::max(Exponent(value), 1) - std::countl_zero(value.significand);
}

// With exponents 64 or more apart, the manuals let a partial remainder close the gap by any number
// of bits from 32 to 63. Here it is 32 + gap % 32: the host finds the whole remainder by a divisor
// that is scaled up to that distance.
Flow Remainder(Cpu& cpu, const Instruction& in) {
  if (!CheckReady(cpu)) return Flow::kFault;
  X87State& unit = cpu.state().x87;
  const Float80 dividend = Stack(unit, 0), divisor = Stack(unit, 1);
  const int gap = NormalizedExponent(dividend) - NormalizedExponent(divisor);
  const bool ordinary = IsOccupied(unit, 0) && IsOccupied(unit, 1) &&
                        IsFiniteAndNotZero(dividend) && IsFiniteAndNotZero(divisor);
  const uint16_t denormal = IsDenormal(dividend) || IsDenormal(divisor) ? kDenormal : 0;
  cpu.StallOnly(2 * Cpu::kSlowCycles);
  uint16_t codes = 0;
  if (!ordinary || Unmasked(unit, denormal)) {
    RunOnHost(in.variant, unit);
  } else if (gap < 64) {
    codes = RunOnHost(in.variant, unit).condition_codes;
  } else {
    Stack(unit, 1) = {divisor.significand << std::countl_zero(divisor.significand),
                      uint64_t(kExponentBias - 32 - gap % 32)};
    // The dividend is normal, being so much larger. It is scaled to 1, to keep the divisor in
    // range.
    const int scale = Exponent(dividend) - kExponentBias;
    Stack(unit, 0).sign_and_exponent -= scale;
    RunOnHost(Opcode(0xd9, 0xf8), unit);  // fprem
    const long double power = scale;
    Stack(unit, 1) = LoadFloat80(&power);
    RunOnHost(Opcode(0xd9, 0xfd), unit);  // fscale
    Stack(unit, 1) = divisor;
    AddExceptions(unit, denormal);
    codes = kC2;
  }
  SetStatus(unit, codes, kConditionCodes);
  return Flow::kNext;
}

Handler Choose(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_FABS:
    case ZYDIS_MNEMONIC_FADD:
    case ZYDIS_MNEMONIC_FADDP:

    case ZYDIS_MNEMONIC_FCHS:
    case ZYDIS_MNEMONIC_FDECSTP:
    case ZYDIS_MNEMONIC_FDIV:
    case ZYDIS_MNEMONIC_FDIVP:
    case ZYDIS_MNEMONIC_FDIVR:
    case ZYDIS_MNEMONIC_FDIVRP:
    case ZYDIS_MNEMONIC_FIADD:
    case ZYDIS_MNEMONIC_FIDIV:
    case ZYDIS_MNEMONIC_FIDIVR:
    case ZYDIS_MNEMONIC_FILD:
    case ZYDIS_MNEMONIC_FIMUL:
    case ZYDIS_MNEMONIC_FINCSTP:
    case ZYDIS_MNEMONIC_FISUB:
    case ZYDIS_MNEMONIC_FISUBR:
    case ZYDIS_MNEMONIC_FLD:
    case ZYDIS_MNEMONIC_FLD1:
    case ZYDIS_MNEMONIC_FLDL2E:
    case ZYDIS_MNEMONIC_FLDL2T:
    case ZYDIS_MNEMONIC_FLDLG2:
    case ZYDIS_MNEMONIC_FLDLN2:
    case ZYDIS_MNEMONIC_FLDPI:
    case ZYDIS_MNEMONIC_FLDZ:
    case ZYDIS_MNEMONIC_FMUL:
    case ZYDIS_MNEMONIC_FMULP:
    case ZYDIS_MNEMONIC_FRNDINT:
    case ZYDIS_MNEMONIC_FSCALE:
    case ZYDIS_MNEMONIC_FSQRT:
    case ZYDIS_MNEMONIC_FSTPNCE:
    case ZYDIS_MNEMONIC_FSUB:
    case ZYDIS_MNEMONIC_FSUBP:
    case ZYDIS_MNEMONIC_FSUBR:
    case ZYDIS_MNEMONIC_FSUBRP:
    case ZYDIS_MNEMONIC_FXCH:
    case ZYDIS_MNEMONIC_FXTRACT: return Compute;
    case ZYDIS_MNEMONIC_FXAM: return Examine;
    case ZYDIS_MNEMONIC_FBLD: return LoadDecimal;
    case ZYDIS_MNEMONIC_FBSTP:
    case ZYDIS_MNEMONIC_FIST:
    case ZYDIS_MNEMONIC_FISTP:
    case ZYDIS_MNEMONIC_FISTTP:
    case ZYDIS_MNEMONIC_FST:
    case ZYDIS_MNEMONIC_FSTP: return IsMemory(in.operands[0]) ? StoreToMemory : Compute;
    case ZYDIS_MNEMONIC_FCOM:
    case ZYDIS_MNEMONIC_FCOMP:
    case ZYDIS_MNEMONIC_FCOMPP:
    case ZYDIS_MNEMONIC_FICOM:
    case ZYDIS_MNEMONIC_FICOMP:
    case ZYDIS_MNEMONIC_FTST:
    case ZYDIS_MNEMONIC_FUCOM:
    case ZYDIS_MNEMONIC_FUCOMP:
    case ZYDIS_MNEMONIC_FUCOMPP: return Compare;
    case ZYDIS_MNEMONIC_FCOMI:
    case ZYDIS_MNEMONIC_FCOMIP:
    case ZYDIS_MNEMONIC_FUCOMI:
    case ZYDIS_MNEMONIC_FUCOMIP: return CompareIntoFlags;
    case ZYDIS_MNEMONIC_FCMOVB: return MoveIf<kCarryFlag, true>;
    case ZYDIS_MNEMONIC_FCMOVNB: return MoveIf<kCarryFlag, false>;
    case ZYDIS_MNEMONIC_FCMOVE: return MoveIf<kZeroFlag, true>;
    case ZYDIS_MNEMONIC_FCMOVNE: return MoveIf<kZeroFlag, false>;
    case ZYDIS_MNEMONIC_FCMOVBE: return MoveIf<kCarryFlag | kZeroFlag, true>;
    case ZYDIS_MNEMONIC_FCMOVNBE: return MoveIf<kCarryFlag | kZeroFlag, false>;
    case ZYDIS_MNEMONIC_FCMOVU: return MoveIf<kParityFlag, true>;
    case ZYDIS_MNEMONIC_FCMOVNU: return MoveIf<kParityFlag, false>;
    case ZYDIS_MNEMONIC_FPREM:
    case ZYDIS_MNEMONIC_FPREM1: return Remainder;
    default: return nullptr;
  }
}

}  // namespace

Handler ChooseX87Arithmetic(Instruction& in, const Encoding& encoding) {
  const Handler handler = Choose(in);
  if (handler == nullptr) return nullptr;
  // No manual says how fstpnce differs from fstp, so it does not.
  in.variant =
      Opcode(in.mnemonic == ZYDIS_MNEMONIC_FSTPNCE ? 0xdd : encoding.opcode, encoding.modrm);
  return handler;
}

}  // namespace coppice::x86
