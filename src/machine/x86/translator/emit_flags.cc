// The status flags. An instruction leaves them in the host's, and they are saved in ax before
// anything else changes those. Whatever the manuals leave undefined is cleared on the way.

#include "machine/x86/cpu/scramble.h"
#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {

// `condition` is numbered as in the opcodes of jcc, setcc and cmovcc.
uint16_t Emitter::FlagsOf(unsigned condition) {
  constexpr uint16_t kLess = kSignFlag | kOverflowFlag;
  constexpr uint16_t kByPair[] = {kOverflowFlag, kCarryFlag,  kZeroFlag, kCarryFlag | kZeroFlag,
                                  kSignFlag,     kParityFlag, kLess,     kLess | kZeroFlag};
  return kByPair[condition / 2];
}

void Emitter::SaveFlags() {
  if (std::exchange(flags_saved_, true)) return;
  if (std::exchange(flags_dropped_, false)) RecomputeFlags(*recipe_);
  lahf();
  if (flags_in_host_ & kOverflowFlag) seto(al);
  if (flags_in_host_ == kStatusFlags) return;
  and_(eax, InAx(std::exchange(flags_in_host_, 0)));
}

// Into the host's. It uses `scratch`.
void Emitter::RecomputeFlags(const FlagRecipe& recipe) {
  const Reg value = scratch.changeBit(8 * recipe.first.bytes);
  if (const Reg64 first = Get(recipe.first.number, scratch); first != scratch) mov(scratch, first);
  const auto compute = [&](const auto& second) {
    switch (recipe.kind) {
      case FlagRecipe::Kind::kSum: return sub(value, second), add(value, second);
      case FlagRecipe::Kind::kDifference: return add(value, second), cmp(value, second);
      case FlagRecipe::Kind::kComparison: return cmp(value, second);
      case FlagRecipe::Kind::kTest: return and_(value, second), cmp(value, 0);
    }
  };
  if (recipe.second.kind == Kind::kImmediate) {
    compute(static_cast<uint32_t>(recipe.immediate));
  } else if (const std::optional<Reg64> home = HomeOf(recipe.second.number)) {
    compute(home->changeBit(value.getBit()));
  } else {
    compute(ptr[Slot(recipe.second.number).getRegExp()]);
  }
  flags_in_host_ = kStatusFlags;
}

// For code that changes them in ax, or changes the host's for its own ends.
void Emitter::SaveFlagsToChangeThem() {
  SaveFlags();
  flags_in_host_ = 0;
}

void Emitter::RestoreFlags(uint16_t needed) {
  if ((needed & ~flags_in_host_) == 0) return;
  SaveFlags();
  if (needed & kOverflowFlag) cmp(al, -127);  // This overflows if al is 1.
  sahf();
  flags_in_host_ |= (kStatusFlags & ~kOverflowFlag) | needed;
}

// ax is about to be out of date, so the flags that stay as they are must be in the host's too.
void Emitter::BeforeUsing(FlagUse flags) {
  const bool needs_ax = flags_saved_ || (flags.reads & ~flags_in_host_);
  RestoreFlags(flags.reads | (needs_ax && flags.writes != 0 ? kStatusFlags & ~flags.writes : 0));
}

void Emitter::AfterUsing(FlagUse flags) {
  if (flags.writes == 0) return;
  if (const uint16_t undefined = flags.writes & ~flags.defines; undefined != 0 && IsScrambling()) {
    pushf();
    xor_(dword[rsp], ScrambledBits() & undefined);
    popf();
  }
  flags_in_host_ = (flags_in_host_ & ~flags.writes) | flags.defines;
  flags_saved_ = flags_dropped_ = false;
  recipe_.reset();
}

bool Emitter::EmitFlagMove(const Placed& in) {
  const Address direction = byte[InState(offsetof(CpuState, rflags) + 1)];
  const auto change = [this](auto emit) {
    SaveFlagsToChangeThem();
    emit();
    return true;
  };
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_CLC: return change([&] { and_(eax, ~uint32_t{InAx(kCarryFlag)}); });
    case ZYDIS_MNEMONIC_STC: return change([&] { or_(eax, InAx(kCarryFlag)); });
    case ZYDIS_MNEMONIC_CMC: return change([&] { xor_(eax, InAx(kCarryFlag)); });
    case ZYDIS_MNEMONIC_CLD:
      return change([&] { and_(direction, ~uint32_t{kDirectionFlag >> 8}); });
    case ZYDIS_MNEMONIC_STD: return change([&] { or_(direction, kDirectionFlag >> 8); });
    case ZYDIS_MNEMONIC_PUSHFQ: break;
    default: return false;
  }
  SettleForGuard();
  const HostAddress top = OnStack(-8, 0);
  UsePointer();
  mov(edi, dword[InState(offsetof(CpuState, rflags))]);
  and_(edi, ~uint32_t{kStatusFlags | kResumeFlag});
  movzx(esi, ah);
  and_(esi, kStatusFlags);
  or_(edi, esi);
  movzx(esi, al);
  imul(esi, esi, kOverflowFlag);
  or_(edi, esi);
  mov(qword[top.exp()], rdi);
  MoveRsp(-8);
  return true;
}

}  // namespace coppice::x86::translator
