// The few system instructions that a kernel, or a clock, runs all the time.

#include "machine/x86/registers.h"
#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {

static_assert(offsetof(Registers, cpu) == 0);

// What now_cycles is during `in`.
void Emitter::ReadClock(const Reg64& to, const Placed& in) {
  mov(to, qword[InFrame(offsetof(Frame, deadline_cycles))]);
  sub(to, budget);
  sub(to, in.unfinished);
}

bool Emitter::EmitSystem(const Placed& in) {
  const auto in_system = [this](int32_t offset) {
    return qword[InState(offsetof(Registers, system) + offset)];
  };
  const bool supervisor = privilege_ == Privilege::kSupervisor;
  if (in.mnemonic == ZYDIS_MNEMONIC_RDTSC || in.mnemonic == ZYDIS_MNEMONIC_RDTSCP) {
    SettleForGuard();
    if (!supervisor) {
      test(byte[InState(offsetof(CpuState, cr4))], kCr4TimeStampDisable);
      StepIf(Condition::kNotEqual);
    }
    ReadClock(rdx, in);
    mov(HomeOf(kRax)->cvt32(), edx);
    shr(rdx, 32);
    if (in.mnemonic == ZYDIS_MNEMONIC_RDTSCP) mov(rcx, in_system(offsetof(SystemState, tsc_aux)));
    near_.reset();
    return true;
  }
  if (!supervisor) return false;

  const Address rflags = qword[InState(offsetof(CpuState, rflags))];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_INVLPG: return true;  // The TLB is never stale.
    case ZYDIS_MNEMONIC_CLI:
      SaveFlagsToChangeThem();
      and_(rflags, ~uint32_t{kInterruptFlag});
      return true;
    case ZYDIS_MNEMONIC_STI: {
      Xbyak::Label was_set;
      SettleForGuard();
      cmp(byte[InLocals(offsetof(Locals, interrupt_pending))], 0);
      StepIf(Condition::kNotEqual);
      bts(rflags, std::countr_zero(kInterruptFlag));
      jc(was_set);
      ReadClock(scratch, in);
      sub(scratch, in_system(offsetof(SystemState, idle_cycles)));
      inc(scratch);
      mov(in_system(offsetof(SystemState, interrupt_shadow)), scratch);
      L(was_set);
      return true;
    }
    case ZYDIS_MNEMONIC_SWAPGS: {
      const Address base = qword[InState(offsetof(CpuState, gs_base))];
      const Address other = in_system(offsetof(SystemState, kernel_gs_base));
      UsePointer();
      mov(scratch, base);
      mov(pointer, other);
      mov(base, pointer);
      mov(other, scratch);
      return true;
    }
    default: return false;
  }
}

}  // namespace coppice::x86::translator
