// The extensions for bit manipulation. Debian's own programs don't use them, but its kernel and
// cryptography do when they are there.

#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using isa::Op;
using isa::Word;

bool Emitter::EmitBitManipulation(Op op, Word word) {
  using enum Op;
  const unsigned a = word.rs1(), b = word.rs2();
  const int amount = word.i() & 63;
  const auto on_copy = [&](auto emit) {
    Copy(rax, a);
    emit();
  };
  const auto choose = [&](auto move_if) {
    Copy(rax, a);
    cmp(rax, X(b));
    move_if();
  };

  switch (op) {
    case kSh1add:
    case kSh2add:
    case kSh3add: lea(rax, ptr[Get(b, rdx) + Get(a, rax) * (1 << word.funct3() / 2)]); break;
    case kAddUw:
    case kSh1addUw:
    case kSh2addUw:
    case kSh3addUw:
      mov(eax, W(a));
      lea(rax, ptr[Get(b, rdx) + rax * (1 << word.funct3() / 2)]);
      break;
    case kSlliUw:
      mov(eax, W(a));
      shl(rax, amount);
      break;
    case kOrn:
      Copy(rax, b);
      not_(rax);
      or_(rax, X(a));
      break;
    case kXnor:
      Copy(rax, b);
      not_(rax);
      xor_(rax, X(a));
      break;
    case kMin: choose([&] { cmovg(rax, X(b)); }); break;
    case kMinu: choose([&] { cmova(rax, X(b)); }); break;
    case kMax: choose([&] { cmovl(rax, X(b)); }); break;
    case kMaxu: choose([&] { cmovb(rax, X(b)); }); break;
    case kRori: rorx(rax, X(a), amount); break;
    case kRoriw:
      rorx(eax, W(a), amount);
      cdqe();
      break;
    case kBclr: on_copy([&] { btr(rax, Get(b, rdx)); }); break;
    case kBinv: on_copy([&] { btc(rax, Get(b, rdx)); }); break;
    case kBset: on_copy([&] { bts(rax, Get(b, rdx)); }); break;
    case kBclri: on_copy([&] { btr(rax, amount); }); break;
    case kBinvi: on_copy([&] { btc(rax, amount); }); break;
    case kBseti: on_copy([&] { bts(rax, amount); }); break;
    case kBext:
      shrx(rax, X(a), Get(b, rdx));
      and_(eax, 1);
      break;
    case kBexti:
      rorx(rax, X(a), amount);
      and_(eax, 1);
      break;
    case kClz: lzcnt(rax, X(a)); break;
    case kCtz: tzcnt(rax, X(a)); break;
    case kCpop: popcnt(rax, X(a)); break;
    case kClzw: lzcnt(eax, W(a)); break;
    case kCtzw: tzcnt(eax, W(a)); break;
    case kCpopw: popcnt(eax, W(a)); break;
    case kSextB: on_copy([&] { movsx(rax, al); }); break;
    case kSextH: on_copy([&] { movsx(rax, ax); }); break;
    case kZextH: on_copy([&] { movzx(eax, ax); }); break;
    case kRev8: on_copy([&] { bswap(rax); }); break;
    case kOrcB:
      vmovq(xmm0, Get(a, rax));
      vpxor(xmm1, xmm1, xmm1);
      vpcmpeqb(xmm0, xmm0, xmm1);
      vmovq(rax, xmm0);
      not_(rax);
      break;
    default: return false;
  }
  Set(word.rd(), rax);
  return true;
}

}  // namespace coppice::riscv::translator
