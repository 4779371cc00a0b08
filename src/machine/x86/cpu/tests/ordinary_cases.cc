#include "machine/x86/cpu/tests/ordinary_cases.h"

#include <algorithm>
#include <cmath>

#include "machine/x86/cpu/tests/open_results.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {
namespace {

bool HasPrefix(const Disassembly& instruction, uint8_t prefix) {
  return std::count(instruction.bytes.begin(),
                    instruction.bytes.begin() + instruction.info.raw.prefix_count, prefix) > 0;
}

template <typename Float, typename Bits>
void IgnoreChoiceOfNan(const Vector& model, Vector& host) {
  for (unsigned i = 0; i < sizeof model / sizeof(Float); ++i) {
    if (std::isnan(Lane<Float>(model, i)) && std::isnan(Lane<Float>(host, i)))
      SetLane(host, i, Lane<Bits>(model, i));
  }
}

}  // namespace

void MakeOrdinary(const Disassembly& instruction, CpuState& state) {
  constexpr uint64_t kRounding = 3 << 13;
  state.mxcsr = (state.mxcsr & kRounding) | kInitialMxcsr;
  X87State& unit = state.x87;
  x87::LoadWords(unit, (unit.control & 0x0f00) | x87::kExceptions,
                 unit.status & (x87::kTop | x87::kConditionCodes));
  unit.occupied = 0xff;
  if (!instruction.IsX87()) return;
  x87::Free(unit, 7);
  for (Float80& reg : unit.registers) {
    reg = {reg.significand | x87::kIntegerBit,
           (reg.sign_and_exponent & (x87::kSign | 15)) + x87::kExponentBias - 4};
  }
}

bool IsOrdinary(const Disassembly& instruction) {
  if (instruction.IsOneOf(
          "cvtpi2pd cvtpi2ps emms enter f2xm1 fcos fdisi8087_nop feni8087_nop fldcw fldenv fninit "
          "fnsave fnstenv fpatan fptan frstor fsetpm287_nop fsin fsincos fstpnce fxrstor fxrstor64 "
          "fxsave fxsave64 fyl2x fyl2xp1 nop xrstor xrstor64 xsave xsave64")) {
    return false;
  }
  const auto category = instruction.info.meta.category;
  const bool branches = instruction.IsOneOf("call jmp ret") || category == ZYDIS_CATEGORY_COND_BR;
  if (HasPrefix(instruction, 0x66) && (branches || instruction.IsOneOf("leave movsxd")))
    return false;
  if (instruction.IsOneOf("pcmpestri pcmpestrm pcmpistri pcmpistrm") &&
      instruction.info.operand_width == 64)
    return false;
  // AMD's processors take this for an exchange of rax and r8.
  if (instruction.IsOneOf("pause") && instruction.info.raw.rex.B) return false;
  if (instruction.IsOneOf("cmpxchg") && instruction.info.raw.modrm.mod == 3 &&
      instruction.info.operand_width == 32)
    return false;
  if (instruction.IsString() && HasPrefix(instruction, 0xf2) &&
      !(instruction.info.cpu_flags->modified & kZeroFlag))
    return false;
  return !HasPrefix(instruction, 0x67);
}

bool IsOrdinary(const Disassembly& instruction, const Outcome& start, const Outcome& model) {
  if (!IsOrdinary(instruction) || (model.state.x87.status & x87::kStackFault)) return false;
  if (instruction.IsOneOf("rcl rcr rol ror sar shl shld shr shrd")) {
    const unsigned count = ShiftCount(instruction, start.state);
    if (count == 0 || count >= instruction.info.operand_width) return false;
  }
  return model.ending == Ending::kCompleted;
}

void IgnoreVendorsDetails(const Disassembly& instruction, const Outcome& model, Outcome& host) {
  // A processor may refuse an unusual encoding, or touch more of an operand than it needs.
  if (host.ending != Ending::kCompleted) host = model;

  const auto set = instruction.info.meta.isa_set;
  const bool loose =
      set == ZYDIS_ISA_SET_FMA || set == ZYDIS_ISA_SET_F16C || instruction.IsOneOf("dpps dppd");
  const uint64_t ignored = loose ? x87::kExceptions : x87::kDenormal | x87::kUnderflow;
  host.state.mxcsr = (host.state.mxcsr & ~ignored) | (model.state.mxcsr & ignored);
  for (unsigned i = 0; i < 16 && set == ZYDIS_ISA_SET_FMA; ++i) {
    (instruction.name().ends_with('d')
         ? IgnoreChoiceOfNan<double, uint64_t>
         : IgnoreChoiceOfNan<float, uint32_t>)(model.state.ymm[i], host.state.ymm[i]);
  }

  X87State& unit = host.state.x87;
  const uint16_t codes = instruction.IsOneOf("fprem fprem1") ? x87::kConditionCodes : x87::kC1;
  x87::SetStatus(unit, model.state.x87.status, codes | x87::kDenormal | x87::kUnderflow);
  for (unsigned i = 0; i < 8; ++i) {
    if (!(unit.occupied >> i & 1)) unit.registers[i] = model.state.x87.registers[i];
  }
}

}  // namespace coppice::x86
