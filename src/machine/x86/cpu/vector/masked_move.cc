// Loads and stores of the lanes that a mask selects, from the lowest up. The other lanes' memory is
// not touched. A masked move that faults changes nothing, and a gather keeps the lanes it has.

#include <algorithm>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

template <typename T>
bool StoreLanes(Cpu& cpu, const Instruction& in, uint64_t address, unsigned data_operand) {
  cpu.Stall();
  Vector mask, data;
  ReadVector(cpu, in, 1, mask);
  ReadVector(cpu, in, data_operand, data);
  const unsigned count = in.operands[1].bytes / sizeof(T);
  for (unsigned i = 0; i < count; ++i) {
    if (TopBit(Lane<T>(mask, i)) &&
        !cpu.ProbeWrite(address + i * sizeof(T), sizeof(T), in.segment)) {
      return false;
    }
  }
  for (unsigned i = 0; i < count; ++i) {
    if (TopBit(Lane<T>(mask, i)) &&
        !cpu.Store(address + i * sizeof(T), Lane<T>(data, i), in.segment)) {
      return false;
    }
  }
  return true;
}

bool StoreBytesAtRdi(Cpu& cpu, const Instruction& in) {
  const uint64_t offset = cpu.EffectiveAddress(in, cpu.state().gpr[kRdi]);
  return StoreLanes<uint8_t>(cpu, in, cpu.SegmentBase(in.segment) + offset, 0);
}

template <typename T>
bool MoveLanes(Cpu& cpu, const Instruction& in) {
  const uint64_t address = cpu.Address(in);
  if (IsMemory(in.operands[0])) return StoreLanes<T>(cpu, in, address, 2);
  const Vector& mask = cpu.state().ymm[in.operands[1].number];
  Vector result;
  for (unsigned i = 0; i < in.operands[0].bytes / sizeof(T); ++i) {
    T value = 0;
    if (TopBit(Lane<T>(mask, i)) && !cpu.Load(address + i * sizeof(T), value, in.segment))
      return false;
    SetLane(result, i, value);
  }
  return WriteVector(cpu, in, result);
}

// `variant` is the number of lanes. The decoder refuses a gather whose three registers overlap.
template <typename Index, typename T>
bool Gather(Cpu& cpu, const Instruction& in) {
  cpu.Stall();
  Vector* ymm = cpu.state().ymm;
  Vector& result = ymm[in.operands[0].number];
  Vector& mask = ymm[in.operands[2].number];
  for (unsigned i = 0; i < in.variant; ++i) {
    if (!TopBit(Lane<T>(mask, i))) continue;
    const uint64_t index = Signed(Lane<Index>(ymm[in.index], i));
    const uint64_t offset = cpu.EffectiveAddress(in, index * in.scale);
    T value;
    if (!cpu.Load(cpu.SegmentBase(in.segment) + offset, value, in.segment)) return false;
    SetLane(result, i, value);
    SetLane(mask, i, T{0});
  }
  for (unsigned i = in.variant; i < sizeof result / sizeof(T); ++i) SetLane(result, i, T{0});
  mask = {};
  return true;
}

template <typename Index, typename T>
Handler ChooseGather(Instruction& in, const Encoding& encoding) {
  in.variant = encoding.vector_bytes / std::max(sizeof(Index), sizeof(T));
  return OnVectorUnit<Gather<Index, T>>;
}

}  // namespace

Handler ChooseMaskedMove(Instruction& in, const Encoding& encoding) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_MASKMOVDQU:
    case ZYDIS_MNEMONIC_MASKMOVQ:
    case ZYDIS_MNEMONIC_VMASKMOVDQU: return VectorHandler<StoreBytesAtRdi>(in);
    case ZYDIS_MNEMONIC_VMASKMOVPS:
    case ZYDIS_MNEMONIC_VPMASKMOVD: return OnVectorUnit<MoveLanes<uint32_t>>;
    case ZYDIS_MNEMONIC_VMASKMOVPD:
    case ZYDIS_MNEMONIC_VPMASKMOVQ: return OnVectorUnit<MoveLanes<uint64_t>>;
    case ZYDIS_MNEMONIC_VGATHERDPS:
    case ZYDIS_MNEMONIC_VPGATHERDD: return ChooseGather<uint32_t, uint32_t>(in, encoding);
    case ZYDIS_MNEMONIC_VGATHERDPD:
    case ZYDIS_MNEMONIC_VPGATHERDQ: return ChooseGather<uint32_t, uint64_t>(in, encoding);
    case ZYDIS_MNEMONIC_VGATHERQPS:
    case ZYDIS_MNEMONIC_VPGATHERQD: return ChooseGather<uint64_t, uint32_t>(in, encoding);
    case ZYDIS_MNEMONIC_VGATHERQPD:
    case ZYDIS_MNEMONIC_VPGATHERQQ: return ChooseGather<uint64_t, uint64_t>(in, encoding);
    default: return nullptr;
  }
}

}  // namespace coppice::x86
