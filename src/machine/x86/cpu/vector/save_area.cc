// Saving and restoring the x87 and vector registers: fxsave, xsave and their kin, and mxcsr alone.

#include "machine/x86/cpu/cpuid_bits.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

// The area of xsave, in its standard format. That of fxsave is the first 512 bytes.
struct Area {
  uint16_t control = X87State().control;
  uint16_t status = 0;
  uint8_t occupied = 0;
  uint8_t last_instruction[19] = {};  // Its opcode and addresses, which are always stored as zero.
  uint32_t mxcsr = 0;
  uint32_t mxcsr_mask = kMxcsrMask;
  Float80 stack[8];
  HalfVector lower[16] = {};
  uint8_t unused[96] = {};
  uint64_t in_use = 0;
  uint64_t must_be_zero[2] = {};
  uint64_t unused_header[5] = {};
  HalfVector upper[16] = {};
};
static_assert(offsetof(Area, upper) == kXsaveAvxOffset && sizeof(Area::upper) == kXsaveAvxBytes);

// A range of the area, and the components that it is saved and restored with.
struct Part {
  uint64_t components;
  size_t begin;
  size_t end;
};
constexpr Part kMxcsrPart = {kXcr0Sse | kXcr0Avx, offsetof(Area, mxcsr), offsetof(Area, stack)};
constexpr Part kParts[] = {
    {kXcr0X87, 0, offsetof(Area, mxcsr)},
    kMxcsrPart,
    {kXcr0X87, offsetof(Area, stack), offsetof(Area, lower)},
    {kXcr0Sse, offsetof(Area, lower), offsetof(Area, unused)},
    {kXcr0Avx, offsetof(Area, upper), sizeof(Area)},
};

// What an instruction asks for. It touches every page of `bytes`, whichever parts it needs.
struct Request {
  uint64_t address;
  uint64_t components;
  size_t bytes;
};

template <bool kExtended>
bool Prepare(Cpu& cpu, const Instruction& in, Request& request) {
  const CpuState& state = cpu.state();
  cpu.Stall();
  if constexpr (kExtended) {
    const uint64_t components = state.xcr0 & state.gpr[kRax];
    request = {cpu.Address(in), components,
               components & kXcr0Avx ? sizeof(Area) : offsetof(Area, upper)};
    return CheckUnit(cpu, state.cr4 & kCr4OsXsave) && CheckAligned(cpu, in, 64);
  } else {
    request = {cpu.Address(in), kXcr0X87 | kXcr0Sse, offsetof(Area, in_use)};
    return x87::CheckEnabled(cpu) && CheckAligned(cpu, in, 16);
  }
}

Area AreaOf(CpuState& state) {
  Area area = {.control = state.x87.control,
               .status = state.x87.status,
               .occupied = uint8_t(state.x87.occupied),
               .mxcsr = uint32_t(state.mxcsr)};
  for (unsigned i = 0; i < 8; ++i) area.stack[i] = x87::Stack(state.x87, i);
  for (unsigned i = 0; i < 16; ++i) {
    area.lower[i] = Lane<HalfVector>(state.ymm[i], 0);
    area.upper[i] = Lane<HalfVector>(state.ymm[i], 1);
  }
  return area;
}

// xsave marks every component that it saves as in use, even one in its initial state.
template <bool kExtended>
Flow Save(Cpu& cpu, const Instruction& in) {
  Request request;
  if (!Prepare<kExtended>(cpu, in, request) ||
      !cpu.ProbeWrite(request.address, request.bytes, in.segment)) {
    return Flow::kFault;
  }
  const Area area = AreaOf(cpu.state());
  for (const Part& part : kParts) {
    const auto data = std::as_bytes(std::span(&area, 1)).subspan(part.begin, part.end - part.begin);
    if ((part.components & request.components) && !cpu.Write(request.address + part.begin, data)) {
      return Flow::kFault;
    }
  }
  const auto mark = [&](uint64_t in_use, uint64_t&) { return in_use | request.components; };
  return NextIf(!kExtended || ModifyMemory<uint64_t>(cpu, request.address + offsetof(Area, in_use),
                                                     in.segment, mark));
}

template <bool kExtended>
Flow Restore(Cpu& cpu, const Instruction& in) {
  CpuState& state = cpu.state();
  Request request;
  Area area = {.in_use = kXcr0X87 | kXcr0Sse};
  if (!Prepare<kExtended>(cpu, in, request) ||
      !cpu.Read(request.address, std::as_writable_bytes(std::span(&area, 1)).first(request.bytes),
                in.segment)) {
    return Flow::kFault;
  }
  const uint64_t mxcsr = request.components & kMxcsrPart.components ? area.mxcsr : state.mxcsr;
  const bool bad_header =
      (area.in_use & ~state.xcr0) || area.must_be_zero[0] || area.must_be_zero[1];
  if (mxcsr > kMxcsrMask || (kExtended && bad_header))
    return cpu.Raise(Exception::kGeneralProtection);

  static constexpr Area kInitial;
  const auto source = [&](uint64_t component) {
    return area.in_use & component ? &area : &kInitial;
  };
  state.mxcsr = mxcsr;
  if (request.components & kXcr0X87) {
    const Area* from = source(kXcr0X87);
    x87::LoadWords(state.x87, from->control, from->status);
    state.x87.occupied = from->occupied;
    for (unsigned i = 0; i < 8; ++i) x87::Stack(state.x87, i) = x87::LoadFloat80(&from->stack[i]);
  }
  for (unsigned i = 0; i < 16; ++i) {
    if (request.components & kXcr0Sse) SetLane(state.ymm[i], 0, source(kXcr0Sse)->lower[i]);
    if (request.components & kXcr0Avx) SetLane(state.ymm[i], 1, source(kXcr0Avx)->upper[i]);
  }
  return Flow::kNext;
}

bool LoadMxcsr(Cpu& cpu, const Instruction& in) {
  uint64_t value;
  if (!cpu.ReadOperand(in, 0, value)) return false;
  if (value > kMxcsrMask) {
    cpu.Raise(Exception::kGeneralProtection);
    return false;
  }
  cpu.state().mxcsr = value;
  return true;
}

bool StoreMxcsr(Cpu& cpu, const Instruction& in) {
  return cpu.WriteOperand(in, 0, cpu.state().mxcsr);
}

}  // namespace

Handler ChooseSaveArea(Instruction& in, const Encoding&) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_FXSAVE:
    case ZYDIS_MNEMONIC_FXSAVE64: return Save<false>;
    case ZYDIS_MNEMONIC_FXRSTOR:
    case ZYDIS_MNEMONIC_FXRSTOR64: return Restore<false>;
    case ZYDIS_MNEMONIC_XSAVE:
    case ZYDIS_MNEMONIC_XSAVE64: return Save<true>;
    case ZYDIS_MNEMONIC_XRSTOR:
    case ZYDIS_MNEMONIC_XRSTOR64: return Restore<true>;
    case ZYDIS_MNEMONIC_LDMXCSR:
    case ZYDIS_MNEMONIC_VLDMXCSR: return OnVectorUnit<LoadMxcsr>;
    case ZYDIS_MNEMONIC_STMXCSR:
    case ZYDIS_MNEMONIC_VSTMXCSR: return OnVectorUnit<StoreMxcsr>;
    default: return nullptr;
  }
}

}  // namespace coppice::x86
