#include "machine/riscv/translator/runner.h"

#include "machine/jit/runner_impl.h"
#include "machine/riscv/float/float.h"
#include "machine/riscv/translator/emitter.h"
#include "machine/riscv/translator/routines.h"

template class coppice::jit::Runner<coppice::riscv::translator::Runner>;

namespace coppice::riscv::translator {

using jit::Exit;

Runner::Runner(Hart& hart, jit::CodeStore& store)
    : jit::Runner<Runner>(store), hart_(hart), state_(hart.state()) {
  const auto from_rbp = [this](const void* to) { return jit::Distance(&state_, to) - kStateBias; };
  store.PrepareRoutines({.isa = kIsa,
                         .scratch = Xbyak::Operand::RAX,
                         .pointer = Xbyak::Operand::RDX,
                         .frame = from_rbp(static_cast<Frame*>(this)),
                         .locals = from_rbp(&locals_),
                         .state = from_rbp(&state_),
                         .pc = from_rbp(&state_.pc),
                         .entry_check_bytes = 56},
                        WriteRoutines);
}

void Runner::RefreshConditions() {
  locals_.interrupt_pending = (Hart::PendingInterrupts(state_) & state_.sie) != 0;
  locals_.host_float = (state_.sstatus & kStatusFs) == kStatusFs &&
                       (state_.fflags & fp::kInexact) &&
                       state_.frm == static_cast<uint64_t>(fp::Rounding::kNearestEven);
}

Exit Runner::TakeStep(jit::Step it, uint32_t bits) {
  const uint64_t resume_pc = state_.pc + it.bytes;
  const isa::Word word = {bits};
  bool interrupted = true;
  switch (bits == 0 ? isa::Op::kUndecided : decoder_.Decode(word)) {
    // These two touch no memory, so they can neither throw nor disturb.
    case isa::Op::kFloat: interrupted = Finish(hart_.ExecuteFloat(word), resume_pc); break;
    case isa::Op::kFloatMultiplyAdd:
      interrupted = Finish(hart_.ExecuteFloatMultiplyAdd(word), resume_pc);
      break;
    case isa::Op::kSystem:
      Watched([&] { interrupted = Finish(hart_.ExecuteSystem(word), resume_pc); });
      break;
    // Every store to a page table comes here.
    case isa::Op::kAtomic:
      Watched([&] { interrupted = Finish(hart_.ExecuteAtomic(word), resume_pc); });
      break;
    case isa::Op::kSb:
    case isa::Op::kSh:
    case isa::Op::kSw:
    case isa::Op::kSd:
      Watched([&] {
        const uint64_t address = state_.x[word.rs1()] + word.s();
        interrupted =
            Finish(hart_.Store(address, 1 << word.funct3(), state_.x[word.rs2()]), resume_pc);
      });
      break;
    default: Watched([&] { interrupted = Interpret(1); });
  }
  if (interrupted) return Exit::kInterrupted;
  if (state_.pc != resume_pc || disturbed) return Exit::kStepped;
  RefreshConditions();
  return Exit::kNone;
}

// Ends an instruction as Interpret would, and returns what that would.
bool Runner::Finish(Flow flow, uint64_t next_pc) {
  ++state_.now_cycles;
  if (flow != Flow::kDiverted) state_.pc = next_pc;
  return flow == Flow::kYield || flow == Flow::kDiverted;
}

}  // namespace coppice::riscv::translator
