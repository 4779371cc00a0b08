// Shifts, and testing, scanning, counting and gathering bits.

#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {

bool Emitter::EmitBits(const Placed& in) {
  // It writes its first operand, and operand `memory` may be memory.
  const auto computes = [&](unsigned memory, uint16_t defined_flags) {
    const FlagUse flags = {0, uint16_t(defined_flags != 0 ? kStatusFlags : 0), defined_flags};
    return EmitAsItIs(in, {kWrite, uint8_t(1 << memory), flags});
  };
  constexpr uint16_t kResultFlags = kSignFlag | kZeroFlag | kCarryFlag;
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_ROL:
    case ZYDIS_MNEMONIC_ROR:
    case ZYDIS_MNEMONIC_SAR:
    case ZYDIS_MNEMONIC_SHL:
    case ZYDIS_MNEMONIC_SHLD:
    case ZYDIS_MNEMONIC_SHR:
    case ZYDIS_MNEMONIC_SHRD: return EmitShift(in);
    case ZYDIS_MNEMONIC_BT:
    case ZYDIS_MNEMONIC_BTC:
    case ZYDIS_MNEMONIC_BTR:
    case ZYDIS_MNEMONIC_BTS: return EmitBitTest(in);
    case ZYDIS_MNEMONIC_BSF:
    case ZYDIS_MNEMONIC_BSR: return EmitBitScan(in);

    case ZYDIS_MNEMONIC_RORX:
    case ZYDIS_MNEMONIC_SARX:
    case ZYDIS_MNEMONIC_SHLX:
    case ZYDIS_MNEMONIC_SHRX: return computes(1, 0);
    case ZYDIS_MNEMONIC_PDEP:
    case ZYDIS_MNEMONIC_PEXT: return computes(2, 0);
    case ZYDIS_MNEMONIC_POPCNT: return computes(1, kStatusFlags);
    case ZYDIS_MNEMONIC_LZCNT:
    case ZYDIS_MNEMONIC_TZCNT: return computes(1, kZeroFlag | kCarryFlag);
    case ZYDIS_MNEMONIC_ANDN: return computes(2, kResultFlags);
    case ZYDIS_MNEMONIC_BLSI:
    case ZYDIS_MNEMONIC_BLSMSK:
    case ZYDIS_MNEMONIC_BLSR:
    case ZYDIS_MNEMONIC_BZHI: return computes(1, kResultFlags);
    case ZYDIS_MNEMONIC_BEXTR: return computes(1, kZeroFlag);
    case ZYDIS_MNEMONIC_CRC32: return EmitAsItIs(in, {kModify, 1 << 1});
    default: return false;
  }
}

bool Emitter::EmitShift(const Placed& in) {
  const bool is_double = in.mnemonic == ZYDIS_MNEMONIC_SHLD || in.mnemonic == ZYDIS_MNEMONIC_SHRD;
  const bool rotates = in.mnemonic == ZYDIS_MNEMONIC_ROL || in.mnemonic == ZYDIS_MNEMONIC_ROR;
  const uint16_t writes = rotates ? kCarryFlag | kOverflowFlag : kStatusFlags;
  const Operand to = in.operands[0];
  const unsigned count_mask = to.bytes == 8 ? 63 : 31;
  if (in.operands[is_double ? 2 : 1].kind == Kind::kImmediate) {
    Instruction shift = in;
    shift.immediate &= count_mask;
    if (shift.immediate == 0 || shift.immediate >= 8U * to.bytes) return false;
    const uint16_t undefined = kAuxiliaryFlag | (shift.immediate > 1 ? kOverflowFlag : 0);
    return EmitAsItIs(shift, {kModify, 1, {0, writes, uint16_t(writes & ~undefined)}});
  }

  // The count decides which flags are defined, and a count of zero changes none.
  if (to.kind == Kind::kGeneral && to.number == kRsp) return false;
  if (to.bytes < 4) {
    if (is_double || rotates) return false;
    SettleForGuard();
    test(cl, count_mask & -(8 * to.bytes));  // A count that reaches the width leaves CF undefined.
    StepIf(Condition::kNotEqual);
  }
  const bool changes_count = to.kind == Kind::kGeneral && to.number == kRcx;
  if (changes_count) mov(Slot(kRcx), rcx);
  if (!EmitAsItIs(in, {kModify, 1, {kStatusFlags, kStatusFlags, kStatusFlags}})) return false;
  SaveFlagsToChangeThem();
  changes_count ? mov(scratch, Slot(kRcx)) : mov(scratch, rcx);
  and_(scratch.cvt32(), count_mask);
  const int32_t table = rotates ? offsetof(Locals, rotate_flags) : offsetof(Locals, shift_flags);
  and_(ax, word[InLocals(table) + scratch * 2]);
  return true;
}

// ZF stays as it was, which AMD's manual does not promise, so the flags are put together in ax.
bool Emitter::EmitBitTest(const Placed& in) {
  const Operand to = in.operands[0], offset = in.operands[1];
  const bool writes = in.mnemonic != ZYDIS_MNEMONIC_BT;
  const Access access = writes ? Access::kWrite : Access::kRead;
  const unsigned bits = 8 * to.bytes;
  const bool reaches_beyond = to.kind == Kind::kMemory && offset.kind == Kind::kGeneral;
  if (to.bytes < 4 || (to.kind == Kind::kGeneral && to.number == kRsp) ||
      (reaches_beyond && in.address_bytes != 8)) {
    return false;
  }

  if (reaches_beyond) {
    SettleForGuard();
    const uint32_t retry = getSize();
    EffectiveAddress(pointer, 0, pointer, scratch);
    AddSegmentBase(pointer);
    const Reg64 distance = Get(offset.number, scratch);
    bits == 32 ? movsxd(scratch, distance.cvt32()) : mov(scratch, distance);
    sar(scratch, bits == 32 ? 5 : 6);
    lea(pointer, ptr[pointer + scratch * to.bytes]);
    Probe(access, to.bytes, retry);
    mov(scratch, Get(offset.number, scratch));
    and_(scratch.cvt32(), bits - 1);
    and_(eax, InAx(kZeroFlag));
    const Reg bit = scratch.changeBit(bits);
    switch (in.mnemonic) {
      case ZYDIS_MNEMONIC_BTC: btc(ptr[pointer], bit); break;
      case ZYDIS_MNEMONIC_BTR: btr(ptr[pointer], bit); break;
      case ZYDIS_MNEMONIC_BTS: bts(ptr[pointer], bit); break;
      default: bt(ptr[pointer], bit);
    }
    adc(ah, 0);
    return true;
  }

  const std::optional<HostAddress> memory = LocateOperand(in, access);
  SaveFlagsToChangeThem();
  const uint8_t may_be_memory = offset.kind == Kind::kImmediate;
  if (!Reencode(in, {writes ? kModify : kRead, may_be_memory}, memory)) return false;
  sbb(scratch.cvt32(), scratch.cvt32());
  and_(eax, InAx(kZeroFlag));
  and_(scratch.cvt32(), InAx(kCarryFlag));
  or_(eax, scratch.cvt32());
  return true;
}

// A source of zero leaves the destination as it was, which Intel's manual does not promise.
bool Emitter::EmitBitScan(const Placed& in) {
  const Operand to = in.operands[0];
  if (to.bytes < 4 || to.number == kRsp) return false;
  const Reg source = Read(in, 1).changeBit(8 * to.bytes), index = scratch.changeBit(8 * to.bytes);
  in.mnemonic == ZYDIS_MNEMONIC_BSF ? bsf(index, source) : bsr(index, source);
  AfterUsing({0, kStatusFlags, kZeroFlag});
  const std::optional<Reg64> home = HomeOf(to.number);
  home ? cmovz(scratch, *home) : cmovz(scratch, Slot(to.number));
  Set(to.number, scratch);
  return true;
}

}  // namespace coppice::x86::translator
