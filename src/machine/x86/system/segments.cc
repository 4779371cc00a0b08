// Descriptor tables, segment registers and far transfers. There are no call gates.

#include "machine/x86/system/processor.h"

namespace coppice::x86 {
namespace {

// Bits of a descriptor's type.
constexpr uint8_t kTypeAccessed = 1;
constexpr uint8_t kTypeBusy = 2;

struct [[gnu::packed]] TablePointer {
  uint16_t limit;
  uint64_t base;
};

}  // namespace

const SystemTable& Processor::TableOf(Selector selector) const {
  return selector.is_local() ? system_.ldt : system_.gdt;
}

bool Processor::IsInTable(Selector selector, uint64_t offset) const {
  return !selector.is_null() && selector.offset() + offset + 7 <= TableOf(selector).limit;
}

std::optional<Descriptor> Processor::ReadDescriptor(Selector selector, uint64_t offset) {
  Descriptor descriptor;
  if (!Require(IsInTable(selector, offset), selector.error_code()) ||
      !ReadAsSupervisor(TableOf(selector).base + selector.offset() + offset, descriptor)) {
    return {};
  }
  return descriptor;
}

// It writes nothing if they are set already, so the table may be read-only.
bool Processor::SetTypeBits(Selector selector, Descriptor descriptor, uint8_t bits) {
  const uint8_t byte = descriptor.bits >> 8 * Descriptor::kTypeOffset;
  const AccessAs as(system_, Privilege::kSupervisor);
  return (byte & bits) == bits ||
         cpu_.Store<uint8_t>(TableOf(selector).base + selector.offset() + Descriptor::kTypeOffset,
                             byte | bits);
}

// The last steps of loading a code or data segment.
bool Processor::Admit(Selector selector, Descriptor descriptor, bool is_allowed,
                      Exception if_absent) {
  return Require(is_allowed, selector.error_code()) &&
         Require(descriptor.is_present(), selector.error_code(), if_absent) &&
         SetTypeBits(selector, descriptor, kTypeAccessed);
}

bool Processor::IsVisible(Selector selector, Descriptor descriptor) const {
  return descriptor.is_conforming() || descriptor.ring() >= std::max(ring(), selector.ring());
}

bool Processor::CheckCodeSegment(Selector selector, unsigned new_ring) {
  const std::optional<Descriptor> code = ReadDescriptor(selector);
  if (!code) return false;
  const bool fits_ring =
      code->is_conforming() ? code->ring() <= new_ring : code->ring() == new_ring;
  return Admit(selector, *code,
               code->is_64_bit_code() && fits_ring && (new_ring == 0 || new_ring == 3),
               Exception::kSegmentNotPresent);
}

bool Processor::CheckStackSegment(Selector selector, unsigned new_ring) {
  if (!Require(selector.ring() == new_ring, selector.error_code())) return false;
  if (selector.is_null() && new_ring == 0) return true;
  const std::optional<Descriptor> stack = ReadDescriptor(selector);
  return stack && Admit(selector, *stack, stack->is_writable() && stack->ring() == new_ring,
                        Exception::kStackFault);
}

// As on Intel's processors, a null selector clears the base.
bool Processor::LoadSegment(Segment segment, Selector value) {
  uint64_t base = 0;
  if (segment == Segment::kSs) {
    if (!CheckStackSegment(value, ring())) return false;
  } else if (!value.is_null()) {
    const std::optional<Descriptor> data = ReadDescriptor(value);
    if (!data || !Admit(value, *data, data->is_readable() && IsVisible(value, *data),
                        Exception::kSegmentNotPresent)) {
      return false;
    }
    base = data->base();
  }
  selector(segment) = value.bits;
  if (segment == Segment::kFs) state_.fs_base = base;
  if (segment == Segment::kGs) state_.gs_base = base;
  return true;
}

void Processor::EnterCode(Selector code, unsigned new_ring, uint64_t rip) {
  selector(Segment::kCs) = (code.bits & ~3U) | new_ring;
  system_.privilege = PrivilegeOf(new_ring);
  state_.rip = rip;
}

// The data segments keep their selectors even if ring 3 could not load them, since they grant
// nothing.
bool Processor::ReturnTo(Selector code, uint64_t rip, std::optional<Selector> stack, uint64_t rsp) {
  if (!Require(code.ring() >= ring(), code.error_code()) || !CheckCodeSegment(code, code.ring()) ||
      (stack && !CheckStackSegment(*stack, code.ring())) || !Require(IsCanonical(rip))) {
    return false;
  }
  if (stack) selector(Segment::kSs) = stack->bits;
  state_.gpr[kRsp] = rsp;
  EnterCode(code, code.ring(), rip);
  return true;
}

bool Processor::ReadFarPointer(const Instruction& in, uint64_t& offset, Selector& selector) {
  std::byte bytes[sizeof offset + sizeof selector];
  if (!cpu_.Read(cpu_.Address(in), std::span(bytes, in.operand_bytes + sizeof selector),
                 in.segment))
    return false;
  offset = 0;
  std::memcpy(&offset, bytes, in.operand_bytes);
  std::memcpy(&selector, bytes + in.operand_bytes, sizeof selector);
  return true;
}

Flow Processor::FarJumpOrCall(const Instruction& in) {
  uint64_t rip = 0;
  Selector code(0);
  if (!ReadFarPointer(in, rip, code) || !Require(code.ring() <= ring(), code.error_code()) ||
      !CheckCodeSegment(code, ring()) || !Require(IsCanonical(rip))) {
    return Flow::kFault;
  }
  if (in.mnemonic == ZYDIS_MNEMONIC_CALL &&
      !Push(in.operand_bytes, {state_.rip, selector(Segment::kCs)})) {
    return Flow::kFault;
  }
  EnterCode(code, ring(), rip);
  return Slow();
}

Flow Processor::FarReturn(const Instruction& in) {
  const uint16_t argument_bytes = in.immediate;
  const uint64_t popped_bytes = 2 * in.operand_bytes + argument_bytes;
  uint64_t target[2], outer_stack[2];
  if (!Peek(0, in.operand_bytes, target)) return Flow::kFault;
  const Selector code(target[1]);
  const bool returned = code.ring() <= ring()
                            ? ReturnTo(code, target[0], {}, state_.gpr[kRsp] + popped_bytes)
                            : Peek(popped_bytes, in.operand_bytes, outer_stack) &&
                                  ReturnTo(code, target[0], Selector(outer_stack[1]),
                                           outer_stack[0] + argument_bytes);
  return returned ? Slow() : Flow::kFault;
}

Flow Processor::LoadFarPointer(const Instruction& in, Segment segment) {
  uint64_t offset = 0;
  Selector value(0);
  return NextIf(ReadFarPointer(in, offset, value) && LoadSegment(segment, value) &&
                cpu_.WriteOperand(in, 0, offset));
}

Flow Processor::PopSegment(const Instruction& in) {
  uint64_t value[1];
  if (!Peek(0, in.operand_bytes, value) ||
      !LoadSegment(Segment{in.operands[0].number}, Selector(value[0]))) {
    return Flow::kFault;
  }
  state_.gpr[kRsp] += in.operand_bytes;
  return Flow::kNext;
}

// lldt and ltr.
Flow Processor::LoadSystemSegment(const Instruction& in) {
  const bool is_tss = in.mnemonic == ZYDIS_MNEMONIC_LTR;
  uint64_t operand = 0;
  if (!cpu_.ReadOperand(in, 0, operand)) return Flow::kFault;
  const Selector value(operand);
  if (value.is_local()) return Forbid(value.error_code());

  SystemTable table;
  if (is_tss || !value.is_null()) {
    const std::optional<Descriptor> low = ReadDescriptor(value);
    const std::optional<Descriptor> high = low ? ReadDescriptor(value, 8) : std::nullopt;
    if (!high) return Flow::kFault;
    table = {low->base() | high->bits << 32, low->limit()};
    const unsigned type = is_tss ? Descriptor::kAvailableTss : Descriptor::kLdt;
    if (!Require(low->type() == type && IsCanonical(table.base), value.error_code()) ||
        !Require(low->is_present(), value.error_code(), Exception::kSegmentNotPresent) ||
        (is_tss && !SetTypeBits(value, *low, kTypeBusy))) {
      return Flow::kFault;
    }
  }
  (is_tss ? system_.tss : system_.ldt) = table;
  (is_tss ? system_.tss_selector : system_.ldt_selector) = value.bits;
  return Flow::kNext;
}

Flow Processor::LoadTable(const Instruction& in, SystemTable& table) {
  TablePointer pointer = {};
  if (!cpu_.Load(cpu_.Address(in), pointer, in.segment) || !Require(IsCanonical(pointer.base)))
    return Flow::kFault;
  table = {pointer.base, pointer.limit};
  return Flow::kNext;
}

Flow Processor::StoreTable(const Instruction& in, const SystemTable& table) {
  return NextIf(
      cpu_.Store(cpu_.Address(in), TablePointer{uint16_t(table.limit), table.base}, in.segment));
}

// lar, lsl, verr and verw, which answer in the zero flag where a load would fault.
Flow Processor::InspectSegment(const Instruction& in) {
  const bool wants_rights = in.mnemonic == ZYDIS_MNEMONIC_LAR;
  const bool has_result = wants_rights || in.mnemonic == ZYDIS_MNEMONIC_LSL;
  uint64_t operand = 0;
  if (!cpu_.ReadOperand(in, has_result ? 1 : 0, operand)) return Flow::kFault;
  const Selector value(operand);
  const std::optional<Descriptor> found = IsInTable(value) ? ReadDescriptor(value) : Descriptor();
  if (!found) return Flow::kFault;

  bool is_valid = IsVisible(value, *found);
  if (!has_result) {
    is_valid &= in.mnemonic == ZYDIS_MNEMONIC_VERR ? found->is_readable() : found->is_writable();
  } else if (const unsigned type = found->type(); found->is_system()) {
    is_valid &= type == Descriptor::kLdt || type == Descriptor::kAvailableTss ||
                type == Descriptor::kBusyTss || (wants_rights && type == Descriptor::kCallGate);
  }
  if (is_valid && has_result) {
    cpu_.WriteOperand(in, 0, wants_rights ? found->bits >> 32 & 0xf0'ff00 : found->limit());
  }
  state_.rflags = (state_.rflags & ~kZeroFlag) | (is_valid ? kZeroFlag : 0);
  return Flow::kNext;
}

}  // namespace coppice::x86
