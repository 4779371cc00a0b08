// The dispatch of system instructions, and those that need no file of their own.

#include "machine/x86/system/cpuid.h"
#include "machine/x86/system/processor.h"

namespace coppice::x86 {

Flow Processor::ExecuteSystem(const Instruction& in) {
  constexpr bool kInput = true, kOutput = false, kWrites = true, kReads = false;
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MOV: return Move(in);
    case ZYDIS_MNEMONIC_CLI: return SetInterruptFlag(false);
    case ZYDIS_MNEMONIC_STI: return SetInterruptFlag(true);
    case ZYDIS_MNEMONIC_POPF:
    case ZYDIS_MNEMONIC_POPFQ: return PopFlags(in);
    case ZYDIS_MNEMONIC_CPUID: return Identify();
    case ZYDIS_MNEMONIC_RDTSC:
    case ZYDIS_MNEMONIC_RDTSCP: return ReadTimeStamp(in);
    case ZYDIS_MNEMONIC_RDPMC: return Forbid();  // There are no counters.
    case ZYDIS_MNEMONIC_XGETBV:
    case ZYDIS_MNEMONIC_XSETBV: return ExtendedControl(in);
    case ZYDIS_MNEMONIC_SMSW: return NextIf(cpu_.WriteOperand(in, 0, state_.cr0));

    case ZYDIS_MNEMONIC_INT: return Interrupt({uint8_t(in.immediate), Event::kInstruction});
    case ZYDIS_MNEMONIC_INT1: return Interrupt({uint8_t(Exception::kDebug), Event::kOther});
    case ZYDIS_MNEMONIC_INT3:
      return Interrupt({uint8_t(Exception::kBreakpoint), Event::kInstruction});
    case ZYDIS_MNEMONIC_IRET:
    case ZYDIS_MNEMONIC_IRETD:
    case ZYDIS_MNEMONIC_IRETQ: return ReturnFromInterrupt(in);
    case ZYDIS_MNEMONIC_SYSCALL: return SystemCall();
    case ZYDIS_MNEMONIC_SYSRET: return SystemReturn(in);

    case ZYDIS_MNEMONIC_CALL:
    case ZYDIS_MNEMONIC_JMP: return FarJumpOrCall(in);
    case ZYDIS_MNEMONIC_RET: return FarReturn(in);
    case ZYDIS_MNEMONIC_PUSH:
      return NextIf(Push(in.operand_bytes, {selector(Segment{in.operands[0].number})}));
    case ZYDIS_MNEMONIC_POP: return PopSegment(in);
    case ZYDIS_MNEMONIC_LFS: return LoadFarPointer(in, Segment::kFs);
    case ZYDIS_MNEMONIC_LGS: return LoadFarPointer(in, Segment::kGs);
    case ZYDIS_MNEMONIC_LSS: return LoadFarPointer(in, Segment::kSs);
    case ZYDIS_MNEMONIC_RDFSBASE: return AccessSegmentBase(in, state_.fs_base, kReads);
    case ZYDIS_MNEMONIC_RDGSBASE: return AccessSegmentBase(in, state_.gs_base, kReads);
    case ZYDIS_MNEMONIC_WRFSBASE: return AccessSegmentBase(in, state_.fs_base, kWrites);
    case ZYDIS_MNEMONIC_WRGSBASE: return AccessSegmentBase(in, state_.gs_base, kWrites);
    case ZYDIS_MNEMONIC_SGDT: return StoreTable(in, system_.gdt);
    case ZYDIS_MNEMONIC_SIDT: return StoreTable(in, system_.idt);
    case ZYDIS_MNEMONIC_SLDT: return NextIf(cpu_.WriteOperand(in, 0, system_.ldt_selector));
    case ZYDIS_MNEMONIC_STR: return NextIf(cpu_.WriteOperand(in, 0, system_.tss_selector));
    case ZYDIS_MNEMONIC_LAR:
    case ZYDIS_MNEMONIC_LSL:
    case ZYDIS_MNEMONIC_VERR:
    case ZYDIS_MNEMONIC_VERW: return InspectSegment(in);

    case ZYDIS_MNEMONIC_IN: return PortAccess(in, kInput);
    case ZYDIS_MNEMONIC_OUT: return PortAccess(in, kOutput);
    case ZYDIS_MNEMONIC_INSB: return PortString(in, kInput, 1);
    case ZYDIS_MNEMONIC_INSW: return PortString(in, kInput, 2);
    case ZYDIS_MNEMONIC_INSD: return PortString(in, kInput, 4);
    case ZYDIS_MNEMONIC_OUTSB: return PortString(in, kOutput, 1);
    case ZYDIS_MNEMONIC_OUTSW: return PortString(in, kOutput, 2);
    case ZYDIS_MNEMONIC_OUTSD: return PortString(in, kOutput, 4);

    case ZYDIS_MNEMONIC_CLTS:
    case ZYDIS_MNEMONIC_HLT:
    case ZYDIS_MNEMONIC_INVD:
    case ZYDIS_MNEMONIC_INVLPG:
    case ZYDIS_MNEMONIC_LGDT:
    case ZYDIS_MNEMONIC_LIDT:
    case ZYDIS_MNEMONIC_LLDT:
    case ZYDIS_MNEMONIC_LMSW:
    case ZYDIS_MNEMONIC_LTR:
    case ZYDIS_MNEMONIC_RDMSR:
    case ZYDIS_MNEMONIC_SWAPGS:
    case ZYDIS_MNEMONIC_WBINVD:
    case ZYDIS_MNEMONIC_WRMSR: return ring() == 0 ? ExecutePrivileged(in) : Forbid();
    default: return cpu_.Raise(Exception::kInvalidOpcode);
  }
}

Flow Processor::ExecutePrivileged(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_CLTS: return MoveToControl(0, state_.cr0 & ~kCr0TaskSwitched);
    case ZYDIS_MNEMONIC_HLT: system_.halted = true; return Slow();
    case ZYDIS_MNEMONIC_LGDT: return LoadTable(in, system_.gdt);
    case ZYDIS_MNEMONIC_LIDT: return LoadTable(in, system_.idt);
    case ZYDIS_MNEMONIC_LLDT:
    case ZYDIS_MNEMONIC_LTR: return LoadSystemSegment(in);
    case ZYDIS_MNEMONIC_LMSW: {
      constexpr uint64_t kBits = kCr0MonitorCoprocessor | kCr0Emulation | kCr0TaskSwitched;
      uint64_t value = 0;
      if (!cpu_.ReadOperand(in, 0, value)) return Flow::kFault;
      return MoveToControl(0, (state_.cr0 & ~kBits) | (value & kBits));
    }
    case ZYDIS_MNEMONIC_RDMSR: {
      const std::optional<uint64_t> value = ReadMsr(state_.gpr[kRcx]);
      if (!value) return Forbid();
      SetEdxEax(*value);
      return Flow::kNext;
    }
    case ZYDIS_MNEMONIC_WRMSR: return WriteMsr(state_.gpr[kRcx], EdxEax()) ? Slow() : Forbid();
    case ZYDIS_MNEMONIC_SWAPGS:
      std::swap(state_.gs_base, system_.kernel_gs_base);
      return Flow::kNext;
    default: return Flow::kNext;  // There are no caches to empty, and the TLB is never stale.
  }
}

Flow Processor::Move(const Instruction& in) {
  using enum Operand::Kind;
  const Operand &to = in.operands[0], &from = in.operands[1];
  if (from.kind == kSegment)
    return NextIf(cpu_.WriteOperand(in, 0, selector(Segment{from.number})));
  if (to.kind == kSegment) {
    const Segment segment{to.number};
    uint64_t value = 0;
    if (segment == Segment::kCs) return cpu_.Raise(Exception::kInvalidOpcode);
    if (!cpu_.ReadOperand(in, 1, value) || !LoadSegment(segment, Selector(value)))
      return Flow::kFault;
    // Only the first of several in a row holds interrupts off.
    if (segment == Segment::kSs && system_.interrupt_shadow != instructions_run())
      ShadowNextInstruction();
    return Flow::kNext;
  }

  if (ring() != 0) return Forbid();
  if (to.kind == kControl) return MoveToControl(to.number, state_.gpr[from.number]);
  if (to.kind == kDebug) return MoveToDebug(to.number, state_.gpr[from.number]);
  if (from.kind == kControl) return MoveFromControl(from.number, state_.gpr[to.number]);
  state_.gpr[to.number] = DebugRegister(from.number);
  return Flow::kNext;
}

Flow Processor::SetInterruptFlag(bool enabled) {
  if (!HasIoPrivilege()) return Forbid();
  if (enabled && !(state_.rflags & kInterruptFlag)) ShadowNextInstruction();
  state_.rflags = (state_.rflags & ~kInterruptFlag) | (enabled ? kInterruptFlag : 0);
  return InterruptDue() ? Flow::kYield : Flow::kNext;
}

Flow Processor::PopFlags(const Instruction& in) {
  uint64_t value[1];
  if (!Peek(0, in.operand_bytes, value)) return Flow::kFault;
  state_.gpr[kRsp] += in.operand_bytes;
  state_.rflags = FlagsAfterPopping(value[0], in.operand_bytes);
  return InterruptDue() || (state_.rflags & kTrapFlag) ? Flow::kYield : Flow::kNext;
}

// The resume flag is not among them, since only iret sets it.
uint64_t Processor::FlagsAfterPopping(uint64_t value, unsigned bytes) const {
  uint64_t mask = kWritableFlags;
  if (ring() != 0) mask &= ~kIoPrivilegeFlags;
  if (!HasIoPrivilege()) mask &= ~kInterruptFlag;
  if (bytes == 2) mask &= 0xffff;
  return (state_.rflags & ~mask) | (value & mask);
}

Flow Processor::ReadTimeStamp(const Instruction& in) {
  if (ring() != 0 && (state_.cr4 & kCr4TimeStampDisable)) return Forbid();
  SetEdxEax(state_.now_cycles);
  if (in.mnemonic == ZYDIS_MNEMONIC_RDTSCP) state_.gpr[kRcx] = system_.tsc_aux;
  return Flow::kNext;
}

Flow Processor::AccessSegmentBase(const Instruction& in, uint64_t& base, bool writes) {
  if (!(state_.cr4 & kCr4FsGsBase)) return cpu_.Raise(Exception::kInvalidOpcode);
  if (!writes) return NextIf(cpu_.WriteOperand(in, 0, base));
  uint64_t value = 0;
  if (!cpu_.ReadOperand(in, 0, value) || !Require(IsCanonical(value))) return Flow::kFault;
  base = value;
  return Flow::kNext;
}

Flow Processor::Identify() {
  const CpuidAnswer answer =
      Cpuid(state_, registers_.cycles_per_ns(), registers_.turns.current, registers_.cpu_count());
  state_.gpr[kRax] = answer.eax;
  state_.gpr[kRbx] = answer.ebx;
  state_.gpr[kRcx] = answer.ecx;
  state_.gpr[kRdx] = answer.edx;
  return Flow::kNext;
}

bool Processor::Peek(uint64_t offset, unsigned bytes, std::span<uint64_t> values) {
  for (uint64_t& value : values) {
    value = 0;
    const auto data = std::as_writable_bytes(std::span(&value, 1)).first(bytes);
    if (!cpu_.Read(state_.gpr[kRsp] + offset, data, Segment::kSs)) return false;
    offset += bytes;
  }
  return true;
}

bool Processor::Push(unsigned bytes, std::initializer_list<uint64_t> values) {
  const uint64_t rsp = state_.gpr[kRsp] - bytes * values.size();
  uint64_t address = rsp;
  for (const uint64_t& value : values) {
    if (!cpu_.Write(address, std::as_bytes(std::span(&value, 1)).first(bytes), Segment::kSs))
      return false;
    address += bytes;
  }
  state_.gpr[kRsp] = rsp;
  return true;
}

}  // namespace coppice::x86
