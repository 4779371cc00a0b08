// The few accesses to control registers that a kernel makes all the time.

#include "machine/riscv/cpu/csr.h"
#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using namespace isa;

namespace {

// Registers that read as they are stored.
std::optional<int32_t> FieldOf(unsigned csr) {
  switch (csr) {
    case kSstatus: return offsetof(HartState, sstatus);
    case kSscratch: return offsetof(HartState, sscratch);
    case kSepc: return offsetof(HartState, sepc);
    case kScause: return offsetof(HartState, scause);
    case kStval: return offsetof(HartState, stval);
    case kSatp: return offsetof(HartState, satp);
    default: return {};
  }
}

}  // namespace

bool Emitter::EmitSystem(Word word, uint64_t unfinished) {
  const bool supervisor = privilege_ == Privilege::kSupervisor;
  if (IsSfenceVma(word)) return supervisor;
  if (word.funct3() % 4 == 0) return false;

  if (word.csr() == kTime && !WritesCsr(word)) {
    if (!supervisor) {
      test(byte[InState(offsetof(HartState, scounteren))], 1 << kTime % 32);
      StepIf(Condition::kEqual);
    }
    mov(rax, qword[InFrame(offsetof(Frame, deadline_cycles))]);
    sub(rax, budget);
    sub(rax, unfinished);
    Set(word.rd(), rax);
    return true;
  }

  const std::optional<int32_t> field = FieldOf(word.csr());
  if (!supervisor || !field) return false;
  const bool swaps = (word.csr() == kSscratch || word.csr() == kSepc) && word.funct3() == kCsrWrite;
  if (WritesCsr(word) && !swaps) return word.csr() == kSstatus && EmitStatusChange(word);
  mov(rax, qword[InState(*field)]);
  if (swaps) mov(qword[InState(*field)], Get(word.rs1(), rdx));
  if (swaps && word.csr() == kSepc) and_(qword[InState(*field)], -2);
  Set(word.rd(), rax);
  return true;
}

// Masking interrupts, unmasking them when none is pending, and opening user memory.
bool Emitter::EmitStatusChange(Word word) {
  if (CsrOperationOf(word) == kCsrWrite) return false;
  const bool sets = CsrOperationOf(word) == kCsrSet;
  const Address status = qword[InState(offsetof(HartState, sstatus))];

  word.funct3() & kCsrImmediate ? mov(edx, word.rs1()) : Copy(rdx, word.rs1());
  test(rdx, ~static_cast<uint32_t>(kStatusSie | (sets ? kStatusSum : 0)));
  StepIf(Condition::kNotEqual);
  if (sets) {
    cmp(byte[InLocals(offsetof(Locals, interrupt_pending))], 0);
    StepIf(Condition::kNotEqual);
  }
  mov(rax, status);
  sets ? or_(rdx, rax) : andn(rdx, rdx, rax);
  mov(status, rdx);
  Set(word.rd(), rax);
  return true;
}

}  // namespace coppice::riscv::translator
