#include "machine/x86/translator/region.h"

#include "base/units.h"
#include "machine/x86/cpu/decode.h"

namespace coppice::x86::translator {
namespace {

Placed::Kind KindOf(const Instruction& in) {
  using enum Placed::Kind;
  if (IsConditionalJump(in)) return kBranch;
  if (IsString(in)) return in.repeat == Repeat::kNone ? kPlain : kRepeated;
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_JMP: return IsSystem(in) ? kElsewhere : kJump;
    case ZYDIS_MNEMONIC_CALL: return IsSystem(in) ? kElsewhere : kCall;
    case ZYDIS_MNEMONIC_RET: return IsSystem(in) || in.immediate != 0 ? kElsewhere : kReturn;
    case ZYDIS_MNEMONIC_HLT:
    case ZYDIS_MNEMONIC_INT:
    case ZYDIS_MNEMONIC_INT3:
    case ZYDIS_MNEMONIC_INVALID:
    case ZYDIS_MNEMONIC_IRETQ:
    case ZYDIS_MNEMONIC_JECXZ:
    case ZYDIS_MNEMONIC_JRCXZ:
    case ZYDIS_MNEMONIC_LOOP:
    case ZYDIS_MNEMONIC_LOOPE:
    case ZYDIS_MNEMONIC_LOOPNE:
    case ZYDIS_MNEMONIC_SYSCALL:
    case ZYDIS_MNEMONIC_SYSRET:
    case ZYDIS_MNEMONIC_UD2: return kElsewhere;
    default: return kPlain;
  }
}

}  // namespace

jit::Ways Placed::ways() const {
  using enum jit::Ways::Likelihood;
  switch (kind) {
    case Kind::kPlain: return {};
    case Kind::kBranch: return {kMaybe, kMaybe, true, false, target()};
    case Kind::kJump: return {kNever, is_direct() ? kSurely : kNever, true, false, target()};
    case Kind::kCall: return {kMaybe, kNever, true, true};
    case Kind::kRepeated: return {kSurely, kNever, true, true};
    default: return {kNever, kNever, true, true};
  }
}

const Placed& PageDecoder::At(uint64_t offset) {
  if (numbers_[offset] != 0) return decoded_[numbers_[offset] - 1];
  Placed& placed = decoded_.emplace_back();
  numbers_[offset] = decoded_.size();
  const std::span rest = code_.subspan(offset);
  const bool is_whole = DecodeInto(rest, placed) ||
                        DecodeInto(AsBytes(std::string(AsText(rest)).append(following_)), placed);
  if (is_whole) placed.kind = KindOf(placed);
  placed.offset = offset;
  placed.bytes = is_whole ? placed.length : rest.size();
  placed.overhang = following_.substr(0, std::max<int64_t>(placed.end() - int64_t{kPageBytes}, 0));
  return placed;
}

}  // namespace coppice::x86::translator
