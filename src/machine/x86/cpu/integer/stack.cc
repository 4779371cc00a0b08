// Pushes, pops and stack frames.

#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

template <typename T>
[[gnu::always_inline]] inline bool PushValue(Cpu& cpu, uint64_t& rsp, T value) {
  if (!cpu.Store(rsp - sizeof value, value, Segment::kSs)) return false;
  rsp -= sizeof value;
  return true;
}

template <typename T, Form kForm>
Flow Push(Cpu& cpu, const Instruction& in) {
  T value;
  return NextIf(Get<kForm>(cpu, in, 0, value) && PushValue(cpu, cpu.state().gpr[kRsp], value));
}

template <typename T>
Flow PushFlags(Cpu& cpu, const Instruction&) {
  return NextIf(PushValue(cpu, cpu.state().gpr[kRsp], T(cpu.state().rflags & ~kResumeFlag)));
}

// The destination's address is computed from the new rsp.
template <typename T, Form kForm>
Flow Pop(Cpu& cpu, const Instruction& in) {
  uint64_t& rsp = cpu.state().gpr[kRsp];
  T value;
  if (!cpu.Load(rsp, value, Segment::kSs)) return Flow::kFault;
  rsp += sizeof value;
  if (Set<kForm>(cpu, in, 0, value)) return Flow::kNext;
  rsp -= sizeof value;
  return Flow::kFault;
}

template <typename T>
Flow Enter(Cpu& cpu, const Instruction& in) {
  uint64_t* gpr = cpu.state().gpr;
  const unsigned depth = (in.immediate >> 16) % 32;
  if (depth != 0) cpu.Stall();
  uint64_t rsp = gpr[kRsp];
  if (!PushValue(cpu, rsp, T(gpr[kRbp]))) return Flow::kFault;
  const T frame = rsp;
  for (unsigned level = 1; level <= depth; ++level) {
    T link = frame;
    if (level < depth && !cpu.Load(gpr[kRbp] - level * sizeof(T), link, Segment::kSs)) {
      return Flow::kFault;
    }
    if (!PushValue(cpu, rsp, link)) return Flow::kFault;
  }
  rsp -= uint16_t(in.immediate);
  if (!cpu.ProbeWrite(rsp, sizeof(T), Segment::kSs)) return Flow::kFault;
  Assign(gpr[kRbp], frame);
  gpr[kRsp] = rsp;
  return Flow::kNext;
}

template <typename T>
Flow Leave(Cpu& cpu, const Instruction&) {
  uint64_t* gpr = cpu.state().gpr;
  T frame;
  if (!cpu.Load(gpr[kRbp], frame, Segment::kSs)) return Flow::kFault;
  gpr[kRsp] = gpr[kRbp] + sizeof frame;
  Assign(gpr[kRbp], frame);
  return Flow::kNext;
}

template <typename T>
Handler Choose(const Instruction& in) {
  const Operand operand = in.operands[0];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_PUSH:
      if (operand.kind == Operand::Kind::kImmediate) return Push<T, Form::kImmediate>;
      return IsMemory(operand) ? Push<T, Form::kMemory> : Push<T, Form::kRegister>;
    case ZYDIS_MNEMONIC_POP:
      return IsMemory(operand) ? Pop<T, Form::kMemory> : Pop<T, Form::kRegister>;
    case ZYDIS_MNEMONIC_PUSHF:
    case ZYDIS_MNEMONIC_PUSHFQ: return PushFlags<T>;
    case ZYDIS_MNEMONIC_ENTER: return Enter<T>;
    case ZYDIS_MNEMONIC_LEAVE: return Leave<T>;
    default: return nullptr;
  }
}

}  // namespace

Handler ChooseStack(Instruction& in, const Encoding&) {
  return in.operand_bytes == 2 ? Choose<uint16_t>(in) : Choose<uint64_t>(in);
}

}  // namespace coppice::x86
