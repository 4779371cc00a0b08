#pragma once

#include <xbyak/xbyak.h>

#include <cstddef>
#include <span>

#include "machine/jit/frame.h"
#include "machine/memory/tlb.h"

namespace coppice::jit {

// Xbyak, with a Convention and the ways to look in the TLB.
class Assembler : public Xbyak::CodeGenerator {
 public:
  using Operand = Xbyak::Operand;
  using Address = Xbyak::Address;
  using Reg64 = Xbyak::Reg64;

  Assembler(std::span<std::byte> buffer, const Convention& convention)
      : CodeGenerator(buffer.size(), buffer.data()), convention_(convention) {}

  // Fields, by offsetof.
  Xbyak::RegExp InFrame(int32_t offset) const { return rbp + (convention_.frame + offset); }
  Xbyak::RegExp InLocals(int32_t offset) const { return rbp + (convention_.locals + offset); }

  // The guest address `offset` bytes from the start of the running page.
  void PageRelative(const Reg64& to, int64_t offset);

  // Leaves in `slot` what InTlb needs to find the entry for `address`.
  void FindSlot(Access access, const Reg64& address, const Reg64& slot);
  // Turns the guest address in `address` into its offset from the page that the TLB has in its
  // slot.
  void ProbeTlb(Access access, const Reg64& address, const Reg64& slot);
  // A field of that entry, by offsetof. It emits a prefix, so it must be called as an operand of
  // the next instruction.
  Xbyak::RegExp InTlb(Access access, const Reg64& slot, int32_t field);

 protected:
  const Convention convention_;
  const Reg64 budget = r15;
  const Reg64 scratch{convention_.scratch};
  const Reg64 pointer{convention_.pointer};
};

// Points this thread's gs at a table of the TLB.
void SetSegmentBase(const Tlb::Entry* table);

}  // namespace coppice::jit
