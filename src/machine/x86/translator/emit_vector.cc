// SSE and AVX. The host runs the VEX form of each, which is what the interpreter's stubs are, on
// the registers of the same numbers. A legacy instruction's result is only the register's low half.

#include "machine/x86/cpu/vector/table.h"
#include "machine/x86/cpu/vector/unit.h"
#include "machine/x86/translator/emitter.h"
#include "machine/x86/translator/host_instruction.h"

namespace coppice::x86::translator {
namespace {

// What the host runs for an instruction.
struct HostVector {
  ZydisMnemonic mnemonic;
  uint16_t traits = 0;
  bool is_aligned = false;  // Its memory operand must be. The host's instruction never minds.
};

#define COPPICE_EITHER(name) ZYDIS_MNEMONIC_##name : case ZYDIS_MNEMONIC_V##name
#define COPPICE_SAME(name) \
  COPPICE_EITHER(name) : return HostVector { ZYDIS_MNEMONIC_V##name }

std::optional<HostVector> HostVectorFor(const Instruction& in) {
  using enum VectorRow::Trait;
  if (!HasOperand(in, Operand::Kind::kVector) || HasOperand(in, Operand::Kind::kMmx)) return {};
  switch (in.mnemonic) {
    case COPPICE_EITHER(LDDQU):
    case COPPICE_EITHER(MOVDQU):
    case COPPICE_EITHER(MOVUPD):
    case COPPICE_EITHER(MOVUPS): return HostVector{ZYDIS_MNEMONIC_VMOVUPS};
    case COPPICE_EITHER(MOVAPD):
    case COPPICE_EITHER(MOVAPS):
    case COPPICE_EITHER(MOVDQA):
    case COPPICE_EITHER(MOVNTDQ):
    case COPPICE_EITHER(MOVNTDQA):
    case COPPICE_EITHER(MOVNTPD):
    case COPPICE_EITHER(MOVNTPS): return HostVector{ZYDIS_MNEMONIC_VMOVUPS, 0, true};
    case COPPICE_SAME(EXTRACTPS); case COPPICE_SAME(MOVD); case COPPICE_SAME(MOVHLPS);
        case COPPICE_SAME(MOVHPD); case COPPICE_SAME(MOVHPS); case COPPICE_SAME(MOVLHPS);
        case COPPICE_SAME(MOVLPD); case COPPICE_SAME(MOVLPS); case COPPICE_SAME(MOVQ);
        case COPPICE_SAME(MOVSD); case COPPICE_SAME(MOVSS); case COPPICE_SAME(PEXTRB);
        case COPPICE_SAME(PEXTRD); case COPPICE_SAME(PEXTRQ); case COPPICE_SAME(PEXTRW);
        case COPPICE_SAME(PINSRB); case COPPICE_SAME(PINSRD); case COPPICE_SAME(PINSRQ);
        case COPPICE_SAME(PINSRW); case ZYDIS_MNEMONIC_VEXTRACTF128:
    case ZYDIS_MNEMONIC_VEXTRACTI128:
    case ZYDIS_MNEMONIC_VINSERTF128:
    case ZYDIS_MNEMONIC_VINSERTI128: return HostVector{in.mnemonic};
    default: break;
  }
  const VectorRow* row = VectorRowOf(in);
  if (row == nullptr || !IsHostsOwn(*row) || (row->traits & kToXmm0) ||
      row->vex_mnemonic == ZYDIS_MNEMONIC_VPCMPESTRI) {
    return {};
  }
  const bool has_whole_operand =
      std::ranges::count(in.operands, Operand{Operand::Kind::kMemory, 0, 16}) != 0;
  return HostVector{row->vex_mnemonic, row->traits,
                    !in.vex && has_whole_operand && !(row->traits & kToRcx)};
}

}  // namespace

bool Emitter::EmitVector(const Placed& in) {
  using enum VectorRow::Trait;
  if (mode_ != kVectorsOn) return false;
  if (in.mnemonic == ZYDIS_MNEMONIC_VZEROUPPER) {
    CallTo(routines_.own[kZeroUppers]);
    uppers_.fill(Upper::kInBoth);
    return true;
  }
  if (in.mnemonic == ZYDIS_MNEMONIC_STMXCSR || in.mnemonic == ZYDIS_MNEMONIC_VSTMXCSR) {
    RequireGuestMxcsr();
    vstmxcsr(dword[Locate(Access::kWrite, 4).exp()]);
    return true;
  }
  const std::optional<HostVector> choice = HostVectorFor(in);
  if (!choice) return false;

  Instruction host = in;
  host.mnemonic = choice->mnemonic;
  const Operand to = in.operands[0];
  if (!in.vex &&
      to.kind == Kind::kVector) {  // Most VEX forms name the destination as a source too.
    Instruction longer = host;
    std::copy_n(in.operands, 3, longer.operands + 1);
    if (host.mnemonic == ZYDIS_MNEMONIC_VPBLENDVB || host.mnemonic == ZYDIS_MNEMONIC_VBLENDVPS ||
        host.mnemonic == ZYDIS_MNEMONIC_VBLENDVPD) {
      longer.operands[3] = {Kind::kVector, 0, 16};
    }
    if (!HostInstruction(longer).Encode().empty()) host = longer;
  }

  if (choice->traits & kFloat) RequireGuestMxcsr();
  const Access access = to.kind == Kind::kMemory ? Access::kWrite : Access::kRead;
  const std::optional<HostAddress> memory =
      LocateOperand(host, access, choice->is_aligned ? to.bytes : 1);

  const bool sets_flags = choice->traits & kSetsFlags;
  const bool reads_first = choice->traits & (kSetsFlags | kFused132 | kFused213 | kFused231);
  const bool writes_vector = to.kind == Kind::kVector && !sets_flags;
  for (const Operand& operand : std::span(host.operands).subspan(reads_first ? 0 : 1)) {
    if (operand.kind == Kind::kVector && operand.bytes == sizeof(Vector)) LoadUpper(operand.number);
  }
  if (writes_vector && !in.vex) StoreUpper(to.number);

  const uint16_t flags = sets_flags ? kStatusFlags : 0;
  if (!Reencode(host, {kWrite, 0, {0, flags, flags}}, memory)) return false;
  if (writes_vector) uppers_[to.number] = in.vex ? Upper::kInHost : Upper::kInState;
  if (choice->traits & kToRcx) NoteWritten(kRcx);
  return true;
}

void Emitter::RequireGuestMxcsr() {
  if (has_guest_mxcsr_) return;
  SettleForGuard();
  const uint32_t retry = getSize();
  cmp(byte[InLocals(offsetof(Locals, has_guest_mxcsr))], 0);
  detour_.misses.push_back({JumpIf(Condition::kEqual), routines_.own[kLoadMxcsr], retry});
  has_guest_mxcsr_ = !apart_;
  detour_.shared |= has_guest_mxcsr_;
}

void Emitter::LoadUpper(int number) {
  if (uppers_[number] != Upper::kInState) return;
  const Xbyak::Ymm whole(number);
  const int32_t offset = offsetof(CpuState, ymm) + sizeof(Vector) * number + sizeof(HalfVector);
  vinsertf128(whole, whole, ptr[InState(offset)], 1);
  uppers_[number] = Upper::kInBoth;
}

void Emitter::StoreUppers() {
  if (std::ranges::count(uppers_, Upper::kInHost) == 0) return;
  for (int number = 0; number < std::ssize(uppers_); ++number) StoreUpper(number);
}

void Emitter::StoreUpper(int number) {
  if (uppers_[number] != Upper::kInHost) return;
  vmovups(ptr[InState(offsetof(CpuState, ymm) + sizeof(Vector) * number)], Xbyak::Ymm(number));
  uppers_[number] = Upper::kInBoth;
}

}  // namespace coppice::x86::translator
