// A forward `rep stos` that stays within one page, which is how compilers clear a structure.

#include "machine/x86/cpu/integer/string.h"
#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {

bool Emitter::EmitRepeated(const Placed& in) {
  const bool stores = in.mnemonic == ZYDIS_MNEMONIC_STOSB || in.mnemonic == ZYDIS_MNEMONIC_STOSD ||
                      in.mnemonic == ZYDIS_MNEMONIC_STOSQ;
  if (!stores || in.address_bytes != 8) return false;
  EndLoans();
  const int element_bytes = in.operand_bytes;
  const Reg64 destination = *HomeOf(kRdi);

  // Its first cycle is paid for, and it ends its trace.
  SettleForGuard();
  test(byte[InState(offsetof(CpuState, rflags) + 1)], kDirectionFlag >> 8);
  StepIf(Condition::kNotEqual);
  cmp(budget, kPageBytes / kStringChunkBytes);
  StepIf(Condition::kBelow);
  lea(scratch, ptr[rcx - 1]);
  cmp(scratch, kPageBytes);
  StepIf(Condition::kAboveOrEqual);
  mov(scratch.cvt32(), destination.cvt32());
  and_(scratch.cvt32(), kPageBytes - 1);
  lea(scratch, ptr[scratch + rcx * element_bytes]);
  cmp(scratch, kPageBytes);
  StepIf(Condition::kAbove);
  const uint32_t retry = getSize();
  mov(pointer, destination);
  Probe(Access::kWrite, 1, retry);

  lea(destination, ptr[destination + rcx * element_bytes]);
  lea(scratch, ptr[rcx * element_bytes - 1]);
  shr(scratch, std::countr_zero(kStringChunkBytes));
  sub(budget, scratch);
  mov(rdi, pointer);
  mov(rsi, rax);
  mov(rax, *HomeOf(kRax));
  rep();
  element_bytes == 1 ? stosb() : element_bytes == 4 ? stosd() : stosq();
  mov(rax, rsi);
  return true;
}

}  // namespace coppice::x86::translator
