#include "machine/x86/cpu/tests/open_results.h"

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

struct Case {
  const Disassembly& instruction;
  const Outcome& start;
  const Outcome& model;
  Outcome& host;

  bool Is(std::string_view names) const { return instruction.IsOneOf(names); }
  unsigned bits() const { return instruction.info.operand_width; }
  // The number of the first operand, if it is a register.
  std::optional<unsigned> destination() const {
    const ZydisDecodedOperand& operand = instruction.operands[0];
    if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER) return std::nullopt;
    return ZydisRegisterGetId(operand.reg.value);
  }
  // Where the first operand is in the data, if it is not a register.
  size_t data_offset() const {
    const ZydisDecodedOperandMem& memory = instruction.operands[0].mem;
    const auto value = [&](ZydisRegister name) -> uint64_t {
      if (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_IP) return model.state.rip;
      return name == ZYDIS_REGISTER_NONE ? 0 : start.state.gpr[ZydisRegisterGetId(name)];
    };
    uint64_t address = value(memory.base) + value(memory.index) * memory.scale + memory.disp.value;
    if (memory.segment == ZYDIS_REGISTER_GS) address += HostCpu::kGsBase;
    return uint32_t(address - (start.state.rip - HostCpu::kInstructionOffset + kDataOffset));
  }
  void FillData(size_t begin, size_t end, uint8_t value) const {
    std::memset(&host.data.at(data_offset() + begin), value, end - begin);
  }
  void ClearWordOperand() const {
    if (destination()) {
      host.state.gpr[*destination()] &= ~uint64_t{0xffff};
    } else {
      FillData(0, 2, 0);
    }
  }
};

uint64_t UndefinedFlags(const Case& c) {
  constexpr uint64_t kAfPf = kAuxiliaryFlag | kParityFlag;
  if (c.Is("and or xor test")) return kAuxiliaryFlag;
  if (c.Is("mul imul")) return kSignFlag | kZeroFlag | kAfPf;
  if (c.Is("div idiv")) return kStatusFlags;
  if (c.Is("bsf bsr")) return kStatusFlags & ~kZeroFlag;
  if (c.Is("bt btc btr bts lzcnt tzcnt")) return kOverflowFlag | kSignFlag | kAfPf;
  if (c.Is("andn blsi blsmsk blsr bzhi")) return kAfPf;
  if (c.Is("bextr")) return kSignFlag | kAfPf;
  const unsigned count = ShiftCount(c.instruction, c.start.state);
  if (c.Is("rol ror rcl rcr")) return count > 1 ? kOverflowFlag : 0;
  if (!c.Is("shl shr sar shld shrd") || count == 0) return 0;
  if (c.Is("shld shrd") && count > c.bits()) return kStatusFlags;
  return kAuxiliaryFlag | (count > 1 ? kOverflowFlag : 0) |
         (c.Is("shl shr") && count >= c.bits() ? kCarryFlag : 0);
}

void SettleInteger(const Case& c) {
  c.host.state.rflags &= ~UndefinedFlags(c);
  if (c.bits() == 16 &&
      (c.Is("bswap") || (c.Is("shld shrd") && ShiftCount(c.instruction, c.start.state) > 16)))
    c.ClearWordOperand();
  if (c.Is("bsf bsr") && (c.host.state.rflags & kZeroFlag)) {
    c.host.state.gpr[*c.destination()] = c.start.state.gpr[*c.destination()];
  }
  if (c.Is("bt btc btr bts")) {
    c.host.state.rflags = (c.host.state.rflags & ~kZeroFlag) | (c.start.state.rflags & kZeroFlag);
  }
}

void SettleVector(const Case& c) {
  if (!c.Is("rcpps rcpss rsqrtps rsqrtss dpps dppd haddps haddpd hsubps hsubpd")) return;
  Vector& host = c.host.state.ymm[*c.destination()];
  const Vector& model = c.model.state.ymm[*c.destination()];
  for (unsigned i = 0; i < 8; ++i) {
    const float ours = Lane<float>(model, i), theirs = Lane<float>(host, i);
    if (c.instruction.name().ends_with("pd")) {
      if (std::isnan(Lane<double>(model, i / 2)) && std::isnan(Lane<double>(host, i / 2))) {
        host.words[i / 2] = model.words[i / 2];
      }
    } else if (c.Is("dpps haddps hsubps")) {
      if (std::isnan(ours) && std::isnan(theirs)) SetLane(host, i, Lane<uint32_t>(model, i));
    } else {
      // A result within the bound of the smallest normal number may be flushed, or not.
      const float error = std::abs(ours - theirs);
      const bool flushed = (ours == 0) != (theirs == 0) && error < 0x1.002p-126f;
      if (flushed || error < std::abs(ours) * 0x1.81p-12f) SetLane(host, i, ours);
    }
  }
}

void SettleSavedState(const Case& c) {
  if (c.Is("fnsave fnstenv")) {
    const bool narrow = c.bits() == 16;
    c.FillData(narrow ? 6 : 12, narrow ? 14 : 26, 0);
    if (!narrow) {
      for (const size_t reserved : {2, 6, 10, 26}) c.FillData(reserved, reserved + 2, 0xff);
    }
  }
  if (!c.Is("fxsave fxsave64 xsave xsave64")) return;
  const bool extended = c.Is("xsave xsave64");
  const uint64_t components = extended ? c.start.state.gpr[kRax] : kXcr0X87 | kXcr0Sse;
  if (components & kXcr0X87) {
    c.FillData(5, 24, 0);
    for (size_t i = 0; i < 8; ++i) c.FillData(42 + 16 * i, 48 + 16 * i, 0);
  }
  if (components & (kXcr0Sse | kXcr0Avx)) c.FillData(30, 32, 0);  // AMD has a bit more in mxcsr.
  if (extended) c.host.data[c.data_offset() + 512] |= components;
}

long double ToNative(Float80 value) {
  if (x87::IsDenormal(value) && value.significand >= x87::kIntegerBit) ++value.sign_and_exponent;
  long double native = 0;
  std::memcpy(&native, &value, x87::kFloat80Bytes);
  return native;
}

void SettleRemainder(const Case& c) {
  using namespace x87;
  X87State start = c.start.state.x87;
  X87State& host = c.host.state.x87;
  const auto is_ordinary = [&](unsigned i) {
    return IsOccupied(start, i) && (IsNormal(Stack(start, i)) ||
                                    (IsDenormal(Stack(start, i)) && !Unmasked(start, kDenormal)));
  };
  if (!is_ordinary(0) || !is_ordinary(1)) return SetStatus(host, 0, kConditionCodes);
  const long double dividend = ToNative(Stack(start, 0)), divisor = ToNative(Stack(start, 1));
  const int gap = std::ilogb(dividend) - std::ilogb(divisor);
  if (gap < 64) return;
  const long double partial = std::fmod(dividend, std::ldexp(divisor, gap - 32 - gap % 32));
  Stack(host, 0) = LoadFloat80(&partial);
  SetStatus(host, kC2, kConditionCodes);
}

void SettleX87(const Case& c) {
  using namespace x87;
  X87State& host = c.host.state.x87;
  const X87State &start = c.start.state.x87, &model = c.model.state.x87;
  if (c.Is("fprem fprem1")) return SettleRemainder(c);
  if (c.Is("fninit fnsave fldenv frstor fxam")) return;
  if (c.Is("fcom fcomp fcompp ficom ficomp ftst fucom fucomp fucompp"))
    return SetStatus(host, 0, kC1);
  if (c.Is("fcomi fcomip fucomi fucomip") || c.instruction.name().starts_with("fcmov")) {
    SetStatus(host, 0, kC1);
  }

  const bool periodic = c.Is("fsin fcos fsincos fptan");
  const bool control = c.Is("ffree ffreep fldcw fnclex fnop fnstcw fnstenv fnstsw fwait");
  SetStatus(host, start.status, kC0 | kC3 | (periodic ? 0 : kC2) | (control ? kC1 : 0));
  if (!periodic && !c.Is("f2xm1 fyl2x fyl2xp1 fpatan")) return;

  // Whether a result is inexact or out of range, and which way it was rounded, follow from its last
  // bits.
  SetStatus(host, model.status, kC1 | kInexact | kOverflow | kUnderflow);
  AddExceptions(host, 0);
  // Processors reduce an angle with 66 bits of pi.
  const long double angle = periodic ? std::abs(ToNative(start.registers[Physical(start, 0)])) : 0;
  for (unsigned i = 0; i < 8; ++i) {
    const long double ours = std::clamp(ToNative(model.registers[i]), -LDBL_MAX, LDBL_MAX);
    const long double theirs = std::clamp(ToNative(host.registers[i]), -LDBL_MAX, LDBL_MAX);
    const long double slope = c.Is("fptan") ? 1 + ours * ours : 1;
    const long double bound = std::abs(ours) * 0x1p-61L + angle * slope * 0x1p-64L + 0x1p-16444L;
    const bool differ = ours != theirs || std::abs(ours) == LDBL_MAX;
    if (differ && std::abs(ours - theirs) <= bound) host.registers[i] = model.registers[i];
  }
}

// With 32-bit addresses, a `rep` that does no element may clear the upper halves of its registers.
void SettleUnusedPointers(const Case& c) {
  for (const unsigned reg : {kRcx, kRsi, kRdi}) {
    const uint64_t before = c.start.state.gpr[reg];
    if (c.host.state.gpr[reg] == uint32_t(before)) c.host.state.gpr[reg] = before;
  }
}

// Which of two faults comes first, and whether bytes that an instruction skips can fault.
bool IsChoiceOfFaultOpen(const Case& c) {
  const bool host_faults = c.host.ending != Ending::kCompleted;
  const bool model_faults = c.model.ending != Ending::kCompleted;
  if (c.host.ending == Ending::kInvalidOpcode) return false;
  if (host_faults && model_faults) {
    return c.instruction.IsString() || c.Is("cvtps2ph enter pop push xrstor xrstor64");
  }
  if (host_faults) return c.Is("maskmovq maskmovdqu");
  return c.model.ending == Ending::kPageFault &&
         c.Is("fxrstor fxrstor64 fxsave fxsave64 xrstor xrstor64 xsave xsave64");
}

// A processor may leave some of a store behind. The machine leaves nothing, but for these.
void SettleFault(const Case& c) {
  if (c.host.ending == Ending::kArithmetic && !c.instruction.IsX87() && !c.Is("div idiv")) {
    const uint64_t mxcsr = c.host.state.mxcsr;
    c.host.state = c.start.state;
    const bool out_of_range =
        c.model.state.mxcsr & ~(mxcsr >> 7) & (x87::kOverflow | x87::kUnderflow);
    c.host.state.mxcsr = mxcsr | (out_of_range ? c.model.state.mxcsr & x87::kInexact : 0);
  } else if (c.instruction.IsString()) {
    c.host.state.rflags = c.model.state.rflags;
  } else if (c.instruction.IsGather()) {
    std::ranges::copy(c.model.state.ymm, c.host.state.ymm);
  } else {
    c.host.state = c.start.state;
    c.host.data = c.Is("enter") ? c.model.data : c.start.data;
  }
}

}  // namespace

unsigned ShiftCount(const Disassembly& instruction, const CpuState& state) {
  const ZydisDecodedOperand& operand =
      instruction.operands[instruction.IsOneOf("shld shrd") ? 2 : 1];
  const bool constant = operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  return (constant ? operand.imm.value.u : state.gpr[kRcx]) %
         (instruction.info.operand_width == 64 ? 64 : 32);
}

bool IsWhollyOpen(const Disassembly& instruction, const Outcome& start, const Outcome& model) {
  const X87State& unit = start.state.x87;
  const long double x = std::abs(ToNative(unit.registers[x87::Physical(unit, 0)]));
  if (instruction.IsOneOf("call jmp ret")) return model.ending == Ending::kProtection;
  if (instruction.IsOneOf("dpps dppd")) return (start.state.mxcsr & kInitialMxcsr) != kInitialMxcsr;
  if (instruction.IsOneOf("fbld")) {  // Then it was not aimed at its digits.
    return instruction.operands[0].mem.base == instruction.operands[0].mem.index;
  }
  if (instruction.IsOneOf("fstpnce")) return !x87::IsOccupied(unit, 0);
  if (instruction.IsOneOf("f2xm1") && x > 1 && std::isfinite(x)) return true;
  if (instruction.IsOneOf("fyl2xp1") && x > 0.29) return true;
  // An approximation or a partial remainder may fall on either side of the smallest normal number.
  return instruction.IsOneOf("f2xm1 fcos fpatan fprem fprem1 fptan fsin fsincos fyl2x fyl2xp1") &&
         x87::Unmasked(unit, x87::kUnderflow | x87::kOverflow);
}

void SettleOpenResults(const Disassembly& instruction, const Outcome& start, const Outcome& model,
                       Outcome& host) {
  const Case c = {instruction, start, model, host};
  if (host.ending != model.ending) {
    if (IsChoiceOfFaultOpen(c)) host = model;
    return;
  }
  if (instruction.IsString() && instruction.info.address_width == 32) SettleUnusedPointers(c);
  if (host.ending != Ending::kCompleted) return SettleFault(c);
  SettleInteger(c);
  SettleVector(c);
  SettleSavedState(c);
  if (instruction.IsX87()) SettleX87(c);
}

}  // namespace coppice::x86
