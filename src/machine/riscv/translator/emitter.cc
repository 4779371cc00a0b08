#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {
namespace {

using isa::Op;

// A far call is an auipc, whose result only the jump after it sees.
bool IsFarCall(const Instruction& first, const Instruction& second) {
  return first.op == Op::kAuipc && first.unfinished == 2 && second.op == Op::kJalr &&
         first.word.rd() != 0 && second.word.rs1() == first.word.rd() &&
         second.word.rd() == first.word.rd() && std::abs(first.word.u()) < 1 << 30;
}

}  // namespace

void Emitter::EmitRegion(const std::vector<Trace>& traces) {
  EmitTraces(traces, [this](const Trace& trace, std::optional<uint64_t> next_start) {
    EmitTrace(trace, next_start);
  });
}

// It starts only if there is time for all of it, and each block pays for itself.
void Emitter::EmitTrace(const Trace& trace, std::optional<uint64_t> next_start) {
  Landing();
  stack_ = near_ = std::nullopt;
  float_is_dirty_ = false;
  const bool one_block = trace.front().unfinished == trace.size();
  CheckBudget(trace.front().offset, trace.size(), /*pays=*/one_block);

  for (size_t i = 0; i < trace.size(); ++i) {
    const Instruction& instruction = trace[i];
    if (i == 0 ? !one_block : trace[i - 1].unfinished == 1) sub(budget, instruction.unfinished);
    const bool is_last = i + 1 == trace.size();
    const std::optional<uint64_t> next = is_last ? next_start : trace[i + 1].offset;
    if (IsBranch(instruction.op)) {
      EmitBranch(instruction, next);
    } else if (instruction.op == Op::kJal) {
      EmitJump(instruction, instruction.offset + instruction.word.j(), next);
    } else if (instruction.op == Op::kJalr) {
      EmitJump(instruction, std::nullopt, next);
    } else if (!is_last && IsFarCall(instruction, trace[i + 1])) {
      const Instruction& jump = trace[++i];
      EmitJump(jump, (instruction.offset + instruction.word.u() + jump.word.i()) & ~1, next_start);
    } else {
      EmitStraightLine(std::span(trace).subspan(i));
      if (is_last) GoTo(instruction.end(), next);
    }
  }
}

void Emitter::EmitStraightLine(Rest rest) {
  const Instruction& first = rest.front();
  if (first.op == Op::kSystem || first.op == Op::kUndecided) float_is_dirty_ = false;
  const bool emitted = first.op == Op::kAtomic ? EmitAtomic(first.word)
                       : first.op == Op::kSystem
                           ? EmitSystem(first.word, first.unfinished)
                           : EmitLoadOrStore(rest) || EmitInteger(first) || EmitFloat(first);
  const Op op = first.op;
  const bool with_word =
      (op >= Op::kSb && op <= Op::kSd) || op == Op::kAtomic ||
      (first.bytes == 4 && (op == Op::kSystem || op == Op::kFloat || op == Op::kFloatMultiplyAdd));
  const uint32_t word = with_word ? first.word.bits : 0;
  if (!emitted) EmitStep(jit::Step::Of(first), word);
  FollowWindows(first);
  if (HasDetour()) Landing();
  EndDetour(jit::Step::Of(first), word);
}

// With the instruction's `word`, the step need not fetch it.
void Emitter::EmitStep(jit::Step step, uint32_t word) {
  if (word != 0) mov(edx, word);
  CallWith(word != 0 ? routines_.step_with_argument : routines_.step, step);
}

}  // namespace coppice::riscv::translator
