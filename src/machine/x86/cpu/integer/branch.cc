// Near jumps, calls and returns, and the opcodes that are meant to be invalid. As on Intel's
// processors, a 0x66 prefix does not narrow a branch.

#include "machine/x86/cpu/decode.h"
#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

Flow Jump(Cpu& cpu, const Instruction& in) {
  cpu.state().rip += in.immediate;
  return Flow::kJump;
}

Flow JumpIf(Cpu& cpu, const Instruction& in) {
  return Holds(in.variant, cpu.state().rflags) ? Jump(cpu, in) : Flow::kJump;
}

template <typename Count>
Flow JumpIfNoCount(Cpu& cpu, const Instruction& in) {
  return Count(cpu.state().gpr[kRcx]) == 0 ? Jump(cpu, in) : Flow::kNext;
}

template <typename Count>
Flow Loop(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  state.gpr[kRcx] = Count(state.gpr[kRcx] - 1);
  const auto stopped = state.rflags & kZeroFlag ? ZYDIS_MNEMONIC_LOOPNE : ZYDIS_MNEMONIC_LOOPE;
  return state.gpr[kRcx] != 0 && in.mnemonic != stopped ? Jump(cpu, in) : Flow::kNext;
}

bool PushReturnAddress(Cpu& cpu) {
  CpuState& state = cpu.state();
  if (!cpu.Store(state.gpr[kRsp] - 8, state.rip, Segment::kSs)) return false;
  state.gpr[kRsp] -= 8;
  return true;
}

Flow Call(Cpu& cpu, const Instruction& in) {
  return PushReturnAddress(cpu) ? Jump(cpu, in) : Flow::kFault;
}

template <Form kForm, bool kCall>
Flow Indirect(Cpu& cpu, const Instruction& in) {
  uint64_t target;
  if (!Get<kForm>(cpu, in, 0, target)) return Flow::kFault;
  if (!IsCanonical(target)) return cpu.Raise(Exception::kGeneralProtection);
  if (kCall && !PushReturnAddress(cpu)) return Flow::kFault;
  cpu.state().rip = target;
  return Flow::kJump;
}

Flow Return(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  uint64_t target;
  if (!cpu.Load(state.gpr[kRsp], target, Segment::kSs)) return Flow::kFault;
  if (!IsCanonical(target)) return cpu.Raise(Exception::kGeneralProtection);
  state.gpr[kRsp] += 8 + in.immediate;
  state.rip = target;
  return Flow::kJump;
}

Flow RaiseInvalidOpcode(Cpu& cpu, const Instruction&) {
  return cpu.Raise(Exception::kInvalidOpcode);
}

template <bool kCall>
Handler ChooseByTarget(Operand target) {
  if (target.kind == Operand::Kind::kImmediate) return kCall ? Call : Jump;
  return IsMemory(target) ? Indirect<Form::kMemory, kCall> : Indirect<Form::kRegister, kCall>;
}

}  // namespace

bool IsConditionalJump(const Instruction& in) { return in.handler == JumpIf; }

Handler ChooseBranch(Instruction& in, const Encoding& encoding) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_JMP: return ChooseByTarget<false>(in.operands[0]);
    case ZYDIS_MNEMONIC_CALL: return ChooseByTarget<true>(in.operands[0]);
    case ZYDIS_MNEMONIC_RET: return Return;
    case ZYDIS_MNEMONIC_JB:
    case ZYDIS_MNEMONIC_JBE:
    case ZYDIS_MNEMONIC_JL:
    case ZYDIS_MNEMONIC_JLE:
    case ZYDIS_MNEMONIC_JNB:
    case ZYDIS_MNEMONIC_JNBE:
    case ZYDIS_MNEMONIC_JNL:
    case ZYDIS_MNEMONIC_JNLE:
    case ZYDIS_MNEMONIC_JNO:
    case ZYDIS_MNEMONIC_JNP:
    case ZYDIS_MNEMONIC_JNS:
    case ZYDIS_MNEMONIC_JNZ:
    case ZYDIS_MNEMONIC_JO:
    case ZYDIS_MNEMONIC_JP:
    case ZYDIS_MNEMONIC_JS:
    case ZYDIS_MNEMONIC_JZ: in.variant = encoding.opcode % 16; return JumpIf;
    case ZYDIS_MNEMONIC_JECXZ: return JumpIfNoCount<uint32_t>;
    case ZYDIS_MNEMONIC_JRCXZ: return JumpIfNoCount<uint64_t>;
    case ZYDIS_MNEMONIC_LOOP:
    case ZYDIS_MNEMONIC_LOOPE:
    case ZYDIS_MNEMONIC_LOOPNE: return in.address_bytes == 8 ? Loop<uint64_t> : Loop<uint32_t>;
    case ZYDIS_MNEMONIC_UD0:
    case ZYDIS_MNEMONIC_UD1:
    case ZYDIS_MNEMONIC_UD2: return RaiseInvalidOpcode;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
