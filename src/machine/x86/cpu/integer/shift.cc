// Shifts and rotations.

#include <bit>

#include "machine/x86/cpu/flags.h"
#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {
namespace {

using Uint128 = unsigned __int128;

enum class Kind { kShl, kShr, kSar, kRol, kRor, kRcl, kRcr, kShld, kShrd };
using enum Kind;

template <typename T>
inline constexpr unsigned kCountMask = sizeof(T) == 8 ? 63 : 31;

template <typename T>
struct Shifted {
  T value;
  bool carry;
};

template <typename T>
Shifted<T> RotateLeftWithCarry(T value, bool carry, unsigned count) {
  Uint128 ring = Uint128{carry} << kBits<T> | value;
  ring = ring << count | ring >> (kBits<T> + 1 - count);
  return {T(ring), bool(ring >> kBits<T> & 1)};
}

// `count` is masked, and is not zero. `fill` is what shld and shrd shift in.
template <Kind kKind, typename T>
Shifted<T> Apply(T value, T fill, bool carry, unsigned count) {
  constexpr unsigned kRing = kBits<T> + 1;
  const uint64_t wide = value;
  const bool out_left = TopBit(T(wide << (count - 1)));
  const bool out_right = Signed(value) >> (count - 1) & 1;
  switch (kKind) {
    case kShl: return {T(wide << count), count < kBits<T> && out_left};
    case kShr: return {T(wide >> count), count < kBits<T> && out_right};
    case kSar: return {T(Signed(value) >> count), out_right};
    case kRol: return {std::rotl(value, count), bool(std::rotl(value, count) & 1)};
    case kRor: return {std::rotr(value, count), TopBit(std::rotr(value, count))};
    case kRcl: return RotateLeftWithCarry(value, carry, count % kRing);
    case kRcr: return RotateLeftWithCarry(value, carry, kRing - count % kRing);
    case kShld: return {T(wide << count | fill >> (kBits<T> - count)), out_left};
    case kShrd: return {T(wide >> count | uint64_t{fill} << (kBits<T> - count)), out_right};
  }
}

template <typename T, Form kForm, Kind kKind>
Flow Shift(Cpu& cpu, const Instruction& in) {
  constexpr bool kDouble = kKind == kShld || kKind == kShrd;
  constexpr bool kRotation = kKind == kRol || kKind == kRor || kKind == kRcl || kKind == kRcr;
  const bool constant = in.operands[kDouble ? 2 : 1].kind == Operand::Kind::kImmediate;
  const unsigned count = (constant ? in.immediate : cpu.state().gpr[kRcx]) & kCountMask<T>;
  const T fill = kDouble ? GetRegister<T>(cpu, in.operands[1]) : 0;
  return NextIf(Modify<T, kForm>(cpu, in, [&](T value, uint64_t& rflags) -> T {
    if (count == 0) return value;
    if (kDouble && count > kBits<T>) {  // The manuals define neither the result nor any flag.
      SetFlags(rflags, 0);
      return 0;
    }
    const auto [result, carry] = Apply<kKind>(value, fill, rflags & kCarryFlag, count);
    const bool overflow = count == 1 && TopBit(result) != TopBit(value);
    SetFlags(rflags,
             ResultFlags(result) | FlagIf(carry, kCarryFlag) | FlagIf(overflow, kOverflowFlag),
             kRotation ? kCarryFlag | kOverflowFlag : kStatusFlags);
    return result;
  }));
}

// BMI2's, which have a destination of their own and leave the flags alone.
template <typename T, Form kForm, Kind kKind>
Flow ShiftWithoutFlags(Cpu& cpu, const Instruction& in) {
  T value;
  if (!Get<kForm>(cpu, in, 1, value)) return Flow::kFault;
  const unsigned count =
      (kKind == kRor ? in.immediate : GetRegister<T>(cpu, in.operands[2])) & kCountMask<T>;
  SetRegister(cpu, in.operands[0],
              count == 0 ? value : Apply<kKind>(value, T{0}, false, count).value);
  return Flow::kNext;
}

}  // namespace

Handler ChooseShift(Instruction& in, const Encoding&) {
  const Operand to = in.operands[0], from = in.operands[1];
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_SHL: return COPPICE_X86_INSTANCE(Shift, to, kShl);
    case ZYDIS_MNEMONIC_SHR: return COPPICE_X86_INSTANCE(Shift, to, kShr);
    case ZYDIS_MNEMONIC_SAR: return COPPICE_X86_INSTANCE(Shift, to, kSar);
    case ZYDIS_MNEMONIC_ROL: return COPPICE_X86_INSTANCE(Shift, to, kRol);
    case ZYDIS_MNEMONIC_ROR: return COPPICE_X86_INSTANCE(Shift, to, kRor);
    case ZYDIS_MNEMONIC_RCL: return COPPICE_X86_INSTANCE(Shift, to, kRcl);
    case ZYDIS_MNEMONIC_RCR: return COPPICE_X86_INSTANCE(Shift, to, kRcr);
    case ZYDIS_MNEMONIC_SHLD: return COPPICE_X86_INSTANCE(Shift, to, kShld);
    case ZYDIS_MNEMONIC_SHRD: return COPPICE_X86_INSTANCE(Shift, to, kShrd);
    case ZYDIS_MNEMONIC_SHLX: return COPPICE_X86_INSTANCE(ShiftWithoutFlags, from, kShl);
    case ZYDIS_MNEMONIC_SHRX: return COPPICE_X86_INSTANCE(ShiftWithoutFlags, from, kShr);
    case ZYDIS_MNEMONIC_SARX: return COPPICE_X86_INSTANCE(ShiftWithoutFlags, from, kSar);
    case ZYDIS_MNEMONIC_RORX: return COPPICE_X86_INSTANCE(ShiftWithoutFlags, from, kRor);
    default: return nullptr;
  }
}

}  // namespace coppice::x86
