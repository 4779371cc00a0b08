// The control and model-specific registers.

#include "machine/x86/system/processor.h"

namespace coppice::x86 {
namespace {

enum Msr : uint32_t {
  kTimeStamp = 0x10,
  kPlatformId = 0x17,
  kApicBase = 0x1b,
  kMicrocodeRevision = 0x8b,
  kMiscEnable = 0x1a0,
  kPat = 0x277,
  kTscDeadline = 0x6e0,
  kEfer = 0xc000'0080,
  kStar,
  kLstar,
  kCstar,
  kSyscallMask,
  kFsBase = 0xc000'0100,
  kGsBase,
  kKernelGsBase,
  kTscAux,
};

// An APIC is enabled, and in x2APIC mode. The first is marked as the boot processor's.
constexpr uint64_t ApicBaseOf(uint64_t id) {
  return kLocalApicAddress | (id == 0 ? 1 << 8 : 0) | 1 << 10 | 1 << 11;
}
// Fast strings, and neither of the two kinds of tracing.
constexpr uint64_t kMiscEnableValue = 1 << 0 | 1 << 11 | 1 << 12;

constexpr uint64_t kCr0Writable = 0xe005'002f;
constexpr uint64_t kCr0Required = kCr0Protection | kCr0Paging;
// Large pages, machine checks, global pages and rdpmc. None of these bits changes anything here.
constexpr uint64_t kCr4Inert = 1 << 4 | 1 << 6 | 1 << 7 | 1 << 8;
constexpr uint64_t kCr4Writable = kCr4Inert | kCr4TimeStampDisable | kCr4Pae | kCr4OsFxsr |
                                  kCr4OsXmmExceptions | kCr4FsGsBase | kCr4OsXsave | kCr4Smep;

}  // namespace

Flow Processor::MoveFromControl(unsigned number, uint64_t& value) {
  switch (number) {
    case 0: value = state_.cr0; break;
    case 2: value = system_.cr2; break;
    case 3: value = system_.cr3; break;
    case 4: value = state_.cr4; break;
    case 8: value = apic_.task_priority() >> 4; break;
    default: return cpu_.Raise(Exception::kInvalidOpcode);
  }
  return Flow::kNext;
}

Flow Processor::MoveToControl(unsigned number, uint64_t value) {
  switch (number) {
    case 0:
      if (value > UINT32_MAX || (value & kCr0Required) != kCr0Required) return Forbid();
      SetPagingControl(state_.cr0, (value & kCr0Writable) | kCr0ExtensionType, kCr0WriteProtect);
      return Slow();
    case 2: system_.cr2 = value; return Flow::kNext;
    case 3:
      if (value >> kPhysicalAddressBits != 0) return Forbid();
      mmu_.RootChanged(std::exchange(system_.cr3, value) & -kPageBytes);
      return Slow();
    case 4:
      if ((value & ~kCr4Writable) || !(value & kCr4Pae)) return Forbid();
      SetPagingControl(state_.cr4, value, kCr4Smep);
      return Slow();
    case 8:
      if (value > 15) return Forbid();
      apic_.set_task_priority(value << 4);
      return Slow();
    default: return cpu_.Raise(Exception::kInvalidOpcode);
  }
}

// `paging_bits` are those of the register that a walk looks at.
void Processor::SetPagingControl(uint64_t& control, uint64_t value, uint64_t paging_bits) {
  if ((std::exchange(control, value) ^ value) & paging_bits) mmu_.ForgetAll();
}

// xgetbv and xsetbv.
Flow Processor::ExtendedControl(const Instruction& in) {
  if (!(state_.cr4 & kCr4OsXsave)) return cpu_.Raise(Exception::kInvalidOpcode);
  if (uint32_t(state_.gpr[kRcx]) != 0) return Forbid();
  if (in.mnemonic == ZYDIS_MNEMONIC_XGETBV) {
    SetEdxEax(state_.xcr0);
    return Flow::kNext;
  }
  if (ring() != 0 || !IsPossibleXcr0(EdxEax())) return Forbid();
  state_.xcr0 = EdxEax();
  return Slow();
}

// Those that hold a canonical address, and have no other rule.
uint64_t* Processor::AddressMsr(uint32_t number) {
  switch (number) {
    case kLstar: return &system_.lstar;
    case kCstar: return &system_.cstar;
    case kFsBase: return &state_.fs_base;
    case kGsBase: return &state_.gs_base;
    case kKernelGsBase: return &system_.kernel_gs_base;
    default: return nullptr;
  }
}

std::optional<uint64_t> Processor::ReadMsr(uint32_t number) {
  if (const uint64_t* address = AddressMsr(number)) return *address;
  switch (number) {
    case kTimeStamp: return state_.now_cycles;
    case kPlatformId: return 0;
    case kApicBase: return ApicBaseOf(registers_.turns.current);
    case LocalApic::kIdMsr: return registers_.turns.current;
    case LocalApic::kLogicalIdMsr: return uint64_t{1} << registers_.turns.current;
    case kMicrocodeRevision: return uint64_t{1} << 32;
    case kMiscEnable: return kMiscEnableValue;
    case kPat: return system_.pat;
    case kTscDeadline: return apic_.deadline_cycles();
    case kEfer: return system_.efer;
    case kStar: return system_.star;
    case kSyscallMask: return system_.syscall_mask;
    case kTscAux: return system_.tsc_aux;
    default: return apic_.ReadMsr(number);
  }
}

bool Processor::WriteMsr(uint32_t number, uint64_t value) {
  const auto set_if = [value](bool is_valid, uint64_t& msr) {
    if (is_valid) msr = value;
    return is_valid;
  };
  if (uint64_t* address = AddressMsr(number)) return set_if(IsCanonical(value), *address);
  switch (number) {
    case kApicBase: return value == ApicBaseOf(registers_.turns.current);
    case LocalApic::kCommandMsr: SendInterrupt(value); return apic_.WriteMsr(number, value);
    case kMicrocodeRevision: return true;  // Software clears it, for cpuid to fill in again.
    case kMiscEnable: return value == kMiscEnableValue;
    case kPat: return set_if(!(value & 0xf8f8'f8f8'f8f8'f8f8), system_.pat);
    case kTscDeadline: apic_.SetDeadline(value); return true;
    case kEfer:
      if ((value & ~(kEferSyscall | kEferNoExecute | kEferLongModeActive)) != kEferLongModeEnable)
        return false;
      SetPagingControl(system_.efer, value | kEferLongModeActive, kEferNoExecute);
      return true;
    case kStar: return set_if(true, system_.star);
    case kSyscallMask: return set_if(value <= UINT32_MAX, system_.syscall_mask);
    case kTscAux: return set_if(value <= UINT32_MAX, system_.tsc_aux);
    case LocalApic::kEndOfInterruptMsr:
      if (value != 0) return false;
      if (const std::optional<uint8_t> vector = apic_.EndInterrupt())
        chipset_.EndInterrupt(*vector);
      return true;
    default: return apic_.WriteMsr(number, value);
  }
}

}  // namespace coppice::x86
