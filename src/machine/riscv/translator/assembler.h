#pragma once

#include <xbyak/xbyak.h>

#include <array>
#include <cstddef>
#include <span>

#include "machine/memory/tlb.h"
#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

// Xbyak, and where translated code keeps things.
//
// rbp points into the HartState, gs at the TLB's front, r15 holds the budget, r14 points into the
// guest's stack, and rax and rdx are scratch. The other ten hold the guest registers that compilers
// use most, in every trace alike, so that a jump from one to another moves nothing. The remaining
// guest registers are used where they lie in memory.
class Assembler : public Xbyak::CodeGenerator {
 public:
  using Operand = Xbyak::Operand;
  using Address = Xbyak::Address;
  using Reg64 = Xbyak::Reg64;

  Assembler(std::span<std::byte> buffer, const Layout& layout, Privilege privilege)
      : CodeGenerator(buffer.size(), buffer.data()), layout_(layout), privilege_(privilege) {}

  // A guest register, wherever it is, and its low 32 bits.
  static const Operand& X(unsigned index);
  static const Operand& W(unsigned index);
  static bool InRegister(unsigned index) { return X(index).isREG(); }
  // Its host register; or if it has none, `otherwise`.
  static Reg64 RegisterOr(unsigned index, const Reg64& otherwise) {
    return InRegister(index) ? Reg64(X(index).getIdx()) : otherwise;
  }

  // Returns a host register that holds a guest register, loading `scratch` if need be.
  Reg64 Get(unsigned index, const Reg64& scratch);
  void Copy(const Reg64& to, unsigned index);
  // Likewise, if nothing else will read the guest register before it is set again.
  void Move(const Reg64& to, unsigned index);
  void CopyPlus(const Reg64& to, unsigned index, int32_t addend);
  void Set(unsigned index, const Reg64& value);
  // Whether the last thing written was a store of rax to this guest register.
  bool IsInRax(unsigned index) const { return stored_.end == getSize() && stored_.index == index; }
  // The present position, as one that other code jumps to.
  uint32_t Landing() {
    stored_ = {};
    return getSize();
  }
  // The guest address `offset` bytes from the start of the running page.
  void PageRelative(const Reg64& to, int64_t offset);

  void LoadGuestRegisters();
  void StoreGuestRegisters();

  // Fields of the HartState and of the Frame, by offsetof.
  static Xbyak::RegExp InState(int32_t offset) { return Xbyak::util::rbp + (offset - kStateBias); }
  Xbyak::RegExp InFrame(int32_t offset) const { return InState(layout_.frame + offset); }
  static Xbyak::RegExp F(unsigned index) { return InState(offsetof(HartState, f) + 8 * index); }

  // Leaves in `slot` what InTlb needs to find the entry for `address`.
  void FindSlot(Access access, const Reg64& address, const Reg64& slot);
  // Turns the guest address in `address` into its offset from the page that the TLB has in its
  // slot.
  void ProbeTlb(Access access, const Reg64& address, const Reg64& slot);
  // A field of that entry, by offsetof. It emits a prefix, so it must be called as an operand of
  // the next instruction.
  Xbyak::RegExp InTlb(Access access, const Reg64& slot, int32_t field);

  // With this, every guest register is within a one-byte displacement of rbp.
  static constexpr int32_t kStateBias = 128;
  const Reg64 budget = r15;

 protected:
  const Layout layout_;
  const Privilege privilege_;

 private:
  struct Store {
    unsigned index = 0;
    size_t begin = 0;
    size_t end = SIZE_MAX;
  };
  Store stored_;
};

}  // namespace coppice::riscv::translator
