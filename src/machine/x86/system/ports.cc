// The instructions for I/O ports. Each port is one byte, so a wider access takes several in turn.

#include "machine/x86/system/processor.h"

namespace coppice::x86 {

// Without I/O privilege, each port needs a clear bit in the task-state segment's bitmap.
bool Processor::CheckPorts(uint16_t port, unsigned bytes) {
  constexpr uint64_t kBitmapPointerOffset = 102;
  if (HasIoPrivilege()) return true;
  const auto read = [&](uint64_t offset, uint16_t& value) {
    return Require(offset < system_.tss.limit) &&
           ReadAsSupervisor(system_.tss.base + offset, value);
  };
  uint16_t bitmap = 0, denied = 0;
  return read(kBitmapPointerOffset, bitmap) && read(bitmap + port / 8, denied) &&
         Require((denied >> port % 8 & ((1 << bytes) - 1)) == 0);
}

uint64_t Processor::In(uint16_t port, unsigned bytes) {
  uint64_t value = 0;
  for (unsigned i = 0; i < bytes; ++i) value |= uint64_t{chipset_.In(port + i)} << 8 * i;
  return value;
}

void Processor::Out(uint16_t port, unsigned bytes, uint64_t value) {
  for (unsigned i = 0; i < bytes; ++i) chipset_.Out(port + i, value >> 8 * i);
}

Flow Processor::PortAccess(const Instruction& in, bool is_input) {
  uint64_t port = 0;
  const unsigned port_operand = is_input ? 1 : 0, bytes = in.operands[1 - port_operand].bytes;
  cpu_.ReadOperand(in, port_operand, port);
  if (in.operands[port_operand].kind == Operand::Kind::kImmediate) port &= 0xff;
  if (!CheckPorts(port, bytes)) return Flow::kFault;
  if (is_input) {
    cpu_.WriteOperand(in, 0, In(port, bytes));
  } else {
    Out(port, bytes, state_.gpr[kRax]);
  }
  return Slow();
}

// With `rep`, it moves one element, and stays at the instruction if there are more.
Flow Processor::PortString(const Instruction& in, bool is_input, unsigned bytes) {
  const uint64_t mask = in.address_bytes == 8 ? UINT64_MAX : UINT32_MAX;
  const uint16_t port = state_.gpr[kRdx];
  const bool repeats = in.repeat != Repeat::kNone;
  uint64_t& count = state_.gpr[kRcx];
  uint64_t& pointer = state_.gpr[is_input ? kRdi : kRsi];
  if (!CheckPorts(port, bytes)) return Flow::kFault;
  if (repeats && (count & mask) == 0) return Flow::kNext;

  uint64_t value = 0;
  const auto data = std::as_writable_bytes(std::span(&value, 1)).first(bytes);
  if (is_input) {
    if (!cpu_.ProbeWrite(pointer & mask, bytes)) return Flow::kFault;
    value = In(port, bytes);
    if (!cpu_.Write(pointer & mask, data)) return Flow::kFault;
  } else {
    if (!cpu_.Read(cpu_.SegmentBase(in.segment) + (pointer & mask), data)) return Flow::kFault;
    Out(port, bytes, value);
  }
  pointer = (state_.rflags & kDirectionFlag ? pointer - bytes : pointer + bytes) & mask;
  if (repeats) count = (count - 1) & mask;
  if (repeats && count != 0) state_.rip -= in.length;
  return Slow();
}

}  // namespace coppice::x86
