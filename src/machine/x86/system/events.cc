// The ways into the kernel and back: exceptions, interrupts and system calls.

#include "machine/x86/system/processor.h"

namespace coppice::x86 {
namespace {

// Offsets in the task-state segment.
constexpr uint64_t kRing0StackOffset = 4;
constexpr uint64_t kFirstInterruptStackOffset = 36;

// Bits of an error code that names a descriptor.
constexpr uint32_t kExternal = 1;
constexpr uint32_t kInIdt = 2;

bool NamesDescriptor(Exception exception) {
  return exception >= Exception::kInvalidTss && exception <= Exception::kGeneralProtection;
}

bool HasErrorCode(Exception exception) {
  return NamesDescriptor(exception) || exception == Exception::kPageFault ||
         exception == Exception::kDoubleFault;
}

bool IsContributory(Exception exception) {
  return NamesDescriptor(exception) || exception == Exception::kDivideError;
}

bool MakeDoubleFault(Exception first, Exception second) {
  return first == Exception::kPageFault || (IsContributory(first) && IsContributory(second));
}

}  // namespace

// Delivery raises only contributory exceptions and page faults, so the fourth try is the last.
void Processor::DeliverException(Fault fault) {
  for (;;) {
    const Exception exception = fault.exception;
    if (exception == Exception::kPageFault) system_.cr2 = fault.address;
    const Event event = {static_cast<uint8_t>(exception),
                         exception == Exception::kDebug ? Event::kOther : Event::kFault,
                         HasErrorCode(exception) ? std::optional(fault.error_code) : std::nullopt};
    if (Interrupt(event) != Flow::kFault) return;
    if (exception == Exception::kDoubleFault) break;
    fault = cpu_.fault();
    if (fault.exception == Exception::kPageFault) system_.cr2 = fault.address;
    if (MakeDoubleFault(exception, fault.exception)) fault = {Exception::kDoubleFault};
  }
  triple_faulted_ = true;
  chipset_.TripleFault();
}

Flow Processor::Interrupt(const Event& event) {
  if (Deliver(event)) return Slow();
  const Fault fault = cpu_.fault();
  if (event.source == Event::kInstruction || !NamesDescriptor(fault.exception)) return Flow::kFault;
  return cpu_.Raise(fault.exception, fault.error_code | kExternal);
}

std::optional<Gate> Processor::ReadGate(const Event& event) {
  const uint32_t error_code = event.vector * 8 | kInIdt;
  const uint64_t offset = event.vector * sizeof(Gate);
  Gate gate;
  if (!Require(offset + sizeof gate - 1 <= system_.idt.limit, error_code) ||
      !ReadAsSupervisor(system_.idt.base + offset, gate)) {
    return {};
  }
  const unsigned type = gate.low.type();
  if (!Require(type == Descriptor::kInterruptGate || type == Descriptor::kTrapGate, error_code) ||
      !Require(event.source != Event::kInstruction || gate.low.ring() >= ring(), error_code) ||
      !Require(gate.low.is_present(), error_code, Exception::kSegmentNotPresent)) {
    return {};
  }
  return gate;
}

bool Processor::Deliver(const Event& event) {
  const std::optional<Gate> gate = ReadGate(event);
  const std::optional<Descriptor> code = gate ? ReadDescriptor(gate->selector()) : std::nullopt;
  if (!code) return false;
  const unsigned new_ring = code->is_conforming() ? ring() : std::min(code->ring(), ring());
  if (!CheckCodeSegment(gate->selector(), new_ring) || !Require(IsCanonical(gate->target())))
    return false;
  const std::optional<uint64_t> stack = StackFor(*gate, new_ring);
  if (!stack) return false;

  const uint64_t words[] = {event.error_code.value_or(0),
                            state_.rip,
                            selector(Segment::kCs),
                            state_.rflags | (event.source == Event::kFault ? kResumeFlag : 0),
                            state_.gpr[kRsp],
                            selector(Segment::kSs)};
  const auto frame = std::as_bytes(std::span(words).subspan(event.error_code ? 0 : 1));
  const uint64_t rsp = (*stack & -16) - frame.size();
  if (const AccessAs as(system_, PrivilegeOf(new_ring)); !cpu_.Write(rsp, frame, Segment::kSs))
    return false;

  if (new_ring != ring()) selector(Segment::kSs) = 0;
  state_.gpr[kRsp] = rsp;
  state_.rflags &= ~(kTrapFlag | kNestedTaskFlag | kResumeFlag);
  if (gate->low.type() == Descriptor::kInterruptGate) state_.rflags &= ~kInterruptFlag;
  EnterCode(gate->selector(), new_ring, gate->target());
  single_step_ = false;
  return true;
}

std::optional<uint64_t> Processor::StackFor(const Gate& gate, unsigned new_ring) {
  const unsigned index = gate.stack_index();
  if (index == 0 && new_ring == ring()) return state_.gpr[kRsp];
  const uint64_t offset =
      index == 0 ? kRing0StackOffset : kFirstInterruptStackOffset + 8 * (index - 1);
  uint64_t stack = 0;
  if (!Require(offset + 7 <= system_.tss.limit, Selector{system_.tss_selector}.error_code(),
               Exception::kInvalidTss) ||
      !ReadAsSupervisor(system_.tss.base + offset, stack)) {
    return {};
  }
  return stack;
}

Flow Processor::ReturnFromInterrupt(const Instruction& in) {
  if (state_.rflags & kNestedTaskFlag) return Forbid();
  uint64_t frame[5];
  if (!Peek(0, in.operand_bytes, frame)) return Flow::kFault;
  const auto [rip, code, popped_flags, rsp, stack] = frame;
  const uint64_t flags = FlagsAfterPopping(popped_flags, in.operand_bytes);
  if (!ReturnTo(Selector(code), rip, Selector(stack), rsp)) return Flow::kFault;
  state_.rflags = flags;
  if (popped_flags & kResumeFlag) SetResumeFlagAtBreakpoint();
  return Slow();
}

Flow Processor::SystemCall() {
  if (!(system_.efer & kEferSyscall)) return cpu_.Raise(Exception::kInvalidOpcode);
  const Selector code(system_.star >> 32);
  state_.gpr[kRcx] = state_.rip;
  state_.gpr[kR11] = state_.rflags;
  state_.rflags = (state_.rflags & ~system_.syscall_mask) | kFixedFlag;
  selector(Segment::kSs) = code.bits + 8;
  EnterCode(code, 0, system_.lstar);
  single_step_ = state_.rflags & kTrapFlag;
  return Slow();
}

// As on Intel's processors, an address that is not canonical faults while still in ring 0.
Flow Processor::SystemReturn(const Instruction& in) {
  if (!(system_.efer & kEferSyscall)) return cpu_.Raise(Exception::kInvalidOpcode);
  if (ring() != 0 || in.operand_bytes != 8 || !IsCanonical(state_.gpr[kRcx])) return Forbid();
  const uint16_t first = system_.star >> 48;
  state_.rflags = FlagsAfterPopping(state_.gpr[kR11], 8);
  selector(Segment::kSs) = (first + 8) | 3;
  EnterCode(Selector(first + 16), 3, state_.gpr[kRcx]);
  single_step_ = state_.rflags & kTrapFlag;
  return Slow();
}

}  // namespace coppice::x86
