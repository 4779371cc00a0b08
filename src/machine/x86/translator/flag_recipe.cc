#include "machine/x86/translator/flag_recipe.h"

#include "machine/x86/cpu/decode.h"
#include "machine/x86/cpu/vector/table.h"
#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86::translator {
namespace {

bool IsPlainRegister(Operand operand) {
  return operand.kind == Operand::Kind::kGeneral && operand.number != kRsp;
}

bool SetsEveryFlag(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_ADD:
    case ZYDIS_MNEMONIC_AND:
    case ZYDIS_MNEMONIC_CMP:
    case ZYDIS_MNEMONIC_OR:
    case ZYDIS_MNEMONIC_SUB:
    case ZYDIS_MNEMONIC_TEST:
    case ZYDIS_MNEMONIC_XOR: return true;
    default: return false;
  }
}

// Whether it has nothing to do with the flags, and changes no general register but its first
// operand, and rsp by a push or a pop.
bool OnlyMovesData(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_LEA:
    case ZYDIS_MNEMONIC_MOV:
    case ZYDIS_MNEMONIC_MOVSX:
    case ZYDIS_MNEMONIC_MOVSXD:
    case ZYDIS_MNEMONIC_MOVZX:
    case ZYDIS_MNEMONIC_NOP:
    case ZYDIS_MNEMONIC_POP:
    case ZYDIS_MNEMONIC_PUSH: return !IsSystem(in);
    default: break;
  }
  if (!HasOperand(in, Operand::Kind::kVector)) return false;
  const VectorRow* row = VectorRowOf(in);
  return row == nullptr || !(row->traits & VectorRow::kSetsFlags);
}

}  // namespace

std::optional<FlagRecipe> FlagRecipe::Of(const Instruction& in) {
  const Operand first = in.operands[0], second = in.operands[1];
  if (!SetsEveryFlag(in) || !IsPlainRegister(first)) return {};
  Kind kind = Kind::kComparison;
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_ADD: kind = Kind::kSum; break;
    case ZYDIS_MNEMONIC_SUB: kind = Kind::kDifference; break;
    case ZYDIS_MNEMONIC_TEST: kind = Kind::kTest; break;
    case ZYDIS_MNEMONIC_CMP: break;
    // A logical result has the flags of its comparison with zero.
    default: return FlagRecipe{Kind::kComparison, first, {Operand::Kind::kImmediate}, 0};
  }
  const bool keeps_second = kind >= Kind::kComparison || second.number != first.number;
  if (second.kind != Operand::Kind::kImmediate && !(IsPlainRegister(second) && keeps_second))
    return {};
  const unsigned unused_bits = 64 - 8 * first.bytes;
  const int64_t immediate = static_cast<int64_t>(in.immediate << unused_bits) >> unused_bits;
  return FlagRecipe{kind, first, second, static_cast<int32_t>(immediate)};
}

bool FlagRecipe::Outlasts(const Placed& in) const {
  if (in.kind == Placed::Kind::kBranch) return true;
  if (in.kind != Placed::Kind::kPlain || !OnlyMovesData(in)) return false;
  const Operand to = in.operands[0];
  const bool writes_register =
      (to.kind == Operand::Kind::kGeneral || to.kind == Operand::Kind::kHighByte) &&
      in.mnemonic != ZYDIS_MNEMONIC_PUSH;
  return !writes_register || (to.number != kRsp && to.number != first.number &&
                              !(IsPlainRegister(second) && to.number == second.number));
}

bool FlagRecipe::LastsUntilDead(std::span<const Placed> instructions) const {
  for (const Placed& in : instructions) {
    if (SetsEveryFlag(in)) return true;
    if (in.kind == Placed::Kind::kBranch || !Outlasts(in)) return false;
  }
  return false;
}

}  // namespace coppice::x86::translator
