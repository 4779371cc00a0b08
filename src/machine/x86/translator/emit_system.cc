// The few system instructions that a kernel, or a clock, runs all the time.

#include "machine/x86/system/registers.h"
#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {

static_assert(offsetof(Registers, cpu) == 0);

// What now_cycles is during `in`.
void Emitter::ReadClock(const Reg64& to, const Placed& in) {
  mov(to, qword[InFrame(offsetof(Frame, deadline_cycles))]);
  sub(to, budget);
  sub(to, in.unfinished);
}

Xbyak::RegExp Emitter::InSystem(int32_t offset) const {
  return InState(offsetof(Registers, system) + offset);
}

// From a segment register, cr2 or cr3, to a general one. The mode is the supervisor's.
bool Emitter::EmitMoveFromSystem(const Placed& in) {
  const Operand to = in.operands[0], from = in.operands[1];
  if (to.kind != Kind::kGeneral || to.bytes < 4) return false;
  if (from.kind == Kind::kSegment) {
    movzx(scratch.cvt32(), word[InSystem(offsetof(SystemState, selectors) + 2 * from.number)]);
  } else if (from.kind == Kind::kControl && (from.number == 2 || from.number == 3)) {
    const int32_t at = from.number == 2 ? offsetof(SystemState, cr2) : offsetof(SystemState, cr3);
    mov(scratch, qword[InSystem(at)]);
  } else {
    return false;
  }
  Set(to.number, scratch);
  return true;
}

// `offset` is the base's, in the state.
bool Emitter::EmitSegmentBase(const Placed& in, int32_t offset, bool writes) {
  const Operand reg = in.operands[0];
  if (reg.bytes != 8 || reg.number == kRsp) return false;
  SettleForGuard();
  test(dword[InState(offsetof(CpuState, cr4))], kCr4FsGsBase);
  StepIf(Condition::kEqual);
  if (writes) {
    UsePointer();
    LoadTarget(in);
    mov(qword[InState(offset)], scratch);
  } else {
    mov(scratch, qword[InState(offset)]);
    Set(reg.number, scratch);
  }
  return true;
}

bool Emitter::EmitSystem(const Placed& in) {
  const auto in_system = [this](int32_t offset) { return qword[InSystem(offset)]; };
  const bool supervisor = privilege_ == Privilege::kSupervisor;
  if (in.mnemonic == ZYDIS_MNEMONIC_PAUSE) {
    // It does something only if another CPU waits for a turn.
    SettleForGuard();
    cmp(dword[InState(offsetof(Registers, turns.end_cycles) + 4)], kNever >> 32);
    StepIf(Condition::kNotEqual);
    return true;
  }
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
    for (const unsigned guest : {kRax, kRcx, kRdx}) NoteWritten(guest);
    return true;
  }
  if (!supervisor) return false;

  const Address rflags = qword[InState(offsetof(CpuState, rflags))];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MOV: return EmitMoveFromSystem(in);
    case ZYDIS_MNEMONIC_RDFSBASE: return EmitSegmentBase(in, offsetof(CpuState, fs_base), false);
    case ZYDIS_MNEMONIC_RDGSBASE: return EmitSegmentBase(in, offsetof(CpuState, gs_base), false);
    case ZYDIS_MNEMONIC_WRFSBASE: return EmitSegmentBase(in, offsetof(CpuState, fs_base), true);
    case ZYDIS_MNEMONIC_WRGSBASE: return EmitSegmentBase(in, offsetof(CpuState, gs_base), true);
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
