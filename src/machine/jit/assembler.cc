#include "machine/jit/assembler.h"

#include <asm/hwcap2.h>
#include <asm/prctl.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/invariant.h"

namespace coppice::jit {
namespace {

constexpr uint8_t kGsPrefix = 0x65;
constexpr int kEntryShift = 4;
static_assert(sizeof(Tlb::Entry) == 1 << kEntryShift);

}  // namespace

void Assembler::PageRelative(const Reg64& to, int64_t offset) {
  mov(to, offset);
  add(to, qword[InFrame(offsetof(Frame, page_address))]);
}

// The table for writes lies below gs and is indexed from its end, so that it needs no more than a
// one-byte displacement either.
void Assembler::FindSlot(Access access, const Reg64& address, const Reg64& slot) {
  rorx(slot.cvt32(), address.cvt32(), kPageShift - kEntryShift);
  const uint32_t mask = Tlb::SlotMask(access) << kEntryShift;
  access == Access::kWrite ? or_(slot, ~mask) : and_(slot.cvt32(), mask);
}

void Assembler::ProbeTlb(Access access, const Reg64& address, const Reg64& slot) {
  FindSlot(access, address, slot);
  sub(address, qword[InTlb(access, slot, offsetof(Tlb::Entry, address))]);
}

Xbyak::RegExp Assembler::InTlb(Access access, const Reg64& slot, int32_t field) {
  constexpr int32_t kFirstWriteSlot = ~((Tlb::SlotsFor(Access::kWrite) - 1) << kEntryShift);
  db(kGsPrefix);
  return slot +
         (Tlb::OffsetOfTable(access) + field - (access == Access::kWrite ? kFirstWriteSlot : 0));
}

// Before Linux 5.9 that takes a system call.
void SetSegmentBase(const Tlb::Entry* table) {
  static const bool has_instruction = getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE;
  if (has_instruction) {
    asm volatile("wrgsbase %0" : : "r"(table) : "memory");
  } else {
    INVARIANT(syscall(SYS_arch_prctl, ARCH_SET_GS, table) == 0);
  }
}

}  // namespace coppice::jit
