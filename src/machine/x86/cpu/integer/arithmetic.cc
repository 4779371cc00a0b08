// Addition, subtraction, logic and comparison, with the exchanges that use them.

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

enum class Operation { kAdd, kAdc, kSub, kSbb, kAnd, kOr, kXor };
using enum Operation;

template <Operation kOperation, typename T>
[[gnu::always_inline]] inline T Apply(T a, T b, uint64_t& rflags) {
  const T carry = kOperation == kAdc || kOperation == kSbb ? rflags & kCarryFlag : 0;
  T result;
  if constexpr (kOperation == kAdd || kOperation == kAdc) {
    result = a + b + carry;
    SetFlags(rflags, SumFlags(a, b, result));
  } else if constexpr (kOperation == kSub || kOperation == kSbb) {
    result = a - b - carry;
    SetFlags(rflags, DifferenceFlags(a, b, result));
  } else {
    result = kOperation == kAnd ? a & b : kOperation == kOr ? a | b : a ^ b;
    SetFlags(rflags, ResultFlags(result));
  }
  return result;
}

template <typename T, Form kTo, Form kFrom, Operation kOperation>
Flow Binary(Cpu& cpu, const Instruction& in) {
  T b;
  return NextIf(Get<kFrom>(cpu, in, 1, b) && Modify<T, kTo>(cpu, in, [b](T a, uint64_t& rflags) {
                  return Apply<kOperation>(a, b, rflags);
                }));
}

template <typename T, Form kFirst, Form kSecond, Operation kOperation>
Flow Compare(Cpu& cpu, const Instruction& in) {
  T a, b;
  if (!Get<kFirst>(cpu, in, 0, a) || !Get<kSecond>(cpu, in, 1, b)) return Flow::kFault;
  Apply<kOperation>(a, b, cpu.state().rflags);
  return Flow::kNext;
}

template <typename T, Form kForm, Operation kOperation>
Flow StepByOne(Cpu& cpu, const Instruction& in) {
  return NextIf(Modify<T, kForm>(cpu, in, [](T value, uint64_t& rflags) {
    const uint64_t before = rflags;
    value = Apply<kOperation>(value, T{1}, rflags);
    SetFlags(rflags, before, kCarryFlag);
    return value;
  }));
}

template <typename T, Form kForm>
Flow Negate(Cpu& cpu, const Instruction& in) {
  return NextIf(Modify<T, kForm>(
      cpu, in, [](T value, uint64_t& rflags) { return Apply<kSub>(T{0}, value, rflags); }));
}

template <typename T, Form kForm>
Flow Invert(Cpu& cpu, const Instruction& in) {
  return NextIf(Modify<T, kForm>(cpu, in, [](T value, uint64_t&) { return T(~value); }));
}

template <typename T, Form kForm>
Flow ExchangeAndAdd(Cpu& cpu, const Instruction& in) {
  const T addend = GetRegister<T>(cpu, in.operands[1]);
  T old = 0;
  const auto add = [&](T value, uint64_t& rflags) {
    return Apply<kAdd>(old = value, addend, rflags);
  };
  if (!Modify<T, kForm>(cpu, in, add)) return Flow::kFault;
  if (in.operands[0] != in.operands[1]) SetRegister(cpu, in.operands[1], old);
  return Flow::kNext;
}

// If the values differ, memory is written back as it was, but a register is not written.
template <typename T, Form kForm>
Flow CompareAndExchange(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  const T expected = state.gpr[kRax];
  const T desired = GetRegister<T>(cpu, in.operands[1]);
  T old = 0;
  if constexpr (kForm == Form::kMemory) {
    const auto swap = [&](T value, uint64_t&) {
      return (old = value) == expected ? desired : value;
    };
    if (!Modify<T, kForm>(cpu, in, swap)) return Flow::kFault;
  } else {
    old = GetRegister<T>(cpu, in.operands[0]);
    if (old == expected) SetRegister(cpu, in.operands[0], desired);
  }
  Apply<kSub>(expected, old, state.rflags);
  if (old != expected) Assign(state.gpr[kRax], old);
  return Flow::kNext;
}

template <typename Half>
Flow CompareAndExchangePair(Cpu& cpu, const Instruction& in) {
  using Pair = std::array<Half, 2>;
  if (sizeof(Pair) == 16 && cpu.Address(in) % 16 != 0)
    return cpu.Raise(Exception::kGeneralProtection);
  uint64_t* gpr = cpu.state().gpr;
  const Pair expected = {Half(gpr[kRax]), Half(gpr[kRdx])};
  Pair old = {};
  const auto swap = [&](Pair value, uint64_t& rflags) {
    old = value;
    SetFlags(rflags, FlagIf(old == expected, kZeroFlag), kZeroFlag);
    return old == expected ? Pair{Half(gpr[kRbx]), Half(gpr[kRcx])} : old;
  };
  if (!Modify<Pair, Form::kMemory>(cpu, in, swap)) return Flow::kFault;
  if (old != expected) {
    gpr[kRax] = old[0];
    gpr[kRdx] = old[1];
  }
  return Flow::kNext;
}

template <Operation kOperation>
Handler ChooseBinary(const Instruction& in) {
  return BySizeAndForms(in, []<typename T, Form kTo, Form kFrom>() -> Handler {
    return Binary<T, kTo, kFrom, kOperation>;
  });
}

template <Operation kOperation>
Handler ChooseCompare(const Instruction& in) {
  return BySizeAndForms(in, []<typename T, Form kFirst, Form kSecond>() -> Handler {
    return Compare<T, kFirst, kSecond, kOperation>;
  });
}

}  // namespace

Handler ChooseArithmetic(Instruction& in, const Encoding&) {
  const Operand to = in.operands[0];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_ADD: return ChooseBinary<kAdd>(in);
    case ZYDIS_MNEMONIC_ADC: return ChooseBinary<kAdc>(in);
    case ZYDIS_MNEMONIC_SUB: return ChooseBinary<kSub>(in);
    case ZYDIS_MNEMONIC_SBB: return ChooseBinary<kSbb>(in);
    case ZYDIS_MNEMONIC_AND: return ChooseBinary<kAnd>(in);
    case ZYDIS_MNEMONIC_OR: return ChooseBinary<kOr>(in);
    case ZYDIS_MNEMONIC_XOR: return ChooseBinary<kXor>(in);
    case ZYDIS_MNEMONIC_CMP: return ChooseCompare<kSub>(in);
    case ZYDIS_MNEMONIC_TEST: return ChooseCompare<kAnd>(in);
    case ZYDIS_MNEMONIC_INC: return COPPICE_X86_INSTANCE(StepByOne, to, kAdd);
    case ZYDIS_MNEMONIC_DEC: return COPPICE_X86_INSTANCE(StepByOne, to, kSub);
    case ZYDIS_MNEMONIC_NEG: return COPPICE_X86_INSTANCE(Negate, to);
    case ZYDIS_MNEMONIC_NOT: return COPPICE_X86_INSTANCE(Invert, to);
    case ZYDIS_MNEMONIC_XADD: return COPPICE_X86_INSTANCE(ExchangeAndAdd, to);
    case ZYDIS_MNEMONIC_CMPXCHG: return COPPICE_X86_INSTANCE(CompareAndExchange, to);
    case ZYDIS_MNEMONIC_CMPXCHG8B: return CompareAndExchangePair<uint32_t>;
    case ZYDIS_MNEMONIC_CMPXCHG16B: return CompareAndExchangePair<uint64_t>;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
