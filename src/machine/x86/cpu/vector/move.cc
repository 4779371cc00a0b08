// Moves of whole vectors and of single lanes.

#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

bool Move(Cpu& cpu, const Instruction& in) {
  Vector value;
  return ReadVector(cpu, in, 1, value) && WriteVector(cpu, in, value);
}

bool MoveAligned(Cpu& cpu, const Instruction& in) {
  return CheckAligned(cpu, in, in.operands[0].bytes) && Move(cpu, in);
}

// Moves lane `variant` of the source, and clears the rest of the destination.
template <typename T>
bool Extract(Cpu& cpu, const Instruction& in) {
  Vector source, result;
  if (!ReadVector(cpu, in, 1, source)) return false;
  SetLane(result, 0, Lane<T>(source, in.variant));
  return WriteVector(cpu, in, result);
}

// Replaces lane `variant` of the first source, which without VEX is the destination, with a lane of
// the second.
template <typename T, unsigned kFromLane>
bool Insert(Cpu& cpu, const Instruction& in) {
  Vector source, result;
  if (!ReadVector(cpu, in, in.vex, result) || !ReadVector(cpu, in, in.vex + 1, source))
    return false;
  SetLane(result, in.variant, Lane<T>(source, kFromLane));
  return WriteVector(cpu, in, result);
}

template <typename T>
Handler ChooseExtract(Instruction& in, uint64_t lane) {
  in.variant = lane & (in.operands[1].bytes / sizeof(T) - 1);
  return VectorHandler<Extract<T>>(in);
}

template <typename T, unsigned kFromLane = 0>
Handler ChooseInsert(Instruction& in, uint64_t lane) {
  in.variant = lane & (in.operands[0].bytes / sizeof(T) - 1);
  return VectorHandler<Insert<T, kFromLane>>(in);
}

template <unsigned kFirstWord>
bool ClearRegisters(Cpu& cpu, const Instruction&) {
  for (Vector& reg : cpu.state().ymm) {
    for (unsigned i = kFirstWord; i < std::size(reg.words); ++i) reg.words[i] = 0;
  }
  return true;
}

Flow LeaveMmx(Cpu& cpu, const Instruction&) {
  if (!CheckMmxUnit(cpu)) return Flow::kFault;
  x87::SetStatus(cpu.state().x87, 0, x87::kTop);
  cpu.state().x87.occupied = 0;
  return Flow::kNext;
}

}  // namespace

// With and without VEX.
#define EITHER(name) ZYDIS_MNEMONIC_##name : case ZYDIS_MNEMONIC_V##name

Handler ChooseVectorMove(Instruction& in, const Encoding&) {
  const bool memory = HasOperand(in, Operand::Kind::kMemory);
  const bool stores = IsMemory(in.operands[0]);
  switch (in.mnemonic) {
    case EITHER(LDDQU):
    case EITHER(MOVDQU):
    case EITHER(MOVUPD):
    case EITHER(MOVUPS): return VectorHandler<Move>(in);
    case EITHER(MOVAPD):
    case EITHER(MOVAPS):
    case EITHER(MOVDQA):
    case EITHER(MOVNTDQ):
    case EITHER(MOVNTDQA):
    case EITHER(MOVNTPD):
    case EITHER(MOVNTPS): return memory ? VectorHandler<MoveAligned>(in) : VectorHandler<Move>(in);

    case EITHER(MOVD): return ChooseExtract<uint32_t>(in, 0);
    case EITHER(MOVQ):
    case ZYDIS_MNEMONIC_MOVDQ2Q:
    case ZYDIS_MNEMONIC_MOVNTQ:
    case ZYDIS_MNEMONIC_MOVQ2DQ: return ChooseExtract<uint64_t>(in, 0);
    case EITHER(MOVSS):
      return memory ? ChooseExtract<uint32_t>(in, 0) : ChooseInsert<uint32_t>(in, 0);
    case EITHER(MOVSD):
      return memory ? ChooseExtract<uint64_t>(in, 0) : ChooseInsert<uint64_t>(in, 0);
    case EITHER(MOVLPD):
    case EITHER(MOVLPS):
      return stores ? ChooseExtract<uint64_t>(in, 0) : ChooseInsert<uint64_t>(in, 0);
    case EITHER(MOVHPD):
    case EITHER(MOVHPS):
      return stores ? ChooseExtract<uint64_t>(in, 1) : ChooseInsert<uint64_t>(in, 1);
    case EITHER(MOVLHPS): return ChooseInsert<uint64_t>(in, 1);
    case EITHER(MOVHLPS): return ChooseInsert<uint64_t, 1>(in, 0);

    case EITHER(PEXTRB): return ChooseExtract<uint8_t>(in, in.immediate);
    case EITHER(PEXTRW): return ChooseExtract<uint16_t>(in, in.immediate);
    case EITHER(EXTRACTPS):
    case EITHER(PEXTRD): return ChooseExtract<uint32_t>(in, in.immediate);
    case EITHER(PEXTRQ): return ChooseExtract<uint64_t>(in, in.immediate);
    case ZYDIS_MNEMONIC_VEXTRACTF128:
    case ZYDIS_MNEMONIC_VEXTRACTI128: return ChooseExtract<HalfVector>(in, in.immediate);
    case EITHER(PINSRB): return ChooseInsert<uint8_t>(in, in.immediate);
    case EITHER(PINSRW): return ChooseInsert<uint16_t>(in, in.immediate);
    case EITHER(PINSRD): return ChooseInsert<uint32_t>(in, in.immediate);
    case EITHER(PINSRQ): return ChooseInsert<uint64_t>(in, in.immediate);
    case ZYDIS_MNEMONIC_VINSERTF128:
    case ZYDIS_MNEMONIC_VINSERTI128: return ChooseInsert<HalfVector>(in, in.immediate);

    case ZYDIS_MNEMONIC_VZEROALL: return OnVectorUnit<ClearRegisters<0>>;
    case ZYDIS_MNEMONIC_VZEROUPPER: return OnVectorUnit<ClearRegisters<2>>;
    case ZYDIS_MNEMONIC_EMMS: return LeaveMmx;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
