#include "machine/riscv/translator/routines.h"

#include "machine/riscv/translator/assembler.h"

namespace coppice::riscv::translator {
namespace {

// A guest's calls and returns are the host's too. A call pushes the guest's return address and then
// the host's, and a return that matches the last call needs no look-up. Any other empties the
// stack.
class RoutineWriter : public Assembler {
 public:
  RoutineWriter(std::span<std::byte> buffer, const Layout& layout, Privilege privilege,
                const std::byte* executable)
      : Assembler(buffer, layout, privilege), executable_(executable) {}

  // The first bytes of the store. A jump to any of them slides down to the exit.
  void WriteSlide() {
    for (CodeOffset offset = 0; offset < CodePage::kFirstCode; ++offset) nop();
    Leave(Exit::kUntranslated);
  }

  Routines Write(uint64_t start) {
    setSize(start);
    Routines routines;
    routines.enter = Start();
    WriteEnter();
    routines.find = Start();
    WriteFind();
    routines.link = Start();
    call(locate_);
    jmp(rax);
    routines.return_to_ra = Start();
    mov(rax, X(1));
    routines.return_to = getSize();
    WriteReturn();
    routines.go_to = getSize();
    call(find_);
    jmp(rax);
    routines.back_out = Start();
    WriteBackOut();
    routines.step = Start();
    xor_(edx, edx);
    routines.word_step = getSize();
    WriteStep();
    for (const Access access : {Access::kRead, Access::kWrite}) {
      routines.refill[static_cast<int>(access)] = Start();
      WriteRefill(access);
    }
    routines.out_of_budget = Start();
    WriteOutOfBudget();
    return routines;
  }

 private:
  CodeOffset Start() {
    while (getSize() % 32 != 0) int3();
    return getSize();
  }

  void WriteEnter() {
    for (const Reg64& saved : callee_saved_) push(saved);
    // A call that no return can match, and a word that aligns the stack.
    for (int i = 0; i < kBaseWords; ++i) push(1);
    lea(rbp, ptr[rdi + kStateBias]);
    mov(qword[InFrame(offsetof(Frame, stack_base))], rsp);
    mov(rax, rsi);
    mov(budget, qword[InFrame(offsetof(Frame, budget))]);
    LoadGuestRegisters();
    jmp(rax);
  }

  void Leave(Exit exit) {
    StoreGuestRegisters();
    mov(qword[InFrame(offsetof(Frame, budget))], budget);
    mov(eax, static_cast<uint32_t>(exit));
    ReturnToHost();
  }

  void ReturnToHost() {
    mov(rsp, qword[InFrame(offsetof(Frame, stack_base))]);
    add(rsp, 8 * kBaseWords);
    for (auto saved = callee_saved_.rbegin(); saved != callee_saved_.rend(); ++saved) pop(*saved);
    ret();
  }

  void WriteFind() {
    Xbyak::Label miss, store_start;
    L(find_);
    mov(qword[InState(offsetof(HartState, pc))], rax);
    mov(rdx, rax);
    and_(rdx, -static_cast<int32_t>(kPageBytes));
    mov(qword[InFrame(offsetof(Frame, page_address))], rdx);
    ProbeTlb(Access::kTranslated, rax, rdx);
    cmp(rax, kPageBytes);
    jae(miss);
    mov(rdx, qword[InTlb(Access::kTranslated, rdx, offsetof(Tlb::Entry, host))]);
    static_assert(offsetof(CodePage, entries) == 0 && sizeof(CodeOffset) == 4);
    mov(eax, dword[rdx + rax * 2]);
    add(rax, qword[rip + store_start]);
    ret();
    L(miss);
    mov(rax, qword[InState(offsetof(HartState, pc))]);
    xor_(edx, edx);
    L(locate_);
    CallRunner(offsetof(Frame, locate), [&] {
      mov(rsi, rdx);
      mov(rdx, rax);
    });
    ret();
    L(store_start);
    dq(reinterpret_cast<uintptr_t>(executable_));
  }

  // If the return does not match, this goes on to the code after it.
  void WriteReturn() {
    Xbyak::Label unmatched;
    and_(rax, -2);
    cmp(rax, qword[rsp + 8]);
    jne(unmatched);
    and_(rax, -static_cast<int32_t>(kPageBytes));
    mov(qword[InFrame(offsetof(Frame, page_address))], rax);
    ret(8);
    L(unmatched);
    mov(rsp, qword[InFrame(offsetof(Frame, stack_base))]);
  }

  void WriteBackOut() {
    Xbyak::Label leave;
    mov(edx, eax);
    shr(edx, 8 * offsetof(Step, unfinished));
    add(budget, rdx);
    movzx(eax, ax);
    add(rax, qword[InFrame(offsetof(Frame, page_address))]);
    cmp(byte[InFrame(offsetof(Frame, disturbed))], 0);
    jne(leave);
    ret();
    L(leave);
    mov(qword[InState(offsetof(HartState, pc))], rax);
    Leave(Exit::kUntranslated);
  }

  void WriteStep() {
    Xbyak::Label leave;
    StoreGuestRegisters();
    mov(qword[InFrame(offsetof(Frame, budget))], budget);
    lea(rdi, ptr[InFrame(0)]);
    mov(esi, eax);
    push(rax);
    call(qword[InFrame(offsetof(Frame, step))]);
    pop(rdx);
    test(eax, eax);
    jnz(leave);
    LoadGuestRegisters();
    ret();
    L(leave);
    ReturnToHost();
  }

  void WriteRefill(Access access) {
    Xbyak::Label straddles;
    cmp(rdx, kPageBytes);
    jb(straddles);
    add(rdx, qword[InTlb(access, rax, offsetof(Tlb::Entry, address))]);
    CallRunner(offsetof(Frame, refill), [&] { mov(esi, static_cast<int>(access)); });
    test(al, al);
    ret();
    L(straddles);
    xor_(eax, eax);
    ret();
  }

  // For functions that look at no guest register in a host one.
  void CallRunner(int32_t function, auto set_arguments) {
    for (const Reg64& saved : caller_saved_) push(saved);
    set_arguments();
    lea(rdi, ptr[InFrame(0)]);
    call(qword[InFrame(function)]);
    for (auto saved = caller_saved_.rbegin(); saved != caller_saved_.rend(); ++saved) pop(*saved);
  }

  void WriteOutOfBudget() {
    movzx(edx, ax);
    add(rdx, qword[InFrame(offsetof(Frame, page_address))]);
    mov(qword[InState(offsetof(HartState, pc))], rdx);
    shr(eax, 16);
    add(budget, rax);
    Leave(Exit::kOutOfBudget);
  }

  static constexpr int kBaseWords = 3;

  const std::byte* executable_;
  Xbyak::Label find_;
  Xbyak::Label locate_;
  const std::array<Reg64, 6> callee_saved_ = {rbx, rbp, r12, r13, r14, r15};
  const std::array<Reg64, 7> caller_saved_ = {rcx, rsi, rdi, r8, r9, r10, r11};
};

}  // namespace

uint64_t WriteRoutines(const Layout& layout, std::span<std::byte> buffer,
                       const std::byte* executable, std::array<Routines, 2>& routines) {
  uint64_t end = 0;
  for (const Privilege privilege : {Privilege::kUser, Privilege::kSupervisor}) {
    RoutineWriter writer(buffer, layout, privilege, executable);
    if (end == 0) writer.WriteSlide();
    routines[static_cast<int>(privilege)] = writer.Write(std::max<uint64_t>(end, writer.getSize()));
    end = writer.getSize();
  }
  return end;
}

}  // namespace coppice::riscv::translator
