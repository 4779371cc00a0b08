// Multiplication and division.

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

// Wide enough for the product of two T.
template <typename T>
using Wide = std::conditional_t<sizeof(T) == 8, unsigned __int128, uint64_t>;

template <bool kSigned, typename T>
Wide<T> Widen(T value) {
  return kSigned ? Wide<T>(Signed(value)) : Wide<T>(value);
}

template <bool kSigned, typename T>
Wide<T> Product(T a, T b, uint64_t& rflags) {
  const Wide<T> product = Widen<kSigned>(a) * Widen<kSigned>(b);
  SetFlags(rflags, FlagIf(product != Widen<kSigned>(T(product)), kCarryFlag | kOverflowFlag));
  return product;
}

// Where a product's or a dividend's upper half is.
template <typename T>
inline constexpr Operand kUpperHalf = sizeof(T) == 1 ? Operand{Operand::Kind::kHighByte, kRax}
                                                     : Operand{Operand::Kind::kGeneral, kRdx};

template <typename T, Form kForm, bool kSigned>
Flow MultiplyAccumulator(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  T factor;
  if (!Get<kForm>(cpu, in, 0, factor)) return Flow::kFault;
  const Wide<T> product = Product<kSigned>(T(state.gpr[kRax]), factor, state.rflags);
  Assign(state.gpr[kRax], T(product));
  SetRegister(cpu, kUpperHalf<T>, T(product >> kBits<T>));
  return Flow::kNext;
}

template <typename T, Form kForm>
Flow MultiplyTruncating(Cpu& cpu, const Instruction& in) {
  T a;
  if (!Get<kForm>(cpu, in, 1, a)) return Flow::kFault;
  const bool constant = in.operands[2].kind == Operand::Kind::kImmediate;
  const T b = constant ? T(in.immediate) : GetRegister<T>(cpu, in.operands[0]);
  SetRegister(cpu, in.operands[0], T(Product<true>(a, b, cpu.state().rflags)));
  return Flow::kNext;
}

template <typename T, Form kForm>
Flow MultiplyWithoutFlags(Cpu& cpu, const Instruction& in) {
  T factor;
  if (!Get<kForm>(cpu, in, 2, factor)) return Flow::kFault;
  const Wide<T> product = Wide<T>(factor) * T(cpu.state().gpr[kRdx]);
  SetRegister(cpu, in.operands[1], T(product));
  SetRegister(cpu, in.operands[0], T(product >> kBits<T>));
  return Flow::kNext;
}

// It divides magnitudes, so that no operands can make the host's division fault.
template <typename T, Form kForm, bool kSigned>
Flow Divide(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  T divisor;
  if (!Get<kForm>(cpu, in, 0, divisor)) return Flow::kFault;
  if (divisor == 0) return cpu.Raise(Exception::kDivideError);
  const T upper = GetRegister<T>(cpu, kUpperHalf<T>);
  Wide<T> dividend = Widen<kSigned>(upper) << kBits<T> | T(state.gpr[kRax]);
  const bool negative_dividend = kSigned && TopBit(upper);
  const bool negative_divisor = kSigned && TopBit(divisor);
  const bool negative = negative_dividend != negative_divisor;
  if (negative_dividend) dividend = -dividend;
  if (negative_divisor) divisor = -divisor;

  const Wide<T> quotient = dividend / divisor, remainder = dividend % divisor;
  const T largest = (T(-1) >> (kSigned ? 1 : 0)) + negative;
  if (quotient > largest) return cpu.Raise(Exception::kDivideError);
  Assign(state.gpr[kRax], T(negative ? -quotient : quotient));
  SetRegister(cpu, kUpperHalf<T>, T(negative_dividend ? -remainder : remainder));
  SetFlags(state.rflags, 0);
  return Flow::kNext;
}

}  // namespace

Handler ChooseMultiply(Instruction& in, const Encoding&) {
  const Operand first = in.operands[0];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MUL: return COPPICE_X86_INSTANCE(MultiplyAccumulator, first, false);
    case ZYDIS_MNEMONIC_IMUL:
      return in.operands[1].kind == Operand::Kind::kNone
                 ? COPPICE_X86_INSTANCE(MultiplyAccumulator, first, true)
                 : COPPICE_X86_INSTANCE(MultiplyTruncating, in.operands[1]);
    case ZYDIS_MNEMONIC_MULX: return COPPICE_X86_INSTANCE(MultiplyWithoutFlags, in.operands[2]);
    case ZYDIS_MNEMONIC_DIV: return COPPICE_X86_INSTANCE(Divide, first, false);
    case ZYDIS_MNEMONIC_IDIV: return COPPICE_X86_INSTANCE(Divide, first, true);
    default: return nullptr;
  }
}

}  // namespace coppice::x86
