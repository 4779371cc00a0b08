// Moves, arithmetic and exchanges. CPUs take turns, so a lock prefix is dropped.

#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {
namespace {

constexpr uint16_t kAllFlags = kStatusFlags;
// The logical operations clear CF and OF, and AF is undefined.
constexpr uint16_t kLogicFlags = kSignFlag | kZeroFlag | kParityFlag | kCarryFlag;
constexpr uint16_t kProductFlags = kCarryFlag | kOverflowFlag;

// Operands that may be memory.
constexpr uint8_t kFirst = 1, kSecond = 2, kThird = 4, kEither = kFirst | kSecond;

}  // namespace

bool Emitter::EmitInteger(const Placed& in) {
  constexpr FlagUse kArithmetic = {0, kAllFlags, kAllFlags};
  constexpr uint16_t kAllButCarry = kAllFlags & ~kCarryFlag;
  const Reg64 accumulator = *HomeOf(kRax);
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MOV:
    case ZYDIS_MNEMONIC_MOVNTI: return EmitMove(in);
    case ZYDIS_MNEMONIC_MOVSXD:
      return in.operands[0].bytes == 8 && EmitAsItIs(in, {kWrite, kSecond});
    case ZYDIS_MNEMONIC_MOVSX:
    case ZYDIS_MNEMONIC_MOVZX: return EmitAsItIs(in, {kWrite, kSecond});
    case ZYDIS_MNEMONIC_MOVBE: return EmitAsItIs(in, {kWrite});
    case ZYDIS_MNEMONIC_BSWAP: return in.operands[0].bytes >= 4 && EmitAsItIs(in, {});
    case ZYDIS_MNEMONIC_LEA: return EmitLoadAddress(in);
    case ZYDIS_MNEMONIC_CMOVB ... ZYDIS_MNEMONIC_CMOVZ:
      return EmitAsItIs(in, {kModify, kSecond, {FlagsOf(in.variant)}});
    case ZYDIS_MNEMONIC_SETB ... ZYDIS_MNEMONIC_SETS:
    case ZYDIS_MNEMONIC_SETZ: return EmitAsItIs(in, {kWrite, kFirst, {FlagsOf(in.variant)}});
    case ZYDIS_MNEMONIC_CWDE: movsx(accumulator.cvt32(), accumulator.cvt16()); break;
    case ZYDIS_MNEMONIC_CDQE: movsxd(accumulator, accumulator.cvt32()); break;
    case ZYDIS_MNEMONIC_CDQ:
    case ZYDIS_MNEMONIC_CQO:
      SpreadSign(in.operand_bytes, rdx);
      NoteWritten(kRdx);
      return true;

    case ZYDIS_MNEMONIC_ADD:
    case ZYDIS_MNEMONIC_NEG:
    case ZYDIS_MNEMONIC_SUB: return EmitAsItIs(in, {kModify, kEither, kArithmetic});
    case ZYDIS_MNEMONIC_CMP: return EmitAsItIs(in, {kRead, kEither, kArithmetic});
    case ZYDIS_MNEMONIC_ADC:
    case ZYDIS_MNEMONIC_SBB:
      return EmitAsItIs(in, {kModify, kEither, {kCarryFlag, kAllFlags, kAllFlags}});
    case ZYDIS_MNEMONIC_DEC:
    case ZYDIS_MNEMONIC_INC:
      return EmitAsItIs(in, {kModify, kFirst, {0, kAllButCarry, kAllButCarry}});
    case ZYDIS_MNEMONIC_NOT: return EmitAsItIs(in, {kModify, kFirst});
    case ZYDIS_MNEMONIC_AND:
    case ZYDIS_MNEMONIC_OR:
    case ZYDIS_MNEMONIC_TEST:
    case ZYDIS_MNEMONIC_XOR: return EmitLogic(in);

    case ZYDIS_MNEMONIC_IMUL:
    case ZYDIS_MNEMONIC_MUL: return EmitMultiply(in);
    case ZYDIS_MNEMONIC_MULX: return EmitAsItIs(in, {kWrite, kThird, {}, kWrite});
    case ZYDIS_MNEMONIC_DIV:
    case ZYDIS_MNEMONIC_IDIV: return EmitDivide(in);

    case ZYDIS_MNEMONIC_XCHG: return EmitExchange(in);
    case ZYDIS_MNEMONIC_XADD: return EmitAsItIs(in, {kModify, kFirst, kArithmetic, kModify});
    case ZYDIS_MNEMONIC_CMPXCHG: return EmitCompareExchange(in);
    case ZYDIS_MNEMONIC_CMPXCHG16B: return EmitCompareExchangePair(in);

    case ZYDIS_MNEMONIC_LFENCE:
    case ZYDIS_MNEMONIC_MFENCE:
    case ZYDIS_MNEMONIC_NOP:
    case ZYDIS_MNEMONIC_PREFETCH ... ZYDIS_MNEMONIC_PREFETCHWT1:
    case ZYDIS_MNEMONIC_SFENCE: return true;
    default: return false;
  }
  NoteWritten(kRax);
  return true;
}

bool Emitter::EmitMove(const Placed& in) {
  for (const Operand& operand : in.operands) {
    if (operand.kind >= Kind::kSegment) return false;
  }
  Instruction move = in;
  move.mnemonic = ZYDIS_MNEMONIC_MOV;
  Operand& to = move.operands[0];
  uint8_t may_be_memory = kEither;
  if (in.operands[1].kind == Kind::kImmediate && to.kind == Kind::kGeneral && to.bytes >= 4) {
    if (to.bytes == 4 && !HomeOf(to.number)) move.immediate = uint32_t(in.immediate), to.bytes = 8;
    if (int64_t(move.immediate) != int32_t(move.immediate)) may_be_memory = 0;
  }
  return EmitAsItIs(move, {kWrite, may_be_memory});
}

bool Emitter::EmitLoadAddress(const Placed& in) {
  const Operand to = in.operands[0];
  if (to.bytes < 4) return false;
  const Reg64 result = HomeOf(to.number).value_or(scratch);
  EffectiveAddress(result.changeBit(8 * to.bytes), 0, scratch, pointer);
  Set(to.number, result);
  return true;
}

// The two commonest have a twin in arithmetic, which defines AF too.
bool Emitter::EmitLogic(const Placed& in) {
  const bool tests = in.mnemonic == ZYDIS_MNEMONIC_TEST;
  const Use first = tests ? kRead : kModify;
  if (in.operands[0] != in.operands[1] || !(tests || in.mnemonic == ZYDIS_MNEMONIC_XOR))
    return EmitAsItIs(in, {first, tests ? kFirst : kEither, {0, kAllFlags, kLogicFlags}});
  Instruction twin = in;
  twin.mnemonic = tests ? ZYDIS_MNEMONIC_CMP : ZYDIS_MNEMONIC_SUB;
  if (tests) twin.operands[1] = {Kind::kImmediate};
  return EmitAsItIs(twin, {first, kFirst, {0, kAllFlags, kAllFlags}});
}

// The host's xchg would lock the bus.
bool Emitter::EmitExchange(const Placed& in) {
  if (in.operands[0].kind != Kind::kMemory) return EmitAsItIs(in, {kModify, 0, {}, kModify});
  const Operand other = in.operands[1];
  const std::optional<Reg64> home = HomeOf(other.number);
  if (other.kind != Kind::kGeneral || other.number == kRsp || (!home && other.bytes < 4))
    return false;
  const Address memory = ptr[Locate(Access::kWrite, other.bytes).exp()];
  const Reg old = scratch.changeBit(8 * other.bytes);
  mov(old, memory);
  if (home) {
    mov(memory, home->changeBit(8 * other.bytes));
    mov(home->changeBit(8 * other.bytes), old);
  } else {
    push(scratch);
    mov(scratch, Slot(other.number));
    mov(memory, old);
    pop(Slot(other.number));
  }
  NoteWritten(other.number);
  return true;
}

bool Emitter::EmitCompareExchange(const Placed& in) {
  const Operand desired = in.operands[1];
  if (in.operands[0].kind != Kind::kMemory || desired.kind != Kind::kGeneral) return false;
  const Address memory = ptr[Locate(Access::kWrite, desired.bytes).exp()];
  const Reg64 accumulator = *HomeOf(kRax), value = Get(desired.number, scratch);
  mov(rax, accumulator);
  cmpxchg(memory, value.changeBit(8 * desired.bytes));
  cmovne(accumulator, rax);
  AfterUsing({0, kAllFlags, kAllFlags});
  NoteWritten(kRax);
  return true;
}

bool Emitter::EmitCompareExchangePair(const Placed& in) {
  const Xbyak::RegExp memory = LocateOperand(in, Access::kWrite, 16)->exp();
  const Reg64 low = *HomeOf(kRax);
  Xbyak::Label differs, done;
  cmp(low, qword[memory]);
  jne(differs);
  cmp(rdx, qword[memory + 8]);
  jne(differs);
  mov(qword[memory], *HomeOf(kRbx));
  mov(qword[memory + 8], rcx);
  or_(eax, InAx(kZeroFlag));
  jmp(done);
  L(differs);
  mov(low, qword[memory]);
  mov(rdx, qword[memory + 8]);
  and_(eax, ~uint32_t{InAx(kZeroFlag)});
  L(done);
  NoteWritten(kRax);
  NoteWritten(kRdx);
  return true;
}

bool Emitter::EmitMultiply(const Placed& in) {
  constexpr FlagUse kFlags = {0, kAllFlags, kProductFlags};
  if (in.operands[1].kind != Kind::kNone)
    return EmitAsItIs(in, {in.operands[2].kind == Kind::kNone ? kModify : kWrite, kSecond, kFlags});
  if (in.operands[0].bytes < 4) return false;
  const Reg factor = Read(in, 0).changeBit(8 * in.operands[0].bytes);
  mov(rax, *HomeOf(kRax));
  in.mnemonic == ZYDIS_MNEMONIC_MUL ? mul(factor) : imul(factor);
  Set(kRax, rax);
  NoteWritten(kRdx);
  AfterUsing(kFlags);
  return true;
}

// The guards leave to a step every case in which the host's division could fault.
bool Emitter::EmitDivide(const Placed& in) {
  const unsigned bytes = in.operands[0].bytes;
  if (bytes < 4) return false;
  SettleForGuard();
  const Reg64 divisor = Read(in, 0);
  const auto sized = [bytes](const Reg64& reg) { return reg.changeBit(8 * bytes); };
  UsePointer();
  if (in.mnemonic == ZYDIS_MNEMONIC_DIV) {
    cmp(sized(rdx), sized(divisor));
    StepIf(Condition::kAboveOrEqual);
  } else {
    lea(pointer, ptr[divisor + 1]);
    cmp(sized(pointer), 1);
    StepIf(Condition::kBelowOrEqual);
    mov(pointer, *HomeOf(kRax));
    sar(sized(pointer), 8 * bytes - 1);
    cmp(sized(pointer), sized(rdx));
    StepIf(Condition::kNotEqual);
  }
  mov(rax, *HomeOf(kRax));
  in.mnemonic == ZYDIS_MNEMONIC_DIV ? div(sized(divisor)) : idiv(sized(divisor));
  Set(kRax, rax);
  NoteWritten(kRdx);
  xor_(eax, eax);
  return true;
}

// Of the guest's rax. It leaves the flags alone.
void Emitter::SpreadSign(unsigned bytes, const Reg64& to) {
  mov(scratch.cvt32(), 8 * bytes - 1);
  const Reg64 from = *HomeOf(kRax);
  bytes == 8 ? sarx(to, from, scratch) : sarx(to.cvt32(), from.cvt32(), scratch.cvt32());
}

}  // namespace coppice::x86::translator
