#include "machine/jit/routine_writer.h"

#include <algorithm>
#include <vector>

namespace coppice::jit {
namespace {

constexpr int kBaseWords = 3;
constexpr int kCalleeSaved[] = {Xbyak::Operand::RBX, Xbyak::Operand::RBP, Xbyak::Operand::R12,
                                Xbyak::Operand::R13, Xbyak::Operand::R14, Xbyak::Operand::R15};

}  // namespace

RoutineWriter::RoutineWriter(CodeStore& store, const Convention& convention)
    : Assembler({store.writable(0), (static_cast<int>(convention.isa) + 1) * kPageBytes},
                convention),
      executable_(store.executable(0)) {}

Routines RoutineWriter::Write(CodeOffset& position) {
  setSize(position);
  routines_.enter = Start();
  WriteEnter();
  routines_.leave = Start();
  Leave(Exit::kUntranslated);
  routines_.find = Start();
  WriteFind();
  routines_.link = Start();
  call(locate_);
  jmp(scratch);
  routines_.go_to = Start();
  call(At(routines_.find));
  jmp(scratch);
  routines_.back_out = Start();
  WriteBackOut();
  routines_.step = Start();
  xor_(pointer.cvt32(), pointer.cvt32());
  routines_.step_with_argument = getSize();
  WriteStep();
  for (const Access access : {Access::kRead, Access::kWrite}) {
    routines_.refill[static_cast<int>(access)] = Start();
    WriteRefill(access);
  }
  routines_.out_of_budget = Start();
  WriteOutOfBudget();
  WriteOwn();
  position = getSize();
  return routines_;
}

CodeOffset RoutineWriter::Start() {
  while (getSize() % 32 != 0) int3();
  return getSize();
}

void RoutineWriter::JumpIfUnmatched(const Xbyak::Label& unmatched) {
  cmp(scratch, qword[rsp + 8]);
  jne(unmatched);
}

void RoutineWriter::ReturnToCaller() {
  and_(scratch, -static_cast<int32_t>(kPageBytes));
  mov(qword[InFrame(offsetof(Frame, page_address))], scratch);
  ret(8);
}

void RoutineWriter::ReturnElsewhere() {
  mov(rsp, qword[InFrame(offsetof(Frame, stack_base))]);
  call(At(routines_.find));
  jmp(scratch);
}

void RoutineWriter::WriteEnter() {
  for (const int saved : kCalleeSaved) push(Reg64(saved));
  // A call that no return to an even address can match, and a word that aligns the stack.
  for (int i = 0; i < kBaseWords; ++i) push(1);
  mov(rbp, rdi);
  mov(qword[InFrame(offsetof(Frame, stack_base))], rsp);
  mov(pointer, rsi);
  mov(budget, qword[InFrame(offsetof(Frame, budget))]);
  LoadGuestRegisters();
  jmp(pointer);
}

void RoutineWriter::Leave(Exit exit) {
  StoreGuestRegisters();
  mov(qword[InFrame(offsetof(Frame, budget))], budget);
  mov(eax, static_cast<uint32_t>(exit));
  ReturnToHost();
}

void RoutineWriter::ReturnToHost() {
  mov(rsp, qword[InFrame(offsetof(Frame, stack_base))]);
  add(rsp, 8 * kBaseWords);
  for (size_t i = std::size(kCalleeSaved); i > 0; --i) pop(Reg64(kCalleeSaved[i - 1]));
  ret();
}

void RoutineWriter::WriteFind() {
  Xbyak::Label miss, found, store_start, untranslated;
  mov(pc_, scratch);
  mov(pointer, scratch);
  and_(pointer, -static_cast<int32_t>(kPageBytes));
  mov(qword[InFrame(offsetof(Frame, page_address))], pointer);
  ProbeTlb(Access::kTranslated, scratch, pointer);
  cmp(scratch, kPageBytes);
  jae(miss);
  mov(pointer, qword[InTlb(Access::kTranslated, pointer, offsetof(Tlb::Entry, host))]);
  const int scale = sizeof(CodeOffset) >> AlignmentShift(convention_.isa);
  mov(scratch.cvt32(), dword[pointer + scratch * scale + sizeof(CodePage)]);
  cmp(scratch.cvt32(), CodePage::kFirstCode);
  jb(untranslated);
  L(found);
  add(scratch, qword[rip + store_start]);
  ret();
  L(untranslated);
  mov(scratch.cvt32(), routines_.leave);
  jmp(found);
  L(miss);
  mov(scratch, pc_);
  xor_(pointer.cvt32(), pointer.cvt32());
  L(locate_);
  CallRunner(offsetof(Frame, locate), pointer, scratch);
  ret();
  L(store_start);
  dq(reinterpret_cast<uintptr_t>(executable_));
}

void RoutineWriter::WriteBackOut() {
  Xbyak::Label leave;
  mov(pointer.cvt32(), scratch.cvt32());
  shr(pointer.cvt32(), 8 * offsetof(Step, unfinished));
  add(budget, pointer);
  movzx(scratch.cvt32(), scratch.cvt16());
  add(scratch, qword[InFrame(offsetof(Frame, page_address))]);
  cmp(byte[InFrame(offsetof(Frame, disturbed))], 0);
  jne(leave);
  ret();
  L(leave);
  mov(pc_, scratch);
  jmp(At(routines_.leave));
}

void RoutineWriter::WriteStep() {
  Xbyak::Label leave;
  StoreGuestRegisters();
  mov(qword[InFrame(offsetof(Frame, budget))], budget);
  mov(edx, pointer.cvt32());
  mov(esi, scratch.cvt32());
  lea(rdi, ptr[InFrame(0)]);
  push(rax);
  call(qword[InFrame(offsetof(Frame, step))]);
  pop(rdx);
  test(eax, eax);
  jnz(leave, T_NEAR);
  mov(budget, qword[InFrame(offsetof(Frame, budget))]);
  LoadGuestRegisters();
  ret();
  L(leave);
  ReturnToHost();
}

void RoutineWriter::WriteRefill(Access access) {
  Xbyak::Label straddles;
  cmp(pointer, kPageBytes);
  jb(straddles, T_NEAR);
  add(pointer, qword[InTlb(access, scratch, offsetof(Tlb::Entry, address))]);
  mov(scratch.cvt32(), static_cast<int>(access));
  CallRunner(offsetof(Frame, refill), scratch, pointer);
  test(scratch.cvt8(), 1);
  ret();
  L(straddles);
  xor_(scratch.cvt32(), scratch.cvt32());
  ret();
}

// For functions that look at no guest register in a host one. The result is left in `scratch`.
void RoutineWriter::CallRunner(int32_t function, const Reg64& second_argument,
                               const Reg64& third_argument) {
  std::vector<Reg64> saved = {rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11};
  std::erase_if(saved, [this](const Reg64& it) { return it == scratch || it == pointer; });
  for (const Reg64& it : saved) push(it);
  BeforeCall();
  mov(r8, second_argument);
  mov(rdx, third_argument);
  mov(rsi, r8);
  lea(rdi, ptr[InFrame(0)]);
  call(qword[InFrame(function)]);
  mov(scratch, rax);
  AfterCall();
  for (auto it = saved.rbegin(); it != saved.rend(); ++it) pop(*it);
}

void RoutineWriter::WriteOutOfBudget() {
  movzx(pointer.cvt32(), scratch.cvt16());
  add(pointer, qword[InFrame(offsetof(Frame, page_address))]);
  mov(pc_, pointer);
  shr(scratch.cvt32(), 16);
  add(budget, scratch);
  Leave(Exit::kOutOfBudget);
}

}  // namespace coppice::jit
