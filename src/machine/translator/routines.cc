#include "machine/translator/routines.h"

#include "machine/translator/assembler.h"

namespace coppice::translator {
namespace {

// A guest's calls and returns are the host's too, so that the host predicts them. But the guest
// need not pair them up, so the host's stack must not grow: it has one spare word on top, which
// each call overwrites, and a return pushes the address that it has looked up.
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
    WriteFind(/*then_return_to_it=*/false);
    routines.return_to = Start();
    WriteFind(/*then_return_to_it=*/true);
    routines.step = Start();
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
    push(rax);  // The spare word, which also aligns the stack for calls.
    lea(rbp, ptr[rdi + kStateBias]);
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
    pop(rdx);
    for (auto saved = callee_saved_.rbegin(); saved != callee_saved_.rend(); ++saved) pop(*saved);
    ret();
  }

  void WriteFind(bool then_return_to_it) {
    Xbyak::Label miss, found, store_start;
    mov(qword[InState(offsetof(HartState, pc))], rax);
    mov(rdx, rax);
    and_(rdx, -static_cast<int32_t>(kPageBytes));
    mov(qword[InFrame(offsetof(Frame, page_address))], rdx);
    const Address code_page = ProbeTlb(Access::kTranslated, rax, rdx);
    cmp(rax, kPageBytes);
    jae(miss);
    mov(rdx, code_page);
    static_assert(offsetof(CodePage, entries) == 0 && sizeof(CodeOffset) == 4);
    mov(eax, dword[rdx + rax * 2]);
    L(found);
    add(rax, qword[rip + store_start]);
    if (then_return_to_it) push(rax);
    ret();
    L(miss);
    mov(eax, CodePage::kFirstCode);
    jmp(found);
    L(store_start);
    dq(reinterpret_cast<uintptr_t>(executable_));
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
    pop(rdx);
    ReturnToHost();
  }

  void WriteRefill(Access access) {
    add(rdx, qword[TlbEntry(access, rax) + offsetof(Tlb::Entry, address)]);
    for (const Reg64& saved : caller_saved_) push(saved);
    lea(rdi, ptr[InFrame(0)]);
    mov(esi, static_cast<int>(access));
    call(qword[InFrame(offsetof(Frame, refill))]);
    for (auto saved = caller_saved_.rbegin(); saved != caller_saved_.rend(); ++saved) pop(*saved);
    test(al, al);
    ret();
  }

  void WriteOutOfBudget() {
    movzx(edx, ax);
    add(rdx, qword[InFrame(offsetof(Frame, page_address))]);
    mov(qword[InState(offsetof(HartState, pc))], rdx);
    shr(eax, 16);
    add(budget, rax);
    Leave(Exit::kOutOfBudget);
  }

  const std::byte* executable_;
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

}  // namespace coppice::translator
