// Integer arithmetic.

#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using isa::Op;
using isa::Word;

// Whether an instruction has no guard and leaves rdx alone, so that it may come between accesses
// that share one look in the TLB.
bool Emitter::UsesOnlyRax(Op op) {
  using enum Op;
  switch (op) {
    case kAdd:
    case kSub:
    case kXor:
    case kOr:
    case kAnd:
    case kAddw:
    case kSubw:
    case kSlt:
    case kSltu:
    case kAddi:
    case kXori:
    case kOri:
    case kAndi:
    case kSlli:
    case kSrli:
    case kSrai:
    case kAddiw:
    case kSlliw:
    case kSrliw:
    case kSraiw:
    case kLui:
    case kAuipc:
    case kFence: return true;
    default: return IsBranch(op);
  }
}

bool Emitter::EmitInteger(const Instruction& instruction) {
  const Op op = instruction.op;
  const Word word = instruction.word;
  const bool computes = op < Op::kBeq || op == Op::kLui || op == Op::kAuipc;
  if (!computes) return op == Op::kFence;
  if (word.rd() == 0) return true;

  const Reg64 result = RegisterOr(word.rd(), rax);
  if (op == Op::kLui) {
    mov(X(word.rd()), word.u());
  } else if (op == Op::kAuipc) {
    PageRelative(result, instruction.offset + word.u());
    Set(word.rd(), result);
  } else {
    return EmitArithmetic(op, word) || EmitImmediate(op, word) || EmitMultiply(op, word) ||
           EmitBitManipulation(op, word);
  }
  return true;
}

bool Emitter::EmitArithmetic(Op op, Word word) {
  const unsigned rd = word.rd();
  unsigned a = word.rs1(), b = word.rs2();
  const bool commutes = op == Op::kAdd || op == Op::kXor || op == Op::kOr || op == Op::kAnd ||
                        op == Op::kAddw || op == Op::kMul || op == Op::kMulw;
  if (commutes && (a == 0 || IsInRax(b) || (rd == b && !IsInRax(a)))) std::swap(a, b);
  const Reg64 result = RegisterOr(rd, rax);
  // Where a two-operand instruction can work without destroying its second operand.
  const Reg64 work = rd == b && rd != a ? rax : result;

  const bool replaces_a = rd == a && a != b;
  const auto binary = [&](auto emit) {
    replaces_a ? Move(work, a) : Copy(work, a);
    emit();
    Set(rd, work);
    return true;
  };
  const auto binary32 = [&](auto emit) {
    replaces_a ? Move(work, a) : Copy(work, a);
    emit();
    SetExtended(rd, work);
    return true;
  };
  const auto ternary = [&](auto emit) {
    emit();
    Set(rd, result);
    return true;
  };
  const auto ternary32 = [&](auto emit) {
    emit();
    SetExtended(rd, result);
    return true;
  };

  switch (op) {
    case Op::kAdd:
      if (b == 0) return Set(rd, Get(a, result)), true;
      if (InRegister(a) && InRegister(b)) {
        return ternary([&] { lea(result, ptr[Get(a, rax) + Get(b, rax)]); });
      }
      return binary([&] { add(work, X(b)); });
    case Op::kSub: return binary([&] { sub(work, X(b)); });
    case Op::kXor: return binary([&] { xor_(work, X(b)); });
    case Op::kOr: return binary([&] { or_(work, X(b)); });
    case Op::kAnd: return binary([&] { and_(work, X(b)); });
    case Op::kMul: return binary([&] { imul(work, X(b)); });
    case Op::kAddw: return binary32([&] { add(work.cvt32(), W(b)); });
    case Op::kSubw: return binary32([&] { sub(work.cvt32(), W(b)); });
    case Op::kMulw: return binary32([&] { imul(work.cvt32(), W(b)); });
    case Op::kSll: return ternary([&] { shlx(result, X(a), Get(b, rax)); });
    case Op::kSrl: return ternary([&] { shrx(result, X(a), Get(b, rax)); });
    case Op::kSra: return ternary([&] { sarx(result, X(a), Get(b, rax)); });
    case Op::kSllw: return ternary32([&] { shlx(result.cvt32(), W(a), Get(b, rax).cvt32()); });
    case Op::kSrlw: return ternary32([&] { shrx(result.cvt32(), W(a), Get(b, rax).cvt32()); });
    case Op::kSraw: return ternary32([&] { sarx(result.cvt32(), W(a), Get(b, rax).cvt32()); });
    case Op::kAndn: return ternary([&] { andn(result, Get(b, rax), X(a)); });
    case Op::kSlt:
    case Op::kSltu:
      Compare(a, b);
      SetIf(op == Op::kSlt ? Condition::kLess : Condition::kBelow, rd);
      return true;
    default: return false;
  }
}

bool Emitter::EmitImmediate(Op op, Word word) {
  const unsigned rd = word.rd(), a = word.rs1();
  const auto immediate = static_cast<int32_t>(word.i());
  const Reg64 result = RegisterOr(rd, rax);
  const Xbyak::Reg32 result32 = result.cvt32();

  const auto in_place = [&](auto emit) {
    rd == a ? Move(result, a) : Copy(result, a);
    emit();
    Set(rd, result);
    return true;
  };

  switch (op) {
    case Op::kAddi: return EmitAddImmediate(word), true;
    case Op::kXori: return in_place([&] { xor_(result, immediate); });
    case Op::kOri: return in_place([&] { or_(result, immediate); });
    case Op::kAndi: return in_place([&] { and_(result, immediate); });
    case Op::kSlli: return in_place([&] { shl(result, immediate & 63); });
    case Op::kSrli: return in_place([&] { shr(result, immediate & 63); });
    case Op::kSrai: return in_place([&] { sar(result, immediate & 63); });
    case Op::kAddiw:
      if (immediate == 0) {
        movsxd(result, W(a));
        return Set(rd, result), true;
      }
      CopyPlus(result, a, immediate);
      return SetExtended(rd, result), true;
    case Op::kSlliw:
      return in_place([&] {
        shl(result32, immediate & 31);
        movsxd(result, result32);
      });
    case Op::kSrliw:
      return in_place([&] {
        // A shift that is not zero clears the sign, and the upper half with it.
        (immediate & 31) != 0 ? shr(result32, immediate & 31) : movsxd(result, result32);
      });
    case Op::kSraiw:
      movsxd(result, W(a));
      sar(result, immediate & 31);
      return Set(rd, result), true;
    case Op::kSlti:
    case Op::kSltiu:
      cmp(X(a), immediate);
      SetIf(op == Op::kSlti ? Condition::kLess : Condition::kBelow, rd);
      return true;
    default: return false;
  }
}

void Emitter::EmitAddImmediate(Word word) {
  const unsigned rd = word.rd(), a = word.rs1();
  if (a == 0) return mov(X(rd), word.i());
  if (word.i() == 0) return Set(rd, Get(a, RegisterOr(rd, rax)));
  if (rd == a) return add(X(rd), word.i());
  CopyPlus(RegisterOr(rd, rax), a, word.i());
  Set(rd, RegisterOr(rd, rax));
}

bool Emitter::EmitMultiply(Op op, Word word) {
  using enum Op;
  switch (op) {
    case kMulh:
    case kMulhu:
      Copy(rax, word.rs1());
      op == kMulh ? imul(X(word.rs2())) : mul(X(word.rs2()));
      Set(word.rd(), rdx);
      return true;
    case kDiv:
    case kDivu:
    case kRem:
    case kRemu:
    case kDivw:
    case kDivuw:
    case kRemw:
    case kRemuw: EmitDivide(word); return true;
    default: return false;
  }
}

void Emitter::EmitDivide(Word word) {
  const bool narrow = word.bits & 8, is_unsigned = word.funct3() & 1, remainder = word.funct3() & 2;
  const Operand& divisor = narrow ? W(word.rs2()) : X(word.rs2());
  // x86 would trap on a divisor of 0, and may on one of -1.
  CopyPlus(rax, word.rs2(), 1);
  narrow ? cmp(eax, 1) : cmp(rax, 1);
  StepIf(Condition::kBelowOrEqual);

  Copy(rax, word.rs1());
  if (is_unsigned) {
    xor_(edx, edx);
    div(divisor);
  } else {
    narrow ? cdq() : cqo();
    idiv(divisor);
  }
  const Reg64 result = remainder ? rdx : rax;
  narrow ? SetExtended(word.rd(), result) : Set(word.rd(), result);
}

void Emitter::Compare(unsigned left, unsigned right) {
  if (right == 0) return InRegister(left) ? test(X(left), Get(left, rax)) : cmp(X(left), 0);
  if (InRegister(right)) return cmp(X(left), X(right));
  cmp(Get(left, rax), X(right));
}

void Emitter::SetIf(Condition condition, unsigned rd) {
  const Reg64 result = RegisterOr(rd, rax);
  for (const int byte : {0x0f, 0x90 | static_cast<int>(condition), 0xc0}) db(byte);  // setcc al
  movzx(result.cvt32(), al);
  Set(rd, result);
}

void Emitter::SetExtended(unsigned rd, const Reg64& value) {
  const Reg64 result = RegisterOr(rd, rax);
  movsxd(result, value.cvt32());
  Set(rd, result);
}

}  // namespace coppice::riscv::translator
