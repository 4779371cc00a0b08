#include "machine/x86/translator/routines.h"

#include "machine/jit/routine_writer.h"
#include "machine/x86/translator/frame.h"
#include "machine/x86/translator/homes.h"

namespace coppice::x86::translator {
namespace {

class RoutineWriter final : public jit::RoutineWriter {
 public:
  using jit::RoutineWriter::RoutineWriter;

 private:
  void LoadGuestRegisters() override { call(load_); }
  void StoreGuestRegisters() override { call(store_); }
  void BeforeCall() override { lea(rax, host_vectors_), call(save_vectors_); }
  void AfterCall() override { lea(rax, host_vectors_), call(load_vectors_); }

  void WriteOwn() override {
    WriteLoad();
    WriteStore();
    WriteMoveVectors();
    WriteReturn();
    WriteMoveStack();
    WriteSetRsp();
    WriteLoadMxcsr();
    WriteZeroUppers();
  }

  // It leaves the flags both in ax and in the host's.
  void WriteLoad() {
    Start();
    L(load_);
    lea(rax, guest_vectors_);
    call(load_vectors_);
    for (unsigned guest = 0; guest < 16; ++guest) {
      const Reg64 host = guest == kRsp ? r14 : UsualHomeOf(guest).value_or(scratch);
      mov(host, Gpr(guest));
      if (host == scratch) mov(Slot(guest), host);
    }
    sub(r14, stack_shift_);
    mov(edi, dword[InState(offsetof(CpuState, rflags))]);
    mov(eax, edi);
    shl(eax, 8);
    test(edi, kOverflowFlag);
    setnz(al);
    cmp(al, -127);  // This overflows if al is 1.
    sahf();
    ret();
  }

  void WriteStore() {
    Start();
    L(store_);
    for (unsigned guest = 0; guest < 16; ++guest) {
      if (const std::optional<Reg64> home = UsualHomeOf(guest)) mov(Gpr(guest), *home);
    }
    add(r14, stack_shift_);
    mov(Gpr(kRsp), r14);
    for (unsigned guest = 0; guest < 16; ++guest) {
      if (UsualHomeOf(guest) || guest == kRsp) continue;
      mov(rcx, Slot(guest));
      mov(Gpr(guest), rcx);
    }
    const Address rflags = qword[InState(offsetof(CpuState, rflags))];
    movzx(ecx, ah);
    and_(ecx, kStatusFlags);
    movzx(eax, al);
    imul(eax, eax, kOverflowFlag);
    or_(ecx, eax);
    mov(rax, rflags);
    and_(eax, ~uint32_t{kStatusFlags});
    or_(eax, ecx);
    mov(rflags, rax);
    lea(rax, guest_vectors_);
    ForEachVector([this](int i, const Address& place) { vmovups(place, Xbyak::Xmm(i)); });
    vzeroupper();
    ret();
  }

  // These move all sixteen to and from the array at rax, which they change.
  void WriteMoveVectors() {
    L(load_vectors_);
    ForEachVector([this](int i, const Address& place) { vmovups(Xbyak::Ymm(i), place); });
    ret();
    L(save_vectors_);
    ForEachVector([this](int i, const Address& place) { vmovups(place, Xbyak::Ymm(i)); });
    vzeroupper();
    ret();
  }

  // Short displacements keep the routines within their page.
  void ForEachVector(auto emit) {
    for (int i = 0; i < 16; ++i) {
      if (i % 8 == 4) lea(rax, ptr[rax + 256]);
      emit(i, ptr[rax + 32 * ((i + 4) % 8 - 4)]);
    }
  }

  // A call pushes only addresses that are canonical.
  void WriteReturn() {
    Xbyak::Label unmatched, faults;
    routines_.own[kReturn] = Start();
    JumpIfUnmatched(unmatched);
    cmp(rsp, qword[InFrame(offsetof(Frame, stack_base))]);
    je(unmatched);
    add(r14, 8);
    ReturnToCaller();
    L(unmatched);
    push(rdi);
    sar(rdi, 47);
    inc(rdi);
    cmp(rdi, 1);
    pop(rdi);
    ja(faults);
    add(r14, 8);
    ReturnElsewhere();
    L(faults);
    mov(edi, esi);
    call(At(routines_.step));
    routines_.own[kGoOn] = getSize();
    mov(rdi, qword[InState(offsetof(CpuState, rip))]);
    jmp(At(routines_.go_to));
  }

  void WriteMoveStack() {
    Xbyak::Label again, found, straddles;
    routines_.own[kMoveStack] = Start();
    cmp(rdi, kPageBytes);
    jb(straddles, T_NEAR);
    add(rdi, stack_page_);
    add(rdi, stack_shift_);
    L(again);
    push(rdi);
    mov(rsi, rdi);
    ProbeTlb(Access::kWrite, rsi, rdi);
    cmp(rsi, kPageBytes);
    jb(found);
    call(At(routines_.refill[static_cast<int>(Access::kWrite)]));
    pop(rdi);
    jnz(again);
    ret();
    L(found);
    pop(rsi);
    mov(rsi, qword[InTlb(Access::kWrite, rdi, offsetof(Tlb::Entry, host))]);
    mov(rdi, qword[InTlb(Access::kWrite, rdi, offsetof(Tlb::Entry, address))]);
    sub(rdi, rsi);
    add(r14, stack_shift_);
    sub(r14, rdi);
    mov(stack_shift_, rdi);
    mov(stack_page_, rsi);
    mov(has_stack_page_, 1);
    or_(edi, 1);
    ret();
    L(straddles);
    xor_(edi, edi);
    ret();
  }

  void WriteSetRsp() {
    Xbyak::Label no_page;
    routines_.own[kSetRsp] = Start();
    sub(rdi, stack_shift_);
    mov(r14, rdi);
    cmp(has_stack_page_, 0);
    je(no_page);
    ret();
    L(no_page);
    btc(rdi, 63);
    mov(stack_page_, rdi);
    ret();
  }

  void WriteLoadMxcsr() {
    Xbyak::Label unmasked;
    const Address mxcsr = dword[InState(offsetof(CpuState, mxcsr))];
    routines_.own[kLoadMxcsr] = Start();
    mov(edi, mxcsr);
    not_(edi);
    test(edi, kMxcsrExceptionMasks);
    jnz(unmasked);
    vstmxcsr(dword[InLocals(offsetof(Locals, host_mxcsr))]);
    vldmxcsr(mxcsr);
    mov(byte[InLocals(offsetof(Locals, has_guest_mxcsr))], 1);
    or_(edi, 1);
    ret();
    L(unmasked);
    xor_(edi, edi);
    ret();
  }

  void WriteZeroUppers() {
    routines_.own[kZeroUppers] = Start();
    vzeroupper();
    push(rax);
    lea(rax, guest_vectors_);
    call(save_vectors_);
    pop(rax);
    ret();
  }

  Xbyak::RegExp InState(int32_t offset) const { return rbp + (convention_.state + offset); }
  Address Gpr(unsigned guest) const { return qword[InState(offsetof(CpuState, gpr) + 8 * guest)]; }
  Address Slot(unsigned guest) const {
    return qword[InLocals(offsetof(Locals, slots) + 8 * guest)];
  }

  const Address guest_vectors_ = ptr[InState(offsetof(CpuState, ymm))];
  const Address host_vectors_ = ptr[InLocals(offsetof(Locals, host_vectors))];
  const Address stack_shift_ = qword[InLocals(offsetof(Locals, stack_shift))];
  const Address stack_page_ = qword[InLocals(offsetof(Locals, stack_page))];
  const Address has_stack_page_ = byte[InLocals(offsetof(Locals, has_stack_page))];
  Xbyak::Label load_, store_, save_vectors_, load_vectors_;
};

}  // namespace

jit::Routines WriteRoutines(jit::CodeStore& store, const jit::Convention& convention,
                            jit::CodeOffset& position) {
  return RoutineWriter(store, convention).Write(position);
}

}  // namespace coppice::x86::translator
