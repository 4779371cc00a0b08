// Floating point, in the cases where IEEE 754 leaves the host no choice and no new flag can arise.

#include "machine/riscv/cpu/floating_point.h"
#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using namespace isa;

namespace {

constexpr unsigned kTowardZero = 1;

bool RoundsToNearest(Word word) { return word.funct3() == 0 || word.funct3() == kDynamicRounding; }

}  // namespace

bool Emitter::EmitFloat(const Instruction& instruction) {
  const Word word = instruction.word;
  if (instruction.op != Op::kFloat && instruction.op != Op::kFloatMultiplyAdd) return false;
  if (word.funct7() % 4 > 1) return false;
  if (EmitFloatArithmetic(instruction)) return true;
  return instruction.op == Op::kFloat && word.funct7() % 4 == 1 &&
         (EmitDoubleMove(word) || EmitDoubleConversion(word) || EmitDoubleComparison(word));
}

bool Emitter::EmitFloatArithmetic(const Instruction& instruction) {
  const Word word = instruction.word;
  const bool fused = instruction.op == Op::kFloatMultiplyAdd;
  const bool root = !fused && word.funct5() == kFloatSquareRoot && word.rs2() == 0;
  if (!RoundsToNearest(word) || !(fused || root || word.funct5() <= kFloatDivide)) return false;

  const bool single = word.funct7() % 4 == 0;
  const auto operand = [&](unsigned index) {
    if (single) {
      cmp(dword[F(index) + 4], -1);
      StepIf(Condition::kNotEqual);
    }
    return ptr[F(index)];
  };
  const auto load = [&](const Xbyak::Xmm& to, unsigned index) {
    single ? vmovss(to, operand(index)) : vmovsd(to, operand(index));
  };

  RequireHostFloat();
  load(xmm0, word.rs1());
  if (root) {
    single ? vsqrtss(xmm0, xmm0, xmm0) : vsqrtsd(xmm0, xmm0, xmm0);
  } else if (fused) {
    load(xmm1, word.rs2());
    const Address c = operand(word.rs3());
    switch (word.bits >> 2 & 3) {
      case 0: single ? vfmadd213ss(xmm0, xmm1, c) : vfmadd213sd(xmm0, xmm1, c); break;
      case 1: single ? vfmsub213ss(xmm0, xmm1, c) : vfmsub213sd(xmm0, xmm1, c); break;
      case 2: single ? vfnmadd213ss(xmm0, xmm1, c) : vfnmadd213sd(xmm0, xmm1, c); break;
      default: single ? vfnmsub213ss(xmm0, xmm1, c) : vfnmsub213sd(xmm0, xmm1, c);
    }
  } else {
    const Address b = operand(word.rs2());
    switch (word.funct5()) {
      case kFloatAdd: single ? vaddss(xmm0, xmm0, b) : vaddsd(xmm0, xmm0, b); break;
      case kFloatSubtract: single ? vsubss(xmm0, xmm0, b) : vsubsd(xmm0, xmm0, b); break;
      case kFloatMultiply: single ? vmulss(xmm0, xmm0, b) : vmulsd(xmm0, xmm0, b); break;
      default: single ? vdivss(xmm0, xmm0, b) : vdivsd(xmm0, xmm0, b);
    }
  }

  // An exponent that is neither of the two lowest nor the highest rules out every flag but inexact.
  const uint32_t highest_exponent = single ? 0xff : 0x7ff;
  vmovq(rax, xmm0);
  shr(rax, single ? 23 : 52);
  and_(eax, highest_exponent);
  sub(eax, 2);
  cmp(eax, highest_exponent - 2);
  StepIf(Condition::kAboveOrEqual);
  single ? vmovss(ptr[F(word.rd())], xmm0) : vmovsd(ptr[F(word.rd())], xmm0);
  if (single) mov(dword[F(word.rd()) + 4], -1);
  return true;
}

bool Emitter::EmitDoubleMove(Word word) {
  const bool plain = word.rs2() == 0 && word.funct3() == 0;
  if (word.funct5() == kFloatMoveToInteger && plain) {
    RequireFloatDirty();
    mov(rax, qword[F(word.rs1())]);
    Set(word.rd(), rax);
  } else if (word.funct5() == kFloatMoveFromInteger && plain) {
    RequireFloatDirty();
    mov(qword[F(word.rd())], Get(word.rs1(), rax));
  } else if (word.funct5() == kFloatInjectSign && word.funct3() <= 2 && word.rs1() == word.rs2()) {
    RequireFloatDirty();
    mov(rax, qword[F(word.rs1())]);
    if (word.funct3() == 1) btc(rax, 63);
    if (word.funct3() == 2) btr(rax, 63);
    mov(qword[F(word.rd())], rax);
  } else {
    return false;
  }
  return true;
}

bool Emitter::EmitDoubleConversion(Word word) {
  const bool from_or_to_32 = word.rs2() == 0;
  if (!from_or_to_32 && word.rs2() != 2) return false;  // Unsigned.

  if (word.funct5() == kFloatFromInteger && RoundsToNearest(word)) {
    const bool is_exact = from_or_to_32 && word.funct3() == 0;
    is_exact ? RequireFloatDirty() : RequireHostFloat();
    vpxor(xmm0, xmm0, xmm0);
    vcvtsi2sd(xmm0, xmm0, from_or_to_32 ? W(word.rs1()) : X(word.rs1()));
    vmovsd(ptr[F(word.rd())], xmm0);
    return true;
  }
  if (word.funct5() == kFloatToInteger && word.funct3() == kTowardZero) {
    RequireHostFloat();
    from_or_to_32 ? vcvttsd2si(eax, ptr[F(word.rs1())]) : vcvttsd2si(rax, ptr[F(word.rs1())]);
    // Out of range gives the lowest integer, which alone overflows here.
    from_or_to_32 ? cmp(eax, 1) : cmp(rax, 1);
    StepIf(Condition::kOverflow);
    from_or_to_32 ? SetExtended(word.rd(), rax) : Set(word.rd(), rax);
    return true;
  }
  return false;
}

bool Emitter::EmitDoubleComparison(Word word) {
  if (word.funct5() != kFloatCompare || word.funct3() > 2) return false;
  using enum Condition;
  RequireFloatDirty();
  vmovsd(xmm0, ptr[F(word.rs1())]);
  vucomisd(xmm0, ptr[F(word.rs2())]);
  StepIf(kParity);
  SetIf(std::array{kBelowOrEqual, kBelow, kEqual}[word.funct3()], word.rd());
  return true;
}

void Emitter::RequireFloatDirty() {
  if (float_is_dirty_) return;
  cmp(qword[InState(offsetof(HartState, sstatus))], 0);  // The summary bit is the sign.
  StepIf(Condition::kGreaterOrEqual);
}

void Emitter::RequireHostFloat() {
  cmp(byte[InLocals(offsetof(Locals, host_float))], 0);
  StepIf(Condition::kEqual);
}

}  // namespace coppice::riscv::translator
