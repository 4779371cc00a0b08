// The ways from one trace to another.

#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using isa::Op;

void Emitter::EmitBranch(const Instruction& instruction, std::optional<uint64_t> next) {
  using enum Condition;
  constexpr Condition kByOp[] = {kEqual, kNotEqual, kLess, kGreaterOrEqual, kBelow, kAboveOrEqual};
  Compare(instruction.word.rs1(), instruction.word.rs2());
  Branch(kByOp[static_cast<int>(instruction.op) - static_cast<int>(Op::kBeq)],
         instruction.offset + instruction.word.b(), instruction.end(), next);
}

// `target` is an offset from the page, unless it is in a register.
void Emitter::EmitJump(const Instruction& instruction, std::optional<int64_t> target,
                       std::optional<uint64_t> next) {
  const isa::Word word = instruction.word;
  const bool returns = !target && word.rd() == 0 && IsLink(word.rs1());
  const bool calls = IsLink(word.rd()) && IsOnPage(instruction.end());
  if (returns && word.rs1() == 1 && word.i() == 0) return JumpTo(routines_.own[kReturnToRa]);
  if (!target) CopyPlus(rax, word.rs1(), word.i());
  if (returns) return JumpTo(routines_.own[kReturnTo]);

  if (word.rd() != 0) {
    const Reg64 link = target ? rax : rdx;
    PageRelative(link, instruction.end());
    Set(word.rd(), link);
    if (calls) push(link);
  }
  if (!target) and_(rax, -2);

  if (calls) return CallGuest(target, instruction.end(), next);
  target ? GoTo(*target, next) : GoToScratch();
}

}  // namespace coppice::riscv::translator
